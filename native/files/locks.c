/* fcntl and flock locks. They are the kernel's own, so they end as usual; the proxy first asks the other nodes. */
#include "call.h"
#include <sys/file.h>
#include <unistd.h>

enum { WAITS_PER_REPORT = 25 };

/* 0 if no other node has a conflicting lock, and none can take one before this attempt ends. */
static long free_elsewhere(struct call *call, struct entry *entry, struct request request) {
    if (file_table->alone) return 0;
    hold(call, &entry->lock);
    int is_free = entry->flags & UNLOCKED || (entry->flags & SHARABLE && request.detail == LOCK_WHOLE_FILE);
    long verdict = is_free ? 0 : consent(call, request, entry->lock_turn);
    entry->lock_uses += !verdict;
    return verdict;
}

/* A process polls for a lock, so the kernel cannot find deadlocks. A process that has waited long therefore reports to
 * the proxy now and then, with a number that tells its waits apart. */
static long check_for_deadlock(struct call *call, struct request request) {
    static _Atomic int64_t numbers;
    if (call->waits < WAITS_PER_REPORT) return 0;
    call->result = call->result ?: ++numbers;
    request.kind = STUCK, request.detail |= call->result << 1;
    long verdict = consent(call, request, file_table->epoch);
    if (!verdict) call->waits = call->answer = 0;
    return verdict;
}

static long lock_whole_file(struct call *call, struct entry *entry) {
    int how = call->arg[1];
    if (how & LOCK_UN) return perform(call);
    struct request request = {LOCK, entry->id, 0, INT64_MAX, LOCK_WHOLE_FILE | (how & LOCK_EX ? LOCK_EXCLUSIVE : 0)};
    if (entry->flags & OUTSIDE) {
        request.kind = LOCK_OUTSIDE;
        request.from = slot_number(file_table, entry);
    }
    long result = free_elsewhere(call, entry, request);
    /* Linux gives up a shared lock before it tries for an exclusive one, or two who upgrade would wait for ever. */
    if (result == -EAGAIN) SYS(flock, call->arg[0], LOCK_UN);
    if (!result) result = SYS(flock, call->arg[0], how | LOCK_NB);
    return result == -EAGAIN && !(how & LOCK_NB) ? WAIT : result;
}

/* The kernel checks this before it looks for a conflict. */
static int may_lock(int fd, int type) {
    int access = SYS(fcntl, fd, F_GETFL) & O_ACCMODE;
    return access == O_RDWR || access == (type == F_WRLCK ? O_WRONLY : O_RDONLY);
}

long on_lock(struct call *call) {
    struct stat status;
    int fd = call->arg[0], command = call->arg[1];
    if (SYS(fstat, fd, &status)) return PASS;
    struct entry *entry = entry_of(&status);
    if (!entry && call->number == SYS_flock && !file_table->alone) {
        long verdict = identify(call, fd, "", &status, &entry);
        if (verdict || !entry || entry->flags & UNLOCKED) return verdict ?: PASS;
    }
    if (!entry) return PASS;
    if (call->number == SYS_flock) return lock_whole_file(call, entry);

    struct flock *lock = (void *)call->arg[2], asked = *lock;
    if (asked.l_type == F_UNLCK) return perform(call);
    if (asked.l_whence == SEEK_END && entry->flags & FOREIGN) return need(call, (struct request){RECALL, entry->id});
    int64_t base = asked.l_whence == SEEK_END ? status.st_size : 0;
    if (asked.l_whence == SEEK_CUR) base = SYS(lseek, fd, 0, SEEK_CUR);
    int64_t from = base + asked.l_start + (asked.l_len < 0 ? asked.l_len : 0), to = INT64_MAX;
    if (asked.l_len && __builtin_add_overflow(from, asked.l_len < 0 ? -asked.l_len : asked.l_len, &to)) to = INT64_MAX;
    if (from < 0) return -EINVAL;
    struct request request = {LOCK, entry->id, from, to, asked.l_type == F_WRLCK};
    long result = command == F_SETLKW ? check_for_deadlock(call, request) : 0;
    if (!result) result = free_elsewhere(call, entry, request);
    if (command == F_GETLK || command == F_OFD_GETLK) {
        if (result != -EAGAIN) return result ?: perform(call);
        lock->l_type = F_WRLCK, lock->l_pid = -1;
        return 0;
    }
    if (result == -EAGAIN && !may_lock(fd, asked.l_type)) return -EBADF;
    int waits = command == F_SETLKW || command == F_OFD_SETLKW;
    result = result ?: SYS(fcntl, fd, command == F_SETLK || command == F_SETLKW ? F_SETLK : F_OFD_SETLK, lock);
    return waits && (result == -EAGAIN || result == -EACCES) ? WAIT : result;
}
