#include "stamp.h"
#include "call.h"

struct files_stamp files_stamp(void) {
    if (!file_table) return (struct files_stamp){0};
    await_earlier_changes();
    return (struct files_stamp){file_table->epoch, file_table->node, file_table->changes, file_table->batches_begun};
}

/* The changes of an earlier epoch are all in its checkpoint. */
void files_await(struct files_stamp stamp) {
    if (!file_table || stamp.epoch != (uint64_t)file_table->epoch || stamp.node >= MAX_NODES) return;
    int tries = 0;
    while (file_table->changes_applied[stamp.node] < stamp.changes || file_table->batches_applied < stamp.batches)
        back_off(++tries);
}
