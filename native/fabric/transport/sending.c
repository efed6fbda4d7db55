/* Turns each peer's queue of ops into frames, as far as credits and carriers allow. */
#include "messages.h"

enum { PIECES_PER_BULK_WINDOW = 8 };
static int first_busy = -1; /* the peers for which something waits to be written */
static size_t queued_copies;
__thread int sending_to = NOT_SENDING;

static void mark_busy(int index) {
    struct peer *peer = &peers[index];
    if (peer->busy) return;
    peer->busy = true;
    peer->next_busy = first_busy;
    first_busy = index;
}

static bool owes_credit(const struct peer *peer) {
    return peer->owes_now || peer->owed > window_of(peer) / 4 || peer->bulk_owed > limits.bulk_bytes / 4;
}

void owe(int index, int64_t *account, int64_t bytes) {
    *account += bytes;
    if (owes_credit(&peers[index])) mark_busy(index);
}

static bool spend(int64_t *spent, int64_t limit, size_t length) {
    if ((int64_t)length + OVERHEAD_BYTES > limit - *spent) return false;
    *spent += length + OVERHEAD_BYTES;
    return true;
}

/* The frames that belong to no op, and that go before the next one. */
static bool start_control_frame(int index) {
    struct peer *peer = &peers[index];
    if (owes_credit(peer)) {
        peer->out =
            (struct cursor){{.kind = CREDIT, .tag = peer->owed, .data = peer->bulk_owed, .size = peer->writes_owed}};
        peer->owed = peer->bulk_owed = peer->writes_owed = peer->owes_now = 0;
        return true;
    }
    if (!peer->sends.head || routes[index].carrier == &node_carrier) return false;
    struct files_stamp stamp = files_stamp ? files_stamp() : peer->stamp;
    if (memcmp(&stamp, &peer->stamp, sizeof stamp)) {
        peer->stamp = stamp;
        peer->out = (struct cursor){{stamp.epoch, stamp.node, stamp.changes, stamp.batches, .kind = STAMP}};
        return true;
    }
    bool is_to_network = network_is_offered(index);
    if (!is_to_network && !socket_is_offered(index)) return false;
    peer->out = (struct cursor){{.kind = is_to_network ? NETWORK_FOLLOWS : SOCKET_FOLLOWS, .data = node->epoch}};
    return true;
}

/* A strided put comes as a write for each piece. Small ones that follow each other share a frame. */

static bool may_gather(const struct op *op) {
    return op && op->kind == WRITE && op->size <= LONGEST_GATHERED_BYTES && !op->moved &&
           shim_level() >= SINCE_GATHERED_WRITES;
}

static size_t gathered_bytes(const struct op *write) { return sizeof(struct gathered_write) + write->size; }

static bool start_frame_of_writes(int index) {
    struct peer *peer = &peers[index];
    size_t size = 0, most_bytes = MIN(MOST_WRITES_BYTES, limits.bulk_bytes / PIECES_PER_BULK_WINDOW);
    for (struct op *write = peer->sends.head; may_gather(write); write = write->next) {
        if (size && size + gathered_bytes(write) > most_bytes) break;
        size += gathered_bytes(write);
    }
    if (!spend(&peer->bulk_spent, limits.bulk_bytes, size)) return false;
    struct op *all = op_copy(&(struct op){.kind = WRITES, .peer = index, .size = size});
    op_own_buffer(all);
    queued_copies++;
    for (char *at = all->buffer; at < all->buffer + size;) {
        struct op *write = pull(&peer->sends, &peer->sends.head);
        at = mempcpy(at, &(struct gathered_write){write->tag, write->data, write->size}, sizeof(struct gathered_write));
        at = mempcpy(at, write->buffer, write->size);
        queued_copies -= write->owns_buffer;
        op_release_buffer(write);
        push(&peer->unconfirmed_writes, write);
    }
    peer->out = (struct cursor){{.size = size, .length = size, .kind = WRITES}, 0, all};
    return true;
}

/* A write that follows an unconfirmed one waits for the next poll, or until there are enough for a frame. */
static bool waits_for_more(const struct op *op) {
    struct peer *peer = &peers[op->peer];
    if (!may_gather(op) || !peer->unconfirmed_writes.head) return false;
    peer->held_write_bytes += gathered_bytes(op);
    return peer->held_write_bytes + gathered_bytes(op) <= MOST_WRITES_BYTES;
}

