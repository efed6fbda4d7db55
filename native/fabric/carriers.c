/* A byte stream for each ordered pair of ranks. Its bytes travel through a shared ring to a rank on this node, through
 * a ring to the router, or on a socket that the proxy has connected. Nothing here outlives an incarnation: at a cut the
 * proxy saves the bytes in flight, and a restored rank reads them from a file before anything else. */
#include "fabric.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { MAX_SOCKETS = 32, RECORDS_PER_READ = 64, NODE_RECORD_BYTES = 32 << 10, STAGING_BYTES = 16 << 10 };
enum { PAUSES_BEFORE_SLEEP = 1000 };

struct node *node;
struct mailbox *own;
static size_t node_bytes;
static int rank, own_ring, rings_in_use;
static bool has_saved; /* may have: the file has not been looked for yet */
static uint64_t notices_seen, router_consumed;

static struct route {
    struct mailbox *mailbox; /* null for a rank on another node */
    uint64_t consumed;       /* of its ring, when last read: the line is busy, so read it rarely */
    int socket;              /* 0: none */
    bool writes_socket, reads_socket, may_have_spill;
} *routes;

static struct pollfd polled[1 + MAX_SOCKETS]; /* the bell, then the sockets that are read */
static int polled_peers[1 + MAX_SOCKETS], polled_count;
#define BELL polled[0].fd

static char *append_number(char *end, long number) {
    if (number < 0) *end++ = '-', number = -number;
    if (number > 9) end = append_number(end, number / 10);
    *end++ = '0' + number % 10;
    *end = 0;
    return end;
}

/* RUN_DIR/NAME, followed by `number` unless that is negative. Restore hooks may not use printf. */
static struct sockaddr_un path_of(const char *name, int number) {
    struct sockaddr_un address = {AF_UNIX};
    char *end = stpcpy(stpcpy(stpcpy(address.sun_path, shim_run_dir()), "/"), name);
    if (number >= 0) append_number(end, number);
    return address;
}

