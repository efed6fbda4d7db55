/* Calls that read or change a file's content, size, mode or times. */
#include "data.h"
#include <linux/falloc.h>
#include <sys/mman.h>
#include <unistd.h>

/* A call keeps one answer, and may need others after this one. */
long look_at_held(struct call *call, struct entry *entry, int64_t from, int64_t to) {
    if (call->has_looked) return 0;
    long verdict = consent(call, (struct request){LOOK_AT_HELD, entry->id, from, to}, file_table->epoch);
    call->has_looked = !verdict;
    return verdict;
}

/* The kernel moves a file's time at a store through a mapping. Only a look gives that time to the job. */
int was_stored_to(struct entry *entry, const struct stat *status) {
    return entry->flags & HELD && ns_of(status->st_mtim) != entry->mtime_ns;
}

static long make_present(struct call *call, struct entry *entry, int64_t from, int64_t to) {
    if (entry->flags & HELD_ELSEWHERE && call->number != SYS_mmap) {
        long verdict = from < 0 ? 0 : look_at_held(call, entry, from, to);
        if (verdict) return verdict;
    } else if (entry->flags & FOREIGN) {
        return need(call, (struct request){RECALL, entry->id});
    }
    if (!(entry->flags & STALE) || from < 0 || is_present(entry, from, to)) return 0;
    return consent(call, (struct request){FETCH, entry->id, from, to}, entry->version);
}

/* Makes a call that reads `fd`. It must not pass for a raw read: see pilot/files/tracing/unwatched.py. */
static long perform_read(struct call *call, struct entry *entry, int fd) {
    if (!file_table->unwatched) return perform(call);
    long result;
    if (entry->flags & STALE) {
        hold(call, &entry->lock); /* other users of the descriptor change its flags too */
        long flags = SYS(fcntl, fd, F_GETFL);
        SYS(fcntl, fd, F_SETFL, flags | O_NOATIME);
        result = perform(call);
        SYS(fcntl, fd, F_SETFL, flags);
        return result;
    }
    struct attributes *attributes = attributes_of(entry);
    attributes->readers++;
    attributes->excused = 1;
    result = perform(call);
    if (entry->flags & (STALE | FOREIGN)) attributes->excused = 1;
    attributes->readers--;
    return result;
}

/* A read takes no lock. If another node's change arrives during it, it may have read zeros where content is still
 * missing, so it is repeated under the file's lock. */
static long on_read(struct call *call) {
    struct stat status;
    struct entry *entry = entry_of_fd(call->arg[0], &status);
    if (!entry) return PASS;
    int64_t version = entry->version;
    await_batch(entry);
    if (call->raced) hold(call, &entry->lock), version = entry->version;
    int64_t from = entry->flags & (STALE | HELD_ELSEWHERE) ? offset_of(call) : 0;
    long result = mend_if_torn(call, entry, status.st_size);
    if (!result) result = make_present(call, entry, from, end_of(from, bytes_of(call)));
    if (!result) result = note_first_read(call, entry);
    if (!result) result = perform_read(call, entry, call->arg[0]);
    if (result >= 0) note_read(entry, call->arg[0]);
    if (result <= 0 || version == entry->version) return result;
    if (!is_positioned(call)) SYS(lseek, call->arg[0], -result, SEEK_CUR);
    call->raced = 1;
    return AGAIN;
}

IN_ONE_FRAME long run_read(struct call *call) { return run(call, on_read); }

/* lseek, and the ioctl that tells how far the end is. */
long on_seek(struct call *call) {
    struct stat status;
    struct entry *entry = entry_of_fd(call->arg[0], &status);
    if (!entry) return PASS;
    hold(call, &entry->lock); /* what is not here yet must not be taken for a hole */
    int needs_content = call->number == SYS_lseek && (int)call->arg[2] != SEEK_END;
    return make_present(call, entry, needs_content ? 0 : -1, INT64_MAX) ?: perform(call);
}

/* Sets the file's time on the disk to the one that the job was shown during a run of fast writes (write_runs.c). */
static void stamp_disk(struct entry *entry, int at, const char *path, int flags) {
    struct timespec times[] = {{0, UTIME_OMIT}, timespec_of(entry->mtime_ns)};
    struct stat status;
    if (entry->unstamped && !entry->lock.torn && !SYS(utimensat, at, *path ? path : 0, times, *path ? flags : 0) &&
        !SYS(newfstatat, at, path, &status, flags) && status.st_size == entry->size)
        note_status(entry, &status);
}

