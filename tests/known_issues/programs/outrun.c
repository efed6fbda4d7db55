/* The main thread ends a millisecond after another has faulted. */
#include <pthread.h>
#include <unistd.h>

static volatile int has_begun;

static void *fault(void *unused) {
    has_begun = 1;
    *(volatile int *)8 = 1;
    return unused;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, 0, fault, 0);
    while (!has_begun) continue;
    usleep(1000);
    return 0;
}
