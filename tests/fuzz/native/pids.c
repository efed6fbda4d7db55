/* The input is a path, a zero byte and the table's file. */
#include "harness.h"
#include <limits.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#define getpid shim_getpid
#define gettid shim_gettid
#define sched_getscheduler shim_sched_getscheduler
#define sched_setscheduler shim_sched_setscheduler
#define sched_getparam shim_sched_getparam
#define sched_setparam shim_sched_setparam
#define getpriority shim_getpriority
#define setpriority shim_setpriority
#define getppid shim_getppid
#define getpgid shim_getpgid
#define getpgrp shim_getpgrp
#define getsid shim_getsid
#define setsid shim_setsid
#define setpgid shim_setpgid
#define kill shim_kill
#define killpg shim_killpg
#define tgkill shim_tgkill
#define sigqueue shim_sigqueue
#define sched_getaffinity shim_sched_getaffinity
#define sched_setaffinity shim_sched_setaffinity
#define waitid shim_waitid
#define wait4 shim_wait4
#define wait3 shim_wait3
#define waitpid shim_waitpid
#define wait shim_wait
static jmp_buf refused;
#define abort() longjmp(refused, 1)
#include "image/pids.c"
#undef abort
#include "image/proc.c"
#include "image/text.c"

const cpu_set_t *within_rank_cores(size_t *size, const cpu_set_t *wanted) { return wanted; }
unsigned shim_other_user(unsigned id) { return id; }
unsigned shim_other_group(unsigned id) { return id; }

static const char *file;
static size_t file_bytes;

void *find_hidden(struct hidden_function *function) { abort(); }
void note_child_collected(int pid, struct rusage *usage) { abort(); }
void shim_enter(void) {}
void shim_leave(void) {}
const char *shim_executable(void) { return ""; }
int rank_has_moved;
long clock_offset_ns(clockid_t clock) { return 0; }
int send_signal(int host_pid, int signal) { abort(); }
void announce_child_end(void) { abort(); }
void shim_leave_note(const char *what, int number) { abort(); }
void read_earlier_ticks(int program_pid, long ticks[4]) { memset(ticks, 0, 4 * sizeof *ticks); }
int shim_rank(void) { return 3; }
int host_signal(int signal) { abort(); }
int program_signal(int signal) { abort(); }
unsigned long block_signals(void) { abort(); }
void restore_signals(unsigned long mask) { abort(); }

static long pretend(long number, long a, long b, long c, long d, long e, long f) {
    if (number != SYS_read) return 0;
    if (file_bytes < c) c = file_bytes;
    memcpy((char *)b, file, c);
    return c;
}

int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    size_t length = strnlen(data, size), used = length + (length < size);
    char *path = terminated(data, length), room[128];
    int pid = strtol(path + strnlen(path, 6), 0, 10);
    file = data + used, file_bytes = size - used;
    memset(&table, 0, sizeof table);
    if (setjmp(refused)) return free(path), 0;
    load_pids();
    for (int i = 0; i < table.count; i++) table.pair[i].host &= NOBODY - 1; /* as the kernel gives them */
    program_pid(pid), host_pid(pid);
    if (to_host_path(AT_FDCWD, path, room)) assert(!strncmp(room, "/proc/", 6) && strlen(room) < sizeof room);
    char *translated = malloc(7 * length + 16); /* the same bytes stand for a file's text */
    translate_stat(path, translated);
    translate_status(path, translated);
    translate_children(path, translated);
    free(translated);
    free(path);
    return 0;
}
