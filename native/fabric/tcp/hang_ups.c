/* A Unix socket hangs up as soon as its peer has closed. TCP does so only once this end has stopped sending too, or
 * has been reset. Event loops take a hang-up for a broken connection and drop what is unread, so an early one is hidden
 * wherever a program waits. `select` shows no hang-up.
 *
 * The kernel goes on reporting it. So `poll` waits again without that descriptor, and an epoll's entry that has no
 * other event is made edge-triggered. Such an entry misses nothing, since all other events are already there for good. */
#include "tcp.h"
#include <limits.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/stat.h>
#include <time.h>

enum { NS_PER_MS = 1000000, MS_PER_S = 1000, NS_PER_SECOND = NS_PER_MS * MS_PER_S };

_Noreturn void __chk_fail(void);

FOUND_EARLY(shutdown)
FOUND_EARLY(poll)
FOUND_EARLY(ppoll)
FOUND_EARLY(epoll_ctl)
FOUND_EARLY(epoll_pwait)
FOUND_EARLY(epoll_pwait2)

/* The socket's priority means nothing to it, and outlasts fork, exec and a restore. */
bool has_stopped_sending(int fd) {
    int priority = 0;
    SYS(getsockopt, fd, SOL_SOCKET, SO_PRIORITY, &priority, &(socklen_t){sizeof priority});
    return priority;
}

void note_stopped_sending(int fd) { SYS(setsockopt, fd, SOL_SOCKET, SO_PRIORITY, &(int){1}, sizeof(int)); }

static bool is_connection(int fd) {
    struct tcp_name name;
    return own_name(fd, &name) && (name.kind == IS_CLIENT || peer_name(fd, &name));
}

EXPORT int shutdown(int fd, int how) {
    if ((how == SHUT_WR || how == SHUT_RDWR) && is_connection(fd)) note_stopped_sending(fd);
    return next_shutdown()(fd, how);
}

static unsigned events_of(int fd, unsigned asked) {
    struct pollfd state = {fd, asked};
    SYS(ppoll, &state, 1, &(struct timespec){0}, 0, 0);
    return (unsigned short)state.revents;
}

static bool is_only_hung_up(unsigned events) { return (events & (POLLHUP | POLLERR)) == POLLHUP; }

/* One that cannot be written to has bytes that its closed peer will never read, for which TCP too gives a reset. */
static bool has_early_hang_up(int fd) {
    return is_connection(fd) && !has_stopped_sending(fd) && events_of(fd, POLLOUT) == (POLLOUT | POLLHUP);
}

/* ---- what is left of a wait's limit ---- */

static struct timespec time_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now;
}

static long ns_since(struct timespec began) {
    struct timespec now = time_now();
    return (now.tv_sec - began.tv_sec) * NS_PER_SECOND + now.tv_nsec - began.tv_nsec;
}

static int ms_left(int ms, struct timespec began) {
    long left = ms > 0 ? ms - ns_since(began) / NS_PER_MS : 0;
    return ms < 0 ? ms : left > 0 ? left : 0;
}

static const struct timespec *time_left(const struct timespec *limit, struct timespec began, struct timespec *room) {
    if (!limit) return NULL;
    long passed_ns = ns_since(began) - limit->tv_nsec + NS_PER_SECOND - 1;
    *room = (struct timespec){limit->tv_sec - passed_ns / NS_PER_SECOND, NS_PER_SECOND - 1 - passed_ns % NS_PER_SECOND};
    if (room->tv_sec < 0) *room = (struct timespec){0};
    return room;
}

/* ---- poll ---- */

enum { LEFT_OUT = INT_MIN, MOST_DESCRIPTORS = 1 << 30 }; /* the kernel passes over a negative descriptor */

