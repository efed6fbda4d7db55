/* Maps the second part of the file table in a job's process, once the job has enough files to use it. */
#include "call.h"
#include <sys/mman.h>

enum { PAGE_BYTES = 4096, MAPPED_BYTES = PAGE_BYTES + sizeof(struct more_files) };

static _Atomic long mapping;

/* A copy of the mapping of the first part's last page, made longer. That needs no descriptor. */
static long map_at(long place) {
    char *last_page = (char *)(file_table + 1) - PAGE_BYTES;
    long at = SYS(mremap, last_page, 0, MAPPED_BYTES, MREMAP_MAYMOVE | (place ? MREMAP_FIXED : 0), place);
    if (at < 0) give_up("towline: this process has no room for the table of the job's many files. Raise ulimit -v\n");
    return at;
}

void map_more_files_again(void) {
    if (mapping) map_at(mapping);
}

struct more_files *more_files(void) {
    if (!mapping) {
        shim_enter();
        long at = map_at(0);
        if (atomic_compare_exchange_strong(&mapping, &(long){0}, at))
            shim_exclude((void *)at, MAPPED_BYTES);
        else
            SYS(munmap, at, MAPPED_BYTES);
        shim_leave();
    }
    return (void *)(mapping + PAGE_BYTES);
}
