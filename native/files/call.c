/* The loop of attempts, and what handlers share: locks, the log and requests to the proxy. */
#include "times.h"
#include <signal.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>

enum { RING_ABOVE_BYTES = 32 << 10, WAIT_ABOVE_BYTES = 1 << 20, YIELDS = 200, LONGEST_WAIT_NS = 20000000 };
enum { SHORTEST_NAP_NS = 50000 };

#define PROXY_PATH ROOT_PATH "/.socket"

struct file_table *file_table;

static void sleep_ns(long duration_ns) { SYS(nanosleep, &((struct timespec){0, duration_ns})); }

/* The kernel ignores the third argument, but shows it in /proc to pilot/node/watch/thread_waits.py. */
static void nap_for_lock(long duration_ns) { SYS(nanosleep, &((struct timespec){0, duration_ns}), 0, 0x546f774c6f636b); }

/* A nap is about a tenth of the wait so far, so that many waiters leave the proxy its core. */
void back_off(int tries) {
    long doublings = (tries - YIELDS) / 8;
    tries < YIELDS ? (void)SYS(sched_yield) : sleep_ns(SHORTEST_NAP_NS << (doublings < 6 ? doublings : 6));
}

static void acquire(struct call *call, struct lock *lock) {
    call->thread = call->thread ?: SYS(gettid);
    for (int tries = 1; lock->wanted || !file_table_try_lock(lock, call->thread, tries >= YIELDS); tries++)
        back_off(tries);
}

static void unlock(struct lock *lock) { atomic_store_explicit(&lock->owner, 0, memory_order_release); }

void hold(struct call *call, struct lock *lock) {
    if (lock == call->held[0]) return;
    /* Signals wait: a handler that used a file would deadlock, and a fatal one could come before a change is logged. */
    if (!call->held[0] && call->may_die)
        shim_hold_handlers();
    else if (!call->held[0])
        SYS(rt_sigprocmask, SIG_BLOCK, &(uint64_t){-1}, &call->signal_mask, sizeof call->signal_mask);
    acquire(call, lock);
    call->held[call->held[0] != 0] = lock;
}

static void release(struct call *call) {
    if (!call->held[0]) return;
    if (call->intent) {
        atomic_store_explicit(&call->intent->id, 0, memory_order_release);
        atomic_store_explicit(&call->intent->thread, 0, memory_order_release);
        call->intent = 0;
    }
    if (call->held[1]) unlock(call->held[1]);
    unlock(call->held[0]);
    if (call->may_die)
        shim_release_handlers();
    else
        SYS(rt_sigprocmask, SIG_SETMASK, &call->signal_mask, 0, sizeof call->signal_mask);
    call->held[0] = call->held[1] = 0, call->may_die = 0;
}

/* A socket of its own for each request: the answer finds the right thread, and no descriptor is left for an image. */
static int64_t send_to_proxy(const struct request *request, const char *text, long text_bytes) {
    struct sockaddr_un proxy = {AF_UNIX, PROXY_PATH};
    int64_t thread = SYS(gettid), answer = 0;
    struct iovec parts[] = {{(void *)request, sizeof *request}, {&thread, sizeof thread}, {(void *)text, text_bytes}};
    struct msghdr message = {&proxy, sizeof proxy, parts, 3};
    long fd = SYS(socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC), result;
    if (fd < 0) return fd;
    if (request->kind != RING) SYS(bind, fd, &proxy, sizeof proxy.sun_family); /* to a name that the kernel picks */
    while ((result = SYS(sendmsg, fd, &message, 0)) == -EINTR) continue;
    if (result >= 0 && request->kind != RING) {
        SYS(connect, fd, &proxy, sizeof proxy);
        while ((result = SYS(read, fd, &answer, sizeof answer)) == -EINTR) continue;
    }
    SYS(close, fd);
    return result < 0 ? -EIO : answer;
}

long give_to_proxy(int fd) {
    struct sockaddr_un proxy = {AF_UNIX, PROXY_PATH};
    struct {
        struct cmsghdr header;
        int fd;
    } control = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}, fd};
    struct msghdr message = {&proxy, sizeof proxy, 0, 0, &control, sizeof control};
    long channel = SYS(socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC), error;
    while ((error = SYS(sendmsg, channel, &message, 0)) == -EINTR) continue;
    SYS(close, channel);
    return error;
}

