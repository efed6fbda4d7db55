/* The input is four bytes (the carrier, the size of a piece, the receives' room, and how many are posted early) and then
 * the headers of frames from rank 1 to rank 0. The harness supplies each frame's body and the records around it.
 * WELL_FORMED makes each header one that a rank could have sent at that point, and then none may be refused.
 * Otherwise the input is also read as raw records, from a saved file and from a ring.
 * With DOORBELL it is only the datagrams that hand a rank its sockets. */
#include "harness.h"
#include "fabric/transport/accesses.c"
#include "fabric/transport/carriers.c"
#include "fabric/transport/matching.c"
#include "fabric/transport/messages.c"
#include "fabric/transport/network.c"
#include "fabric/transport/parcels.c"
#include "fabric/transport/placement.c"
#include "fabric/transport/receiving.c"
#include "fabric/transport/relays.c"
#include "fabric/transport/rings.c"
#include "fabric/transport/run_dir.c"
#include "fabric/transport/sending.c"
#include "fabric/transport/sockets.c"
#include "fabric/transport/spawned.c"
#include "fabric/transport/tickets.c"
#include <setjmp.h>
#include <sys/mman.h>

enum { RING, SOCKET, SAVED_FILE, PATHS };
enum { RING_BYTES = 1024, RINGS_AT = 8192, MAX_FRAMES = 64, MAX_BODY = 4095, RECEIVES = 8, SENDS = 4, RANKS = 48 };
enum { REGION_AT = 0x10000000, REGION_BYTES = 4096 }; /* with no memory on either side */
enum { MAX_PEERS = RANKS + 2 * RING_BYTES / 64 }; /* each raw record may come from a newly spawned process */

static struct block { void *at; size_t size; } blocks[1024];
static struct tickets { uint64_t ops[MAX_FRAMES]; int count; } offered, asked; /* by rank 0 */
static int block_count;
static const char *pending;
static size_t pending_bytes;

int own_id(void) { return 0; }
bool is_alone(void) { return false; }
int64_t now_ns(void) { return 0; }
int64_t affordable_relief(int64_t wanted_bytes) { return wanted_bytes; }
void flood_has_ended(void) {}
int64_t long_buffer_bytes(void) { return 0; }
int64_t affordable_long_buffer(int share) { return 0; }
#ifdef WELL_FORMED
void die(const char *cause) { abort(); }
#else
static jmp_buf refused;
void die(const char *cause) { longjmp(refused, 1); }
#endif
void note_completion(int peer, int crossings) {}
int shim_hide_fd(int fd) { return fd; }
void note_routed_bytes(size_t bytes) {}
int shim_connect(const char *name, int socket_type) { return -1; }
void shim_close_fd(int fd) {}
int shim_level(void) { return 1; }
int shim_rank(void) { return 0; }
const char *shim_world_dir(void) { return "/run"; }
void shim_enter(void) {}
void shim_leave(void) {}
typeof(shim_exclude) shim_exclude __attribute__((alias("unused")));
typeof(shim_on_restore) shim_on_restore __attribute__((alias("unused")));
typeof(shim_on_cut) shim_on_cut __attribute__((alias("unused")));
typeof(shim_begin_model) shim_begin_model __attribute__((alias("unused")));
typeof(shim_half_start) shim_half_start __attribute__((alias("unused")));
typeof(shim_half_call) shim_half_call __attribute__((alias("unused")));
typeof(shim_half_call_shielded) shim_half_call_shielded __attribute__((alias("unused")));
typeof(shim_half_drop) shim_half_drop __attribute__((alias("unused")));
typeof(start_standing_by) start_standing_by __attribute__((alias("unused")));
typeof(hold_handlers_until_leave) hold_handlers_until_leave __attribute__((alias("unused")));
typeof(progress_for) progress_for __attribute__((alias("unused")));
typeof(progress_on_standby) progress_on_standby __attribute__((alias("unused")));
typeof(release_handlers) release_handlers __attribute__((alias("unused")));
void fabric_enter(void) {}
void fabric_leave(void) {}
void (*after_fabric_leave)(void);
void unused(void) { abort(); }

/* In place of pool.c, whose slabs would hide an overrun from the sanitizer. */
void *pool_alloc(size_t size) {
    if (size > 1 << 20 || block_count == sizeof blocks / sizeof *blocks) die("out of memory");
    return (blocks[block_count++] = (struct block){calloc(1, size), size}).at;
}

void *fresh_pages(size_t size) { return memset(pool_alloc(size), 0, size); }

void pool_free(void *at, size_t size) {
    struct block *block = blocks + block_count - 1;
    while (block->at != at) block--;
    assert(block->size == size);
    free(at), *block = blocks[--block_count];
}

