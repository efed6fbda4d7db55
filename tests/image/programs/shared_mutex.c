/* After a move, a child from before it exits while it holds a robust mutex. argv[1] is a folder for the test's signs. */
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **words) {
    pthread_mutex_t *mutex = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_mutexattr_t how;
    pthread_mutexattr_init(&how);
    pthread_mutexattr_setrobust(&how, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setpshared(&how, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(mutex, &how);
    if (fork() == 0) {
        if (chdir(words[1]) || mkdir("begun", 0700)) _exit(1);
        while (access("moved", F_OK)) usleep(10000);
        pthread_mutex_lock(mutex);
        _exit(0);
    }
    wait(NULL);
    printf("%d\n", pthread_mutex_trylock(mutex) == EOWNERDEAD);
    return 0;
}