static bool start_frame(int index) {
    if (start_control_frame(index)) return true;
    struct peer *peer = &peers[index];
    struct op *op = peer->sends.head;
    if (!op) return false;
    if (may_gather(op) && may_gather(op->next)) return start_frame_of_writes(index);
    struct frame frame = {op->tag,
                          op->data,
                          op->size,
                          op->ticket,
                          .has_data = !!(op->flags & FI_REMOTE_CQ_DATA),
                          .is_parcel = !!(op->flags & IS_PARCEL)};
    switch (op->kind) {
    case EAGER:
        if (!op->lent_at && spend(&peer->spent, limits.first_window_bytes, op->size)) {
            frame.length = op->size;
        } else if (op->flags & FI_COMPLETION) {
            op->kind = OFFER;
            frame.blocks_sender = op->blocks_sender;
            frame.ticket = ticket_for(op);
            frame.is_lent =
                op->lent_at && (uintptr_t)op->lent_at < MAX_MESSAGE_BYTES && frame.ticket < 1 << LENT_TICKET_BITS;
            if (frame.is_lent) frame.ticket |= (uintptr_t)op->lent_at << LENT_TICKET_BITS;
        } else { /* the MPI library's acknowledgements, whose receives are posted */
            peer->spent += op->size + OVERHEAD_BYTES;
            frame.length = op->size;
        }
        break;
    case RELAYED:
        op->moved = 0; /* it has counted the bytes that came */
        frame.length = op->size;
        break;
    case UNTAGGED:
        frame.length = op->size;
        if (!spend(&peer->bulk_spent, limits.bulk_bytes, frame.length)) return false;
        break;
    case WRITE:
        frame.tag += op->moved;
        frame.size -= op->moved;
        /* falls through */
    case DATA:
        frame.length = MIN(op->size - op->moved, (size_t)limits.bulk_bytes / PIECES_PER_BULK_WINDOW);
        if (!spend(&peer->bulk_spent, limits.bulk_bytes, frame.length)) return false;
        break;
    case READ: frame.ticket = ticket_for(op);
    }
    frame.kind = op->kind;
    peer->out = (struct cursor){frame, 0, pull(&peer->sends, &peer->sends.head)};
    return true;
}

static void end_frame(int index) {
    struct peer *peer = &peers[index];
    struct op *op = peer->out.op;
    if (peer->out.frame.kind == SOCKET_FOLLOWS) socket_take(index, peer->out.frame.data);
    if (peer->out.frame.kind == NETWORK_FOLLOWS) network_take(index, peer->out.frame.data);
    if (!op || op->kind == OFFER || op->kind == READ) return; /* the ticket keeps the op until the answer comes */
    op->moved += peer->out.frame.length;
    if (op->moved < op->size) return push(&peer->sends, op); /* at the back: smaller messages pass */
    *(op->kind == RELAYED ? &parcels_to_pass_on : &queued_copies) -= op->owns_buffer;
    op_release_buffer(op);
    if (op->kind == WRITE)
        push(&peer->unconfirmed_writes, op);
    else
        op_complete(op);
}

/* Writes as much as the peer's carrier takes. True if anything moved. */
static bool write_to(int index) {
    struct peer *peer = &peers[index];
    struct cursor *out = &peer->out;
    bool moved = false;
    peer->held_write_bytes = 0;
    while (peer->writing || (peer->writing = start_frame(index))) {
        size_t in_frame = MIN(out->done, sizeof out->frame), in_body = out->done - in_frame;
        struct iovec pieces[] = {
            {(char *)&out->frame + in_frame, sizeof out->frame - in_frame},
            {out->frame.length ? out->op->buffer + out->op->moved + in_body : "", out->frame.length - in_body},
        };
        struct op *next = out->frame.kind == RELAYED ? peer->sends.head : NULL;
        routes[index].more_follows = next && (next->kind == RELAYED || next->kind == EAGER); /* those never wait */
        size_t length = carrier_write(index, pieces);
        if (!length) break;
        moved = true;
        out->done += length;
        if (out->done < sizeof out->frame + out->frame.length) continue;
        peer->writing = false;
        end_frame(index);
    }
    if (peer->writing || peer->sends.head) mark_busy(index);
    return moved;
}

bool begin_relayed_frame(int relay, const struct op *send) {
    struct frame frame = {send->tag, send->data, send->size, (uint64_t)self_id << 32 | send->peer, send->size, RELAYED};
    struct iovec pieces[] = {{&frame, sizeof frame}, {send->buffer, send->size}};
    size_t length = peers[relay].writing ? 0 : carrier_write(relay, pieces); /* a ring's least record holds a header */
    if (!length) return false;
    peers[relay].out = (struct cursor){frame, length, op_copy(send)};
    peers[relay].writing = length < sizeof frame + send->size;
    (peers[relay].writing ? mark_busy : end_frame)(relay);
    return true;
}

void send_later(struct op *op) {
    push(&peers[op->peer].sends, op);
    mark_busy(op->peer);
}

void send_now(const struct op *given, enum kind kind, bool copies_bytes) {
    struct op *op = op_copy(given);
    op->kind = kind;
    op->blocks_sender = sending_to == ABOUT_TO_SEND;
    if (op->blocks_sender) sending_to = op->peer;
    if (copies_bytes) {
        op_own_buffer(op);
        if (op->size) memcpy(op->buffer, given->buffer, op->size);
        queued_copies++;
    }
    if (waits_for_more(op)) return send_later(op);
    push(&peers[op->peer].sends, op);
    write_to(op->peer);
}

void message_send(const struct op *send) {
    send_now(send, send->flags & FI_TAGGED ? EAGER : UNTAGGED, !(send->flags & FI_COMPLETION));
}

bool messages_write(void) {
    bool moved = false;
    int index = first_busy;
    first_busy = -1;
    while (index >= 0) {
        int next = peers[index].next_busy;
        peers[index].busy = false;
        moved |= write_to(index);
        index = next;
    }
    return moved;
}

bool messages_are_held_up(void) { return first_busy >= 0; }

size_t messages_copied(void) { return queued_copies; }
