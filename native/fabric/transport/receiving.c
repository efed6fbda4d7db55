/* Reads frames from the streams, gives messages to their receives, and widens senders' windows. */
#include "messages.h"

enum { REVIEWS_PER_RELIEF = 10 };
static struct queue withdrawn;
static size_t small_offers;
static bool has_matched; /* since the last review of who is held back */
static int idle_reviews; /* of long offers, since the last match */

static bool is_small_offer(const struct op *message) {
    return message->kind == OFFER && (int64_t)message->size <= limits.small_bytes;
}

static void count_offer(const struct op *message, int change) {
    struct peer *peer = &peers[message->peer];
    if (!is_small_offer(message)) return;
    if (!peer->small_offers) peer->fewest_unmatched = INT64_MAX;
    peer->small_offers += change;
    small_offers += change;
}

static void ask_for(struct op *message) {
    count_offer(message, -1);
    if (parcel_borrow(message)) message->moved = message->size;
    uint64_t ticket = message->moved < message->size ? ticket_for(message) : NOTHING_TO_SEND;
    send_later(op_copy(&(struct op){.kind = TAKE, .peer = message->peer, .ticket = message->ticket, .data = ticket}));
    message->kind = DATA;
}

static void complete_if_whole(struct op *message) {
    if (message->moved < message->size) return;
    if (message->kind == WRITE || message->kind == WRITES || message->kind == READ) return access_filled(message);
    if (message->kind == RELAYED) return send_later(message);
    if (!message->matched) return;
    if (message->size > message->room) message->error = FI_ETRUNC;
    op_complete(message);
}

/* From here on the message's bytes go straight to the receive's buffer. */
static void match(struct op *message, const struct op *receive) {
    struct peer *peer = &peers[message->peer];
    if (message->moved && receive->room) memcpy(receive->buffer, message->buffer, MIN(message->moved, receive->room));
    op_release_buffer(message);
    message->buffer = receive->buffer;
    message->room = receive->room;
    message->context = receive->context;
    message->flags |= receive->flags | FI_COMPLETION;
    message->matched = has_matched = true;
    idle_reviews = 0;
    peer->unmatched--;
    if (message->kind == EAGER) owe(message->peer, &peer->owed, message->size + OVERHEAD_BYTES);
    if (message->kind == UNTAGGED) owe(message->peer, &peer->bulk_owed, message->size + OVERHEAD_BYTES);
    if (message->has_borrowed_room) limits.growth_bytes += message->size + OVERHEAD_BYTES;
    if (message->kind == OFFER) ask_for(message);
    complete_if_whole(message);
}

/* Windows */

static bool widen_window(int index, int64_t message_bytes) {
    struct peer *peer = &peers[index];
    int64_t more = MAX(window_of(peer), 4 * message_bytes);
    more = MIN(more, MIN(limits.max_window_bytes - window_of(peer), limits.growth_bytes));
    if (window_of(peer) + more < message_bytes) more = 0; /* it would never fit */
    limits.growth_bytes -= more;
    peer->widening += more;
    peer->burst_bytes += more;
    peer->owes_now |= peer->owed + more > 0;
    owe(index, &peer->owed, more);
    return more > 0;
}

static void buffer_offer(struct op *message) {
    op_own_buffer(message);
    ask_for(message);
}

/* Returns whether the offer may be buffered. A burst is on its way before the first widening reaches its sender, so one
 * widening serves as many of its offers as it would have let through. Those borrow their memory from further growth. */
static bool make_room_for(struct op *offer) {
    struct peer *peer = &peers[offer->peer];
    int64_t cost = offer->size + OVERHEAD_BYTES;
    bool is_covered = is_small_offer(offer) && cost <= MIN(peer->burst_bytes, limits.growth_bytes);
    if (!(is_covered && peer->is_in_burst) && widen_window(offer->peer, offer->size)) {
        peer->is_in_burst = true;
        return is_small_offer(offer);
    }
    if (!is_covered) return false;
    peer->burst_bytes -= cost;
    limits.growth_bytes -= cost;
    offer->has_borrowed_room = true;
    return true;
}

