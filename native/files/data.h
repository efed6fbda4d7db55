/* The range of a read or a write, for data.c and write_runs.c. */
#ifndef TOWLINE_DATA_H
#define TOWLINE_DATA_H
#include "model.h"
#include "times.h"
#include <sys/uio.h>
#include <unistd.h>

long change_by_fd(struct call *call, int kind, int64_t size);

static inline int64_t end_of(int64_t from, uint64_t bytes) {
    return bytes > (uint64_t)(INT64_MAX - from) ? INT64_MAX : from + (int64_t)bytes;
}

static inline int is_vectored(long number) {
    return number != SYS_read && number != SYS_write && number != SYS_pread64 && number != SYS_pwrite64;
}

static inline uint64_t bytes_of(struct call *call) {
    if (!is_vectored(call->number)) return call->arg[2];
    uint64_t bytes = 0;
    for (int i = 0; i < (int)call->arg[2] && i < IOV_MAX; i++) bytes += ((struct iovec *)call->arg[1])[i].iov_len;
    return bytes;
}

static inline int is_positioned(struct call *call) {
    long number = call->number;
    if (number == SYS_read || number == SYS_write || number == SYS_readv || number == SYS_writev) return 0;
    return call->arg[3] >= 0;
}

static inline int64_t offset_of(struct call *call) {
    return is_positioned(call) ? call->arg[3] : SYS(lseek, call->arg[0], 0, SEEK_CUR);
}

static inline int is_needed_by_cut(struct entry *entry, int64_t cut, int64_t from, int64_t to) {
    return cut && from < to && !(entry->safe_cut == cut && from >= entry->safe_from && to <= entry->safe_to);
}

/* Above its USED_* bits, `used` has the first page and the end of the writes that other nodes may have yet to fetch.
 * pilot/files/coherence/unfetched.py knows exactly, and clears them. */
enum { FIRST_UNFETCHED_AT = 2, UNFETCHED_END_AT = 33 };

static inline uint64_t page_of(int64_t offset) { return offset >> 12 < INT32_MAX ? offset >> 12 : INT32_MAX - 1; }

static inline int may_be_unfetched(struct entry *entry, int64_t from, int64_t to) {
    uint64_t used = entry->used;
    return page_of(from) < used >> UNFETCHED_END_AT && from < to && from < entry->size &&
           page_of(to - 1) >= (used >> FIRST_UNFETCHED_AT & INT32_MAX);
}

static inline void note_unfetched(struct entry *entry, int64_t from, int64_t to) {
    uint64_t used = entry->used, first = used >> FIRST_UNFETCHED_AT & INT32_MAX, end = used >> UNFETCHED_END_AT;
    if (!end || page_of(from) < first) first = page_of(from);
    if (page_of(to - 1) >= end) end = page_of(to - 1) + 1;
    entry->used = (used & (USED | USED_SHARED_MAPPING)) | first << FIRST_UNFETCHED_AT | end << UNFETCHED_END_AT;
}

#define BY_MODEL "m" /* the first string of a write's record, if the model made that write */

static inline void record_write(struct call *call, struct entry *entry, int kind, int64_t from, int64_t to,
                                int64_t now_ns) {
    struct record what = {kind, .a = from, .b = to, .time_ns = now_ns};
    int is_flag = to - from <= FLAG_BYTES && entry->flags & MAPPED_ELSEWHERE;
    call->is_short = !is_vectored(call->number) && to - from < call->arg[2];
    if ((to <= file_table->small_bytes || is_flag) && !is_vectored(call->number)) what.second_bytes = to - from;
    if (entry->flags & KEEPS_UNFETCHED && !what.second_bytes) note_unfetched(entry, from, to);
    record(call, entry, what, shim_is_model ? BY_MODEL : "", what.second_bytes ? (char *)call->arg[1] : "");
}

#endif
