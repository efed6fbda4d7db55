/* What the layers above do around a cut, and after a restore. */
#include "internal.h"
#include <poll.h>

enum { MAX_HOOKS = 12 };
static void (*restore_hooks[MAX_HOOKS])(void);
static const struct cut_hooks *cut_hooks[MAX_HOOKS];
static _Atomic int restore_count, cut_count;

static int next_slot(_Atomic int *count) {
    int slot = (*count)++;
    if (slot >= MAX_HOOKS) abort();
    return slot;
}

/* In both, no cut may come while the slot is counted and still empty. */
void shim_on_restore(void (*hook)(void)) {
    shim_enter();
    restore_hooks[next_slot(&restore_count)] = hook;
    shim_leave();
}

void shim_on_cut(const struct cut_hooks *hooks) {
    shim_enter();
    cut_hooks[next_slot(&cut_count)] = hooks;
    shim_leave();
}

void run_hooks(void) {
    for (int i = 0; i < restore_count; i++) restore_hooks[i]();
}

static int proxy_speaks_within(long channel, long ns) {
    struct timespec limit = from_ns(ns);
    return SYS(ppoll, &((struct pollfd){channel, POLLIN}), 1, &limit, 0) > 0;
}

void quiesce_layers(long channel) {
    for (int i = 0; i < cut_count; i++)
        for (long nap_ns; (nap_ns = cut_hooks[i]->quiesce()) != SHIM_QUIESCED;)
            if (proxy_speaks_within(channel, nap_ns)) break;
}

void resume_layers(void) {
    for (int i = cut_count; i--;) cut_hooks[i]->resume();
}