/* Returns how many of the bytes are left. */
static int64_t buffer_offers(struct op *oldest, int64_t bytes) {
    for (struct op *message = oldest; message && bytes > 0;
         message = message->flags & IS_PARCEL ? message->next : message->newer) {
        if (!is_small_offer(message)) continue;
        bytes -= message->size + OVERHEAD_BYTES;
        widen_window(message->peer, message->size);
        buffer_offer(message);
    }
    return bytes;
}

/* Makes room for senders that are stuck. Each relief is larger than the last, until memory is short. */
static void relieve(void) {
    static int64_t bytes;
    bytes = affordable_relief(bytes + limits.relief_bytes);
    limits.max_window_bytes += bytes;
    limits.growth_bytes += bytes;
    int64_t left = buffer_offers(oldest_unexpected(), bytes);
    for (struct peer *peer = peers; peer < peers + node->ranks + spawned_met; peer++) {
        left = buffer_offers(peer->unexpected_parcels.head, left);
        if (peer->held_ns) peer->held_ns = 0;
    }
}

__thread bool is_in_receive;
static __thread const int *needed_peers;
static __thread int needed_count, source_of_receive;

void depend_on(const int *indexes, int count) {
    needed_peers = indexes;
    needed_count = count;
    if (count) idle_reviews = 0;
}

static bool depends_on(int peer) {
    for (int i = 0; i < needed_count; i++)
        if (needed_peers[i] == peer) return true;
    return peer == sending_to;
}

/* On one node Intel MPI buffers long messages too. That costs memory, so it is done only for a sender that is held in
 * MPI_Send: if this rank waits for that very sender, or if such calls may wait for each other in a longer circle. In
 * each circle, some rank's two neighbours are both above it or both below. The first is a deadlock, so it may take half
 * of the spare memory. The second may be none, and gets a quarter. */
static void review_long_offers(void) {
    static int64_t reviewed_ns;
    if ((uint64_t)(now_ns() - reviewed_ns) < (uint64_t)limits.stuck_ns / REVIEWS_PER_RELIEF) return;
    reviewed_ns = now_ns();
    if (++idle_reviews < REVIEWS_PER_RELIEF) return;
    int64_t used = 0, for_deadlock = affordable_long_buffer(2), for_circle = affordable_long_buffer(4);
    for (struct op *message = oldest_unexpected(); message; message = message->newer) used += message->room;
    for (struct op *message = oldest_unexpected(); message; message = message->newer) {
        if (message->kind != OFFER || is_small_offer(message) || !message->blocks_sender) continue;
        bool may_close_circle = sending_to >= 0 && (message->peer > own_id()) == (sending_to > own_id());
        int64_t room = depends_on(message->peer) ? for_deadlock : may_close_circle ? for_circle : 0;
        if (used + (int64_t)message->size > room) continue;
        used += message->size;
        buffer_offer(message);
    }
}

/* Under MPICH a small send never blocks, and some programs send more than any window before they receive. A sender
 * counts as stuck while this process polls and gets no nearer to the end of what that sender has sent. */
void messages_relieve(void) {
    static int64_t reviewed_ns;
    if ((sending_to >= 0 || needed_count) && oldest_unexpected() && long_buffer_bytes()) review_long_offers();
    if (!small_offers) return flood_has_ended();
    int64_t review_ns = limits.stuck_ns / REVIEWS_PER_RELIEF;
    if ((uint64_t)(now_ns() - reviewed_ns) < (uint64_t)review_ns) return; /* a move changes the clock */
    int64_t held_ns = has_matched ? review_ns / limits.busy_patience : review_ns;
    bool stuck = false;
    has_matched = false;
    reviewed_ns = now_ns();
    for (struct peer *peer = peers; peer < peers + node->ranks + spawned_met; peer++) {
        if (!peer->small_offers) continue;
        peer->held_ns = peer->unmatched < peer->fewest_unmatched ? 0 : peer->held_ns + held_ns;
        peer->fewest_unmatched = MIN(peer->fewest_unmatched, peer->unmatched);
        stuck |= peer->held_ns >= limits.stuck_ns;
    }
    if (stuck) relieve();
}

/* Frames */

