/* A harness includes the source that it tests, whose system calls all go to `pretend` instead of the kernel. */
#include "image/syscall.h"
#include <assert.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static long pretend(long number, long a, long b, long c, long d, long e, long f);
#define raw_syscall pretend

static inline char *terminated(const char *data, size_t size) {
    char *text = calloc(1, size + 1);
    return memcpy(text, data, size);
}