static void *map_file(const char *path, size_t *size) {
    long fd = SYS(open, path, O_RDWR | O_CLOEXEC);
    if (fd == -ENOENT) return NULL;
    *size = SYS(lseek, fd, 0, SEEK_END);
    long at = SYS(mmap, 0, *size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (at < 0) die("cannot map a file of the run directory");
    SYS(close, fd);
    return (void *)at;
}

void *map_run_file(const char *name, int number, size_t *size) { return map_file(path_of(name, number).sun_path, size); }

static void lay_routes(void) {
    own_ring = FROM_NODE + node->mailbox_of[home_of(rank)] % NODE_RINGS;
    rings_in_use = FROM_NODE + MIN((node_bytes - node->first_mailbox_at) / node->mailbox_bytes, NODE_RINGS);
    if (!routes) routes = take((node->ranks + MAX_GUESTS_MET) * sizeof *routes);
    memset(routes + node->ranks, 0, guests_met * sizeof *routes);
    for (int peer = 0; peer < node->ranks; peer++) {
        int64_t index = node->mailbox_of[peer];
        routes[peer] = (struct route){index < 0 ? NULL : (void *)node + node->first_mailbox_at + index * node->mailbox_bytes};
    }
    own = rank < FIRST_GUEST ? routes[rank].mailbox : guest_mailbox(peer_of(rank));
    if (!own) die("a spawned process may run only one MPI program");
    notices_seen = router_consumed = 0, polled_count = 1, BELL = -1;
}

static void attach(void) {
    if (!(node = map_run_file("fabric.node", -1, &node_bytes))) die("the proxy has gone");
    shim_exclude(node, node_bytes);
    lay_routes();
    has_saved = true;
    polled[0] = (struct pollfd){shim_hide_fd(SYS(socket, AF_UNIX, SOCK_DGRAM)), POLLIN};
    SYS(setsockopt, BELL, SOL_SOCKET, SO_SNDBUF, &(int){1 << 20}, sizeof(int)); /* unheard rings count against it */
}

static void bind_bell(void) {
    struct sockaddr_un address = path_of("bell.", rank);
    if (SYS(bind, BELL, &address, sizeof address)) die("cannot make a socket in the run directory");
}

static void attach_again(void) {
    if (!own) return;
    shim_exclude(node, 0);
    SYS(munmap, node, node_bytes);
    guests_unmap(true);
    attach();
    bind_bell();
}

static void forget_in_child(void) { own = NULL; }

/* A process that is alone talks only to itself, so its node is ordinary memory, which its image holds. */
static void open_alone(void) {
    void *model = map_run_file("alone/fabric.node", -1, &node_bytes);
    if (!model) die("the proxy has gone");
    node = memcpy(take(node_bytes), model, node_bytes);
    SYS(munmap, model, node_bytes);
    lay_routes();
}

void carriers_open(void) {
    rank = own_id();
    if (is_alone()) return open_alone();
    attach();
    if (own->phase != BEFORE_MPI) die("a second process called MPI_Init, and each rank may run only one MPI program");
    bind_bell();
    shim_on_restore(attach_again);
    pthread_atfork(NULL, NULL, forget_in_child);
}

void tell_proxy(const char *what, long number) {
    char text[64], *end = append_number(stpcpy(append_number(text, shim_rank()), what), number);
    struct sockaddr_un address = path_of("fabric.sock", -1);
    long fd = SYS(socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC);
    while (SYS(sendto, fd, text, end - text, 0, &address, sizeof address) == -EINTR) continue;
    SYS(close, fd);
}

bool is_remote(int peer) { return node->mailbox_of[home_of(id_of(peer))] < 0; }

/* The fence pairs with the sleeper's, so that it sees our record or we see its flag. It stalls for a cache line's round
 * trip, so ranks with cores of their own, which rarely sleep, go without and watch their rings a little longer. */
static void wake(_Atomic uint64_t *sleeps, bool fence, const char *bell, int number) {
    if (fence) atomic_thread_fence(memory_order_seq_cst);
    atomic_signal_fence(memory_order_seq_cst);
    if (!*sleeps || !atomic_exchange(sleeps, 0)) return;
    struct sockaddr_un address = path_of(bell, number);
    SYS(sendto, BELL, "", 0, MSG_DONTWAIT, &address, sizeof address);
}

static struct record *record_at(struct mailbox *box, int ring, uint64_t position) {
    return (void *)box + node->rings_at + ring * node->ring_bytes + (position & (node->ring_bytes - 1));
}

static size_t span_of(size_t length) { return (sizeof(struct record) + length + 63) & ~63UL; }

static size_t ring_write(struct mailbox *box, int name, uint64_t *consumed, int peer, size_t max_span,
                         const struct iovec pieces[2]) {
    struct ring *ring = &box->rings[name];
    size_t wanted = pieces[0].iov_len + pieces[1].iov_len, size = node->ring_bytes, span;
    uint64_t at = atomic_load_explicit(&ring->reserved, memory_order_relaxed);
    do {
        span = MIN(MIN(span_of(wanted), max_span), size - (at & (size - 1)));
        if (at + span > *consumed + size && at + span > (*consumed = ring->consumed) + size) return 0;
    } while (!atomic_compare_exchange_weak(&ring->reserved, &at, at + span));
    struct record *record = record_at(box, name, at);
    size_t length = MIN(wanted, span - sizeof *record), first = MIN(length, pieces[0].iov_len);
    memcpy(record->bytes + first, pieces[1].iov_base, length - first);
    memcpy(record->bytes, pieces[0].iov_base, first); /* last, since the reader spins on this line */
    record->peer = peer, record->length = length;
    atomic_store_explicit(&record->stamp, at ^ node->salt, memory_order_release);
    return length;
}

static struct record *next_record(int name) {
    uint64_t at = atomic_load_explicit(&own->rings[name].consumed, memory_order_relaxed);
    struct record *record = record_at(own, name, at);
    return record->stamp == (at ^ node->salt) ? record : NULL;
}

/* `room` is what its ring or file holds from the record's start on. */
static void read_record(const struct record *record, size_t room) {
    if (room < sizeof *record || (size_t)record->length > room - sizeof *record ||
        (unsigned)home_of(record->peer) >= node->ranks)
        die("a damaged record has come from another rank");
    stream_read(peer_of(record->peer), record->bytes, record->length);
}

static bool ring_read(int name) {
    int count = 0;
    for (struct record *record; count < RECORDS_PER_READ && (record = next_record(name)); count++) {
        read_record(record, node->ring_bytes - ((char *)record - (char *)record_at(own, name, 0)));
        if (name < FROM_NODE) own->peers[home_of(record->peer)].pieces++;
        _Atomic uint64_t *consumed = &own->rings[name].consumed;
        atomic_store_explicit(consumed, *consumed + span_of(record->length), memory_order_release);
        if (name < FROM_NODE) wake(&own->router_wants_room[name - FROM_ROUTER], true, "bell.inbound.", name - FROM_ROUTER);
        if (completion_peek()) return true; /* the program may now post the receive for what comes next */
    }
    return count;
}

/* Bytes in the kernel are lost with their socket, so the incarnation cannot go on. The proxy ends it. */
static void socket_failed(int peer) {
    tell_proxy(" lost ", peer);
    for (int i = 1; i < polled_count; i++)
        if (polled_peers[i] == peer) polled[i].fd = -1;
    routes[peer].socket = -1;
}

size_t carrier_write(int peer, const struct iovec pieces[2]) {
    struct route *route = &routes[peer];
    long length;
    int id = id_of(peer);
    if (id >= FIRST_GUEST && !is_remote(peer) && !(route->mailbox = guest_mailbox(peer)))
        return pieces[0].iov_len + pieces[1].iov_len;
    if (route->mailbox) {
        length = ring_write(route->mailbox, own_ring, &route->consumed, rank, NODE_RECORD_BYTES, pieces);
        wake(&route->mailbox->sleeps, !node->own_cores, "bell.", id);
    } else if (!route->writes_socket) {
        length = ring_write(own, TO_ROUTER, &router_consumed, id, node->ring_bytes / 4, pieces);
        own->peers[home_of(id)].pieces += length > 0;
        wake(&node->router_sleeps[own->plane], true, "bell.outbound.", own->plane);
    } else {
        struct msghdr message = {.msg_iov = (struct iovec *)pieces, .msg_iovlen = 2};
        length = SYS(sendmsg, route->socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (length < 0 && length != -EAGAIN && route->socket > 0) socket_failed(peer);
        if (length < 0) return 0;
    }
    own->peers[home_of(id)].sent_bytes += length;
    return length;
}

/* Reads and removes a file of records that the proxy has left, if there is one. */
static bool replay(const char *path) {
    size_t size;
    char *file = map_file(path, &size);
    if (!file) return false;
    for (size_t at = 0; at < size;) {
        struct record *record = (void *)(file + at);
        read_record(record, size - at);
        at += span_of(record->length);
    }
    SYS(munmap, file, size);
    SYS(unlink, path);
    return true;
}

/* To save a socket's bytes at a cut the proxy has to read them. It leaves them in a spill file. */
static bool replay_spill(int peer) {
    if (!routes[peer].may_have_spill) return false;
    routes[peer].may_have_spill = false;
    struct sockaddr_un path = path_of("spill.", rank);
    append_number(stpcpy(path.sun_path + strlen(path.sun_path), "."), peer);
    return replay(path.sun_path);
}

static bool socket_read(int peer) {
    static char staging[STAGING_BYTES];
    struct iovec into = stream_destination(peer);
    if (into.iov_len < sizeof staging) into = (struct iovec){staging, sizeof staging};
    long length = SYS(recvfrom, routes[peer].socket, into.iov_base, into.iov_len, MSG_DONTWAIT);
    if (length > 0) stream_read(peer, into.iov_base, length);
    else if (length != -EAGAIN && routes[peer].socket > 0) socket_failed(peer);
    return length > 0;
}

static bool sockets_read(void) {
    bool any = false;
    for (int i = 1; i < polled_count; i++) any |= replay_spill(polled_peers[i]);
    if (polled_count == 2) return socket_read(polled_peers[1]) || any;
    if (SYS(poll, polled + 1, polled_count - 1, 0) <= 0) return any;
    for (int i = 1; i < polled_count; i++)
        if (polled[i].revents) any |= socket_read(polled_peers[i]);
    return any;
}

/* Both the socket and the mark must have come, in either order. */
static void start_reading(int peer) {
    if (routes[peer].socket <= 0 || !routes[peer].reads_socket) return;
    routes[peer].may_have_spill = true;
    polled_peers[polled_count] = peer;
    polled[polled_count++] = (struct pollfd){routes[peer].socket, POLLIN};
}

bool socket_is_offered(int peer) { return routes[peer].socket && !routes[peer].writes_socket; }

/* A mark from an earlier incarnation means nothing. */
void socket_take(int peer, uint64_t epoch) { routes[peer].writes_socket = epoch == node->epoch; }

void socket_follows(int peer, uint64_t epoch) {
    if (epoch != node->epoch || routes[peer].reads_socket) return;
    routes[peer].reads_socket = true;
    start_reading(peer);
}

static void hear_bell(void) {
    for (;;) {
        int32_t peer;
        union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(int))]; } control;
        struct msghdr message = {NULL, 0, &(struct iovec){&peer, sizeof peer}, 1, &control, sizeof control};
        long length = SYS(recvmsg, BELL, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
        if (length < 0) return;
        if (!length) continue;
        int fd = -1;
        if (message.msg_controllen) memcpy(&fd, CMSG_DATA(&control.header), sizeof fd);
        if ((routes[peer].socket = shim_hide_fd(fd)) < 0) socket_failed(peer);
        start_reading(peer);
    }
}

