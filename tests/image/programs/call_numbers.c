/* Prints what call_number makes of the `syscall` instructions at the given offsets in libc. Each register holds 1000
 * plus its number in the instruction set, and each word of the stack 2000 plus its offset. */
#include "image/call_number.c"
#include <stdio.h>

int main(int argc, char **argv) {
    Dl_info libc;
    long stack[512];
    greg_t registers[NGREG];
    dladdr(dlsym(RTLD_DEFAULT, "gnu_get_libc_version"), &libc);
    for (int i = 0; i < 512; i++) stack[i] = (2000 + 8L * i + 4) << 32 | (2000 + 8 * i);
    for (int i = 0; i < 16; i++) registers[IN_FRAME[i]] = 1000 + i;
    registers[REG_RSP] = (long)stack;
    for (int i = 1; i < argc; i++) {
        registers[REG_RIP] = (long)libc.dli_fbase + strtol(argv[i], 0, 16) + SYSCALL_BYTES;
        printf("%ld\n", call_number(registers));
    }
}
