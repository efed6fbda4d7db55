/* Stands in for srun, mpiexec and mpirun. It only does what the lead tells it: see pilot/node/scripts/stand_ins.py. */
#include "asking.h"
#include "shim.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <search.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

enum { DATA_BYTES = 1 << 16, NO_DATA = -1, OPEN_FILE = -1, SIGNAL_CHECK_MS = 500 };
enum { NO_LEAD = 2000000002 }; /* never a real descriptor, so a poll of it ends at once */
enum { MOST_LOW_FD = 768, FIRST_HIGH_FD = 1024, MOST_KEPT_FD = 60000 }; /* the libraries need those in between */
enum { WAIT, WRITE, OPEN, EXIT, READ };
static const int PASSED_ON[] = {SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGTERM};
static _Atomic int32_t signals;
static struct pollfd watched[] = {{NO_LEAD, POLLIN}, {0, POLLIN}}; /* the connection to the lead, and stdin */

static struct question {
    int32_t step, signals, bytes;
    char data[DATA_BYTES];
} question;

static struct answer {
    int32_t step, wants_input, action, number, bytes;
    char data[DATA_BYTES + 1];
} answer;

static void note_signal(int number) { signals |= 1 << number; }
static void forget_lead(void) { watched[0].fd = NO_LEAD; }

static _Noreturn void give_up(const char *what, int status) {
    dprintf(2, "towline: %s: %m\n", what);
    _exit(status);
}

/* No cut falls between a question and its answer. The lead hangs up when it has more to say. */
static void ask_lead(void) {
    shim_enter();
    shim_close_fd(watched[0].fd);
    int lead = watched[0].fd = shim_connect("steps.sock", SOCK_SEQPACKET);
    question.signals = atomic_exchange(&signals, 0);
    size_t size = question.data - (char *)&question + (question.bytes > 0 ? question.bytes : 0);
    if (!ask_proxy(lead, &question, size, &answer, sizeof answer)) give_up("the launcher cannot reach its proxy", 1);
    shim_leave();
}

/* Output files stay open while descriptors last, since the step may rename them. Any other is closed by the next. */
static int open_file(char *path, int flags) {
    static int passing = -1, has_table;
    ENTRY *kept = flags != O_RDONLY && has_table ? hsearch((ENTRY){path}, FIND) : 0;
    if (kept) return (long)kept->data;
    close(passing);
    if ((passing = open(path, flags, 0666)) < 0) give_up(path, 1);
    if (flags == O_RDONLY) return passing;
    long file = fcntl(passing, F_DUPFD, 3);
    if (file > MOST_LOW_FD) {
        close(file);
        file = fcntl(passing, F_DUPFD, FIRST_HIGH_FD);
    }
    if (file < 0) return passing;
    close(passing); /* it may have the number of a stream that the script has closed */
    has_table = has_table || hcreate(MOST_KEPT_FD);
    passing = file < MOST_KEPT_FD && has_table && hsearch((ENTRY){strdup(path), (void *)file}, ENTER) ? -1 : file;
    return file;
}

static void write_output(int fd, int may_drop) {
    for (long done = 0, more; done < answer.bytes; done += more > 0 ? more : 0) {
        more = write(fd, answer.data + done, answer.bytes - done);
        if (more < 0 && may_drop && (errno == EPIPE || errno == EBADF)) return;
        if (more < 0 && errno != EAGAIN) give_up("the step's output", 1);
    }
}

/* A rank of a step begins here, since only the job's own processes see its directories and programs by their names. */
static int become_rank(const char *directory, const char *input, char **argv) {
    int file = *input ? open(input, O_RDONLY | O_CLOEXEC) : 0;
    if (file < 0 || dup2(file, 0) < 0) give_up(input, 1);
    if (chdir(directory)) give_up(directory, errno);
    execvp(*argv, argv);
    if (errno == ENOENT) execv(*argv, argv);
    give_up(*argv, errno);
}

int main(int argc, char **argv) {
    if (argc > 3 && !strcmp(*argv, "towline-rank")) return become_rank(argv[1], argv[2], argv + 3);
    for (size_t i = 0; i < sizeof PASSED_ON / sizeof *PASSED_ON; i++) signal(PASSED_ON[i], note_signal);
    int may_drop = !strcmp(*argv, "srun"); /* its step outlives the reader of its output, and mpiexec's does not */
    if (may_drop) signal(SIGPIPE, SIG_IGN);
    prctl(PR_SET_NAME, *argv);
    shim_on_restore(forget_lead);
    if (!getcwd(question.data, DATA_BYTES)) give_up("the current directory", 1);
    question.bytes = strlen(question.data);
    for (int file = -1;;) {
        ask_lead();
        if (answer.action == EXIT) return answer.number;
        question.step = answer.step;
        if (answer.action == READ) {
            question.bytes = read(file, question.data, DATA_BYTES);
            if (question.bytes < 0) give_up(answer.data, 1);
            continue;
        }
        if (answer.action == OPEN) file = open_file(answer.data, answer.number);
        if (answer.action == WRITE) write_output(answer.number == OPEN_FILE ? file : answer.number, may_drop);
        watched[1].revents = 0;
        while (!signals && !poll(watched, 1 + answer.wants_input, SIGNAL_CHECK_MS)) continue;
        question.bytes = watched[1].revents ? read(0, question.data, DATA_BYTES) : NO_DATA;
        if (question.bytes < 0 && watched[1].revents && errno != EAGAIN) question.bytes = 0;
    }
}
