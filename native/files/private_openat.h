#ifndef TOWLINE_FILES_PRIVATE_OPENAT_H
#define TOWLINE_FILES_PRIVATE_OPENAT_H
#include <stdint.h>

/* Takes the code of `__open64_nocancel`, before that is patched. Returns null if in doubt. */
void *find_private_openat(const char *open, uint64_t open_bytes);

#endif
