/* A send on a socket costs as much for a few parcels as for one, so ranks hand small ones to a *relay* on their node.
 *
 * A rank is a relay only while it is inside the same blocking call, and it leaves that only once it has passed on all
 * that it was handed. So no rank depends on one that is late: a parcel whose relay is not there goes directly. A parcel
 * spends its sender's credit with its receiver, whichever way it takes. */
#include "messages.h"

enum { IS_OPEN = 1 << (ORDINAL_BITS - 1) }; /* in a mailbox's `relaying`. The bits below count unread parcels */
size_t parcels_to_pass_on;

/* A restore resets the mailbox, so both of these first read what was handed over before it. */
bool relay_open(uint64_t tag) {
    progress_for(NO_PEER);
    return !messages_are_held_up() && atomic_compare_exchange_strong(&own->relaying, &(uint64_t){0}, tag | IS_OPEN);
}

bool relay_close(void) {
    own->relaying &= IS_OPEN - 1;
    progress_for(NO_PEER);
    return !own->relaying && !parcels_to_pass_on;
}

void meet_at_stage(int peer, uint64_t stage, int64_t deadline_ns) {
    if (peer == self_id) own->stage = stage;
    while (node->own_cores && routes[peer].mailbox && (routes[peer].mailbox->stage - stage) >> CALL_BITS &&
           now_ns() < deadline_ns)
        carriers_read(NO_PEER);
}

bool parcel_hand_over(const struct op *send, int relay) {
    struct mailbox *box = routes[relay].mailbox;
    int64_t cost = send->size + OVERHEAD_BYTES;
    if (!box || peers[send->peer].spent + cost > limits.first_window_bytes) return false;
    uint64_t seen = box->relaying;
    do {
        if ((seen & -IS_OPEN) != (send->tag | IS_OPEN)) return false;
    } while (!atomic_compare_exchange_weak(&box->relaying, &seen, seen + 1));
    bool has_begun = begin_relayed_frame(relay, send);
    if (!has_begun) box->relaying--;
    if (has_begun) peers[send->peer].spent += cost;
    return has_begun;
}

struct op *parcel_to_pass_on(const struct frame *frame) {
    struct op *op = op_copy(&(struct op){.tag = frame->tag, .data = frame->data, .size = frame->size, .kind = RELAYED});
    op->peer = (uint32_t)frame->ticket;
    op->ticket = frame->ticket;
    op_own_buffer(op);
    if (own->relaying % IS_OPEN) own->relaying--;
    parcels_to_pass_on++;
    return op;
}
