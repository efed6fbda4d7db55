/* Prints a checksum of the bits that libm gives. */
#include <math.h>
#include <stdio.h>
#include <string.h>

int main(void) {
    unsigned long all = 0, bits;
    for (int i = 1; i < 300000; i++) {
        double value = exp(i * 1e-5) * sin(i * 1e-3);
        memcpy(&bits, &value, sizeof bits);
        all = all * 31 + bits;
    }
    printf("%lx\n", all);
}
