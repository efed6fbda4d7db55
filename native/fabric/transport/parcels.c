/* Parcels, and the file `fabric.parcels`: a small ring for each ordered pair of this node's ranks.
 *
 * A small parcel takes that ring if there is room, and needs no op, no credit and no locked instruction. Any other
 * parcel is a message in the pair's stream. Tags are unique, so the order in which parcels arrive does not matter. At a
 * cut the proxy saves what is in these rings with the streams' bytes.
 *
 * A large parcel within a node is lent: the OFFER carries the buffer's address, and the receiver copies from there in
 * one go. Where the kernel refuses that, the receiver asks for the bytes as usual. Shared with
 * pilot/fabric/parcel_rings.py. */
#include "messages.h"
#include <errno.h>
#include <sys/prctl.h>

enum {
    PARCEL_RING_BYTES = 4096,
    COUNTER_BYTES = 128,
    LINE_BYTES = 64,
    FILLER = UINT32_MAX /* the peer of a record that only ends a lap */
};

/* The file has the rings, by receiver and then by sender, and after them a counter of consumed bytes for each. */
static char *parcel_file;
static size_t parcel_file_bytes;
static int first_local, end_local; /* no rank outside these is on this node */
static bool may_borrow;

struct parcel_header {
    uint64_t tag, note;
};
_Static_assert(sizeof(struct record) + sizeof(struct parcel_header) + SMALL_PARCEL_BYTES <= PARCEL_RING_BYTES / 2,
               "one always fits");

void parcels_reset(void) {
    if (parcel_file) {
        shim_exclude(parcel_file, 0);
        SYS(munmap, parcel_file, parcel_file_bytes);
    }
    bool is_rank = self_id < FIRST_SPAWNED_ID && shim_level() >= SINCE_OWN_COLLECTIVES;
    parcel_file = is_rank ? map_run_file(run_path("fabric.parcels", -1, -1), &parcel_file_bytes) : NULL;
    if (is_rank) {
        own->pid = SYS(getpid);
        SYS(prctl, PR_SET_PTRACER, PR_SET_PTRACER_ANY); /* as MPI libraries do. Other accounts gain nothing */
    }
    may_borrow = true;
    end_local = 0;
    if (!parcel_file) return;
    size_t pairs = (size_t)ranks_on_node * ranks_on_node;
    if (parcel_file_bytes != pairs * (PARCEL_RING_BYTES + COUNTER_BYTES)) die("the file fabric.parcels is damaged");
    shim_exclude(parcel_file, parcel_file_bytes);
    char *counters = parcel_file + pairs * PARCEL_RING_BYTES;
    for (int rank = 0; rank < node->ranks; rank++) {
        if (is_remote(rank)) continue;
        if (!end_local) first_local = rank;
        end_local = rank + 1;
        size_t in = node->mailbox_of[self_id] * ranks_on_node + node->mailbox_of[rank];
        size_t out = node->mailbox_of[rank] * ranks_on_node + node->mailbox_of[self_id];
        routes[rank].parcels_in =
            (struct parcel_ring){parcel_file + in * PARCEL_RING_BYTES, (void *)(counters + in * COUNTER_BYTES)};
        routes[rank].parcels_out =
            (struct parcel_ring){parcel_file + out * PARCEL_RING_BYTES, (void *)(counters + out * COUNTER_BYTES)};
    }
}

static struct record *parcel_record(const struct parcel_ring *ring) {
    return (void *)(ring->bytes + ring->position % PARCEL_RING_BYTES);
}

/* Sending */

static void publish(struct parcel_ring *ring, uint32_t id, size_t length) {
    struct record *record = parcel_record(ring);
    record->peer = id;
    record->length = length;
    atomic_store_explicit(&record->stamp, ring->position ^ node->salt, memory_order_release);
    ring->position += record_span(length);
}

static bool put_in_ring(struct parcel_ring *ring, const struct parcel *parcel, uint64_t note) {
    size_t length = sizeof(struct parcel_header) + parcel->size,
           rest = PARCEL_RING_BYTES - ring->position % PARCEL_RING_BYTES;
    size_t needed = record_span(length) + (record_span(length) > rest ? rest : 0);
    if (ring->position + needed > ring->consumed_seen + PARCEL_RING_BYTES) ring->consumed_seen = *ring->consumed;
    if (ring->position + needed > ring->consumed_seen + PARCEL_RING_BYTES) return false;
    if (record_span(length) > rest) publish(ring, FILLER, rest - sizeof(struct record));
    struct parcel_header *header = (void *)parcel_record(ring)->bytes;
    if (parcel->size) memcpy(header + 1, parcel->buffer, parcel->size);
    *header = (struct parcel_header){parcel->tag, note};
    publish(ring, self_id, length);
    return true;
}

