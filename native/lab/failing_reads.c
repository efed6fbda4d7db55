/* The lab preloads this into daemons, to make reads of a disk fail with EIO. No rank ever loads it.

   TOWLINE_FAILING_READS names a file of PATH_MAX bytes. While that holds a path, reads of the files under it fail. */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

static const char *failing_path;

__attribute__((constructor)) static void map_switch(void) {
    const char *name = getenv("TOWLINE_FAILING_READS");
    int fd = name ? open(name, O_RDONLY | O_CLOEXEC) : -1;
    if (fd < 0)
        return;
    void *mapped = mmap(NULL, PATH_MAX, PROT_READ, MAP_SHARED, fd, 0);
    if (mapped != MAP_FAILED)
        failing_path = mapped;
    close(fd);
}

static int must_fail(int fd) {
    if (!failing_path || !failing_path[0])
        return 0;
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0)
        return 0;
    return strncmp(path, failing_path, strnlen(failing_path, PATH_MAX)) == 0;
}

#define FAILING(name, parameters, arguments) \
    ssize_t name parameters {                \
        static __typeof__(name) *real;       \
        if (must_fail(fd)) {                 \
            errno = EIO;                     \
            return -1;                       \
        }                                    \
        if (!real)                           \
            real = dlsym(RTLD_NEXT, #name);  \
        return real arguments;               \
    }

FAILING(read, (int fd, void *into, size_t size), (fd, into, size))
FAILING(pread, (int fd, void *into, size_t size, off_t at), (fd, into, size, at))
FAILING(pread64, (int fd, void *into, size_t size, off64_t at), (fd, into, size, at))
FAILING(preadv64, (int fd, const struct iovec *into, int count, off64_t at), (fd, into, count, at))
FAILING(preadv64v2, (int fd, const struct iovec *into, int count, off64_t at, int flags), (fd, into, count, at, flags))
