/* Prints what the processor admits to, before and after the file `go` appears, and then crashes or not, as told. */
#include <cpuid.h>
#include <signal.h>
#include <stdio.h>
#include <sys/platform/x86.h>
#include <unistd.h>

static void report(void) {
    unsigned a, b, c, d;
    __cpuid_count(7, 0, a, b, c, d);
    printf("cpuid=%d libgcc=%d glibc=%d sse4=%d\n", !!(b & bit_AVX2), !!__builtin_cpu_supports("avx2"),
           CPU_FEATURE_ACTIVE(AVX2), !!__builtin_cpu_supports("sse4.2"));
    fflush(stdout);
}

static void caught(int signal) { _exit(5); }

int main(int argc, char **argv) {
    sigset_t all;
    if (argv[1][0] == 'h') signal(SIGSEGV, caught);
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, 0);
    report();
    while (access("go", F_OK)) usleep(2000);
    report();
    sigprocmask(SIG_UNBLOCK, &all, 0);
    return argv[1][0] == 'e' ? 0 : *(volatile int *)8;
}