/* The addresses between which this process has shared mappings of the job's files that it could make writable. */
static _Atomic long mapped_from = LONG_MAX, mapped_to;

static long note_mapped(long at, long bytes) {
    if (at < 0) return at;
    for (long from = mapped_from; at < from;) atomic_compare_exchange_weak(&mapped_from, &from, at);
    for (long to = mapped_to; at + bytes > to;) atomic_compare_exchange_weak(&mapped_to, &to, at + bytes);
    return at;
}

long run_remap(struct call *call) {
    return call->arg[0] >= mapped_from && call->arg[0] < mapped_to ? note_mapped(perform(call), call->arg[2]) : PASS;
}

static long on_protect(struct call *call) {
    struct request request = {MAKE_WRITABLE, 0, call->arg[0], end_of(call->arg[0], call->arg[1])};
    return consent(call, request, file_table->epoch) ?: perform(call);
}

long run_protect(struct call *call) {
    int may_meet = call->arg[0] >= 0 && call->arg[0] < mapped_to && end_of(call->arg[0], call->arg[1]) > mapped_from;
    return may_meet && call->arg[2] & PROT_WRITE ? run(call, on_protect) : PASS;
}

long on_map(struct call *call) {
    struct stat status;
    struct entry *entry = entry_of_fd(call->arg[4], &status);
    int writes = call->arg[3] & MAP_SHARED && call->arg[2] & PROT_WRITE;
    if (!entry && writes && S_ISREG(status.st_mode) && status.st_nlink)
        return consent_for_path(call, (struct request){WRITE_OUTSIDE}, call->arg[4], "") ?: PASS;
    if (!entry) return PASS;
    if (writes && shim_level() < SINCE_WRITABLE_MAPPINGS)
        return need(call, (struct request){UNSUPPORTED, entry->id, 0, status.st_size, SHARED_MAPPING});
    if (writes && (SYS(fcntl, call->arg[4], F_GETFL) & O_ACCMODE) != O_RDWR) return -EACCES;
    hold(call, &entry->lock);
    if (writes && !(entry->flags & HELD)) return need(call, (struct request){HOLD, entry->id});
    if (!file_table->alone && !(entry->flags & MAPPED)) return need(call, (struct request){MAP, entry->id});
    file_table->mapped_marks[slot_number(file_table, entry)] = 1;
    if (call->arg[3] & MAP_SHARED) {
        entry->used |= USED_SHARED_MAPPING;
        stamp_disk(entry, call->arg[4], "", AT_EMPTY_PATH);
    }
    note_read(entry, call->arg[4]);
    long result = make_present(call, entry, call->arg[5], INT64_MAX) ?: note_first_read(call, entry);
    if (!result) result = perform_read(call, entry, call->arg[4]);
    int could_write = call->arg[3] & MAP_SHARED && (SYS(fcntl, call->arg[4], F_GETFL) & O_ACCMODE) == O_RDWR;
    return could_write ? note_mapped(result, call->arg[1]) : result;
}

static int is_as_noted(struct entry *entry, const struct stat *status) {
    struct entry now;
    note_status(&now, status);
    return now.size == entry->size && (entry->unstamped || entry->flags & HELD || now.mtime_ns == entry->mtime_ns);
}

static int sets_mode(long number) { return number == SYS_chmod || number == SYS_fchmod || number == SYS_fchmodat; }

/* The access time (0) or modification time (1) that a call has set. The disk has rounded it to `on_disk`. */
static int64_t time_set(struct call *call, int which, struct timespec on_disk, int64_t now_ns) {
    if (sets_mode(call->number)) return UNCHANGED;
    struct timespec *given = (void *)call->arg[call->number == SYS_utime || call->number == SYS_utimes ? 1 : 2];
    if (!given) return now_ns;
    if (call->number != SYS_utimensat) return ns_of(on_disk);
    return given[which].tv_nsec == UTIME_OMIT ? UNCHANGED : given[which].tv_nsec == UTIME_NOW ? now_ns : ns_of(on_disk);
}

