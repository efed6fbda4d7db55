/* The fast path for a run of writes by one thread to one descriptor, each appending or going on where the last ended.
 * Looking at the file before and after each would cost more than a small write does, so a run trusts the file table,
 * and takes times from the clock. The kernel is still asked for the offset, which any sharer of the descriptor may
 * have moved. */
#include "data.h"
#include <sys/resource.h>

enum { RUNS = 8 };
struct write_run {
    struct entry *entry;
    uint64_t id, generation;
    int64_t end;
    int fd, thread;
    long appends;
};
static __thread __attribute__((tls_model("initial-exec"))) struct write_run runs[RUNS];
static _Atomic uint64_t generation;
static long process; /* a child of vfork shares this memory but not the descriptors, so it may begin no run */

void forget_descriptors(void) { generation++; }

uint64_t descriptor_generation(void) { return generation; }

uint64_t descriptor_changes(void) { return generation; }

void note_own_pid(void) {
    process = SYS(getpid);
    forget_descriptors();
}

int has_own_memory(void) { return SYS(getpid) == process; }

/* Returns PASS if the write does not continue the run, and so must take the general path. */
static long continue_run(struct call *call, struct write_run *latest) {
    struct write_run known = *latest; /* a signal handler may change it until the lock is held */
    if (known.fd != (int)call->arg[0] || known.generation != generation) return PASS;
    long result = prepare_change(call);
    if (result) return result;
    struct entry *entry = known.entry;
    call->thread = known.thread, call->may_die = known.appends || known.end >= entry->size;
    hold(call, &entry->lock);
    int64_t from = known.appends ? entry->size : known.end;
    if (memcmp(&known, latest, sizeof known) || known.generation != generation || known.id != entry->id ||
        entry->flags & FOREIGN || entry->lock.torn || file_table->unwatched || entry->used & USED_SHARED_MAPPING ||
        (known.appends ? !file_table->alone && !(entry->flags & SOLE) : from != offset_of(call)) ||
        may_be_unfetched(entry, from, end_of(from, bytes_of(call))) ||
        is_needed_by_cut(entry, file_table->cut, from, end_of(from, bytes_of(call))))
        return latest->generation = 0, AGAIN;
    intend_write(call, entry, from, end_of(from, bytes_of(call)));
    if (from > entry->size) attributes_of(entry)->may_have_holes = 1;
    entry->unstamped = 1;
    if ((result = perform(call)) <= 0) return result;
    entry->mtime_ns = time_of_change();
    latest->end = from + result;
    record_write(call, entry, known.appends ? APPENDED : WROTE, from, latest->end, entry->mtime_ns);
    if (latest->end > entry->size) entry->size = latest->end;
    return result;
}

void begin_write_run(struct call *call, struct entry *entry, int fd, int appends, uint64_t descriptors) {
    if (file_table->unwatched || !has_own_memory()) return;
    runs[(unsigned)fd % RUNS] = (struct write_run){entry, entry->id, descriptors, call->end, fd, call->thread, appends};
}

static long on_write(struct call *call) {
    struct write_run *latest = &runs[(unsigned)call->arg[0] % RUNS];
    long result = call->number == SYS_pwritev2 ? PASS : continue_run(call, latest);
    if (result != PASS) return result;
    uint64_t before = generation;
    result = change_by_fd(call, WROTE, -1);
    if (result > 0 && call->wrote && call->number != SYS_pwritev2)
        begin_write_run(call, call->wrote, call->arg[0], call->appended, before);
    return result;
}

/* A write that has filled the disk goes on, since the proxy may be able to free some room. */
__attribute__((noinline)) static long write_rest(struct call *call, long written) {
    struct rlimit largest;
    if (shim_level() < SINCE_ROOM_REQUESTS) return written;
    if (SYS(getrlimit, RLIMIT_FSIZE, &largest) || largest.rlim_cur != RLIM_INFINITY) return written;
    for (long last = written; call->is_short; written += last) {
        call->is_short = 0;
        call->arg[1] += last;
        call->arg[2] -= last;
        call->arg[3] += last;
        if ((last = run(call, on_write)) <= 0) break;
    }
    return written;
}

IN_ONE_FRAME long run_write(struct call *call) {
    long result = run(call, on_write);
    return call->is_short ? write_rest(call, result) : result;
}
