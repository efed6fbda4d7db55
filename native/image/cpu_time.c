/* Processor time and the other counts of getrusage. A restored process starts from zero in the kernel, so what it had
 * used before is added to every answer. It is also left in the run directory, for a program that the process goes on to
 * execute and for the parent that collects it. */
#include "continuation.h"
#include <fcntl.h>
#include <sys/time.h>
#include <sys/times.h>

enum { TICKS_PER_S = 100, THREAD_CLOCK_BIT = 4, CLOCK_ID_SHIFT = 3, MAX_REVIVED = 4096 };

/* From before the last restore. A child of fork inherits this memory but has used nothing, hence the owner's id. */
static struct earlier_usage {
    long cpu_offset_ns;
    struct rusage own, children;
    int host_pid;
} earlier, at_cut;
static TLS struct thread_clocks earlier_in_thread;
static TLS int earlier_thread_id;
/* pthread_getcpuclockid names a thread by the id that libc has cached. */
static struct {
    int cached_tid, host_tid;
    long offset_ns;
} revived[MAX_REVIVED];
static _Atomic int revived_count;

static int is_own_process(void) { return earlier.host_pid && earlier.host_pid == SYS(getpid); }
static int is_own_thread(void) { return earlier_thread_id && earlier_thread_id == SYS(gettid); }

long cpu_offset_ns(clockid_t *clock) {
    if (*clock == CLOCK_PROCESS_CPUTIME_ID) return is_own_process() ? earlier.cpu_offset_ns : 0;
    if (*clock == CLOCK_THREAD_CPUTIME_ID) return is_own_thread() ? earlier_in_thread.cpu_ns : 0;
    if (!(*clock & THREAD_CLOCK_BIT) || !is_own_process()) return 0;
    for (int i = 0; i < revived_count && i < MAX_REVIVED; i++) {
        if (revived[i].cached_tid != ~(*clock >> CLOCK_ID_SHIFT)) continue;
        *clock = (unsigned)~revived[i].host_tid << CLOCK_ID_SHIFT | (*clock & ((1 << CLOCK_ID_SHIFT) - 1));
        return revived[i].offset_ns;
    }
    return 0;
}

EXPORT int clock_getcpuclockid(pid_t pid, clockid_t *clock) {
    if (pid && pid != getpid()) return NEXT(clock_getcpuclockid)(host_pid(pid), clock);
    *clock = CLOCK_PROCESS_CPUTIME_ID;
    return 0;
}

static void add_usage(struct rusage *sum, const struct rusage *more) {
    timeradd(&sum->ru_utime, &more->ru_utime, &sum->ru_utime);
    timeradd(&sum->ru_stime, &more->ru_stime, &sum->ru_stime);
    if (more->ru_maxrss > sum->ru_maxrss) sum->ru_maxrss = more->ru_maxrss;
    sum->ru_minflt += more->ru_minflt;
    sum->ru_majflt += more->ru_majflt;
    sum->ru_inblock += more->ru_inblock;
    sum->ru_oublock += more->ru_oublock;
    sum->ru_nvcsw += more->ru_nvcsw;
    sum->ru_nivcsw += more->ru_nivcsw;
}

static long read_usage(int who, struct rusage *usage) {
    long error = SYS(getrusage, who, usage);
    if (!error && who == RUSAGE_THREAD && is_own_thread()) add_usage(usage, &earlier_in_thread.usage);
    if (!error && who != RUSAGE_THREAD && is_own_process())
        add_usage(usage, who == RUSAGE_SELF ? &earlier.own : &earlier.children);
    return error;
}

/* Fortran's CPU_TIME reads this. */
EXPORT int getrusage(__rusage_who_t who, struct rusage *usage) {
    shim_enter();
    long error = read_usage(who, usage);
    shim_leave();
    return error ? fail_with(-error) : 0;
}

static clock_t to_ticks(struct timeval time) {
    return time.tv_sec * TICKS_PER_S + time.tv_usec / (1000000 / TICKS_PER_S);
}

EXPORT clock_t times(struct tms *spent) {
    if (!shim_active()) return NEXT(times)(spent);
    struct rusage own, children;
    struct tms *volatile given = spent; /* libc declares that it is never null, and Linux allows it */
    shim_enter();
    read_usage(RUSAGE_SELF, &own);
    read_usage(RUSAGE_CHILDREN, &children);
    long now_ns = program_ns(CLOCK_MONOTONIC);
    shim_leave();
    if (given)
        *given = (struct tms){to_ticks(own.ru_utime), to_ticks(own.ru_stime), to_ticks(children.ru_utime),
                              to_ticks(children.ru_stime)};
    return now_ns / (NS_PER_S / TICKS_PER_S);
}

/* ---- across a move ---- */

static const char *usage_path(int pid, char room[64]) {
    put_decimal(stpcpy(put_decimal(stpcpy(room, RUN_DIR "/usage-"), (unsigned)shim_rank()), "-"), pid);
    return room;
}

static void publish_earlier_usage(void) {
    long fd = SYS(open, usage_path(program_pid(earlier.host_pid), (char[64]){0}), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    SYS(write, fd, &earlier, sizeof earlier);
    SYS(close, fd);
}

void load_earlier_usage(void) {
    read_file(usage_path(program_pid(SYS(getpid)), (char[64]){0}), &earlier, sizeof earlier);
    earlier_thread_id = earlier.host_pid; /* the thread that is left after an exec counts for all */
    earlier_in_thread = (struct thread_clocks){earlier.cpu_offset_ns, earlier.own};
}

void read_earlier_ticks(int pid, long ticks[4]) {
    struct earlier_usage found = {0};
    read_file(usage_path(pid, (char[64]){0}), &found, sizeof found);
    struct timeval times[] = {found.own.ru_utime, found.own.ru_stime, found.children.ru_utime, found.children.ru_stime};
    for (int i = 0; i < 4; i++) ticks[i] = to_ticks(times[i]);
}

void note_child_collected(int pid, struct rusage *usage) {
    struct earlier_usage child;
    if (!rank_has_moved || read_file(usage_path(pid, (char[64]){0}), &child, sizeof child) != sizeof child) return;
    add_usage(&child.own, &child.children);
    if (usage) add_usage(usage, &child.own);
    if (!is_own_process()) return;
    add_usage(&earlier.children, &child.own);
    publish_earlier_usage();
}

void note_thread_clocks(struct thread_clocks *clocks) {
    clocks->cpu_ns = program_ns(CLOCK_THREAD_CPUTIME_ID);
    read_usage(RUSAGE_THREAD, &clocks->usage);
}

void note_process_clocks(void) {
    at_cut.cpu_offset_ns = program_ns(CLOCK_PROCESS_CPUTIME_ID);
    read_usage(RUSAGE_SELF, &at_cut.own);
    read_usage(RUSAGE_CHILDREN, &at_cut.children);
}

/* The time that the restore itself took counts as the process's, in the clocks as in getrusage. */
void resume_process_clocks(void) {
    earlier = at_cut;
    earlier.host_pid = SYS(getpid);
    revived_count = 0;
    publish_earlier_usage();
}

void resume_thread_clocks(const struct thread *thread) {
    earlier_in_thread = thread->clocks;
    earlier_thread_id = SYS(gettid);
    int slot = revived_count++;
    if (slot < MAX_REVIVED) {
        revived[slot].cached_tid = thread->cached_tid ? *thread->cached_tid : 0;
        revived[slot].host_tid = earlier_thread_id;
        revived[slot].offset_ns = thread->clocks.cpu_ns;
    }
}
