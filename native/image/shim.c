/* Start-up, and the services of shim.h. */
#include "internal.h"
#include "model.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>

enum { FIRST_HIDDEN_FD = 900, FIRST_NAP_NS = 2000000, LONGEST_NAP_NS = 128000000 };
struct report report;
TLS volatile int no_cut_depth, cut_deferred;
volatile int restores;
static struct node_page *page;
static int world, cell = -1, cell_ranks;
static char world_dir[48] = RUN_DIR;

int shim_active(void) { return page != 0; }
int shim_rank(void) { return report.rank; }
int shim_level(void) { return page ? (int)page->level : 0; }
const char *shim_run_dir(void) { return RUN_DIR; }
int shim_world(void) { return world; }
int shim_cell(void) { return cell; }
int shim_cell_ranks(void) { return cell_ranks; }
const char *shim_world_dir(void) { return world_dir; }

int sets_masks_unseen(void) { return page && page->sets_masks_unseen; }

int shim_has_lease(void) { return !page || host_ns(CLOCK_BOOTTIME) < page->lease_until_ns; }

/* The naps grow, since hundreds of waiting processes could otherwise take the core from the proxy that they wait
 * for. */
void shim_await_lease(void) {
    for (long nap_ns = FIRST_NAP_NS; !shim_has_lease();) {
        SYS(nanosleep, &((struct timespec){0, nap_ns}));
        if (nap_ns < LONGEST_NAP_NS) nap_ns *= 2;
    }
}

/* libc starts threads of its own with every signal blocked, for asynchronous I/O and name lookups. The first thing that
 * such a thread does is to use a file, which brings it here. */
void shim_enter(void) {
    no_cut_depth++;
    if (!is_prepared) prepare_thread(0);
}

void shim_leave(void) {
    if (--no_cut_depth == 0 && cut_deferred) SYS(tgkill, SYS(getpid), SYS(gettid), SIG_PARK);
}

/* If the table is full the mapping stays unlisted, and the proxy refuses the cut when it meets it. */
void shim_exclude(void *start, size_t length) {
    for (long i = 0; i < report.excluded_count; i++)
        if (report.excluded[i].start == (long)start) report.excluded[i].start = 0;
    for (long i = 0; length && i < MAX_EXCLUDED; i++) {
        if (!atomic_compare_exchange_strong(&report.excluded[i].start, &(long){0}, (long)start)) continue;
        report.excluded[i].length = length;
        for (long count; (count = report.excluded_count) <= i;)
            __sync_bool_compare_and_swap(&report.excluded_count, count, i + 1);
        return;
    }
}

/* ---- hidden descriptors ---- */

int shim_is_hidden_fd(int fd) {
    if (fd == RUN_DIR_FD) return shim_active();
    return fd >= FIRST_HIDDEN_FD && fd < MAX_HIDDEN_FD && report.hidden_fds[fd / 8] >> fd % 8 & 1;
}

int shim_hide_fd(int fd) {
    shim_enter();
    long high = SYS(fcntl, fd, F_DUPFD_CLOEXEC, FIRST_HIDDEN_FD);
    SYS(close, fd);
    if (high >= MAX_HIDDEN_FD)
        SYS(close, high);
    else if (high >= 0)
        __sync_fetch_and_or(&report.hidden_fds[high / 8], 1 << high % 8);
    shim_leave();
    return high >= 0 && high < MAX_HIDDEN_FD ? high : -1;
}

void shim_close_fd(int fd) {
    shim_enter();
    if (fd != RUN_DIR_FD && shim_is_hidden_fd(fd)) {
        __sync_fetch_and_and(&report.hidden_fds[fd / 8], ~(1 << fd % 8));
        SYS(close, fd);
    }
    shim_leave();
}

int shim_connect(const char *name, int socket_type) {
    struct sockaddr_un address = {AF_UNIX, RUN_DIR "/"};
    if (strlen(name) + sizeof RUN_DIR >= sizeof address.sun_path) return -1;
    strcat(address.sun_path, name);
    shim_enter();
    long fd = SYS(socket, AF_UNIX, socket_type | SOCK_CLOEXEC), error;
    while ((error = SYS(connect, fd, &address, sizeof address)) == -EINTR) continue;
    if (error) SYS(close, fd);
    fd = error ? -1 : shim_hide_fd(fd);
    shim_leave();
    return fd;
}

