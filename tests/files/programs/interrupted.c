/* Writes bytes to one file, and so does the handler of a fast timer. Prints how often that ran. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

static int fd;
static volatile int signals;

static void on_alarm(int number) {
    signals += write(fd, "s", 1);
    sigaction(number, &(struct sigaction){.sa_handler = on_alarm, .sa_flags = signals % 2 ? SA_RESETHAND : 0}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 100}}, 0);
}

int main(void) {
    fd = open("f", O_CREAT | O_WRONLY, 0644);
    on_alarm(SIGALRM);
    for (int i = 0; i < 50000; i++)
        if (write(fd, "w", 1) != 1) return 1;
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, 0);
    printf("%d\n", signals);
}