/* Returns the op that takes the frame's bytes. If the frame has none, the op may have been freed already. */
static struct op *message_begins(int index, const struct frame *frame) {
    uint64_t flags = (frame->has_data ? FI_REMOTE_CQ_DATA : 0) | (frame->is_parcel ? IS_PARCEL : 0) |
                     (frame->kind == UNTAGGED ? 0 : FI_TAGGED);
    struct op *message = op_copy(&(struct op){.flags = flags,
                                              .tag = frame->tag,
                                              .data = frame->data,
                                              .size = frame->size,
                                              .ticket = frame->ticket,
                                              .peer = index,
                                              .kind = frame->kind});
    if (frame->is_lent) {
        message->lent_at = (char *)(frame->ticket >> LENT_TICKET_BITS);
        message->ticket %= 1 << LENT_TICKET_BITS;
    }
    message->blocks_sender = frame->blocks_sender;
    peers[index].unmatched++;
    count_offer(message, 1);
    if (frame->kind == EAGER) peers[index].is_in_burst = false;
    bool has_room = frame->kind == OFFER && !frame->is_lent && make_room_for(message);
    struct op *receive = pull_posted_for(message);
    if (receive) {
        match(message, receive);
        pool_free(receive, sizeof *receive);
        return message;
    }
    if (frame->kind != OFFER)
        op_own_buffer(message);
    else if (has_room)
        buffer_offer(message);
    add_unexpected(message);
    return message;
}

void whole_parcel_arrives(int index, uint64_t tag, uint64_t note, const void *bytes, size_t size) {
    struct op *message = message_begins(index, &(struct frame){tag, note, size, .kind = WHOLE, .is_parcel = true});
    if (!size) return;
    if (message->room) memcpy(message->buffer, bytes, MIN(size, message->room));
    message->moved = size;
    complete_if_whole(message);
}

static struct op *relayed_parcel_begins(const struct frame *frame) {
    struct frame direct = {frame->tag, frame->data, frame->size, .kind = EAGER, .is_parcel = true};
    return (int)frame->ticket == self_id ? message_begins(frame->ticket >> 32, &direct) : parcel_to_pass_on(frame);
}

/* Whether the peer can have sent this frame. `op` is the holder of the frame's ticket. */
static bool is_sound(int index, const struct frame *frame, const struct op *op) {
    /* An op that is still being written cannot have been answered. */
    bool is_answer = op && op->peer == index && !(peers[index].writing && peers[index].out.op == op);
    switch (frame->kind) {
    case EAGER:
    case UNTAGGED: return frame->length == frame->size;
    case RELAYED:
        return frame->size && frame->length == frame->size &&
               MAX(frame->ticket >> 32, (uint32_t)frame->ticket) < (uint64_t)node->ranks;
    case OFFER: return !frame->length && frame->size <= MAX_MESSAGE_BYTES;
    case TAKE: return !frame->length && is_answer && op->kind == OFFER;
    case DATA: return is_answer && (op->kind == DATA || op->kind == READ) && frame->length <= op->size - op->moved;
    case CREDIT: return !frame->length && frame->tag <= MAX_MESSAGE_BYTES && frame->data <= MAX_MESSAGE_BYTES;
    case SOCKET_FOLLOWS:
    case NETWORK_FOLLOWS:
    case STAMP: return !frame->length;
    case WRITE: return frame->length && frame->length <= frame->size;
    case WRITES: return frame->length && frame->length == frame->size && frame->size <= MOST_WRITES_BYTES;
    case READ: return !frame->length && frame->size;
    default: return false;
    }
}

