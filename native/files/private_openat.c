/* Finds glibc's `__openat64_nocancel`, with which `ftw`, `nftw` and `scandirat` open folders. It has no symbol, but the
 * linker puts it behind `__open64_nocancel`, which has one. Where it is not recognised, its calls count as raw ones. */
#include "private_openat.h"
#include <string.h>

enum { ALIGNMENT = 16, PROLOGUE_BYTES = 4, WITHIN_BYTES = 96 };

void *find_private_openat(const char *open, uint64_t open_bytes) {
    static const char tests_third_argument[] = "\xf6\xc2\x40"; /* test $O_CREAT, %dl */
    static const char names_openat[] = "\xb8\x01\x01\x00\x00"; /* mov $SYS_openat, %eax */
    const char *next = (char *)(((uintptr_t)open + open_bytes + ALIGNMENT - 1) & -ALIGNMENT);
    int is_recognised = !memcmp(next, open, PROLOGUE_BYTES) &&
                        memmem(next, WITHIN_BYTES, tests_third_argument, sizeof tests_third_argument - 1) &&
                        memmem(next, WITHIN_BYTES, names_openat, sizeof names_openat - 1);
    return is_recognised ? (void *)next : 0;
}
