/* One-sided calls. Reads and writes are the transport's. Open MPI also needs atomic operations, for its locks: each is
 * an untagged message, which its target carries out and answers when it next polls. */
#include "fabric/transport/messages.h"
#include "openmpi.h"
#include <rdma/fi_atomic.h>

enum { ANSWER = -1 };

struct atomic {
    int32_t operation, width; /* an enum fi_op or ANSWER; 4 or 8 */
    uint64_t address, key, ticket, operand, compared;
};

static struct atomic arrived;
static bool is_listening;

static void listen_again(void) {
    message_receive(
        &(struct op){.flags = FI_MSG | FI_RECV, .buffer = (char *)&arrived, .room = sizeof arrived, .peer = ANY_PEER});
}

static void send_atomic(int peer, struct atomic message) {
    message_send(&(struct op){.flags = FI_MSG | FI_SEND,
                              .buffer = (char *)&message,
                              .room = sizeof message,
                              .size = sizeof message,
                              .peer = peer});
}

/* Version 4.1 locks a dynamic window's list of regions, and then waits for a shared lock on the same word, which it
 * would never get. So a thread's newest exclusive lock is hidden from its own request to share it. */
#define EXCLUSIVE (1ULL << 63)
static __thread struct {
    int peer;
    uint64_t address;
} newest_lock;

void forget_newest_lock(void) { newest_lock.address = 0; }

/* The bits of the answer that the library is not to see. */
static uint64_t hidden_bits(int peer, const struct atomic *request) {
    if (request->operation == FI_CSWAP && request->operand == EXCLUSIVE && is_version_4()) {
        newest_lock.peer = peer;
        newest_lock.address = request->address;
    }
    bool is_held = newest_lock.peer == peer && newest_lock.address == request->address;
    return is_held && request->operation == FI_SUM && request->operand == 1 ? EXCLUSIVE : 0;
}

/* Returns the old value. */
static uint64_t carry_out(const struct atomic *request) {
    uint64_t old = 0, new = request->operand;
    const struct op *region = ticket_holder(request->key);
    uint64_t offset = region ? request->address - (uintptr_t)region->buffer : 0;
    if (!region || region->kind != REGION || offset > region->size || region->size - offset < (size_t)request->width)
        die("another rank's one-sided call reaches outside this rank's window");
    memcpy(&old, (void *)request->address, request->width);
    switch (request->operation) {
    case FI_SUM: new += old; break;
    case FI_CSWAP: new = old == request->compared ? new : old; break;
    case FI_ATOMIC_WRITE: break;
    default: die("Open MPI asked for an atomic operation that Towline lacks");
    }
    memcpy((void *)request->address, &new, request->width);
    return old;
}

static void take_answer(int peer, const struct atomic *answer) {
    struct op *asked = ticket_holder(answer->ticket);
    if (!asked || asked->flags != FI_ATOMIC || asked->peer != peer) die("a damaged message has come from another rank");
    if (asked->buffer) memcpy(asked->buffer, &(uint64_t){answer->operand & ~asked->ignore}, asked->size);
    access_is_done(asked->context);
    note_completion(peer, 2);
    ticket_end(answer->ticket);
    pool_free(asked, sizeof *asked);
}

void serve_atomic(int peer) {
    struct atomic message = arrived;
    if (message.width != 4 && message.width != 8) die("a damaged message has come from another rank");
    if (message.operation == ANSWER) {
        take_answer(peer, &message);
    } else {
        message.operand = carry_out(&message);
        message.operation = ANSWER;
        send_atomic(peer, message);
    }
    listen_again();
}

/* The rest fits libfabric's tables of calls to the functions above. */

static ssize_t compare_and_write(struct fid_ep *ep, const void *operand, size_t count, void *desc, const void *compared,
                                 void *compared_desc, void *old, void *old_desc, fi_addr_t to, uint64_t address,
                                 uint64_t key, enum fi_datatype type, enum fi_op operation, void *context) {
    struct atomic request = {operation, type == FI_UINT32 || type == FI_INT32 ? 4 : 8, address, key};
    memcpy(&request.operand, operand, request.width);
    if (compared) memcpy(&request.compared, compared, request.width);
    fabric_enter();
    request.ticket = ticket_for(op_copy(&(struct op){.kind = UNTAGGED,
                                                     .context = context,
                                                     .flags = FI_ATOMIC,
                                                     .ignore = hidden_bits(peer_at(to), &request),
                                                     .buffer = old,
                                                     .size = request.width,
                                                     .peer = peer_at(to)}));
    send_atomic(peer_at(to), request);
    note_send();
    fabric_leave();
    return 0;
}

static ssize_t fetch_and_write(struct fid_ep *ep, const void *operand, size_t count, void *desc, void *old,
                               void *old_desc, fi_addr_t to, uint64_t address, uint64_t key, enum fi_datatype type,
                               enum fi_op operation, void *context) {
    return compare_and_write(ep, operand, count, NULL, NULL, NULL, old, NULL, to, address, key, type, operation,
                             context);
}

static ssize_t only_write(struct fid_ep *ep, const void *operand, size_t count, void *desc, fi_addr_t to,
                          uint64_t address, uint64_t key, enum fi_datatype type, enum fi_op operation, void *context) {
    return fetch_and_write(ep, operand, count, NULL, NULL, NULL, to, address, key, type, operation, context);
}

static struct fi_msg_rma describe(const struct iovec *here, fi_addr_t peer, const struct fi_rma_iov *there,
                                  void *context) {
    return (struct fi_msg_rma){
        here, .iov_count = 1, .addr = peer, .rma_iov = there, .rma_iov_count = 1, .context = context};
}

static ssize_t read_memory(struct fid_ep *ep, void *into, size_t size, void *desc, fi_addr_t from, uint64_t address,
                           uint64_t key, void *context) {
    struct fi_msg_rma access =
        describe(&(struct iovec){into, size}, from, &(struct fi_rma_iov){address, size, key}, context);
    return rma_calls.readmsg(ep, &access, FI_COMPLETION);
}

static ssize_t write_memory(struct fid_ep *ep, const void *bytes, size_t size, void *desc, fi_addr_t to,
                            uint64_t address, uint64_t key, void *context) {
    struct iovec here = {(void *)bytes, size};
    struct fi_msg_rma access = describe(&here, to, &(struct fi_rma_iov){address, size, key}, context);
    return rma_calls.writemsg(ep, &access, FI_COMPLETION);
}

static int register_described(fid_t domain, const struct fi_mr_attr *region, uint64_t flags, struct fid_mr **out) {
    return region_calls.reg(domain, region->mr_iov->iov_base, region->mr_iov->iov_len, region->access, 0, 0, flags, out,
                            NULL);
}

void offer_accesses(struct fid_domain *domain) { domain->mr->regattr = register_described; }

void open_accesses(struct fid_ep *endpoint) {
    static struct fi_ops_atomic atomic_calls = {sizeof atomic_calls, .write = only_write, .readwrite = fetch_and_write,
                                                .compwrite = compare_and_write};
    endpoint->rma->read = read_memory;
    endpoint->rma->write = write_memory;
    endpoint->atomic = &atomic_calls;
    fabric_enter();
    if (!is_listening) listen_again();
    is_listening = true;
    on_standby_poll = sort_completions;
    fabric_leave();
}
