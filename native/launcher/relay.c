/* Runs a static or Go program that was about to print to a batch script's output file, which only the file library may
 * write. The program gets a pipe, and this copies. The arguments are its path and all of its own: see
 * native/files/static_programs.c. */
#include "files/batch_script.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

enum { LOOK_MS = 25, CANNOT_EXECUTE = 126 };
/* These concern the relay itself. Every other signal is passed on. */
static const int KEPT[] = {SIGKILL, SIGSTOP, SIGCHLD, SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGURG};
static struct pollfd pipes[] = {{-1}, {-1, POLLIN}, {-1, POLLIN}}; /* by the descriptor that each is copied to */
static pid_t program;

static void pass_on(int number) {
    int error = errno;
    kill(program, number);
    errno = error;
}

/* Also takes them out of `blocked`. */
static void handle_others(sighandler_t handler, sigset_t *blocked) {
    sigset_t others;
    sigfillset(&others);
    for (size_t i = 0; i < sizeof KEPT / sizeof *KEPT; i++) sigdelset(&others, KEPT[i]);
    for (int number = 1; number < NSIG; number++)
        if (sigismember(&others, number) == 1 && signal(number, handler) != SIG_ERR) sigdelset(blocked, number);
}

static _Noreturn void give_up(const char *what, int status) {
    dprintf(2, "towline: %s: %m\n", what);
    _exit(status);
}

static int is_open(void) { return pipes[1].fd >= 0 || pipes[2].fd >= 0; }

static long copy(int to) {
    static char data[1 << 16];
    long bytes = read(pipes[to].fd, data, sizeof data);
    if (!bytes) pipes[to].fd = -1;
    for (long done = 0, more; done < bytes; done += more)
        if ((more = write(to, data + done, bytes - done)) < 0) give_up("the script's output", 1);
    return bytes;
}

static void copy_news(int wait_ms) {
    if (poll(pipes, 3, wait_ms) <= 0) return;
    for (int to = 1; to < 3; to++)
        if (pipes[to].revents) copy(to);
}

/* The script may have closed a standard stream, whose number must stay free. */
static int above_streams(int fd) {
    int high = fcntl(fd, F_DUPFD_CLOEXEC, 3);
    close(fd);
    return high;
}

static void start_program(char **argv) {
    int write_ends[] = {0, 1, 2}, ends[2];
    for (int fd = 1; fd < 3; fd++) {
        if (!script_log_at(fd)) continue;
        write_ends[fd] = write_ends[1];
        if (fd == 2 && script_log_at(1) == script_log_at(2)) continue;
        if (pipe(ends)) give_up("pipe", CANNOT_EXECUTE);
        pipes[fd].fd = above_streams(ends[0]);
        write_ends[fd] = above_streams(ends[1]);
    }
    sigset_t all, usual;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, &usual);
    sighandler_t on_child = signal(SIGCHLD, SIG_DFL);
    pid_t relay = getpid();
    if ((program = fork()) < 0) give_up("fork", CANNOT_EXECUTE);
    if (!program) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        if (getppid() != relay) _exit(1);
        for (int fd = 1; fd < 3; fd++) dup2(write_ends[fd], fd);
        signal(SIGCHLD, on_child);
        sigprocmask(SIG_SETMASK, &usual, 0);
        execv(argv[1], argv + 2);
        give_up(argv[1], CANNOT_EXECUTE);
    }
    for (int fd = 0; fd < 3; fd++)
        if (!fd || pipes[fd].fd >= 0) close(write_ends[fd]);
    setpgid(0, 0); /* a signal to the program's group reaches it without help */
    handle_others(pass_on, &usual);
    sigprocmask(SIG_SETMASK, &usual, 0);
}

int main(int argc, char **argv) {
    int status;
    if (argc < 2) return CANNOT_EXECUTE;
    start_program(argv);
    while (waitpid(program, &status, is_open() ? WNOHANG : 0) != program) copy_news(LOOK_MS);
    for (int to = 1, unread; to < 3; to++)
        if (!ioctl(pipes[to].fd, FIONREAD, &unread))
            while (unread > 0) unread -= copy(to);
    copy_news(0);
    if (is_open() && !fork()) { /* for what the program has left running */
        handle_others(SIG_IGN, &(sigset_t){0});
        while (is_open()) copy_news(-1);
        return 0;
    }
    if (WIFEXITED(status)) return WEXITSTATUS(status);
    setrlimit(RLIMIT_CORE, &(struct rlimit){0});
    signal(WTERMSIG(status), SIG_DFL);
    raise(WTERMSIG(status));
    return 128 + WTERMSIG(status);
}
