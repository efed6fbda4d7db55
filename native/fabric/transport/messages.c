/* The table of peers, and the life of an op. */
#include "messages.h"

struct peer *peers;
struct limits limits;
static struct queue completed;

void messages_open(void) {
    limits = node->limits;
    peers = fresh_pages((node->ranks + MAX_SPAWNED_MET) * sizeof *peers);
}

struct op *op_copy(const struct op *op) {
    return memcpy(pool_alloc(sizeof *op), op, sizeof *op);
}

void op_own_buffer(struct op *op) {
    op->buffer = pool_alloc(op->size);
    op->room = op->size;
    op->owns_buffer = true;
}

void op_release_buffer(struct op *op) {
    if (op->owns_buffer) pool_free(op->buffer, op->size);
    op->owns_buffer = false;
}

void op_complete(struct op *op) {
    if (op->flags & IS_PARCEL) parcel_ends(op);
    if ((op->flags & (FI_COMPLETION | IS_PARCEL)) == FI_COMPLETION)
        push(&completed, op);
    else
        pool_free(op, sizeof *op);
}

struct op *completion_peek(void) {
    return completed.head;
}

void completion_drop(void) { pool_free(pull(&completed, &completed.head), sizeof(struct op)); }
