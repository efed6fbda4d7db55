/* One thread faults: the main one if there is an argument. The other ends the process if it sees the first asleep. */
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

static volatile int faulty_stat = -1;

static void *fault(void *unused) {
    faulty_stat = open("/proc/thread-self/stat", O_RDONLY);
    *(volatile int *)8 = 1;
    return unused;
}

static void *outrun(void *unused) {
    char text[128] = "";
    while (!strstr(text, ") S ")) pread(faulty_stat, text, sizeof text - 1, 0);
    _exit(0);
}

int main(int argc, char **argv) {
    pthread_t thread;
    pthread_create(&thread, 0, argc > 1 ? outrun : fault, 0);
    (argc > 1 ? fault : outrun)(0);
}
