/* What a process does while nothing arrives. An MPI library polls in the same way whether the program waits or only
 * tests, so a process sleeps only inside a call that is known to block. It holds the library's lock meanwhile, so it
 * also never sleeps once a second thread has used MPI. In all other cases it polls, and offers its core to others. */
#include "messages.h"
#include <sys/resource.h>

enum { POLLS_PER_LOOK = 16, LOOKS_PER_YIELD_ON_OWN_CORE = 16, YIELDS_OF_A_SPIN = 1024 };
enum { SHORTEST_NAP_NS = 2000000, LONGEST_NAP_NS = 50000000, SHORTEST_RETRY_NS = 20000, LONGEST_RETRY_NS = 2000000 };
enum { LONGEST_NETWORK_NAP_NS = 500000 }; /* nobody rings when a packet comes */

/* Between two polls that are nearer than this the program is taken to wait, and otherwise to compute. */
enum { LONGEST_POLLING_GAP_NS = 20000 };

static __thread struct {
    int blocking_calls; /* that it is inside */
    bool counted;
    unsigned empty_polls;
    unsigned yields; /* since it last polled */
    int64_t idle_since_ns; /* 0 outside a blocking call */
    int64_t counted_until_ns; /* of its present wait. 0 if it is not waiting */
    struct use {
        int64_t at_ns, cpu_ns, sleeps;
    } use; /* at the last long gap of its present wait. Zeros before the first */
} thread;
static int threads;
static _Atomic bool has_polled, is_asleep;
void (*on_spinning)(void *caller);
bool has_one_caller;

/* An exchange is a send and then a wait for a message. The scheduler charges each with a crossing between sites. */
static bool has_sent;
static int crossings; /* of the exchange that is under way. 0 until something has come */
static uint64_t exchanges; /* not yet in the mailbox */

static int64_t routed_bytes; /* halved at each exchange */

void note_routed_bytes(size_t bytes) { routed_bytes += bytes; }

static void count_thread(void) {
    if (!thread.counted) threads++;
    thread.counted = true;
}

/* A thread that sleeps between its polls waits too. This is counted apart, since it may be waiting for a set time. */
static void count_naps(int64_t now, int64_t gap_ns) {
    enum { SHORTEST_NAP_OF_PROGRAM_NS = 50000, LONGEST_NAP_OF_PROGRAM_NS = 200000000 };
    struct rusage usage;
    if (gap_ns < SHORTEST_NAP_OF_PROGRAM_NS || SYS(getrusage, RUSAGE_THREAD, &usage)) return;
    struct timeval user = usage.ru_utime, kernel = usage.ru_stime;
    int64_t cpu_us = (user.tv_sec + kernel.tv_sec) * 1000000 + user.tv_usec + kernel.tv_usec;
    struct use last = thread.use;
    thread.use = (struct use){now, cpu_us * 1000, usage.ru_nvcsw};
    if (last.at_ns && thread.use.sleeps > last.sleeps && gap_ns < LONGEST_NAP_OF_PROGRAM_NS)
        own->napped_ns += gap_ns - MIN(gap_ns, MAX(0, thread.use.cpu_ns - last.cpu_ns));
}

static int64_t count_waiting(bool in_transport) {
    int64_t now = now_ns(), gap_ns = now - thread.counted_until_ns;
    if (thread.counted_until_ns && (in_transport || gap_ns < LONGEST_POLLING_GAP_NS))
        own->waited_ns += gap_ns;
    else if (thread.counted_until_ns)
        count_naps(now, gap_ns);
    return thread.counted_until_ns = now;
}

static void end_idling(void) {
    count_thread();
    if (thread.counted_until_ns) count_waiting(thread.idle_since_ns);
    thread.empty_polls = thread.idle_since_ns = thread.counted_until_ns = thread.use.at_ns = 0;
}

static void end_exchange(void) {
    if (!crossings) return;
    exchanges += crossings;
    routed_bytes /= 2;
    crossings = has_sent = 0;
}

