/* What the kernel or libc would get wrong when a thread ends: one that has been restored, or a process's first. */
#include "continuation.h"
#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/stat.h>

enum { LINKS_WITH_ONE_THREAD = 3, SIG_SET_IDS = 33, LOOK_AGAIN_NS = 20000000 };

static int is_first_of_several(void) {
    struct stat tasks;
    if (SYS(gettid) != SYS(getpid)) return 0;
    return !SYS(stat, "/proc/self/task", &tasks) && tasks.st_nlink > LINKS_WITH_ONE_THREAD;
}

int needs_help_to_end(void) { return has_other_cached_tid() || is_first_of_several(); }

/* The kernel frees only those that hold its own id of the thread. */
static void free_robust_mutexes(void) {
    struct robust_list_head *head = 0;
    SYS(get_robust_list, 0, &head, &(size_t){0});
    while (head && head->list.next != &head->list) {
        struct robust_list *entry = (void *)((long)head->list.next & ~1L);
        _Atomic unsigned *word = (void *)((char *)entry + head->futex_offset);
        head->list.next = entry->next;
        unsigned seen = *word;
        while (!atomic_compare_exchange_weak(word, &seen, (seen & FUTEX_WAITERS) | FUTEX_OWNER_DIED)) continue;
        SYS(futex, word, FUTEX_WAKE, 1);
    }
}

EXPORT void fabric_before_exit(void) __attribute__((weak));

void shim_before_exit(void) {
    if (fabric_before_exit) fabric_before_exit();
    if (has_other_cached_tid()) free_robust_mutexes();
}

static void *end_process(void *unused) { exit(0); }

/* A process whose first thread has gone cannot be read or restored. So that thread only seems to end: it may be joined,
 * and takes no signal. Joining frees its storage, which is why another thread runs the handlers for exit. */
static void outlast_the_others(void) {
    int *cached_tid = 0;
    unsigned long mask = block_signals();
    restore_signals(~(BIT(SIG_PARK) | BIT(SIG_SET_IDS)));
    if (!SYS(prctl, PR_GET_TID_ADDRESS, &cached_tid) && cached_tid) {
        *cached_tid = 0;
        SYS(futex, cached_tid, FUTEX_WAKE, INT_MAX);
    }
    while (is_first_of_several()) SYS(nanosleep, &((struct timespec){0, LOOK_AGAIN_NS}));
    restore_signals(mask);
    if (pthread_create(&(pthread_t){0}, 0, end_process, 0)) exit(0);
    for (;;) SYS(pause);
}

void help_to_end(void) {
    free_robust_mutexes();
    if (is_first_of_several()) outlast_the_others();
}
