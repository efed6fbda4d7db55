/* What the kernel keeps for a thread or a process, and only that thread or process can ask for or set. */
#include "internal.h"
#include <asm/prctl.h>
#include <linux/membarrier.h>
#include <sched.h>
#include <stdarg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>

enum { INTERVAL_TIMERS = 3, ASK_FOR_PERSONALITY = 0xffffffff, GET_MEMBARRIER_REGISTRATIONS = 1 << 9 };
static struct {
    struct {
        long word[4];
    } actions[_NSIG];
    struct itimerval interval_timers[INTERVAL_TIMERS];
    long alarm_due_ns;
    int is_subreaper;
    long huge_pages_off, membarriers;
} process;

void note_thread_settings(struct thread_settings *settings) {
    SYS(prctl, PR_GET_NAME, settings->name);
    SYS(prctl, PR_GET_PDEATHSIG, &settings->parent_death_signal);
    SYS(arch_prctl, ARCH_GET_GS, &settings->gs);
    settings->timer_slack_ns = SYS(prctl, PR_GET_TIMERSLACK);
    settings->personality = SYS(personality, ASK_FOR_PERSONALITY);
    settings->nice = 20 - SYS(getpriority, PRIO_PROCESS, 0);
    settings->policy = SYS(sched_getscheduler, 0);
}

/* A node that runs its jobs at a lower priority does not let them raise it, and then that stays. */
void resume_thread_settings(const struct thread_settings *settings) {
    SYS(prctl, PR_SET_NAME, settings->name);
    SYS(prctl, PR_SET_PDEATHSIG, settings->parent_death_signal);
    SYS(arch_prctl, ARCH_SET_GS, settings->gs);
    SYS(prctl, PR_SET_TIMERSLACK, settings->timer_slack_ns);
    SYS(personality, settings->personality);
    SYS(sched_setscheduler, 0, settings->policy, &(struct sched_param){0});
    SYS(setpriority, PRIO_PROCESS, 0, settings->nice);
}

void note_process_settings(void) {
    long now_ns = program_ns(CLOCK_MONOTONIC);
    for (int signal = 1; signal < _NSIG; signal++) SYS(rt_sigaction, signal, 0, &process.actions[signal], sizeof(long));
    for (int which = 0; which < INTERVAL_TIMERS; which++) SYS(getitimer, which, &process.interval_timers[which]);
    struct timeval left = process.interval_timers[ITIMER_REAL].it_value;
    process.alarm_due_ns = now_ns + left.tv_sec * NS_PER_S + left.tv_usec * 1000;
    SYS(prctl, PR_GET_CHILD_SUBREAPER, &process.is_subreaper);
    process.huge_pages_off = SYS(prctl, PR_GET_THP_DISABLE);
    process.membarriers = SYS(membarrier, GET_MEMBARRIER_REGISTRATIONS);
    /* Before Linux 6.3, the way to ask is to try. */
    if (process.membarriers < 0 && !SYS(membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED))
        process.membarriers = MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED;
}

void resume_process_settings(void) {
    for (int signal = 1; signal < _NSIG; signal++) SYS(rt_sigaction, signal, &process.actions[signal], 0, sizeof(long));
    SYS(prctl, PR_SET_CHILD_SUBREAPER, process.is_subreaper);
    if (process.huge_pages_off > 0) SYS(prctl, PR_SET_THP_DISABLE, 1, process.huge_pages_off & ~1);
    for (long command = 1; command <= process.membarriers; command <<= 1)
        if (process.membarriers & command) SYS(membarrier, command);
}

/* An alarm that ran out while the process was parked is among its pending signals. */
void resume_interval_timers(void) {
    struct itimerval *alarm = &process.interval_timers[ITIMER_REAL];
    unsigned long pending = 0;
    SYS(rt_sigpending, &pending, sizeof pending);
    if (pending & BIT(SIGALRM) && program_ns(CLOCK_MONOTONIC) >= process.alarm_due_ns)
        alarm->it_value = alarm->it_interval;
    for (int which = 0; which < INTERVAL_TIMERS; which++) SYS(setitimer, which, &process.interval_timers[which]);
}

EXPORT int prctl(int option, ...) {
    long argument[4];
    va_list list;
    va_start(list, option);
    for (int i = 0; i < 4; i++) argument[i] = va_arg(list, long);
    va_end(list);
    if (option == PR_SET_PDEATHSIG) argument[0] = host_signal(argument[0]);
    if (option == PR_SET_PTRACER && argument[0] > 0) argument[0] = host_pid(argument[0]);
    int result = NEXT(prctl)(option, argument[0], argument[1], argument[2], argument[3]);
    if (option == PR_GET_PDEATHSIG && result == 0) *(int *)argument[0] = program_signal(*(int *)argument[0]);
    return result;
}
