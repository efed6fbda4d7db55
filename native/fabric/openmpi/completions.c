/* Sorts the transport's completions into Open MPI's two queues. Some of Open MPI's waits poll only one queue, so
 * reading either queue advances both. */
#include "fabric/transport/messages.h"
#include "openmpi.h"

static struct queue messages, accesses;

void access_is_done(void *context) { push(&accesses, op_copy(&(struct op){.context = context})); }

static bool has_served;

void sort_completions(void) {
    for (struct op *op; (op = completion_peek());) {
        struct op done = *op;
        completion_drop();
        if (done.flags & FI_TAGGED) {
            push(&messages, op_copy(&done));
        } else if (done.flags & FI_RMA) {
            access_is_done(done.context);
        } else {
            serve_atomic(done.peer);
            has_served = true;
        }
    }
}

/* Returns whether the program's memory has changed. */
static bool advance(struct queue *wanted) {
    acknowledge_claimed();
    if (!wanted->head && !completion_peek()) progress();
    sort_completions();
    bool delivers = has_served;
    has_served = false;
    return accesses_have_delivered() || delivers;
}

/* Reads the completions at the head of the queue that are errors, or those that are not. */
static ssize_t read_messages(char *out, size_t room, bool errors) {
    size_t count = 0;
    bool has_claimed = false;
    before_reading_messages();
    fabric_enter();
    bool delivers = advance(&messages);
    while (count < room && messages.head && !!messages.head->error == errors) {
        struct op *op = pull(&messages, &messages.head);
        delivers |= report_completion(op, out, count++);
        has_claimed |= (op->flags & (FI_PEEK | FI_CLAIM)) == FI_CLAIM;
        note_claimed(op);
        pool_free(op, sizeof *op);
    }
    bool more = messages.head;
    fabric_leave();
    if (delivers) shim_await_lease();
    for (size_t i = 0; has_claimed && i < count; i++) {
        const struct fi_cq_tagged_entry *entry = (void *)(out + i * ENTRY_BYTES(errors));
        if (entry->flags & FI_RECV) unpack_matched(entry->buf, entry->len);
    }
    if (count) after_reading_messages();
    return count ? (ssize_t)count : more && !errors ? -FI_EAVAIL : -FI_EAGAIN;
}

static ssize_t read_successes(struct fid_cq *queue, void *out, size_t room) {
    if (on_poll) on_poll();
    return read_messages(out, room, false);
}

static ssize_t read_error(struct fid_cq *queue, struct fi_cq_err_entry *out, uint64_t flags) {
    return read_messages((char *)out, 1, true);
}

static ssize_t read_accesses(struct fid_cq *queue, void *out, size_t room) {
    size_t count = 0;
    fabric_enter();
    bool delivers = advance(&accesses);
    while (count < room && accesses.head) {
        struct op *op = pull(&accesses, &accesses.head);
        ((struct fi_cq_entry *)out)[count++].op_context = op->context;
        pool_free(op, sizeof *op);
    }
    fabric_leave();
    if (delivers || count) shim_await_lease();
    return count ? (ssize_t)count : -FI_EAGAIN;
}

struct fid_cq message_queue = {FID(CQ, succeed), OPS(fi_ops_cq, .read = read_successes, .readerr = read_error)};
struct fid_cq access_queue = {FID(CQ, succeed), OPS(fi_ops_cq, .read = read_accesses)};
