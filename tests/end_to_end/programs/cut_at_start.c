/* Takes a cut's signal while Towline's library is half set up: it has mapped the node's tables, and has not yet noted
 * that they must be mapped again after a restore. Then, once the file argv[1] exists, it copies `given` to `made`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

void shim_on_restore(void (*hook)(void)) {
    static int calls;
    if (!calls++) {
        while (access("/proc/self/fd/1023/image.sock", F_OK)) usleep(1000);
        long pid;
        __asm__ volatile("syscall" : "=a"(pid) : "a"(39) : "rcx", "r11");
        __asm__ volatile("syscall" : "=a"(pid) : "a"(62), "D"(pid), "S"(SIGURG) : "rcx", "r11", "memory");
    }
    ((typeof(shim_on_restore) *)dlsym(RTLD_NEXT, "shim_on_restore"))(hook);
}

int main(int argc, char **argv) {
    char line[100];
    while (access(argv[1], F_OK)) usleep(1000);
    FILE *made = fopen("made", "w");
    fputs(fgets(line, sizeof line, fopen("given", "r")), made);
    return fclose(made);
}
