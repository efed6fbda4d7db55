/* A process may be killed between a change and its record. So it first notes what it is about to do, and the proxy
 * finishes that: see pilot/files/requests/mending.py. */
#include "call.h"

void intend_write(struct call *call, struct entry *entry, int64_t from, int64_t to) {
    for (int step = 0; step < WRITE_INTENTS; step++) {
        struct write_intent *intent = &file_table->write_intents[(call->thread + step) % WRITE_INTENTS];
        if (!atomic_compare_exchange_strong(&intent->thread, &(int32_t){0}, call->thread)) continue;
        intent->start = from;
        intent->end = to < entry->size ? to : entry->size; /* the file's size shows what was added */
        atomic_store_explicit(&intent->id, entry->id, memory_order_release);
        call->intent = intent;
        return;
    }
}

void intend_naming(struct record what, const char *first, const char *second) {
    struct naming_intent *intent = &file_table->naming_intent;
    what.first_bytes = strcspn(first, "/") % sizeof intent->first;
    what.second_bytes = strcspn(second, "/") % sizeof intent->second;
    memcpy(intent->first, first, what.first_bytes);
    memcpy(intent->second, second, what.second_bytes);
    intent->what = what;
}

long hold_names(struct call *call) {
    hold(call, &file_table->names);
    return file_table->names.torn && shim_level() >= SINCE_MENDED_NAMES ? need(call, (struct request){MEND}) : 0;
}

static long await_mending(struct call *call) {
    return file_table_has_dead_writer(file_table) ? need(call, (struct request){MEND}) : 0;
}

/* The parent may now tell another rank that the child's work is there. */
EXPORT void files_on_child_end(void) {
    if (file_table && shim_level() >= SINCE_MENDED_NAMES) run(&(struct call){0}, await_mending);
}
