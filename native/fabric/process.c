/* Who this process is, how it fails, and how its threads take turns. */
#include "fabric.h"
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { SPINS_PER_YIELD = 64 };
static bool has_threads;
static __thread int turns_held; /* more than one if a signal handler calls MPI, as some do on their way out */
static __thread bool holds_handlers;
void (*after_fabric_leave)(void);
static _Atomic unsigned next_turn, current_turn;

bool is_alone(void) { return atoi(getenv("TOWLINE_ALONE") ?: "0"); }

int own_id(void) {
    return is_alone() ? 0 : shim_rank() - shim_world() * (shim_rank() < FIRST_SPAWNED_ID ? 1 : SPAWNED_PER_RANK);
}

void complain(const char *cause) {
    char line[512];
    SYS(write, 2, line, snprintf(line, sizeof line, "towline: rank %d: %.400s\n", rank_of(own_id()), cause));
}

void die(const char *cause) {
    complain(cause);
    for (;;) SYS(exit_group, 1);
}

int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

void fabric_expect_threads(void) { has_threads = true; }

/* The lock is fair, since a thread that polls would starve one that sends. A thread waits where it can be parked. */
void fabric_enter(void) {
    if (has_threads && !turns_held++) {
        unsigned mine = next_turn++;
        for (unsigned spins = 1; current_turn != mine; spins++) {
            __builtin_ia32_pause();
            if (spins % SPINS_PER_YIELD == 0) SYS(sched_yield);
        }
    }
    shim_enter();
}

void hold_handlers_until_leave(void) {
    if (!holds_handlers) shim_hold_handlers();
    holds_handlers = true;
}

void release_handlers(void) {
    if (!holds_handlers) return;
    holds_handlers = false;
    shim_release_handlers();
}

void fabric_leave(void) {
    void (*next)(void) = after_fabric_leave;
    after_fabric_leave = NULL;
    if (turns_held && !--turns_held) atomic_store_explicit(&current_turn, current_turn + 1, memory_order_release);
    shim_leave();
    release_handlers();
    if (next) next();
}
