/* Reads and writes of another process's memory. Addresses stay good over a move, so a region is only a range and a key.
 * A write is confirmed by the count in a CREDIT, and a read is answered with DATA. */
#include "messages.h"

static uint64_t finished_accesses;
static bool has_delivered;
size_t regions_open;

uint64_t region_open(void *start, size_t size) {
    regions_open++;
    return ticket_for(op_copy(&(struct op){.kind = REGION, .buffer = start, .size = size}));
}

void region_close(uint64_t key) {
    regions_open--;
    pool_free(ticket_holder(key), sizeof(struct op));
    ticket_end(key);
}

static void finish_access(struct op *access) {
    finished_accesses++;
    note_completion(access->peer, 2);
    op_complete(access);
}

void access_begin(const struct op *access) {
    if (!access->size)
        finish_access(op_copy(access));
    else if (access->flags & FI_READ)
        send_now(access, READ, false);
    else
        send_now(access, WRITE, access->flags & FI_INJECT);
}

static bool lies_in_region(uint64_t key, uint64_t address, uint64_t size) {
    const struct op *region = ticket_holder(key);
    if (!region || region->kind != REGION || address < (uintptr_t)region->buffer) return false;
    size_t offset = address - (uintptr_t)region->buffer;
    return offset <= region->size && size <= region->size - offset;
}

static void check_region(uint64_t key, uint64_t address, uint64_t size) {
    if (!lies_in_region(key, address, size)) die("another rank's one-sided call reaches outside this rank's window");
}

struct op *access_arrives(int peer, const struct frame *frame) {
    if (frame->kind == WRITES) {
        struct op *all = op_copy(&(struct op){.kind = WRITES, .peer = peer, .size = frame->length});
        op_own_buffer(all);
        return all;
    }
    check_region(frame->data, frame->tag, frame->size);
    struct op op = {.buffer = (char *)frame->tag, .peer = peer, .ticket = frame->ticket};
    if (frame->kind == READ) {
        op.kind = DATA;
        op.size = frame->size;
        send_later(op_copy(&op));
        return NULL;
    }
    op.kind = WRITE;
    op.room = op.size = frame->length;
    op.data = frame->length == frame->size; /* whether it is the last piece */
    return op_copy(&op);
}

/* Returns how many there were. */
static uint64_t carry_out_gathered(struct op *all) {
    uint64_t count = 0;
    for (const char *at = all->buffer, *end = at + all->size; at < end; count++) {
        const struct gathered_write *write = (const void *)at;
        at += sizeof *write;
        if (at > end || write->size > end - at) die("a damaged message has come from another rank");
        check_region(write->key, write->address, write->size);
        memcpy((void *)write->address, at, write->size);
        at += write->size;
    }
    op_release_buffer(all);
    return count;
}

void access_filled(struct op *op) {
    has_delivered = true;
    if (op->kind == READ) return finish_access(op);
    struct peer *peer = &peers[op->peer];
    uint64_t finished = op->kind == WRITES ? carry_out_gathered(op) : op->data;
    peer->writes_owed += finished;
    peer->owes_now |= finished > 0;
    owe(op->peer, &peer->bulk_owed, op->size + OVERHEAD_BYTES);
    op_complete(op);
}

void writes_confirmed(int peer, uint64_t count) {
    struct queue *writes = &peers[peer].unconfirmed_writes;
    for (; count; count--) {
        if (!writes->head) die("a damaged message has come from another rank");
        finish_access(pull(writes, &writes->head));
    }
}

uint64_t accesses_finished(void) { return finished_accesses; }

void accesses_restart_count(void) { finished_accesses = 0; }

bool accesses_have_delivered(void) {
    bool had = has_delivered;
    has_delivered = false;
    return had;
}
