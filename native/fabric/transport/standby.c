/* A program may watch its window with plain reads, or compute for long, while another rank waits to access it. So while
 * a process has a region open, a thread of Towline's polls whenever the program has not for a while. It does the same
 * for a libfabric provider, which neither connects nor finishes a send unless it is polled. */
#include "messages.h"
#include <link.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>

enum { SHORTEST_NAP_NS = 20000, LONGEST_NAP_NS = 10000000 };

void (*on_standby_poll)(void);
static bool is_standing_by;

/* False if the thread is to end. */
static bool serve(bool *has_moved) {
    shim_await_lease();
    fabric_enter();
    is_standing_by = (regions_open || network_is_open()) && own->phase == IN_MPI;
    *has_moved = is_standing_by && (regions_open ? progress_on_standby() : network_stand_by());
    if (is_standing_by && regions_open && on_standby_poll) on_standby_poll();
    bool goes_on = is_standing_by;
    fabric_leave();
    return goes_on;
}

/* libc has cleared this thread's copy of the program's thread-local arrays. Pages given back read as zeros too. */
static int give_back_zeros(struct dl_phdr_info *object, size_t size, void *unused) {
    enum { PAGE_BYTES = 4096, LEAST_BYTES = 1 << 20 /* more than libc has, whose data the thread has used already */ };
    for (const ElfW(Phdr) *part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; part++) {
        long block = (long)object->dlpi_tls_data;
        if (part->p_type != PT_TLS || !block || part->p_memsz - part->p_filesz < LEAST_BYTES) continue;
        long start = (block + part->p_filesz + PAGE_BYTES - 1) & -PAGE_BYTES;
        SYS(madvise, start, ((block + part->p_memsz) & -PAGE_BYTES) - start, MADV_DONTNEED);
    }
    return 0;
}

static void *stand_by(void *unused) {
    SYS(prctl, PR_SET_NAME, "towline-standby"); /* pilot/node/watch/progress.py knows it by that */
    dl_iterate_phdr(give_back_zeros, NULL);
    for (long nap_ns = LONGEST_NAP_NS;;) {
        bool has_moved = false;
        SYS(nanosleep, &((struct timespec){0, nap_ns}));
        if (program_has_polled())
            nap_ns = LONGEST_NAP_NS;
        else if (serve(&has_moved))
            nap_ns = has_moved ? SHORTEST_NAP_NS : MIN(2 * nap_ns, LONGEST_NAP_NS);
        else
            return NULL;
    }
}

__attribute__((weak, visibility("default"))) void __tsan_init(void);

/* The thread blocks all signals, which are the program's. Without it, accesses wait for the program to call MPI.
 * ThreadSanitizer would take its writes for races with the program. */
void start_standing_by(void) {
    if (__tsan_init || (node->ranks == 1 && !spawned_met)) return;
    fabric_expect_threads();
    fabric_enter();
    bool is_needed = !is_standing_by;
    is_standing_by = true;
    fabric_leave();
    if (!is_needed) return;
    sigset_t all, before;
    pthread_t thread;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    if (!pthread_create(&thread, NULL, stand_by, NULL)) pthread_detach(thread);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
}