/* Returns whether nothing is left of what was found. The entries that had only such an event are then left out. */
static bool hide_from_poll(struct pollfd *fds, nfds_t count, int *found) {
    if (*found <= 0) return false;
    bool is_any_hidden = false;
    for (nfds_t i = 0; i < count; i++) {
        if (!is_only_hung_up(fds[i].revents) || !has_early_hang_up(fds[i].fd)) continue;
        fds[i].revents = events_of(fds[i].fd, fds[i].events) & ~POLLHUP;
        if (fds[i].revents) continue;
        fds[i].fd += LEFT_OUT;
        --*found;
        is_any_hidden = true;
    }
    return is_any_hidden && !*found;
}

static void put_back(struct pollfd *fds, nfds_t count) {
    for (nfds_t i = 0; i < count; i++)
        if (fds[i].fd < LEFT_OUT + MOST_DESCRIPTORS) fds[i].fd -= LEFT_OUT;
}

EXPORT int poll(struct pollfd *fds, nfds_t count, int ms) {
    struct timespec began = ms > 0 ? time_now() : (struct timespec){0};
    int found = next_poll()(fds, count, ms);
    if (found <= 0) return found;
    while (hide_from_poll(fds, count, &found)) found = next_poll()(fds, count, ms_left(ms, began));
    put_back(fds, count);
    return found;
}

EXPORT int ppoll(struct pollfd *fds, nfds_t count, const struct timespec *limit, const sigset_t *set) {
    struct timespec began = limit ? time_now() : (struct timespec){0};
    struct timespec room;
    int found = next_ppoll()(fds, count, limit, set);
    if (found <= 0) return found;
    while (hide_from_poll(fds, count, &found)) found = next_ppoll()(fds, count, time_left(limit, began, &room), set);
    put_back(fds, count);
    return found;
}

EXPORT int __poll_chk(struct pollfd *fds, nfds_t count, int ms, size_t size) {
    if (size / sizeof *fds < count) __chk_fail();
    return poll(fds, count, ms);
}

EXPORT int __ppoll_chk(struct pollfd *fds, nfds_t count, const struct timespec *limit, const sigset_t *set,
                       size_t size) {
    if (size / sizeof *fds < count) __chk_fail();
    return ppoll(fds, count, limit, set);
}

/* ---- epoll ---- */

/* An entry is read and then set, and another thread's change of it must not come in between. */
static __thread char this_thread;
static char *_Atomic changer;

static void forget_changer(void) { changer = NULL; }

__attribute__((constructor)) static void set_up_changes(void) { pthread_atfork(NULL, NULL, forget_changer); }

/* Returns false in a signal handler that has interrupted its own thread's change. */
static bool begin_change(void) {
    if (changer == &this_thread) return false;
    shim_enter();
    for (char *none = NULL; !atomic_compare_exchange_strong(&changer, &none, &this_thread); none = NULL)
        SYS(sched_yield);
    return true;
}

static void end_change(bool has_begun) {
    if (!has_begun) return;
    changer = NULL;
    shim_leave();
}

/* By descriptor. These hints spare most hang-ups a reading of all the epoll's entries. */
enum { HINTS = 1 << 14 };
static struct {
    int epoll_plus_one;
    uint64_t data;
} hints[HINTS];
static int hinted_below;

static void note_entry(int epoll, int fd, const struct epoll_event *event) {
    if (fd >= HINTS) return;
    hints[fd].epoll_plus_one = event ? epoll + 1 : 0;
    hints[fd].data = event ? event->data.u64 : 0;
    if (fd >= hinted_below) hinted_below = fd + 1;
}

EXPORT int epoll_ctl(int epoll, int operation, int fd, struct epoll_event *event) {
    if (!has_had_connection && operation == EPOLL_CTL_ADD && is_connection(fd)) note_connection(fd); /* inherited */
    bool has_begun = has_had_connection && begin_change();
    int result = next_epoll_ctl()(epoll, operation, fd, event);
    if (!result) note_entry(epoll, fd, operation == EPOLL_CTL_DEL ? NULL : event);
    end_change(has_begun);
    return result;
}

enum { IS_EARLY = 1 << 20, IS_TRUE = 1 << 21 }; /* marks on a hang-up, in bits that no event has */