static long real_path(int at, const char *path, char *out) {
    char link[32] = "/proc/self/fd/";
    long fd = *path ? SYS(openat, at, path, O_PATH | O_CLOEXEC) : at;
    if (fd < 0) return fd;
    put_number(link + strlen(link), fd, 10);
    long length = SYS(readlink, link, out, PATH_MAX);
    if (*path) SYS(close, fd);
    return length;
}

/* Sends the real path of what exists of `path`, then a zero byte, then the path as it was given. */
__attribute__((noinline)) static int64_t send_with_path(struct call *call) {
    char text[2 * PATH_MAX + 2];
    long given = strnlen(call->path, PATH_MAX);
    int64_t kind = call->request.kind;
    if (kind == LAY_OUT || kind == BIND_ABSTRACT || kind == SEEK_IN_CELL || kind == GOT_SYSTEM_V)
        return send_to_proxy(&call->request, call->path, given);
    int is_outside = call->request.kind == WRITE_OUTSIDE || call->request.kind >= IDENTIFY;
    int about_name = is_outside && call->request.detail == OUTSIDE_NAME; /* a link there is not followed */
    long length = about_name ? -1 : real_path(call->path_at, call->path, text);
    if (length < 0) {
        long end = given;
        while (end > 1 && call->path[end - 1] == '/') end--;
        while (end && call->path[end - 1] != '/') end--;
        strcpy(mempcpy(text, call->path, end), ".");
        if ((length = real_path(call->path_at, text, text)) < 0) return length;
    }
    text[length] = 0;
    memcpy(text + length + 1, call->path, given);
    return send_to_proxy(&call->request, text, length + 1 + given);
}

static int must_report(struct call *call, long result) {
    if (!is_of_a_sick_disk(result) || call->is_disk_full || shim_level() < SINCE_ROOM_REQUESTS) return 0;
    return call->held[0] || ((result == -EIO || result == -ESTALE) && is_failed_look(call));
}

long run(struct call *call, long (*handler)(struct call *)) {
    unsigned interruptions = shim_interruptions();
    for (long wait_ns = 200000;;) {
        shim_enter();
        call->thread = 0; /* a restore changes it */
        long result = handler(call);
        int detail = call->number == SYS_fallocate ? ONLY_ASKS_FOR_ROOM : 0;
        if (must_report(call, result))
            result = need(call, (struct request){NO_ROOM, .from = -result, .detail = detail});
        release(call);
        if (call->ring && send_to_proxy(&(struct request){RING}, 0, 0)) file_table->doorbell = DOORBELL_ALWAYS;
        call->ring = 0;
        if (result == ASK) call->answer = call->path ? send_with_path(call) : send_to_proxy(&call->request, 0, 0);
        call->is_disk_full |= is_of_a_sick_disk(call->answer); /* the proxy knows of an error that it gave itself */
        shim_leave();
        if (result == WAIT && interruptions != shim_interruptions()) return -EINTR;
        if (result == WAIT)
            call->waits++, nap_for_lock(wait_ns = wait_ns < LONGEST_WAIT_NS ? 2 * wait_ns : wait_ns);
        else if (result == NO_LEASE)
            shim_await_lease();
        else if (result != ASK && result != AGAIN)
            return result;
    }
}

long consent(struct call *call, struct request request, int64_t current) {
    int64_t answer = memcmp(&request, &call->request, sizeof request) ? 0 : call->answer;
    if (answer > 0 && answer == current) return 0;
    call->request = request, call->answer = 0, call->path = 0;
    return answer < 0 ? answer : ASK;
}

long need(struct call *call, struct request request) { return consent(call, request, 0); }

long consent_for_path(struct call *call, struct request request, int at, const char *path) {
    request.from = shim_rank();
    request.to = request.to ?: RANK_GIVEN;
    uint64_t hash = hash_bytes(at, path, strnlen(path, PATH_MAX));
    if (hash != call->path_hash) call->answer = 0;
    call->path_hash = hash;
    long verdict = consent(call, request, file_table->epoch);
    call->path_at = at, call->path = path;
    return verdict;
}

long require_log_room(struct call *call) {
    return file_table->log_head - file_table->log_tail > WAIT_ABOVE_BYTES ? need(call, (struct request){DRAIN}) : 0;
}

