/* Signals that wait for one thread. Only that thread can take them, so it keeps them in memory while it is parked, with
 * their order and values. The proxy deals with those that wait for the whole process. */
#include "continuation.h"
#include <sys/mman.h>

enum { FIRST_ROOM = 32 };

unsigned long signals_pending_for(int tid) {
    char path[64];
    char status[4096];
    stpcpy(put_decimal(stpcpy(path, "/proc/self/task/"), tid), "/status");
    return strtoul(find_in_file(path, "\nSigPnd:", status, sizeof status), 0, 16) & ~BIT(SIG_PARK);
}

static long room_bytes(long count) {
    long room = FIRST_ROOM;
    while (room < count) room *= 2;
    return room * sizeof(siginfo_t);
}

static int make_room(struct thread *self) {
    long count = self->pending_count;
    long at = self->pending ? SYS(mremap, self->pending, room_bytes(count), room_bytes(count + 1), MREMAP_MAYMOVE)
                            : SYS(mmap, 0, room_bytes(1), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    if (at > 0) self->pending = (void *)at;
    return at > 0;
}

void take_pending_signals(struct thread *self) {
    /* The kernel gives a thread its own signals before the process's. */
    for (unsigned long waiting; (waiting = signals_pending_for(self->tid)); self->pending_count++) {
        if (!make_room(self)) {
            __sync_fetch_and_or(&report.pending_signals, waiting); /* which makes the proxy refuse the cut */
            return;
        }
        siginfo_t *info = &self->pending[self->pending_count];
        if (SYS(rt_sigtimedwait, &waiting, info, &(struct timespec){0}, sizeof waiting) < 0) return;
        fix_sender(info);
    }
}

void put_back_pending_signals(struct thread *self) {
    if (!self->pending) return;
    for (siginfo_t *info = self->pending; info < self->pending + self->pending_count; info++)
        SYS(rt_tgsigqueueinfo, SYS(getpid), SYS(gettid), info->si_signo, info);
    SYS(munmap, self->pending, room_bytes(self->pending_count));
}
