/* Open MPI 4.1 does not acknowledge a synchronous send that MPI_Mrecv receives, as mpi4py's `recv` does, so its sender
 * would wait for ever. A release that does acknowledge it does so before it next polls. If not, it is done here. */
#include "fabric/transport/messages.h"
#include "openmpi.h"

/* Bits of version 4's tags. */
#define SYNCHRONOUS (1ULL << 32)
#define ACKNOWLEDGEMENT (2ULL << 32)

static bool is_watching;
static __thread struct queue owed;
static struct fi_ops_tagged plain;

void note_claimed(const struct op *message) {
    if (!is_watching || !(message->tag & SYNCHRONOUS) || (message->flags & (FI_PEEK | FI_CLAIM)) != FI_CLAIM) return;
    uint64_t tag = (message->tag & ~SYNCHRONOUS) | ACKNOWLEDGEMENT;
    push(&owed, op_copy(&(struct op){.flags = FI_TAGGED | FI_SEND, .tag = tag, .peer = message->peer}));
}

bool owes_acknowledgements(void) { return owed.head; }

void acknowledge_claimed(void) {
    while (owed.head) {
        struct op *acknowledgement = pull(&owed, &owed.head);
        message_send(acknowledgement);
        pool_free(acknowledgement, sizeof *acknowledgement);
    }
}

static ssize_t send_described(struct fid_ep *ep, const struct fi_msg_tagged *message, uint64_t flags) {
    fabric_enter();
    struct op **at = &owed.head;
    while (*at && ((*at)->tag != message->tag || (*at)->peer != peer_at(message->addr))) at = &(*at)->next;
    if (*at) pool_free(pull(&owed, at), sizeof(struct op));
    fabric_leave();
    return plain.sendmsg(ep, message, flags);
}

void watch_acknowledgements(struct fid_ep *endpoint) {
    if (is_watching || !is_version_4()) return;
    is_watching = true;
    plain = *endpoint->tagged;
    endpoint->tagged->sendmsg = send_described;
}