static void frame_begins(int index) {
    struct peer *peer = &peers[index];
    const struct frame *frame = &peer->in.frame;
    struct op *op = ticket_holder(frame->ticket);
    if (!is_sound(index, frame, op)) die("a damaged message has come from another rank");
    switch (frame->kind) {
    case CREDIT:
        peer->spent -= frame->tag;
        peer->bulk_spent -= frame->data;
        writes_confirmed(index, frame->size);
        break;
    case SOCKET_FOLLOWS: socket_follows(index, frame->data); break;
    case NETWORK_FOLLOWS: network_follows(index, frame->data); break;
    case STAMP:
        if (files_await) files_await((struct files_stamp){frame->tag, frame->data, frame->size, frame->ticket});
        break;
    case TAKE:
        ticket_end(frame->ticket);
        op->kind = DATA;
        op->ticket = frame->data;
        if (op->size && frame->data != NOTHING_TO_SEND)
            send_later(op);
        else
            op_complete(op);
        break;
    case DATA:
        if (op->moved + frame->length == op->size) ticket_end(frame->ticket);
        owe(index, &peer->bulk_owed, frame->length + OVERHEAD_BYTES);
        peer->in.op = op;
        break;
    case WRITE:
    case WRITES:
    case READ: peer->in.op = access_arrives(index, frame); break;
    case RELAYED: peer->in.op = relayed_parcel_begins(frame); break;
    default: peer->in.op = message_begins(index, frame);
    }
}

struct iovec stream_destination(int index) {
    const struct cursor *in = &peers[index].in;
    if (in->done < sizeof in->frame || in->op->moved >= in->op->room) return (struct iovec){NULL, 0};
    size_t left = sizeof in->frame + in->frame.length - in->done;
    return (struct iovec){in->op->buffer + in->op->moved, MIN(left, in->op->room - in->op->moved)};
}

void stream_read(int index, const char *bytes, size_t length) {
    struct cursor *in = &peers[index].in;
    while (length) {
        size_t part;
        if (in->done < sizeof in->frame) {
            part = MIN(length, sizeof in->frame - in->done);
            memcpy((char *)&in->frame + in->done, bytes, part);
            in->done += part;
            if (in->done < sizeof in->frame) return;
            frame_begins(index);
        } else {
            struct iovec into = stream_destination(index);
            part = MIN(length, sizeof in->frame + in->frame.length - in->done);
            if (into.iov_len && into.iov_base != bytes) memcpy(into.iov_base, bytes, MIN(part, into.iov_len));
            in->done += part;
            in->op->moved += part;
            complete_if_whole(in->op);
        }
        if (in->done == sizeof in->frame + in->frame.length) in->done = 0;
        bytes += part;
        length -= part;
    }
}

/* Receives */

/* FI_PEEK reports a message and leaves it; with FI_CLAIM it is set aside in the context, for a later FI_CLAIM. */
static void peek(const struct op *receive, struct op *message) {
    struct op *report = op_copy(message ?: receive);
    report->context = receive->context;
    report->flags |= receive->flags | FI_COMPLETION;
    report->owns_buffer = false;
    report->room = report->size;
    report->error = message ? 0 : FI_ENOMSG;
    op_complete(report);
    if (message && receive->flags & FI_CLAIM) *(struct op **)receive->context = pull_unexpected(message);
}

void message_receive(const struct op *receive) {
    if (is_in_receive && receive->flags & FI_TAGGED) {
        source_of_receive = receive->peer;
        depend_on(&source_of_receive, 1);
    }
    if ((receive->flags & (FI_PEEK | FI_CLAIM)) == FI_CLAIM) {
        match(*(struct op **)receive->context, receive);
    } else {
        struct op *message = find_unexpected(receive);
        if (receive->flags & FI_PEEK) return peek(receive, message);
        if (!message) return add_posted(op_copy(receive));
        match(pull_unexpected(message), receive);
    }
    messages_write();
}

static struct op *pull_unmatched(void *context) {
    return pull_by_context(&withdrawn, context) ?: pull_posted_by_context(context);
}

bool message_withdraw(void *context) {
    struct op *receive = pull_unmatched(context);
    if (receive) push(&withdrawn, receive);
    return receive;
}

bool message_cancel(void *context) {
    struct op *receive = pull_unmatched(context);
    if (!receive) return false;
    receive->error = FI_ECANCELED;
    receive->flags |= FI_COMPLETION;
    op_complete(receive);
    return true;
}

void messages_discard(const struct op *receive) {
    static struct receipt unread; /* a parcel gives no completion */
    for (struct op *message = oldest_unexpected(), *newer; message; message = newer) {
        newer = message->newer;
        if (matches(receive, message))
            match(pull_unexpected(message), &(struct op){.context = &unread, .flags = IS_PARCEL});
    }
}
