/* Reads, writes, registered memory, and the one counter of finished accesses.
 *
 * MPICH 5.0 can do without them, but it then overwrites the header of a long one-sided message that had to queue behind
 * another. Atomic operations are not offered, so it still carries those out itself, and reads their operands from here.
 */
#include "provider.h"
#include <stdlib.h>

enum { MAX_QUEUED_COPIES = 1024 };

static ssize_t begin_access(uint64_t flags, struct iovec here, fi_addr_t peer, uint64_t address, uint64_t key,
                            void *context) {
    fabric_enter();
    bool must_wait = flags & FI_INJECT && messages_copied() > MAX_QUEUED_COPIES;
    if (!must_wait) {
        access_begin(&(struct op){.context = context,
                                  .flags = flags | FI_RMA,
                                  .tag = address,
                                  .data = key,
                                  .buffer = here.iov_base,
                                  .room = here.iov_len,
                                  .size = here.iov_len,
                                  .peer = peer_at(peer)});
        note_send();
    }
    fabric_leave();
    return must_wait ? -FI_EAGAIN : 0;
}

static ssize_t begin_described(uint64_t verb, const struct fi_msg_rma *message, uint64_t flags) {
    return begin_access(verb | (flags & (FI_COMPLETION | FI_INJECT)), ONLY_PIECE(message), message->addr,
                        message->rma_iov->addr, message->rma_iov->key, message->context);
}

static ssize_t rma_readmsg(struct fid_ep *ep, const struct fi_msg_rma *message, uint64_t flags) {
    return begin_described(FI_READ, message, flags);
}

static ssize_t rma_writemsg(struct fid_ep *ep, const struct fi_msg_rma *message, uint64_t flags) {
    return begin_described(FI_WRITE, message, flags);
}

static ssize_t rma_inject(struct fid_ep *ep, const void *bytes, size_t size, fi_addr_t to, uint64_t address,
                          uint64_t key) {
    return begin_access(FI_WRITE | FI_INJECT, (struct iovec){(void *)bytes, size}, to, address, key, NULL);
}

static int close_region(fid_t closed) {
    struct fid_mr *region = (struct fid_mr *)closed;
    fabric_enter();
    region_close(region->key);
    pool_free(region, sizeof *region);
    fabric_leave();
    return 0;
}

static const struct fid REGION_FID = FID(MR, close_region);

static int register_region(fid_t domain, const void *start, size_t size, uint64_t access, uint64_t offset,
                           uint64_t wished_key, uint64_t flags, struct fid_mr **out, void *context) {
    if (shim_level() < SINCE_REMOTE_ACCESS) return -FI_ENOSYS;
    fabric_enter();
    *out = pool_alloc(sizeof **out);
    **out = (struct fid_mr){REGION_FID, .key = region_open((void *)start, size)};
    fabric_leave();
    start_standing_by();
    return 0;
}

static uint64_t read_counter(struct fid_cntr *counter) { return accesses_finished(); }

/* The caller polls the completion queue between waits, and that is where accesses advance. */
static int await_counter(struct fid_cntr *counter, uint64_t wanted, int timeout_ms) {
    return accesses_finished() >= wanted ? 0 : -FI_ETIMEDOUT;
}

struct fi_ops_rma rma_calls = {sizeof rma_calls, .readmsg = rma_readmsg, .writemsg = rma_writemsg,
                               .inject = rma_inject};
struct fi_ops_mr region_calls = {sizeof region_calls, .reg = register_region, .regv = unsupported,
                                 .regattr = unsupported};
struct fi_ops_cntr counter_calls = {sizeof counter_calls, .read = read_counter, .wait = await_counter};
