/* Timers. The proxy saves and rebuilds them; here their signals, clocks and deadlines are translated for the kernel. */
#include "internal.h"
#include <sys/timerfd.h>

enum { TIMER_IDS = 1 << 16, THREAD_CPU_CLOCK = 6, CLOCK_ID_SHIFT = 3 };
static clockid_t timer_clocks[TIMER_IDS];

static clockid_t *clock_of(timer_t timer) { return &timer_clocks[(unsigned long)timer % TIMER_IDS]; }

/* A clock of a thread's processor time gets that thread's id, or the proxy could not tell which thread is meant. */
static clockid_t host_clock(clockid_t clock) {
    if (clock == CLOCK_THREAD_CPUTIME_ID) return (unsigned)~SYS(gettid) << CLOCK_ID_SHIFT | THREAD_CPU_CLOCK;
    if (clock < 0) cpu_offset_ns(&clock);
    return clock;
}

EXPORT int timer_create(clockid_t clock, struct sigevent *event, timer_t *timer) {
    if (event && event->sigev_notify == SIGEV_THREAD && shim_active())
        return create_callback_timer(clock, event, timer);
    struct sigevent host = event ? *event : (struct sigevent){0};
    shim_enter();
    to_host_event(&host);
    int result = NEXT_AT(timer_create, "GLIBC_2.3.3")(host_clock(clock), event ? &host : 0, timer);
    shim_leave();
    if (result == 0) *clock_of(*timer) = clock;
    return result;
}

EXPORT int timer_delete(timer_t timer) {
    forget_callback(timer);
    return NEXT_AT(timer_delete, "GLIBC_2.3.3")(timer);
}

/* The caller is in a no-cut section, so that the offset stays right until the kernel has the setting. */
static struct itimerspec host_setting(clockid_t clock, const struct itimerspec *setting) {
    struct itimerspec host = *setting;
    if (host.it_value.tv_sec || host.it_value.tv_nsec) host.it_value = to_host_time(clock, &host.it_value);
    return host;
}

EXPORT int timer_settime(timer_t timer, int flags, const struct itimerspec *setting, struct itimerspec *old) {
    shim_enter();
    struct itimerspec host = flags & TIMER_ABSTIME ? host_setting(*clock_of(timer), setting) : *setting;
    int result = NEXT_AT(timer_settime, "GLIBC_2.3.3")(timer, flags, &host, old);
    shim_leave();
    return result;
}

static clockid_t clock_of_fd(int fd) {
    char path[64];
    char text[512];
    put_decimal(stpcpy(path, "/proc/self/fdinfo/"), fd);
    return atoi(find_in_file(path, "clockid:", text, sizeof text));
}

EXPORT int timerfd_settime(int fd, int flags, const struct itimerspec *setting, struct itimerspec *old) {
    shim_enter();
    struct itimerspec host = flags & TFD_TIMER_ABSTIME ? host_setting(clock_of_fd(fd), setting) : *setting;
    int result = NEXT(timerfd_settime)(fd, flags, &host, old);
    shim_leave();
    return result;
}