long prepare_change(struct call *call) {
    if (call->held[0]) return 0;
    return require_log_room(call) ?: shim_has_lease() ? 0 : NO_LEASE;
}

long hold_token(struct call *call, uint64_t token) {
    long verdict = hold_names(call);
    if (verdict) return verdict;
    if (file_table->token < token) return need(call, (struct request){TOKEN, .detail = token});
    file_table->token_uses++;
    return 0;
}

static inline uint64_t put_in_log(uint64_t at, const void *data, size_t bytes) {
    size_t room = LOG_BYTES - at % LOG_BYTES;
    if (bytes > room) {
        memcpy(file_table->log + at % LOG_BYTES, data, room);
        memcpy(file_table->log, (const char *)data + room, bytes - room);
    } else if (bytes)
        memcpy(file_table->log + at % LOG_BYTES, data, bytes);
    return at + bytes;
}

void record(struct call *call, struct entry *entry, struct record what, const char *first, const char *second) {
    what.first_bytes = *first ? strcspn(first, "/") : 0;
    if (what.kind < WROTE) what.second_bytes = strcspn(second, what.kind == RENAMED ? "/" : "");
    int awaited = !file_table->alone && !(what.kind >= WROTE && what.kind <= RESIZED && entry->flags & QUIET);
    awaited &= what.kind < NOT_FOUND;
    int may_wait = what.kind >= SOUGHT; /* until the next cut */
    what.kind |= TIMED;
    what.id = entry->id;
    what.slot = slot_number(file_table, entry);
    acquire(call, &file_table->log_lock);
    uint64_t at = put_in_log(file_table->log_head, &what, sizeof what);
    file_table->log_head = put_in_log(put_in_log(at, first, what.first_bytes), second, what.second_bytes);
    unlock(&file_table->log_lock);
    __builtin_prefetch(file_table->log + (at + 256) % LOG_BYTES, 1);
    if (awaited) file_table->changes++;
    int urgent = awaited || at - file_table->log_tail > RING_ABOVE_BYTES;
    if ((urgent || !may_wait) && file_table->doorbell >= (urgent ? DOORBELL_IF_URGENT : DOORBELL_ALWAYS))
        call->ring |= atomic_exchange(&file_table->doorbell, DOORBELL_OFF);
}

struct entry *entry_of(const struct stat *status) {
    struct entry *entry = file_table_find(file_table, status->st_dev, status->st_ino);
    if (!entry || entry->flags & OUTSIDE) return 0;
    _Atomic uint8_t *mark = &file_table->used_marks[slot_number(file_table, entry)];
    if (!*mark) *mark = 1;
    return entry;
}

int is_writable_outside(const struct stat *status) {
    struct entry *entry = file_table_find(file_table, status->st_dev, status->st_ino);
    return entry && entry->flags & WRITABLE;
}

struct entry *entry_of_fd(int fd, struct stat *status) {
    if (SYS(fstat, fd, status)) status->st_mode = 0;
    struct entry *entry = S_ISREG(status->st_mode) ? entry_of(status) : 0;
    if (entry && !entry->used && !file_table->unwatched) entry->used |= USED;
    return entry;
}

int await_batch(struct entry *entry) {
    int tries = 0;
    for (int64_t from = file_table->applying_from; from && from == file_table->applying_from && entry->version > from;)
        back_off(++tries);
    return tries;
}

void await_earlier_changes(void) {
    int tries = 0;
    for (int64_t early = file_table->early_bytes; file_table->caught_up < early;) back_off(++tries);
}

int saw_widened_modes(uint64_t widenings_before) {
    if (widenings_before == file_table->widenings && widenings_before % 2 == 0) return 0;
    for (int tries = 1; file_table->widenings % 2; tries++) back_off(tries);
    return 1;
}

long mend_if_torn(struct call *call, struct entry *entry, int64_t size) {
    if (size <= entry->size) return 0;
    hold(call, &entry->lock);
    return entry->lock.torn ? need(call, (struct request){UNSEEN, entry->id}) : 0;
}

void note_status(struct entry *entry, const struct stat *status) {
    entry->size = status->st_size, entry->unstamped = 0;
    entry->mtime_ns = ns_of(status->st_mtim);
}
