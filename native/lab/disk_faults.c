/* The lab preloads this into daemons, to make a disk slow, hang, or fail its reads. No rank ever loads it.

   TOWLINE_DISK_FAULTS names a file that holds a `struct faults`, which the lab changes while the daemon runs. */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

struct faults {
    char failing_path[PATH_MAX]; /* reads of the files under it fail with EIO */
    uint32_t operation_us; /* how long the disk takes for one operation; UINT32_MAX: it is hung */
    uint32_t reads_hang; /* those reads wait until `failing_path` changes, and do not fail */
};
_Static_assert(offsetof(struct faults, operation_us) == 4096, "see lab/disk_faults.py");
_Static_assert(offsetof(struct faults, reads_hang) == 4100, "see lab/disk_faults.py");

enum { OPERATIONS_PER_SYNC = 4 }; /* data, journal, commit record and flush */

static const struct faults *faults;
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void map_switch(void) {
    const char *name = getenv("TOWLINE_DISK_FAULTS");
    int fd = name ? open(name, O_RDONLY | O_CLOEXEC) : -1;
    if (fd < 0) return;
    void *mapped = mmap(NULL, sizeof *faults, PROT_READ, MAP_SHARED, fd, 0);
    if (mapped != MAP_FAILED) faults = mapped;
    close(fd);
}

static int is_faulty(int fd) {
    if (!faults || !faults->failing_path[0]) return 0;
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    return strncmp(path, faults->failing_path, strnlen(faults->failing_path, PATH_MAX)) == 0;
}

static int must_fail(int fd) {
    while (is_faulty(fd)) {
        if (!faults->reads_hang) return 1;
        usleep(10000);
    }
    return 0;
}

static void take_time(unsigned operations) {
    uint32_t operation_us = 0;
    while (faults && (operation_us = faults->operation_us) == UINT32_MAX) usleep(10000);
    if (!operation_us) return;
    pthread_mutex_lock(&disk);
    usleep(operations * operation_us);
    pthread_mutex_unlock(&disk);
}

#define SLOW(name) \
    int name(int fd) { \
        static __typeof__(name) *real; \
        take_time(OPERATIONS_PER_SYNC); \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        return real(fd); \
    }

SLOW(fsync)
SLOW(fdatasync)

#define FAILING(name, parameters, arguments) \
    ssize_t name parameters { \
        static __typeof__(name) *real; \
        if (must_fail(fd)) { \
            errno = EIO; \
            return -1; \
        } \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        return real arguments; \
    }

FAILING(read, (int fd, void *into, size_t size), (fd, into, size))
FAILING(pread, (int fd, void *into, size_t size, off_t at), (fd, into, size, at))
FAILING(pread64, (int fd, void *into, size_t size, off64_t at), (fd, into, size, at))
FAILING(preadv64, (int fd, const struct iovec *into, int count, off64_t at), (fd, into, count, at))
FAILING(preadv64v2, (int fd, const struct iovec *into, int count, off64_t at, int flags), (fd, into, count, at, flags))
