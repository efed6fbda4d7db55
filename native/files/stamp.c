#include "stamp.h"
#include "call.h"

struct files_stamp files_stamp(void) {
    if (!board) return (struct files_stamp){0};
    return (struct files_stamp){board->epoch, board->node, board->changes, board->batches_begun};
}

/* The changes of an earlier epoch are all in its checkpoint. */
void files_await(struct files_stamp stamp) {
    if (!board || stamp.epoch != (uint64_t)board->epoch || stamp.node >= MAX_NODES) return;
    int tries = 0;
    while (board->changes_applied[stamp.node] < stamp.changes || board->batches_applied < stamp.batches)
        back_off(++tries);
}
