/* Calls MPI with nothing writable above the return address, where a caller keeps variables that other threads use. */
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>

enum { STACK_BYTES = 1 << 20 };

int call_on_stack(long first, long second, long third, void *function, void *top);
__asm__(".text\ncall_on_stack: push %rbp\nmov %rsp, %rbp\nmov %r8, %rsp\ncall *%rcx\nleave\nret");

int main(void) {
    int version, subversion;
    char *top = mmap(0, 2 * STACK_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + STACK_BYTES;
    mprotect(top, STACK_BYTES, PROT_READ);
    MPI_Init(NULL, NULL);
    int error = call_on_stack(0, 0, (long)MPI_STATUSES_IGNORE, MPI_Waitall, top);
    error |= call_on_stack((long)&version, (long)&subversion, 0, MPI_Get_version, top);
    printf("%d\n", error | call_on_stack((long)MPI_COMM_WORLD, 0, 0, MPI_Barrier, top));
    return MPI_Finalize();
}
