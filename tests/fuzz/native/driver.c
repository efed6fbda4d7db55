/* Stands in for libFuzzer: runs each input on stdin, which follows its length, and prints how many there were. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

int LLVMFuzzerTestOneInput(const char *data, size_t size);

int main(void) {
    int count = 0;
    for (uint32_t size; fread(&size, sizeof size, 1, stdin); count++) {
        char *data = malloc(size);
        LLVMFuzzerTestOneInput(data, fread(data, 1, size, stdin));
        free(data);
    }
    printf("%d\n", count);
}
