/* Pauses in a system call whose number cannot be told from the code. Prints whether its own signal ended that. */
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>

long stub(long number);
__asm__(".text\nstub: xchg %rdi, %rax\njmp 1f\nud2\n1: syscall\nret\n");

static volatile sig_atomic_t caught;

static void note(int number) { caught = 1; }

int main(void) {
    signal(SIGPWR, note);
    stub(SYS_pause);
    return printf("%d\n", caught) < 0;
}
