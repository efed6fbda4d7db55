/* Messages over byte streams: framing, matching and credits. All of this state is in the rank's image.
 *
 * A reader always empties its streams, so that one message never holds up another. Credits bound what that costs:
 * - A message that fits the receiver's window is sent at once (EAGER), and its credit returns when it is matched.
 * - Any other is announced (OFFER), asked for when it is matched (TAKE), and sent in pieces (DATA).
 * - DATA and MPICH's own UNTAGGED messages need no match by the program, and share a second, bulk window.
 * An OFFER also makes the receiver widen that peer's window, so steady traffic soon needs no handshake. */
#include "fabric.h"
#include "files/stamp.h"
#include <rdma/fabric.h>
#include <rdma/fi_errno.h>
#include <string.h>

enum kind { EAGER, UNTAGGED, OFFER, TAKE, DATA, CREDIT, SOCKET_FOLLOWS, STAMP };
enum { OVERHEAD_BYTES = 256 }; /* charged for each message, so that empty ones are bounded too */
enum { REVIEWS_PER_RELIEF = 10 };
static const uint64_t MAX_MESSAGE_BYTES = 1UL << 47; /* a whole address space */

struct frame {
    uint64_t tag, data, size, ticket; /* CREDIT: window and bulk bytes in the first two */
    uint32_t length;                  /* of the bytes that follow */
    uint16_t kind, has_data;
};

struct queue { struct op *head, **tail; };

struct cursor { /* the frame that is passing */
    struct frame frame;
    size_t done;
    struct op *op;
};

static struct peer {
    struct queue sends;
    struct cursor out, in;
    bool writing, busy, owes_now;
    int next_busy;
    int64_t credit, bulk_credit; /* ours, for sending */
    int64_t window, owed, bulk_owed;
    int64_t unmatched, small_offers;   /* of its messages here */
    int64_t fewest_unmatched, held_ns; /* while it has small offers */
    struct files_stamp stamp; /* the last that it was sent */
} *peers;

static struct queue posted[2], unexpected[2], completed; /* indexed by whether they are tagged */
static struct limits limits;
static int first_busy = -1; /* the peers for which something waits to be written */
static size_t queued_copies, small_offers;
static bool has_matched; /* since the last review of who is held back */

static void push(struct queue *queue, struct op *op) {
    op->next = NULL;
    *(queue->head ? queue->tail : &queue->head) = op;
    queue->tail = &op->next;
}

static struct op *pull(struct queue *queue, struct op **at) {
    struct op *op = *at;
    if (!(*at = op->next)) queue->tail = at;
    return op;
}

static struct op *copy_of(const struct op *op) { return memcpy(take(sizeof *op), op, sizeof *op); }

static void release_buffer(struct op *op) {
    if (op->owns_buffer) give_back(op->buffer, op->size);
    op->owns_buffer = false;
}

static void own_buffer(struct op *op) { op->buffer = take(op->size), op->room = op->size, op->owns_buffer = true; }

static void mark_busy(int rank) {
    if (peers[rank].busy) return;
    peers[rank].busy = true, peers[rank].next_busy = first_busy, first_busy = rank;
}

/* Writing */

static bool owes_credit(const struct peer *peer) {
    return peer->owes_now || peer->owed > peer->window / 4 || peer->bulk_owed > limits.bulk_bytes / 4;
}

static bool spend(int64_t *credit, int64_t bytes) { return bytes <= *credit && (*credit -= bytes, true); }

static bool start_frame(int rank) {
    struct peer *peer = &peers[rank];
    struct op *op = peer->sends.head;
    if (owes_credit(peer)) {
        peer->out = (struct cursor){{.kind = CREDIT, .tag = peer->owed, .data = peer->bulk_owed}};
        peer->owed = peer->bulk_owed = peer->owes_now = 0;
        return true;
    }
    if (!op) return false;
    struct files_stamp stamp = files_stamp && is_remote(rank) ? files_stamp() : peer->stamp;
    if (memcmp(&stamp, &peer->stamp, sizeof stamp)) {
        peer->stamp = stamp;
        peer->out = (struct cursor){{stamp.epoch, stamp.node, stamp.changes, stamp.batches, .kind = STAMP}};
        return true;
    }
    if (socket_is_offered(rank)) {
        peer->out = (struct cursor){{.kind = SOCKET_FOLLOWS, .data = node->epoch}};
        return true;
    }
    size_t length = op->kind == TAKE ? 0 : op->size;
    if (op->kind == DATA) length = MIN(op->size - op->moved, (size_t)limits.bulk_bytes / 8);
    if ((op->kind == DATA || op->kind == UNTAGGED) && !spend(&peer->bulk_credit, length + OVERHEAD_BYTES)) return false;
    if (op->kind == EAGER && !spend(&peer->credit, length + OVERHEAD_BYTES)) {
        if (op->flags & FI_COMPLETION) op->kind = OFFER, length = 0;
        else peer->credit -= length + OVERHEAD_BYTES; /* MPICH's acknowledgements, whose receives are posted */
    }
    uint64_t ticket = op->kind == OFFER ? ticket_for(op) : op->ticket;
    struct frame frame = {op->tag, op->data, op->size, ticket, length, op->kind, !!(op->flags & FI_REMOTE_CQ_DATA)};
    peer->out = (struct cursor){frame, 0, pull(&peer->sends, &peer->sends.head)};
    return true;
}

