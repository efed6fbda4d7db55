/* After the move, a child from before it is killed while it holds a robust mutex. */
#include "rank.h"
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>

int main(void) {
    pthread_mutex_t *mutex = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_mutexattr_t how;
    int go[2];
    pthread_mutexattr_init(&how);
    pthread_mutexattr_setrobust(&how, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setpshared(&how, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(mutex, &how);
    pipe(go);
    if (fork() == 0) {
        read(go[0], go, 1);
        pthread_mutex_lock(mutex);
        raise(SIGKILL);
    }
    begin();
    await_move();
    write(go[1], "", 1);
    wait(NULL);
    return end(1, pthread_mutex_trylock(mutex) == EOWNERDEAD);
}