/* Each datagram is two bytes of input: a rank, and its length and whether a descriptor comes with it. */
static long next_datagram(struct msghdr *message) {
    if (pending_bytes < 2) return -EAGAIN;
    int32_t peer = pending[0];
    int how = pending[1];
    pending += 2, pending_bytes -= 2;
    memcpy(message->msg_iov->iov_base, &peer, sizeof peer);
    memcpy(CMSG_DATA((struct cmsghdr *)message->msg_control), &(int){5}, sizeof(int));
    if (how & 1) message->msg_controllen = 0;
    return how & 2 ? how >> 2 & 3 : sizeof peer;
}

static long pretend(long number, long a, long b, long c, long d, long e, long f) {
    if (number == SYS_recvmsg) return next_datagram((struct msghdr *)b);
    if (number == SYS_open) return strstr((char *)a, "saved.") ? 3 : -ENOENT;
    if (number == SYS_lseek) return pending_bytes;
    if (number == SYS_mmap) return pending_bytes = 0, (long)pending;
    if (number == SYS_recvfrom) {
        if (!(c = MIN(c, pending_bytes))) return -EAGAIN;
        memcpy((char *)b, pending, c);
        return pending += c, pending_bytes -= c, c;
    }
    if (number != SYS_sendmsg) return 0;
    struct iovec *pieces = ((struct msghdr *)b)->msg_iov;
    struct frame *frame = pieces[0].iov_base;
    if (frame->kind == OFFER) offered.ops[offered.count++ % MAX_FRAMES] = frame->ticket;
    if (frame->kind == READ) asked.ops[asked.count++ % MAX_FRAMES] = frame->ticket;
    if (frame->kind == TAKE && frame->data != UINT64_MAX) asked.ops[asked.count++ % MAX_FRAMES] = frame->data;
    return pieces[0].iov_len + pieces[1].iov_len;
}

static void deliver(int carrier, const char *bytes, size_t length) {
    static _Alignas(64) char file[512];
    if (carrier == SOCKET) {
        for (pending = bytes, pending_bytes = length; socket_read(1);) continue;
    } else if (carrier == SAVED_FILE) {
        struct record *record = (void *)file;
        record->peer = 1, record->length = length, memcpy(record->bytes, bytes, length);
        pending = file, pending_bytes = record_span(length), may_have_saved = true;
        assert(carriers_read(ANY_PEER));
    } else {
        for (size_t part; length; bytes += part, length -= part) {
            struct iovec pieces[] = {{(char *)bytes, length}, {"", 0}};
            part = ring_write(own, FROM_ROUTER, &(uint64_t){0}, 1, RING_BYTES, pieces);
            assert(part && carriers_read(ANY_PEER));
        }
    }
}

/* False if no such frame can come now. */
static bool repair(struct frame *frame) {
    frame->is_parcel = frame->is_lent = false; /* `post` makes no receives for those */
    frame->kind %= READ + 1, frame->size &= MAX_BODY;
    size_t length = frame->length & MAX_BODY;
    frame->length = frame->kind <= UNTAGGED ? frame->size : 0;
    if (frame->kind == TAKE) frame->data &= UINT32_MAX;
    if (frame->kind == CREDIT) frame->tag &= UINT32_MAX, frame->data &= UINT32_MAX, frame->size = !!peers[1].unconfirmed_writes.head;
    if (frame->kind == WRITE || frame->kind == READ) {
        frame->size = frame->size ?: 1, frame->data = 0, frame->tag = REGION_AT + frame->tag % (REGION_BYTES - frame->size + 1);
        if (frame->kind == WRITE) frame->length = MIN(length + 1, frame->size);
    }
    if (frame->kind == SOCKET_FOLLOWS) return !routes[1].reads_socket;
    if (frame->kind != TAKE && frame->kind != DATA) return true;
    struct tickets *tickets = frame->kind == TAKE ? &offered : &asked;
    if (!tickets->count) return false;
    uint64_t *at = &tickets->ops[frame->ticket % tickets->count];
    struct op *op = ticket_holder(frame->ticket = *at);
    if (frame->kind == DATA) frame->length = MIN(length + 1, op->size - op->moved), frame->tag = op->tag + op->moved;
    if (frame->kind == TAKE || op->moved + frame->length == op->size) *at = tickets->ops[--tickets->count];
    return true;
}

static void post(int index, size_t room) {
    message_receive(&(struct op){.flags = FI_RECV | (index % 4 ? FI_TAGGED : 0), .peer = index % 2 ? 1 : ANY_PEER,
        .tag = index, .ignore = index % 3 ? ~0UL : ~1UL, .buffer = pool_alloc(room), .room = room});
}

