/* What a rank does while nothing arrives. MPICH polls in the same way whether the program waits or only tests, so a
 * rank sleeps only inside a call that is known to block (calls.c). MPICH holds its lock meanwhile, so it also never
 * sleeps once a second thread has used MPI. In all other cases it polls, and offers its core to others. */
#include "fabric.h"
#include <time.h>

enum { POLLS_PER_LOOK = 16, LOOKS_PER_YIELD_ON_OWN_CORE = 16 };
enum { SHORTEST_NAP_NS = 2000000, LONGEST_NAP_NS = 50000000, SHORTEST_RETRY_NS = 20000, LONGEST_RETRY_NS = 2000000 };

__thread bool in_blocking_call;
static __thread bool counted;
static int threads;
static unsigned empty_polls;
static int64_t idle_since_ns;
static enum { QUIET, SENT, ANSWERED } exchange;
static uint64_t exchanges; /* not yet in the mailbox */

int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void end_idling(void) {
    if (!counted) counted = ++threads;
    if (idle_since_ns && in_blocking_call) own->waited_ns += now_ns() - idle_since_ns;
    empty_polls = idle_since_ns = 0;
}

void note_send(void) {
    own->exchanges += exchanges, exchanges = 0;
    if (exchange == QUIET) exchange = SENT;
    end_idling();
}

void note_completion(bool received) {
    if (received && exchange == SENT) exchange = ANSWERED;
    end_idling();
}

/* A collective counts as one exchange however many rounds it has, since few of them would cross between sites. */
void note_call_end(void) {
    if (exchange == ANSWERED) exchanges++, exchange = QUIET;
}

/* MPICH yields after every poll of some waits, which adds a system call to each message's latency. */
EXPORT int sched_yield(void) { return in_blocking_call && threads == 1 ? 0 : SYS(sched_yield); }

void progress(void) {
    bool moved = carriers_read();
    messages_relieve();
    if (messages_write() || moved) return end_idling();
    if (++empty_polls % POLLS_PER_LOOK) return;
    if (!counted) counted = ++threads;
    if (!in_blocking_call) idle_since_ns = 0;
    else if (!idle_since_ns) idle_since_ns = now_ns();
    int64_t idle_ns = idle_since_ns ? now_ns() - idle_since_ns : 0;
    if (idle_ns <= node->spin_ns || threads > 1) {
        if (!node->own_cores || empty_polls % (POLLS_PER_LOOK * LOOKS_PER_YIELD_ON_OWN_CORE) == 0) SYS(sched_yield);
    } else if (messages_are_held_up()) { /* nobody rings when a ring has room again */
        carriers_sleep(MIN(MAX(idle_ns / 4, SHORTEST_RETRY_NS), LONGEST_RETRY_NS));
    } else {
        carriers_sleep(MIN(MAX(idle_ns, SHORTEST_NAP_NS), LONGEST_NAP_NS));
    }
}
