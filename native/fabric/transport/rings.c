/* The two carriers that use the rings of `fabric.node`: to this node's processes, and to its router. */
#include "carriers.h"
#include <string.h>

enum { RECORDS_PER_READ = 64, NODE_RECORD_BYTES = 32 << 10 };
static int own_ring, rings_in_use;
static uint64_t router_consumed;

static struct record *record_at(struct mailbox *box, int ring, uint64_t position) {
    return (void *)box + node->rings_at + ring * node->ring_bytes + (position & (node->ring_bytes - 1));
}

size_t record_span(size_t length) { return (sizeof(struct record) + length + 63) & ~63UL; }

void record_read(const struct record *record, size_t room) {
    if (room < sizeof *record || (size_t)record->length > room - sizeof *record)
        die("a damaged record has come from another rank");
    stream_read(peer_of(record->peer), record->bytes, record->length);
}

/* Writes one record of at most `max_span` bytes, labelled with `id`. `consumed` caches the ring's counter. */
static size_t ring_write(struct mailbox *box, int index, uint64_t *consumed, int id, size_t max_span,
                         const struct iovec pieces[2]) {
    struct ring *ring = &box->rings[index];
    size_t wanted = pieces[0].iov_len + pieces[1].iov_len, size = node->ring_bytes, span;
    uint64_t at = atomic_load_explicit(&ring->reserved, memory_order_relaxed);
    do {
        span = MIN(MIN(record_span(wanted), max_span), size - (at & (size - 1)));
        if (at + span > *consumed + size) *consumed = ring->consumed;
        if (at + span > *consumed + size) return 0;
    } while (!atomic_compare_exchange_weak(&ring->reserved, &at, at + span));
    struct record *record = record_at(box, index, at);
    size_t length = MIN(wanted, span - sizeof *record), first = MIN(length, pieces[0].iov_len);
    memcpy(record->bytes + first, pieces[1].iov_base, length - first);
    memcpy(record->bytes, pieces[0].iov_base, first); /* last, since the reader spins on this line */
    record->peer = id;
    record->length = length;
    atomic_store_explicit(&record->stamp, at ^ node->salt, memory_order_release);
    return length;
}

/* The proxy reads these counts now and then, and at once after a hint that a pair may be worth a socket. The lower
 * rank's proxy is the one that connects. */
static void count_routed(int id, size_t length) {
    uint64_t records = ++own->peers[rank_of(id)].routed_records;
    const struct placement *now = placement_of(newest_generation());
    note_routed_bytes(length);
    if (!now || records != (uint64_t)now->tuning.records_before_socket || self_id > rank_of(id)) return;
    if (now->places[self_id].site == now->places[rank_of(id)].site) hint_to_proxy("talks");
}

static struct record *next_record(int index) {
    uint64_t at = atomic_load_explicit(&own->rings[index].consumed, memory_order_relaxed);
    struct record *record = record_at(own, index, at);
    return record->stamp == (at ^ node->salt) ? record : NULL;
}

static bool ring_read(int index) {
    int count = 0;
    for (struct record *record; count < RECORDS_PER_READ && (record = next_record(index)); count++) {
        record_read(record, node->ring_bytes - ((char *)record - (char *)record_at(own, index, 0)));
        if (index < FROM_NODE) count_routed(record->peer, record->length);
        _Atomic uint64_t *consumed = &own->rings[index].consumed;
        atomic_store_explicit(consumed, *consumed + record_span(record->length), memory_order_release);
        int plane = index - FROM_ROUTER;
        if (index < FROM_NODE) ring_doorbell(&own->router_wants_room[plane], true, "bell.inbound.", plane);
        if (completion_peek()) return true; /* the program may now post the receive for what comes next */
    }
    return count;
}

static bool rings_read(int first, int end) {
    bool any = false;
    for (int index = first; index < end; index++)
        if (next_record(index)) any |= ring_read(index);
    return any;
}

static bool rings_are_empty(int first, int end) {
    for (int index = first; index < end; index++)
        if (next_record(index)) return false;
    return true;
}

/* To this node's processes */

static void node_reset(void) {
    own_ring = FROM_NODE + node->mailbox_of[rank_of(self_id)] % NODE_RINGS;
    rings_in_use = FROM_NODE + MIN(ranks_on_node, NODE_RINGS);
}

static size_t node_write(int peer, const struct iovec pieces[2]) {
    struct route *route = &routes[peer];
    if (peer >= node->ranks) route->mailbox = spawned_mailbox(peer);
    if (!route->mailbox) return pieces[0].iov_len + pieces[1].iov_len; /* it has ended */
    size_t length = ring_write(route->mailbox, own_ring, &route->consumed, self_id, NODE_RECORD_BYTES, pieces);
    ring_doorbell(&route->mailbox->sleeps, !node->own_cores, "bell.", id_of(peer));
    return length;
}

static bool node_read(int awaited_peer) { return rings_read(FROM_NODE, rings_in_use); }

static bool node_may_sleep(struct pollfd *watched, int *count) { return rings_are_empty(FROM_NODE, rings_in_use); }

const struct carrier node_carrier = {node_reset, node_write, node_read, node_may_sleep};

/* Through the router */

static void router_reset(void) {
    if (node->planes > MAX_PLANES || own->plane >= MAX_PLANES) die("the file fabric.node is damaged");
    router_consumed = 0;
}

static size_t router_write(int peer, const struct iovec pieces[2]) {
    size_t length = ring_write(own, TO_ROUTER, &router_consumed, id_of(peer), node->ring_bytes / 4, pieces);
    wake_router();
    if (length) count_routed(id_of(peer), length);
    return length;
}

static bool router_read(int awaited_peer) { return rings_read(FROM_ROUTER, FROM_ROUTER + node->planes); }

static bool router_may_sleep(struct pollfd *watched, int *count) {
    return rings_are_empty(FROM_ROUTER, FROM_ROUTER + node->planes);
}

const struct carrier router_carrier = {router_reset, router_write, router_read, router_may_sleep};
