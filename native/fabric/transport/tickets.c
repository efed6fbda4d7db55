/* A ticket names an op that waits for its peer's answer. It is an index, so one that comes back can be checked. */
#include "messages.h"

enum { FIRST_SLOTS = 16 };
static struct slot {
    struct op *op;
    size_t next_free;
} * slots;
static size_t slot_count, first_free;

static void add_slots(void) {
    size_t count = MAX(2 * slot_count, (size_t)FIRST_SLOTS);
    struct slot *more = pool_alloc(count * sizeof *more);
    if (slot_count) {
        memcpy(more, slots, slot_count * sizeof *slots);
        pool_free(slots, slot_count * sizeof *slots);
    }
    slots = more;
    for (; slot_count < count; slot_count++) slots[slot_count] = (struct slot){NULL, slot_count + 1};
}

uint64_t ticket_for(struct op *op) {
    if (first_free == slot_count) add_slots();
    size_t ticket = first_free;
    first_free = slots[ticket].next_free;
    slots[ticket].op = op;
    return ticket;
}

struct op *ticket_holder(uint64_t ticket) {
    return ticket < slot_count ? slots[ticket].op : NULL;
}

void ticket_end(uint64_t ticket) {
    slots[ticket] = (struct slot){NULL, first_free};
    first_free = ticket;
}
