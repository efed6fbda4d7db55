/* A process that is about to die of a fault first lets the proxy read its stack (pilot/stacks/crashes.py). The program
 * sees the default action for these signals, and a handler of its own takes this one's place. */
#include "continuation.h"
#include "remote_process.h"
#include <sys/un.h>

static const struct sockaddr_un proxy = {AF_UNIX, RUN_DIR "/crash.sock"};

void on_crash(int signal, siginfo_t *info, void *frame) {
    if (is_in_half()) return take_signal_in_half(signal, info, frame);
    struct thread self = {.frame = frame, .is_main = 1};
    long news[] = {signal, (long)&self};
    block_signals();
    halt_other_threads(); /* or one might end the process with status 0 */
    long channel = SYS(socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC);
    if (!SYS(connect, channel, &proxy, sizeof proxy) && transfer(SYS_sendto, channel, news, sizeof news)) serve(channel);
    end_halting();
    long default_action[4] = {0};
    SYS(rt_sigaction, signal, default_action, 0, sizeof(long));
    SYS(rt_tgsigqueueinfo, SYS(getpid), SYS(gettid), signal, info);
    restore_signals(~BIT(signal));
}

void set_up_crashes(void) {
    static const int FAULTS[] = {SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGSEGV};
    struct sigaction ours = {.sa_sigaction = on_crash, .sa_flags = SA_SIGINFO}, present;
    for (size_t i = 0; i < sizeof FAULTS / sizeof *FAULTS && shim_level() >= SINCE_STACKS; i++)
        if (!NEXT(sigaction)(FAULTS[i], 0, &present) && present.sa_handler == SIG_DFL)
            NEXT(sigaction)(FAULTS[i], &ours, 0);
}