static void end_frame(int rank) {
    struct peer *peer = &peers[rank];
    struct op *op = peer->out.op;
    if (peer->out.frame.kind == SOCKET_FOLLOWS) socket_take(rank, peer->out.frame.data);
    if (!op || op->kind == OFFER) return;
    op->moved += peer->out.frame.length;
    if (op->moved < op->size) return push(&peer->sends, op); /* at the back: smaller messages pass */
    if (op->flags & FI_COMPLETION) return push(&completed, op);
    queued_copies -= op->kind != TAKE;
    release_buffer(op);
    give_back(op, sizeof *op);
}

/* Writes what it can. True if anything moved. */
static bool pump(int rank) {
    struct peer *peer = &peers[rank];
    struct cursor *out = &peer->out;
    bool moved = false;
    while (peer->writing || (peer->writing = start_frame(rank))) {
        size_t in_frame = MIN(out->done, sizeof out->frame), in_body = out->done - in_frame;
        struct iovec pieces[] = {
            {(char *)&out->frame + in_frame, sizeof out->frame - in_frame},
            {out->frame.length ? out->op->buffer + out->op->moved + in_body : "", out->frame.length - in_body},
        };
        size_t length = carrier_write(rank, pieces);
        if (!length) break;
        moved = true;
        if ((out->done += length) == sizeof out->frame + out->frame.length) peer->writing = false, end_frame(rank);
    }
    if (peer->writing || peer->sends.head) mark_busy(rank);
    return moved;
}

void message_send(const struct op *send) {
    struct op *op = copy_of(send);
    op->kind = op->flags & FI_TAGGED ? EAGER : UNTAGGED;
    if (!(op->flags & FI_COMPLETION)) { /* the caller reuses its buffer at once */
        own_buffer(op);
        memcpy(op->buffer, send->buffer, op->size);
        queued_copies++;
    }
    push(&peers[op->peer].sends, op);
    pump(op->peer);
}

/* Reading */

static bool matches(const struct op *receive, const struct op *message) {
    return (receive->peer == ANY_PEER || receive->peer == message->peer) &&
           !((receive->tag ^ message->tag) & ~receive->ignore);
}

static void owe(int rank, int64_t *account, int64_t bytes) {
    *account += bytes;
    if (owes_credit(&peers[rank])) mark_busy(rank);
}

static bool is_small_offer(const struct op *message) {
    return message->kind == OFFER && (int64_t)message->size <= limits.small_bytes;
}

static void count_offer(const struct op *message, int change) {
    struct peer *peer = &peers[message->peer];
    if (!is_small_offer(message)) return;
    if (!peer->small_offers) peer->fewest_unmatched = INT64_MAX;
    peer->small_offers += change, small_offers += change;
}

static void ask_for(struct op *message) {
    count_offer(message, -1);
    struct op ask = {.kind = TAKE, .ticket = message->ticket, .data = message->size ? ticket_for(message) : UINT64_MAX};
    push(&peers[message->peer].sends, copy_of(&ask));
    mark_busy(message->peer);
    message->kind = DATA;
}

static void complete_if_whole(struct op *message) {
    if (!message->matched || message->moved < message->size) return;
    if (message->size > message->room) message->error = FI_ETRUNC;
    push(&completed, message);
}