/* With every stream's mark read already, so that each socket is polled at once. */
static void ring_with(const char *datagrams, size_t size) {
    for (int peer = 2; peer < RANKS; peer++) socket_follows(peer, node->epoch);
    pending = datagrams, pending_bytes = size;
    empty_doorbell();
}

int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    static char *region;
    if (!region) {
        region = mmap((void *)REGION_AT, REGION_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
        assert(region == (char *)REGION_AT);
    }
    static _Alignas(256) char node_file[1024], mailbox[RINGS_AT + RINGS * RING_BYTES];
    if (size < 4) return 0;
    const unsigned char *choice = (const void *)data;
    size_t piece = choice[1] + 1, room = choice[2] * choice[2] / 8;
    node = memset(node_file, 0, sizeof node_file), own = memset(mailbox, 0, sizeof mailbox);
    node->salt = node->epoch = node->planes = 1, node->ranks = RANKS;
    for (int rank = 1; rank < RANKS; rank++) node->mailbox_of[rank] = -1;
    node->ring_bytes = RING_BYTES, node->rings_at = RINGS_AT;
    limits = (struct limits){512, 8192, 8192, 8192, 1024, 10, 1024, 1};
    peers = fresh_pages(MAX_PEERS * sizeof *peers), routes = fresh_pages(MAX_PEERS * sizeof *routes);
    for (int rank = 0; rank < RANKS; rank++) route_reset(rank);
    routes[1] = (struct route){&socket_carrier, .socket = 4};
    sockets_reset(), adopted_count = 1;
    posted_wildcards = posted_untagged = unexpected_untagged = completed = (struct queue){0};
    all_posted = all_unexpected = (struct by_age){0};
    first_busy = -1, small_offers = offered.count = asked.count = 0;
    if (spawned_met) memset(buckets, 0, sizeof buckets);
    slots = NULL, slot_count = first_free = 0, spawned_met = 0;
#ifndef WELL_FORMED
    if (setjmp(refused)) goto end;
#endif
#ifdef DOORBELL
    ring_with(data, size);
    goto end;
#endif
    assert(region_open(region, REGION_BYTES) == 0);
    access_begin(&(struct op){.flags = FI_READ, .peer = 1, .buffer = pool_alloc(700), .room = 700, .size = 700});
    access_begin(&(struct op){.flags = FI_WRITE | FI_INJECT, .peer = 1, .buffer = region, .size = 100});
    for (size_t i = 0; i < SENDS; i++)
        message_send(&(struct op){.flags = FI_TAGGED | FI_COMPLETION, .peer = 1, .buffer = pool_alloc(i << 10), .size = i << 10});

    int receives = 0;
    while (receives < choice[3] % RECEIVES) post(receives++, room);
    for (size_t i = 0; i < MIN((size - 4) / sizeof(struct frame), MAX_FRAMES); i++) {
        struct { struct frame frame; char body[MAX_BODY]; } wire;
        memcpy(&wire.frame, data + 4 + i * sizeof wire.frame, sizeof wire.frame);
#ifdef WELL_FORMED
        if (!repair(&wire.frame)) continue;
#endif
        size_t body = MIN(wire.frame.length, MAX_BODY), total = sizeof wire.frame + body;
        for (size_t at = 0; at < body; at++) wire.body[at] = wire.frame.tag + at;
        for (size_t at = 0; at < total; at += piece) deliver(choice[0] % PATHS, (char *)&wire + at, MIN(piece, total - at));
        if (i % 2 && receives < RECEIVES) post(receives++, room);
        messages_write();
    }
#ifndef WELL_FORMED
    static _Alignas(64) char raw[RING_BYTES];
    pending = memcpy(raw, data + 4, pending_bytes = MIN(size - 4, sizeof raw)), may_have_saved = true;
    carriers_read(ANY_PEER);
    static _Alignas(64) char parcel_ring[PARCEL_RING_BYTES];
    memcpy(memset(parcel_ring, 0, sizeof parcel_ring), raw, sizeof raw);
    routes[1].parcels_in = (struct parcel_ring){parcel_ring, &(_Atomic uint64_t){0}};
    parcel_look(&(struct parcel){1, .buffer = pool_alloc(room), .size = room, &(struct receipt){0}});
    memcpy(record_at(own, FROM_NODE, 0), raw, sizeof raw);
    record_at(own, FROM_NODE, 0)->stamp = node->salt;
    ring_read(FROM_NODE);
    goto end;
#endif
    for (struct op *op; (op = completion_peek()); completion_drop()) {
        if (!(op->flags & FI_RECV)) continue;
        assert(op->error == (op->size > room ? FI_ETRUNC : 0));
        for (size_t at = 0; at < MIN(op->size, room); at++) assert(op->buffer[at] == (char)(op->tag + at));
    }
end:
    while (block_count) free(blocks[--block_count].at);
    return 0;
}
