/* Prints what call_number makes of the `syscall` instructions of the library argv[1], at the offsets that follow. Each
 * register holds 1000 plus its number in the instruction set, and each word of the stack 2000 plus its offset. */
#include "image/call_number.c"
#include <link.h>
#include <stdio.h>

int main(int argc, char **argv) {
    struct link_map *library = dlopen(argv[1], RTLD_NOW);
    long stack[512];
    greg_t registers[NGREG];
    for (int i = 0; i < 512; i++) stack[i] = (2000 + 8L * i + 4) << 32 | (2000 + 8 * i);
    for (int i = 0; i < 16; i++) registers[IN_FRAME[i]] = 1000 + i;
    registers[REG_RSP] = (long)stack;
    for (int i = 2; i < argc; i++) {
        registers[REG_RIP] = library->l_addr + strtol(argv[i], 0, 16) + SYSCALL_BYTES;
        printf("%ld\n", call_number(registers));
    }
}
