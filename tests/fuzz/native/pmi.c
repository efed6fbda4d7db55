/* The input is what MPICH writes to its launcher. */
#include "harness.h"
#include <sys/mman.h>
#define read shim_read
#define write shim_write
#define mmap shim_mmap
#define shm_open shim_shm_open
#define symlink(port, path) (strlen(port) % 2 ? -1 : 0)
#define unlink(path) 0
#define readlink(path, port, room) (memset(port, 'p', room), room)
#include "fabric/mpich/pmi.c"
#include "fabric/process.c"

__thread bool spawn_is_too_long;

int shim_rank(void) { return 3; }
const char *shim_run_dir(void) { return "/run"; }
int shim_world(void) { return 0; }
void shim_enter(void) {}
void shim_leave(void) {}
void shim_hold_handlers(void) {}
void shim_release_handlers(void) {}
int shim_connect(const char *name, int socket_type) { return -1; }
void shim_close_fd(int fd) {}
void tell_proxy(const char *what, long number) {}
ssize_t write_to_any(int fd, const void *at, size_t bytes) { return bytes; }

static long pretend(long number, long a, long b, long c, long d, long e, long f) {
    if (number == SYS_read) memset((char *)b, '!', c); /* the longest refusal */
    if (number == SYS_write) assert(strlen((char *)b) == c);
    return c;
}

int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    char line[1024];
    if (!getenv("PMI_SIZE")) putenv("PMI_SIZE=4"), putenv("TOWLINE_APPNUM=0"), putenv("TOWLINE_PARENT_PORT=port");
    assert(write(PMI_FD, data, size) == size);
    ssize_t length = read(PMI_FD, line, sizeof line);
    assert(!length || memchr(line, '\n', length) == line + length - 1);
    return 0;
}