/* Programs close all descriptors before an exec, and cannot know about ours. */
EXPORT int close(int fd) { return shim_is_hidden_fd(fd) ? (errno = EBADF, -1) : NEXT(close)(fd); }

EXPORT int close_range(unsigned first, unsigned last, int flags) {
    for (unsigned fd = first; fd <= last && fd < MAX_HIDDEN_FD; fd++) {
        if (!shim_is_hidden_fd(fd)) continue;
        if (fd > first && NEXT(syscall)(SYS_close_range, first, fd - 1, flags)) return -1;
        first = fd + 1;
    }
    return first > last ? 0 : NEXT(syscall)(SYS_close_range, first, last, flags);
}

EXPORT void closefrom(int first) {
    if (close_range(first, ~0U, 0) == 0) return;
    for (long fd = first, limit = sysconf(_SC_OPEN_MAX); fd < limit; fd++) close(fd);
}

/* ---- start-up ---- */

void map_page(void) {
    long fd = SYS(open, RUN_DIR "/node.page", O_RDWR);
    long at = SYS(mmap, page, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | (page ? MAP_FIXED : 0), fd, 0);
    SYS(close, fd);
    if (at > 0) shim_exclude(page = (void *)at, 4096);
}

const char *variable(char *const *env, const char *prefix) {
    for (; env && *env; env++)
        if (!strncmp(*env, prefix, strlen(prefix))) return *env + strlen(prefix);
    return 0;
}

extern struct hidden_function __start_hidden_functions[], __stop_hidden_functions[];

void *find_hidden(struct hidden_function *f) {
    return f->address = f->version ? dlvsym(RTLD_NEXT, f->name, f->version) : dlsym(RTLD_NEXT, f->name);
}

/* Only one library can be initialised first, and libtowline-files.so must see what other constructors do, too. */
EXPORT void files_start(int argc, char **argv, char **env) __attribute__((weak));

/* A serial step may have read a rank's variables from a file. */
static void read_cell(char **env) {
    const char *numbers = variable(env, "TOWLINE_CELL=");
    if (!numbers || !strchr(numbers, ',') || atoi(variable(env, "TOWLINE_ALONE=") ?: "0")) return;
    cell = atoi(numbers);
    cell_ranks = atoi(strchr(numbers, ',') + 1);
}

/* Runs before libc's own constructor, when getenv does not work yet. */
__attribute__((constructor)) static void set_up(int argc, char **argv, char **env) {
    const char *dir = variable(env, "TOWLINE_RUN_DIR="), *number = variable(env, "TOWLINE_RANK=");
    for (struct hidden_function *f = __start_hidden_functions; f < __stop_hidden_functions; f++) find_hidden(f);
    if (!dir) return;
    long fd = SYS(open, dir, O_RDONLY | O_DIRECTORY);
    if (fd < 0) return;
    if (fd != RUN_DIR_FD) SYS(dup2, fd, RUN_DIR_FD), (void)SYS(close, fd);
    report.rank = number ? atoi(number) : -1;
    world = atoi(variable(env, "TOWLINE_WORLD=") ?: "0");
    if (world) put_decimal(stpcpy(world_dir, RUN_DIR "/world-"), world);
    read_cell(env);
    map_page();
    if (!page) return;
    set_up_stacks();
    prepare_thread(0);
    set_up_waits();
    load_pids();
    set_up_pins(variable(env, "TOWLINE_PINNED="));
    set_up_limits(variable(env, "TOWLINE_LIMITS="));
    set_up_clocks();
    if (rank_has_moved) load_owner();
    set_up_resuming();
    set_up_signals();
    set_up_cpuid(variable(env, "TOWLINE_CPUID_MASK="));
    set_up_crashes();
    if (files_start) files_start(argc, argv, env);
    set_up_software(argc, argv, env);
    /* Last: each layer above first joins this node, and only then says how to join the next one. A process that was
     * saved in between would never do that. Until now the proxy's signal is ignored, and the proxy repeats it. */
    set_up_parking();
    announce_program(argv);
}
