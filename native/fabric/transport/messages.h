/* Messages over byte streams: framing, matching and credits.
 *
 * A reader always empties its streams, so that one message never holds up another. Credits bound what that costs:
 * - A message that fits the receiver's window is sent at once (EAGER), and its credit returns when it is matched.
 * - Any other is announced (OFFER), asked for when it is matched (TAKE), and sent in pieces (DATA).
 * - DATA, WRITE and the MPI library's own UNTAGGED messages need no match by the program. They share a bulk window.
 * An OFFER also makes the receiver widen that peer's window, so steady traffic soon needs no handshake. */
#ifndef TOWLINE_FABRIC_MESSAGES_H
#define TOWLINE_FABRIC_MESSAGES_H
#include "carriers.h"
#include "files/stamp.h"
#include <rdma/fabric.h>
#include <rdma/fi_errno.h>
#include <string.h>

/* The kind of a frame, and of the op that the frame belongs to. The first release knows those up to STAMP. */
enum kind {
    EAGER,
    UNTAGGED,
    OFFER,
    TAKE,
    DATA,
    CREDIT,
    SOCKET_FOLLOWS,
    STAMP,
    WRITE,
    READ,
    NETWORK_FOLLOWS,
    RELAYED, /* an EAGER parcel on its way to or from a relay. Its ticket has the sender above the receiver */
    WRITES, /* several small ones. Each is a `struct gathered_write`, and then its bytes */
    /* never sent: */ REGION,
    WHOLE
};
enum { OVERHEAD_BYTES = 256 }; /* charged for each message, so that empty ones are bounded too */
enum { LENT_TICKET_BITS = 17 };
#define NOTHING_TO_SEND UINT64_MAX /* as the `data` of a TAKE */
#define IS_PARCEL (1ULL << 62) /* among an op's flags */
#define MAX_MESSAGE_BYTES (1UL << 47) /* a whole address space */

/* CREDIT: `tag` and `data` are bytes of the two windows, and `size` counts writes that have been carried out.
 * WRITE and READ: `tag` is an address, `data` its region's key, and `size` the bytes that remain from there on. */
struct frame {
    uint64_t tag, data, size, ticket;
    uint32_t length; /* of the bytes that follow */
    uint16_t kind;
    uint8_t has_data;
    uint8_t is_parcel : 1, is_lent : 1; /* the ticket of a lent OFFER has the address above its own bits */
    uint8_t blocks_sender : 1;
};
_Static_assert(sizeof(struct frame) == 40, "checkpoints hold frames");

struct gathered_write {
    uint64_t address, key;
    uint16_t size;
} __attribute__((packed));
enum { LONGEST_GATHERED_BYTES = 512, MOST_WRITES_BYTES = 8 << 10 }; /* of one write, and of a whole frame of them */

struct queue {
    struct op *head, **tail;
};

struct cursor { /* the frame that is being read or written */
    struct frame frame;
    size_t done;
    struct op *op;
};

/* A peer is all zeros until the two talk, and so takes no memory. */
extern struct peer {
    struct queue sends;
    struct queue posted_parcels, unexpected_parcels;
    struct queue posted_tagged, unexpected_tagged;
    struct cursor out, in;
    bool writing, busy, owes_now;
    int next_busy;
    int64_t spent, bulk_spent; /* what this process has sent to the peer, less the credit that has come back */
    int64_t widening, owed, bulk_owed; /* the first is by how much the peer's window has grown */
    int64_t burst_bytes; /* how much more of its offers the widenings so far would have let through */
    bool is_in_burst; /* it has sent only offers since the last widening, so that has yet to reach it */
    int64_t unmatched, small_offers; /* counts of the peer's messages that wait here */
    int64_t fewest_unmatched, held_ns; /* kept while the peer has small offers waiting */
    struct queue unconfirmed_writes; /* ours, oldest first */
    size_t held_write_bytes; /* of ours, that wait for others to join them */
    uint64_t writes_owed; /* of its writes, carried out and not yet confirmed */
    struct files_stamp stamp; /* the last stamp sent to the peer */
} * peers;
extern struct limits limits;

static inline int64_t window_of(const struct peer *peer) { return limits.first_window_bytes + peer->widening; }

static inline void push(struct queue *queue, struct op *op) {
    op->next = NULL;
    *(queue->head ? queue->tail : &queue->head) = op;
    queue->tail = &op->next;
}

static inline struct op *pull(struct queue *queue, struct op **at) {
    struct op *op = *at;
    *at = op->next;
    if (!*at) queue->tail = at;
    return op;
}

/* messages.c */
struct op *op_copy(const struct op *op);
void op_own_buffer(struct op *op);
void op_release_buffer(struct op *op);
/* Reports the op if it has FI_COMPLETION, and otherwise frees it. */
void op_complete(struct op *op);

/* sending.c */
/* Queues an op of the transport's own, which the next `messages_write` sends. */
void send_later(struct op *op);
/* Queues a copy of the caller's op, and writes what it can. */
void send_now(const struct op *op, enum kind kind, bool copies_bytes);
/* False, with nothing done, unless the frame's header can be written at once. */
bool begin_relayed_frame(int relay, const struct op *send);
/* Adds to one of the peer's `owed` fields, and sees that a CREDIT goes when it is due. */
void owe(int peer, int64_t *account, int64_t bytes);
/* Writes what has been held up. True if anything moved. */
bool messages_write(void);
bool messages_are_held_up(void);

/* matching.c */
/* The oldest tagged message that no receive has taken, of any peer. The others follow by `newer`. */
struct op *oldest_unexpected(void);
void add_unexpected(struct op *message);
/* The oldest message that the receive would take, or null. */
struct op *find_unexpected(const struct op *receive);
struct op *pull_unexpected(struct op *message);
void add_posted(struct op *receive);
/* These two take out the oldest such receive, or return null. */
struct op *pull_posted_for(const struct op *message);
struct op *pull_posted_by_context(void *context);
struct op *pull_by_context(struct queue *queue, void *context);
bool matches(const struct op *receive, const struct op *message);

/* receiving.c */
/* Makes room for senders that have been held back for long. */
void messages_relieve(void);

/* room.c */
int64_t affordable_relief(int64_t wanted_bytes);
void flood_has_ended(void);
/* How much the program's own MPI buffers of messages that are not small, and how much of that this process can now. */
int64_t long_buffer_bytes(void);
int64_t affordable_long_buffer(int share);

/* waiting.c, for standby.c */
/* Since the last call, or now. It needs no fabric_enter. */
bool program_has_polled(void);
/* One round that counts as no thread's. True if anything moved. */
bool progress_on_standby(void);

/* parcels.c */
/* Copies a lent parcel out of its sender's memory. False if the sender must send the bytes instead. */
bool parcel_borrow(struct op *offer);
void parcel_ends(struct op *op);

/* relays.c */
extern size_t parcels_to_pass_on;
bool parcel_hand_over(const struct op *send, int relay);
struct op *parcel_to_pass_on(const struct frame *frame);

/* accesses.c */
extern size_t regions_open;
/* For a frame that has just arrived. Returns the op that takes its bytes, if it has any. */
struct op *access_arrives(int peer, const struct frame *frame);
/* For an op that has all of its bytes: a piece of the peer's write, or a read of ours. */
void access_filled(struct op *op);
void writes_confirmed(int peer, uint64_t count);

/* tickets.c */
uint64_t ticket_for(struct op *op);
/* The op that holds a ticket, or null. */
struct op *ticket_holder(uint64_t ticket);
void ticket_end(uint64_t ticket);

#endif
