/* Blocks in the call that argv[1] names, until a SIGALRM ends it. With argv[2], the handler has SA_RESTART. */
#include <errno.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int ends[2];
static char data[1 << 20];
static void fill(int signal) { (void)!write(ends[0] + 1, "x", 1); }

int main(int argc, char **argv) {
    int other[2];
    if (pipe(ends) || pipe(other)) return 1;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = fill, .sa_flags = argc > 2 ? SA_RESTART : 0}, 0);
    puts("ready");
    fflush(stdout);
    long result = !strcmp(argv[1], "pause")   ? pause()
                  : !strcmp(argv[1], "sleep") ? sleep(1000) > 900
                  : !strcmp(argv[1], "poll")  ? poll(0, 0, 1000000)
                  : !strcmp(argv[1], "read")  ? read(ends[0], data, 9)
                                              : write(other[1], data, sizeof data);
    printf("%ld%s\n", result, result < 0 && errno == EINTR ? " EINTR" : "");
}
