/* The services of shim.h. */
#include "shim.h"
#include "syscall.h"
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>

enum { FIRST_HIDDEN_FD = 900, HIDDEN_FDS = 124 };
static char run_dir[96];
static int rank = -1;
static struct node_page *page;
static _Atomic char hidden[HIDDEN_FDS];

int shim_active(void) { return page != 0; }
int shim_rank(void) { return rank; }
const char *shim_run_dir(void) { return run_dir; }
struct node_page *shim_page(void) { return page; }

void shim_await_lease(void) {
    for (struct timespec now; page; SYS(nanosleep, &((struct timespec){0, 5000000}))) {
        clock_gettime(CLOCK_BOOTTIME, &now);
        if (now.tv_sec * 1000000000L + now.tv_nsec < page->lease_until_ns) return;
    }
}

void shim_enter(void) {}
void shim_leave(void) {}
void shim_on_restore(void (*hook)(void)) {}
void shim_exclude(void *start, size_t length) {}

int shim_hide_fd(int fd) {
    long high = SYS(fcntl, fd, F_DUPFD_CLOEXEC, FIRST_HIDDEN_FD);
    SYS(close, fd);
    if (high < 0 || high >= FIRST_HIDDEN_FD + HIDDEN_FDS) return -1;
    hidden[high - FIRST_HIDDEN_FD] = 1;
    return high;
}

int shim_is_hidden_fd(int fd) {
    return fd >= FIRST_HIDDEN_FD && fd < FIRST_HIDDEN_FD + HIDDEN_FDS && hidden[fd - FIRST_HIDDEN_FD];
}

void shim_close_fd(int fd) {
    if (shim_is_hidden_fd(fd)) hidden[fd - FIRST_HIDDEN_FD] = 0, SYS(close, fd);
}

int shim_connect(const char *name, int socket_type) {
    struct sockaddr_un address = {AF_UNIX};
    if (strlen(run_dir) + strlen(name) + 2 > sizeof address.sun_path) return -1;
    strcpy(stpcpy(stpcpy(address.sun_path, run_dir), "/"), name);
    long fd = SYS(socket, AF_UNIX, socket_type | SOCK_CLOEXEC), error;
    if (fd < 0) return -1;
    while ((error = SYS(connect, fd, &address, sizeof address)) == -EINTR) continue;
    if (!error) return shim_hide_fd(fd);
    SYS(close, fd);
    return -1;
}

__attribute__((constructor)) static void set_up(void) {
    const char *dir = getenv("TOWLINE_RUN_DIR"), *number = getenv("TOWLINE_RANK");
    char path[sizeof run_dir + 16];
    if (!dir || strlen(dir) >= sizeof run_dir) return;
    strcpy(run_dir, dir);
    rank = number ? atoi(number) : -1;
    strcpy(stpcpy(path, dir), "/node.page");
    long fd = SYS(open, path, O_RDWR), at = SYS(mmap, 0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    SYS(close, fd);
    if (at > 0) page = (void *)at;
}