static struct op op_for(const struct parcel *parcel, uint64_t flags) {
    parcel->receipt->state = UNDER_WAY;
    return (struct op){.context = parcel->receipt,
                       .flags = flags | IS_PARCEL | FI_TAGGED | FI_COMPLETION,
                       .tag = parcel->tag,
                       .buffer = parcel->buffer,
                       .room = parcel->size,
                       .size = parcel->size,
                       .peer = parcel->peer};
}

void parcel_send(const struct parcel *parcel, uint64_t note, bool may_lend) {
    struct route *route = &routes[parcel->peer];
    if (route->parcels_out.bytes && parcel->size <= SMALL_PARCEL_BYTES &&
        put_in_ring(&route->parcels_out, parcel, note)) {
        parcel->receipt->state = ENDED_UNSEEN;
        own->peers[parcel->peer].sent_bytes += parcel->size;
        ring_doorbell(&route->mailbox->sleeps, !node->own_cores, "bell.", parcel->peer);
        return;
    }
    struct op op = op_for(parcel, FI_SEND);
    op.data = note;
    if (parcel->relay != self_id && parcel_hand_over(&op, parcel->relay)) return;
    if (may_lend && route->mailbox && parcel->size >= (size_t)placement_of(newest_generation())->tuning.lent_bytes)
        op.lent_at = op.buffer;
    message_send(&op);
}

/* Receiving */

void parcel_record_read(const struct record *record, size_t room) {
    const struct parcel_header *header = (const void *)record->bytes;
    if (room < sizeof *record || record->length > room - sizeof *record || record->length < sizeof *header ||
        record->peer >= node->ranks)
        die("a damaged record has come from another rank");
    whole_parcel_arrives(record->peer, header->tag, header->note, header + 1, record->length - sizeof *header);
}

/* Reads up to the parcel that is `wanted`, which may be null. Other parcels are matched like those that came in the
 * stream. */
static bool read_ring(struct parcel_ring *ring, const struct parcel *wanted) {
    bool any = false;
    for (struct record *record;
         ring->bytes && (record = parcel_record(ring))->stamp == (ring->position ^ node->salt);) {
        const struct parcel_header *header = (void *)record->bytes;
        size_t size = record->length - sizeof *header;
        bool is_wanted = wanted && record->peer != FILLER && header->tag == wanted->tag &&
                         size <= MIN(wanted->size, SMALL_PARCEL_BYTES);
        if (is_wanted) {
            if (size) memcpy(wanted->buffer, header + 1, size);
            *wanted->receipt = (struct receipt){header->note, size, ENDED_UNSEEN};
        } else if (record->peer != FILLER) {
            parcel_record_read(record, PARCEL_RING_BYTES - ring->position % PARCEL_RING_BYTES);
        }
        ring->position += record_span(record->length);
        atomic_store_explicit(ring->consumed, ring->position, memory_order_release);
        any = true;
        if (is_wanted) break;
    }
    return any;
}

bool parcels_read_all(void) {
    bool any = false;
    for (int rank = first_local; rank < end_local; rank++) any |= read_ring(&routes[rank].parcels_in, NULL);
    return any;
}

void parcel_prefetch(int peer, size_t size) {
    const struct parcel_ring *ring = &routes[peer].parcels_in;
    if (!ring->bytes) return;
    const struct record *record = parcel_record(ring);
    size_t span = record_span(sizeof(struct parcel_header) + size);
    __builtin_prefetch(record);
    if (span == LINE_BYTES || record->stamp != (ring->position ^ node->salt))
        return; /* fetching lines that are still being written would slow the writer */
    for (size_t at = LINE_BYTES; at < span; at += LINE_BYTES) __builtin_prefetch((char *)record + at);
}

void parcel_receive(const struct parcel *parcel) {
    struct op op = op_for(parcel, FI_RECV);
    message_receive(&op);
}

void parcel_look(const struct parcel *parcel) {
    bool is_posted = parcel->receipt->state != NOT_POSTED;
    if (read_ring(&routes[parcel->peer].parcels_in, is_posted ? NULL : parcel)) note_completion(parcel->peer, 1);
    if (parcel->receipt->state != NOT_POSTED) return;
    for (struct op *message = peers[parcel->peer].unexpected_parcels.head; message; message = message->next)
        if (message->tag == parcel->tag) return parcel_receive(parcel);
}

bool parcel_borrow(struct op *offer) {
    struct mailbox *lender = routes[offer->peer].mailbox; /* null if a move has come between */
    if (!offer->lent_at || !lender || !lender->pid || !may_borrow) return false;
    size_t size = MIN(offer->size, offer->room);
    long length = SYS(process_vm_readv, lender->pid, &((struct iovec){offer->buffer, size}), 1,
                      &((struct iovec){offer->lent_at, size}), 1, 0);
    if (length == -EPERM || length == -ENOSYS) may_borrow = false;
    return length == (long)size;
}

void parcel_ends(struct op *op) {
    *(struct receipt *)op->context = (struct receipt){op->data, op->size, ENDED_UNSEEN};
    note_completion(op->peer, op->flags & FI_RECV ? 1 : 0);
}