/* From here on the message's bytes go straight to the receive's buffer. */
static void match(struct op *message, const struct op *receive) {
    struct peer *peer = &peers[message->peer];
    if (message->moved) memcpy(receive->buffer, message->buffer, MIN(message->moved, receive->room));
    release_buffer(message);
    message->buffer = receive->buffer, message->room = receive->room, message->context = receive->context;
    message->flags |= receive->flags, message->matched = has_matched = true;
    peer->unmatched--;
    if (message->kind == EAGER) owe(message->peer, &peer->owed, message->size + OVERHEAD_BYTES);
    if (message->kind == UNTAGGED) owe(message->peer, &peer->bulk_owed, message->size + OVERHEAD_BYTES);
    if (message->kind == OFFER) ask_for(message);
    complete_if_whole(message);
}

static bool widen_window(int rank, int64_t message_bytes) {
    struct peer *peer = &peers[rank];
    int64_t more = MAX(peer->window, 4 * message_bytes);
    more = MIN(more, MIN(limits.max_window_bytes - peer->window, limits.growth_bytes));
    if (peer->window + more < message_bytes) more = 0; /* it would never fit */
    limits.growth_bytes -= more, peer->window += more;
    peer->owes_now = peer->owed + more > 0;
    owe(rank, &peer->owed, more);
    return more > 0;
}

/* Each relief is larger than the last, and only memory ends them. */
static void relieve(void) {
    static int64_t bytes;
    bytes += limits.relief_bytes, limits.max_window_bytes += bytes, limits.growth_bytes += bytes;
    int64_t left = bytes;
    for (struct op *message = unexpected[true].head; message && left > 0; message = message->next) {
        if (!is_small_offer(message)) continue;
        left -= message->size + OVERHEAD_BYTES;
        widen_window(message->peer, message->size), own_buffer(message), ask_for(message);
    }
    for (int rank = 0; rank < node->ranks; rank++) peers[rank].held_ns = 0;
}

/* Under MPICH a small send never blocks, and some programs send more than any window before they receive. A sender
 * counts as stuck while this rank polls and gets no nearer to the end of what that sender has sent. */
void messages_relieve(void) {
    static int64_t reviewed_ns;
    int64_t review_ns = limits.stuck_ns / REVIEWS_PER_RELIEF;
    if (!small_offers || (uint64_t)(now_ns() - reviewed_ns) < (uint64_t)review_ns) return; /* a move changes the clock */
    int64_t held_ns = has_matched ? review_ns / limits.busy_patience : review_ns;
    bool stuck = has_matched = false;
    reviewed_ns = now_ns();
    for (struct peer *peer = peers; peer < peers + node->ranks; peer++) {
        if (!peer->small_offers) continue;
        if (peer->unmatched < peer->fewest_unmatched) peer->fewest_unmatched = peer->unmatched, peer->held_ns = 0;
        else stuck |= (peer->held_ns += held_ns) >= limits.stuck_ns;
    }
    if (stuck) relieve();
}

static struct op *message_begins(int rank, const struct frame *frame) {
    struct op *message = copy_of(&(struct op){.tag = frame->tag, .data = frame->data, .size = frame->size,
        .ticket = frame->ticket, .peer = rank, .kind = frame->kind, .flags = frame->has_data ? FI_REMOTE_CQ_DATA : 0});
    peers[rank].unmatched++;
    count_offer(message, 1);
    bool tagged = frame->kind != UNTAGGED, widened = frame->kind == OFFER && widen_window(rank, frame->size);
    for (struct op **at = &posted[tagged].head; *at; at = &(*at)->next) {
        if (!matches(*at, message)) continue;
        struct op *receive = pull(&posted[tagged], at);
        match(message, receive);
        give_back(receive, sizeof *receive);
        return message;
    }
    if (frame->kind != OFFER) own_buffer(message);
    else if (widened && is_small_offer(message)) own_buffer(message), ask_for(message);
    push(&unexpected[tagged], message);
    return message;
}

/* Whether that peer can have sent it. `op` holds its ticket. */
static bool is_sound(int rank, const struct frame *frame, const struct op *op) {
    switch (frame->kind) {
    case EAGER: case UNTAGGED: return frame->length == frame->size;
    case OFFER: return !frame->length && frame->size <= MAX_MESSAGE_BYTES;
    case TAKE: return !frame->length && op && op->peer == rank && op->kind == OFFER;
    case DATA: return op && op->peer == rank && op->kind == DATA && frame->length <= op->size - op->moved;
    default: return !frame->length && frame->kind <= STAMP;
    }
}