/* Makes the call, which sets the mode or times of the file at (at, path, flags), and logs it. */
static long touch(struct call *call, struct entry *entry, int at, const char *path, int flags) {
    stamp_disk(entry, at, path, flags); /* otherwise a change of mode would show the disk's time as a new one */
    int64_t mtime_ns = shown_attributes(entry).mtime_ns;
    long result = perform(call);
    if (result < 0) return result;
    struct stat status;
    if (SYS(newfstatat, at, path, &status, flags)) /* the new mode bars the way to it, so it is a directory */
        status = (struct stat){.st_mode = call->arg[call->number == SYS_fchmodat ? 2 : 1]};
    int64_t now_ns = time_of_change(), mode = sets_mode(call->number) ? status.st_mode & 07777 : UNCHANGED;
    struct new_times times = {time_set(call, 0, status.st_atim, now_ns), time_set(call, 1, status.st_mtim, now_ns)};
    if (mode == UNCHANGED && times.atime_ns == UNCHANGED && times.mtime_ns == UNCHANGED) return result;
    struct attributes *attributes = attributes_of(entry);
    note_status(entry, &status);
    attributes->mtime_ns = times.mtime_ns == UNCHANGED ? mtime_ns : times.mtime_ns;
    attributes->noted_ns = entry->mtime_ns;
    attributes->ctime_ns = now_ns;
    if (times.atime_ns != UNCHANGED) {
        attributes->atime_ns = times.atime_ns;
        attributes->read_ns = 0;
        attributes->excused = 1;
        struct timespec now[] = {{0, UTIME_NOW}, {0, UTIME_OMIT}}; /* on the disk: see pilot/access_times.py */
        SYS(utimensat, at, *path ? path : 0, now, *path ? flags : 0);
    }
    struct record what = {TOUCHED, .second_bytes = sizeof times, .a = mode, .time_ns = now_ns};
    record(call, entry, what, "", (char *)&times);
    return result;
}

/* Makes the call, which changes the file at (at, path, flags), and logs it. `status` may predate the file's lock.
 * For a write the range is the call's own. Else `size` is the size that the file gets, or with WROTE at least gets. */
static long change(struct call *call, struct entry *entry, struct stat *status, int kind, int at, const char *path,
                   int flags, int64_t size) {
    hold(call, &entry->lock);
    if (entry->flags & FOREIGN) return need(call, (struct request){RECALL, entry->id});
    if (S_ISREG(status->st_mode) && entry->lock.torn) return need(call, (struct request){UNSEEN, entry->id});
    if (S_ISREG(status->st_mode) && !is_as_noted(entry, status) && !SYS(newfstatat, at, path, status, flags) &&
        !is_as_noted(entry, status))
        return need(call, (struct request){UNSEEN, entry->id});
    if (kind == APPENDED && !file_table->alone && !(entry->flags & SOLE) && call->held[0] != &file_table->names)
        return AGAIN;
    if (kind == TOUCHED && was_stored_to(entry, status)) { /* any other change gives the file a later time */
        long verdict = look_at_held(call, entry, 0, 0);
        if (verdict) return verdict;
    }

    int64_t from = size >= 0 ? size : kind == APPENDED ? entry->size : kind == WROTE ? offset_of(call) : 0;
    int64_t to = kind == RESIZED ? INT64_MAX : size >= 0 || kind == TOUCHED ? from : end_of(from, bytes_of(call));
    int64_t cut = file_table->cut;
    int is_unfetched = may_be_unfetched(entry, from, to);
    if (is_unfetched || is_needed_by_cut(entry, cut, from, to)) {
        long verdict = consent(call, (struct request){PRESERVE, entry->id, from, to, is_unfetched}, cut + is_unfetched);
        if (verdict) return verdict;
    }
    if (!file_table->unwatched) entry->used |= USED;
    if (S_ISDIR(status->st_mode)) intend_naming((struct record){TOUCHED, .id = entry->id}, "", "");
    if (S_ISREG(status->st_mode)) intend_write(call, entry, from, size < 0 ? to : from);
    if (from > entry->size) attributes_of(entry)->may_have_holes = 1;
    if (kind == TOUCHED) return touch(call, entry, at, path, flags);
    long result = perform(call);
    if (result == -ENOSPC || result == -EDQUOT || result == -EFAULT) { /* the call has changed the file's time */
        entry->unstamped = 1;
        if (call->number == SYS_fallocate) SYS(ftruncate, at, entry->size);
    }
    if (result < 0 || (size < 0 && !result)) return result;
    *path ? SYS(newfstatat, at, path, status, flags) : SYS(fstat, at, status);
    note_status(entry, status);
    int64_t now_ns = time_of_change();
    note_modified(entry, now_ns);
    if (size >= 0)
        record(call, entry, (struct record){kind, .a = from, .b = from, .time_ns = now_ns}, "", "");
    else
        record_write(call, entry, kind, from, call->end = from + result, now_ns);
    call->wrote = entry, call->appended = kind == APPENDED;
    return result;
}

