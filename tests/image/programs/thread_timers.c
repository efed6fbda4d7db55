/* Has SIGEV_THREAD timers: one never armed, two that run out after a second, and a heartbeat. Once the file `go`
 * exists and both are long due, it prints how often each of the first three has fired. */
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static atomic_int fired[4];

static void count(union sigval which) { fired[which.sival_int]++; }

int main(void) {
    struct itimerspec settings[4] = {{}, {.it_value = {1}}, {.it_value = {1}}, {{0, 5000000}, {0, 5000000}}};
    for (int i = 0; i < 4; i++) {
        timer_t timer;
        struct sigevent event = {{i}, .sigev_notify = SIGEV_THREAD, .sigev_notify_function = count};
        if (timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, 0, &settings[i], NULL)) return 1;
    }
    puts("ready");
    fflush(stdout);
    while (access("go", F_OK)) usleep(10000);
    for (int beats = fired[3]; fired[3] < beats + 300;) usleep(10000);
    return printf("%d %d %d\n", fired[0], fired[1], fired[2]) < 0;
}