bool carriers_read(void) {
    if (has_saved) {
        has_saved = false;
        if (replay(path_of("saved.", rank).sun_path)) return true;
    }
    if (own->notices != notices_seen) {
        notices_seen = own->notices;
        hear_bell();
        for (int i = 1; i < polled_count; i++) routes[polled_peers[i]].may_have_spill = true;
    }
    bool any = false;
    for (int plane = 0; plane < node->planes; plane++) any |= ring_read(FROM_ROUTER + plane);
    for (int name = FROM_NODE; name < rings_in_use; name++) any |= ring_read(name);
    return (polled_count > 1 && sockets_read()) || any;
}

static bool rings_are_empty(void) {
    for (int name = FROM_ROUTER; name < rings_in_use; name++)
        if (next_record(name)) return false;
    return true;
}

void carriers_sleep(int64_t ns) {
    struct pollfd watched[1 + MAX_SOCKETS];
    int count = polled_count;
    uint64_t epoch = node->epoch;
    memcpy(watched, polled, count * sizeof *watched);
    own->sleeps = 1;
    for (int i = 0; node->own_cores && i < PAUSES_BEFORE_SLEEP; i++) __builtin_ia32_pause();
    if (rings_are_empty()) {
        shim_leave();
        SYS(ppoll, watched, count, &((struct timespec){0, ns}), NULL);
        shim_enter();
    }
    own->sleeps = 0;
    if (epoch == node->epoch && watched[0].revents) hear_bell();
}