__attribute__((noinline)) long change_by_fd(struct call *call, int kind, int64_t size) {
    struct stat status;
    int fd = call->arg[0];
    struct entry *entry = entry_of_fd(fd, &status);
    if (!entry && kind == TOUCHED && (S_ISDIR(status.st_mode) || S_ISFIFO(status.st_mode)))
        return change_by_path(call, kind, fd, "", AT_EMPTY_PATH, -1);
    if (!entry) {
        if (!S_ISREG(status.st_mode) || !status.st_nlink) return PASS;
        if (!shim_has_lease()) return NO_LEASE;
        if (is_writable_outside(&status)) return PASS;
        return consent_for_path(call, (struct request){WRITE_OUTSIDE}, fd, "") ?: PASS;
    }
    long verdict = prepare_change(call);
    if (!verdict && kind == WROTE && size < 0 &&
        (SYS(fcntl, fd, F_GETFL) & O_APPEND || (call->number == SYS_pwritev2 && call->arg[5] & RWF_APPEND))) {
        kind = APPENDED;
        if (!file_table->alone && !(entry->flags & SOLE)) verdict = hold_token(call, EXCLUSIVE_TOKEN);
    }
    return verdict ?: change(call, entry, &status, kind, fd, "", AT_EMPTY_PATH, size);
}

long change_by_path(struct call *call, int kind, int at, const char *path, int flags, int64_t size) {
    struct stat status;
    long verdict = prepare_change(call);
    if (verdict) return verdict;
    if ((verdict = hold_names(call))) return verdict; /* so that the path keeps its meaning */
    if ((verdict = SYS(newfstatat, at, path, &status, flags))) return verdict;
    struct entry *entry = entry_of(&status);
    if (entry) return change(call, entry, &status, kind, at, path, flags, size);
    if (kind == TOUCHED) {
        int64_t mode = sets_mode(call->number) ? call->arg[call->number == SYS_fchmodat ? 2 : 1] & 07777 : UNCHANGED;
        return touch_outside(call, at, path, &status, mode);
    }
    if (!S_ISREG(status.st_mode)) return PASS;
    return consent_for_path(call, (struct request){WRITE_OUTSIDE}, at, path) ?: PASS;
}

long on_resize(struct call *call) {
    long *a = call->arg;
    struct stat status;
    if (call->number != SYS_fallocate && a[1] < 0) return -EINVAL;
    if (call->number == SYS_truncate) return change_by_path(call, RESIZED, AT_FDCWD, (char *)a[0], 0, a[1]);
    if (call->number == SYS_ftruncate) return change_by_fd(call, RESIZED, a[1]);
    if (a[2] < 0 || a[3] <= 0) return -EINVAL;
    if ((int)a[1] && entry_of_fd(a[0], &status)) return (int)a[1] == FALLOC_FL_KEEP_SIZE ? 0 : -EOPNOTSUPP;
    return change_by_fd(call, WROTE, end_of(a[2], a[3]));
}

long on_touch(struct call *call) {
    long *a = call->arg, number = call->number;
    if (number == SYS_chmod || number == SYS_utime || number == SYS_utimes)
        return change_by_path(call, TOUCHED, AT_FDCWD, (char *)a[0], 0, -1);
    if (number == SYS_fchmod || !a[1]) return change_by_fd(call, TOUCHED, -1);
    return change_by_path(call, TOUCHED, a[0], (char *)a[1], number == SYS_utimensat ? (int)a[3] : 0, -1);
}

/* Refuses calls whose changes could not be logged. File systems need not support them, so programs have fallbacks. */
long on_bypass(struct call *call) {
    long *a = call->arg, number = call->number;
    struct stat status;
    if (number == SYS_setxattr || number == SYS_lsetxattr || number == SYS_fsetxattr) {
        long error = number == SYS_fsetxattr ? SYS(fstat, a[0], &status) : SYS(stat, a[0], &status);
        return !error && entry_of(&status) ? -EOPNOTSUPP : PASS;
    }
    if (!entry_of_fd(a[0], &status) && !entry_of_fd(number == SYS_sendfile ? a[1] : a[2], &status)) return PASS;
    return number == SYS_ioctl ? -EOPNOTSUPP : number == SYS_copy_file_range ? -EXDEV : -EINVAL;
}

/* This node's disk is never read after a crash: checkpoints are what lasts. */
long on_sync(struct call *call) {
    struct stat status;
    return !SYS(fstat, call->arg[0], &status) && entry_of(&status) ? 0 : PASS;
}