struct found {
    struct epoll_event *events;
    int count;
};

/* Returns whether the kernel will stop reporting a hang-up that is the entry's only event. */
static bool quieten(const struct watch *watch) {
    struct epoll_event edge = {watch->event.events | EPOLLET, watch->event.data};
    if (watch->event.events & (EPOLLET | EPOLLONESHOT) || events_of(watch->fd, edge.events) & ~POLLHUP) return true;
    return !SYS(epoll_ctl, watch->epoll, EPOLL_CTL_MOD, watch->fd, &edge);
}

/* An event has only its entry's data, which several entries may share. */
static void judge_hang_ups(const struct watch *watch, void *context) {
    const struct found *found = context;
    struct stat status;
    for (struct epoll_event *event = found->events; event < found->events + found->count; event++) {
        if (event->data.u64 != watch->event.data.u64 || !is_only_hung_up(event->events)) continue;
        if (SYS(fstat, watch->fd, &status) || status.st_ino != watch->inode)
            event->events |= IS_TRUE;
        else if (has_early_hang_up(watch->fd) && quieten(watch))
            event->events |= IS_EARLY;
        else if (events_of(watch->fd, 0) & POLLHUP)
            event->events |= IS_TRUE;
    }
}

/* Returns false if only the entry itself can tell, or if that may have to be quietened. */
static bool judge_by_hints(int epoll, struct epoll_event *event) {
    unsigned marks = 0;
    for (int fd = 0; fd < hinted_below; fd++)
        if (hints[fd].data == event->data.u64 && hints[fd].epoll_plus_one == epoll + 1 && events_of(fd, 0) & POLLHUP)
            marks |= has_early_hang_up(fd) ? IS_EARLY : IS_TRUE;
    bool is_sure = marks == IS_TRUE || (marks == IS_EARLY && event->events != EPOLLHUP);
    if (is_sure) event->events |= marks;
    return is_sure;
}

/* Returns whether nothing is left of what was found. */
static bool hide_from_epoll(int epoll, struct epoll_event *events, int *count) {
    if (*count <= 0 || !has_had_connection) return false;
    bool are_judged = true;
    for (int i = 0; i < *count; i++)
        if (is_only_hung_up(events[i].events)) are_judged &= judge_by_hints(epoll, &events[i]);
    if (!are_judged) {
        bool has_begun = begin_change();
        visit_watches(epoll, judge_hang_ups, &(struct found){events, *count});
        end_change(has_begun);
    }
    int kept = 0;
    for (int i = 0; i < *count; i++) {
        if ((events[i].events & (IS_EARLY | IS_TRUE)) == IS_EARLY) events[i].events &= ~EPOLLHUP;
        events[i].events &= ~(IS_EARLY | IS_TRUE);
        if (events[i].events) events[kept++] = events[i];
    }
    *count = kept;
    return !kept;
}

EXPORT int epoll_pwait(int epoll, struct epoll_event *events, int room, int ms, const sigset_t *set) {
    struct timespec began = ms > 0 ? time_now() : (struct timespec){0};
    int count = next_epoll_pwait()(epoll, events, room, ms, set);
    while (hide_from_epoll(epoll, events, &count)) count = next_epoll_pwait()(epoll, events, room, ms_left(ms, began), set);
    return count;
}

EXPORT int epoll_pwait2(int epoll, struct epoll_event *events, int room, const struct timespec *limit,
                        const sigset_t *set) {
    struct timespec began = limit ? time_now() : (struct timespec){0};
    struct timespec left;
    int count = next_epoll_pwait2()(epoll, events, room, limit, set);
    while (hide_from_epoll(epoll, events, &count))
        count = next_epoll_pwait2()(epoll, events, room, time_left(limit, began, &left), set);
    return count;
}

EXPORT int epoll_wait(int epoll, struct epoll_event *events, int room, int ms) {
    return epoll_pwait(epoll, events, room, ms, NULL);
}
