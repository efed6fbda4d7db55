/* Spins on stacks that have no room to spare until the file `go` appears: a coroutine's, in the first thread and in
 * another, and an alternate signal stack. Then it counts the bytes below them that have changed. */
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>
#include <unistd.h>

enum { STACK_BYTES = 32768, SPINNERS = 3, PAINT = 0x5a };
static volatile int spinning, done, changed;
static sigjmp_buf out_of_handler;

/* It makes no call while it spins, so nothing below its red zone may change. */
static void spin(void) {
    volatile unsigned char *below = (unsigned char *)__builtin_frame_address(0) - 16384;
    for (int i = 0; i < 16384 - 256; i++) below[i] = PAINT;
    __sync_fetch_and_add(&spinning, 1);
    while (!done) continue;
    for (int i = 0; i < 16384 - 256; i++) __sync_fetch_and_add(&changed, below[i] != PAINT);
}

static void *in_coroutine(void *unused) {
    char stack[STACK_BYTES];
    ucontext_t home, away;
    getcontext(&away);
    away.uc_stack = (stack_t){stack, 0, sizeof stack};
    away.uc_link = &home;
    makecontext(&away, spin, 0);
    swapcontext(&home, &away);
    return 0;
}

static void on_signal(int signal) {
    stack_t now;
    assert(!sigaltstack(0, &now) && now.ss_flags == SS_ONSTACK &&
           (size_t)((char *)&now - (char *)now.ss_sp) < now.ss_size);
    spin();
    siglongjmp(out_of_handler, 1);
}

__attribute__((noinline)) static void take_signal(void) {
    if (!sigsetjmp(out_of_handler, 1)) raise(SIGUSR1);
}

static void *in_handler(void *unused) {
    char stack[STACK_BYTES]; /* above the frame that the handler jumps to, which a fortified longjmp objects to */
    stack_t before;
    assert(!sigaltstack(&(stack_t){stack, 0, sizeof stack}, &before) && before.ss_flags == SS_DISABLE);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_ONSTACK}, 0);
    take_signal();
    return 0;
}

static void *watch(void *unused) {
    while (spinning < SPINNERS) usleep(1000);
    puts("ready");
    fflush(stdout);
    while (access("go", F_OK)) usleep(1000);
    done = 1;
    return 0;
}

int main(void) {
    void *(*bodies[])(void *) = {in_coroutine, in_handler, watch};
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], 0, bodies[i], 0);
    in_coroutine(0);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], 0);
    printf("%d bytes changed\n", changed);
}