static void frame_begins(int rank) {
    struct peer *peer = &peers[rank];
    const struct frame *frame = &peer->in.frame;
    struct op *op = ticket_holder(frame->ticket);
    if (!is_sound(rank, frame, op)) die("a damaged message has come from another rank");
    switch (frame->kind) {
    case CREDIT:
        peer->credit += frame->tag, peer->bulk_credit += frame->data;
        break;
    case SOCKET_FOLLOWS:
        socket_follows(rank, frame->data);
        break;
    case STAMP:
        if (files_await) files_await((struct files_stamp){frame->tag, frame->data, frame->size, frame->ticket});
        break;
    case TAKE:
        ticket_end(frame->ticket);
        op->kind = DATA, op->ticket = frame->data;
        push(op->size ? &peer->sends : &completed, op);
        mark_busy(rank);
        break;
    case DATA:
        if (op->moved + frame->length == op->size) ticket_end(frame->ticket);
        owe(rank, &peer->bulk_owed, frame->length + OVERHEAD_BYTES);
        peer->in.op = op;
        break;
    default:
        peer->in.op = message_begins(rank, frame);
    }
}

struct iovec stream_destination(int rank) {
    const struct cursor *in = &peers[rank].in;
    if (in->done < sizeof in->frame || in->op->moved >= in->op->room) return (struct iovec){NULL, 0};
    size_t left = sizeof in->frame + in->frame.length - in->done;
    return (struct iovec){in->op->buffer + in->op->moved, MIN(left, in->op->room - in->op->moved)};
}

void stream_read(int rank, const char *bytes, size_t length) {
    struct cursor *in = &peers[rank].in;
    for (size_t part; length; bytes += part, length -= part) {
        if (in->done < sizeof in->frame) {
            part = MIN(length, sizeof in->frame - in->done);
            memcpy((char *)&in->frame + in->done, bytes, part);
            if ((in->done += part) < sizeof in->frame) return;
            frame_begins(rank);
        } else {
            struct iovec into = stream_destination(rank);
            part = MIN(length, sizeof in->frame + in->frame.length - in->done);
            if (into.iov_len && into.iov_base != bytes) memcpy(into.iov_base, bytes, MIN(part, into.iov_len));
            in->done += part, in->op->moved += part;
            complete_if_whole(in->op);
        }
        if (in->done == sizeof in->frame + in->frame.length) in->done = 0;
    }
}

/* FI_PEEK reports a message and leaves it; with FI_CLAIM it is set aside in the context, for a later FI_CLAIM. */
static void peek(const struct op *receive, struct op **at) {
    struct op *report = copy_of(*at ? *at : receive);
    report->context = receive->context, report->flags |= receive->flags, report->owns_buffer = false;
    report->room = report->size, report->error = *at ? 0 : FI_ENOMSG;
    push(&completed, report);
    if (*at && receive->flags & FI_CLAIM) *(struct op **)receive->context = pull(&unexpected[true], at);
}

void message_receive(const struct op *receive) {
    bool tagged = receive->flags & FI_TAGGED;
    if ((receive->flags & (FI_PEEK | FI_CLAIM)) == FI_CLAIM) match(*(struct op **)receive->context, receive);
    else {
        struct op **at = &unexpected[tagged].head;
        while (*at && !matches(receive, *at)) at = &(*at)->next;
        if (receive->flags & FI_PEEK) return peek(receive, at);
        if (!*at) return push(&posted[tagged], copy_of(receive));
        match(pull(&unexpected[tagged], at), receive);
    }
    messages_write();
}

void message_cancel(void *context) {
    for (struct queue *queue = posted; queue < posted + 2; queue++)
        for (struct op **at = &queue->head; *at; at = &(*at)->next) {
            if ((*at)->context != context) continue;
            (*at)->error = FI_ECANCELED;
            return push(&completed, pull(queue, at));
        }
}

bool messages_write(void) {
    bool moved = false;
    int rank = first_busy;
    for (first_busy = -1; rank >= 0;) {
        int next = peers[rank].next_busy;
        peers[rank].busy = false;
        moved |= pump(rank);
        rank = next;
    }
    return moved;
}

bool messages_are_held_up(void) { return first_busy >= 0; }
size_t messages_copied(void) { return queued_copies; }
struct op *completion_peek(void) { return completed.head; }
void completion_drop(void) { give_back(pull(&completed, &completed.head), sizeof(struct op)); }

void messages_meet(int peer) {
    int64_t window = limits.first_window_bytes;
    if (peers) peers[peer] = (struct peer){.credit = window, .window = window, .bulk_credit = limits.bulk_bytes};
}

void messages_open(void) {
    limits = node->limits;
    peers = take((node->ranks + MAX_GUESTS_MET) * sizeof *peers);
    for (int peer = 0; peer < node->ranks + guests_met; peer++) messages_meet(peer);
}