void note_send(void) {
    if (!thread.blocking_calls) end_exchange();
    own->exchanges += exchanges;
    exchanges = 0;
    has_sent = true;
    end_idling();
}

static void count_wait_for(int peer) {
    struct waits *waits = (struct waits *)(own->peers + node->ranks) + rank_of(id_of(peer));
    waits->count += waits->last_exchange != own->exchanges + exchanges;
    waits->last_exchange = own->exchanges + exchanges;
}

void note_completion(int peer, int its_crossings) {
    if (its_crossings && peer != ANY_PEER) count_wait_for(peer);
    if (has_sent) crossings = MAX(crossings, its_crossings);
    end_idling();
}

/* A collective counts as one exchange however many rounds it has, since few of them would cross between sites. */
void blocking_call_begins(void) {
    if (!thread.blocking_calls++) end_exchange();
}

/* Some calls poll and return though nothing has arrived, as a fence on a window of one rank does. They are not idle. */
void blocking_call_ends(void) {
    if (--thread.blocking_calls) return;
    thread.idle_since_ns = 0;
    end_exchange();
}

/* MPICH yields after every poll of some waits, which adds a system call to each message's latency. */
EXPORT int sched_yield(void) {
    if (on_spinning && ++thread.yields % YIELDS_OF_A_SPIN == 0) on_spinning(__builtin_return_address(0));
    return thread.blocking_calls && threads == 1 ? 0 : SYS(sched_yield);
}

/* Across sites a rank sleeps early, to leave its core to the routers. While its messages are small it polls for longer,
 * since the routers then need little time and waking up is slow. */
static int64_t spin_ns(void) {
    const struct placement *now = placement_of(newest_generation());
    bool is_light = now && node->own_cores && routed_bytes < now->tuning.light_bytes;
    return is_light ? MAX(node->spin_ns, now->tuning.light_spin_ns) : node->spin_ns;
}

static void sleep_for(int64_t ns) {
    is_asleep = true;
    if (has_one_caller) own->lone_sleeps++;
    carriers_sleep(ns);
    is_asleep = false;
}

static void idle(void) {
    if (!thread.blocking_calls) count_waiting(false);
    if (++thread.empty_polls % POLLS_PER_LOOK) return;
    count_thread();
    int64_t now = count_waiting(thread.idle_since_ns);
    if (thread.blocking_calls && !thread.idle_since_ns) thread.idle_since_ns = now;
    int64_t idle_ns = thread.idle_since_ns ? now - thread.idle_since_ns : 0;
    if (idle_ns <= spin_ns() || threads > 1) {
        if (node->own_cores && thread.empty_polls % (POLLS_PER_LOOK * LOOKS_PER_YIELD_ON_OWN_CORE)) return;
        SYS(sched_yield);
    } else if (network_is_open()) {
        sleep_for(MIN(MAX(idle_ns / 16, SHORTEST_RETRY_NS), LONGEST_NETWORK_NAP_NS));
    } else if (messages_are_held_up()) { /* nobody rings when a ring has room again */
        sleep_for(MIN(MAX(idle_ns / 4, SHORTEST_RETRY_NS), LONGEST_RETRY_NS));
    } else {
        sleep_for(MIN(MAX(idle_ns, SHORTEST_NAP_NS), LONGEST_NAP_NS));
    }
    count_waiting(true);
}

static void note_poll(void) { atomic_store_explicit(&has_polled, true, memory_order_relaxed); }

bool program_has_polled(void) { return atomic_exchange(&has_polled, false) || is_asleep; }

bool progress_on_standby(void) {
    thread.counted = true;
    bool moved = carriers_read(ANY_PEER);
    return messages_write() || moved;
}

void progress(void) {
    thread.yields = 0;
    note_poll();
    bool moved = carriers_read(ANY_PEER);
    messages_relieve();
    if (messages_write() || moved)
        end_idling();
    else
        idle();
}

bool progress_for(int peer) {
    note_poll();
    bool moved = carriers_read(peer);
    if (messages_write() || moved) end_idling();
    return node->own_cores && !completion_peek();
}
