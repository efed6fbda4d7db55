/* Joins the node in each incarnation, gives each peer a carrier, and sleeps until one of them has something.
 * A process sleeps on its doorbell, a datagram socket. The proxy also hands it sockets through that. */
#include "carriers.h"
#include "model.h"
#include <errno.h>
#include <pthread.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { PAUSES_BEFORE_SLEEP = 1000, DOORBELL_BUFFER_BYTES = 1 << 20 };
static const struct carrier *const CARRIERS[] = {&router_carrier, &node_carrier, &socket_carrier, &network_carrier};
enum { CARRIER_COUNT = sizeof CARRIERS / sizeof *CARRIERS };

struct node *node;
struct mailbox *own;
struct route *routes;
int self_id, ranks_on_node;
static size_t node_bytes;
static int doorbell, router_bell, times_open;
static bool may_have_saved; /* the file has not been looked for yet */
static uint64_t notices_seen;

bool is_remote(int peer) { return node->mailbox_of[rank_of(id_of(peer))] < 0; }

void route_reset(int peer) {
    static const struct route unused;
    if (memcmp(&routes[peer], &unused, sizeof unused)) routes[peer] = unused;
    if (is_remote(peer)) return;
    routes[peer].carrier = &node_carrier;
    if (peer < node->ranks)
        routes[peer].mailbox = (void *)node + node->first_mailbox_at + node->mailbox_of[peer] * node->mailbox_bytes;
}

static void lay_routes(void) {
    ranks_on_node = (node_bytes - node->first_mailbox_at) / node->mailbox_bytes;
    if (!routes) routes = fresh_pages((node->ranks + MAX_SPAWNED_MET) * sizeof *routes);
    for (int peer = 0; peer < node->ranks + spawned_met; peer++) route_reset(peer);
    own = self_id < FIRST_SPAWNED_ID ? routes[peer_of(self_id)].mailbox : spawned_mailbox(peer_of(self_id));
    if (!own) die("a spawned process may run only one MPI program");
    notices_seen = 0;
    doorbell = router_bell = -1;
    for (int i = 0; i < CARRIER_COUNT; i++) CARRIERS[i]->reset();
}

static void join_node(void) {
    if (!(node = map_run_file(run_path("fabric.node", -1, -1), &node_bytes))) die("the proxy has gone");
    shim_exclude(node, node_bytes);
    lay_routes();
    placement_load();
    parcels_reset();
    network_expect();
    may_have_saved = true;
}

static void open_doorbell(void) {
    struct sockaddr_un address = run_path("bell.", self_id, -1);
    doorbell = shim_hide_fd(SYS(socket, AF_UNIX, SOCK_DGRAM));
    /* Datagrams sent to other processes count against this buffer until they are read. */
    SYS(setsockopt, doorbell, SOL_SOCKET, SO_SNDBUF, &(int){DOORBELL_BUFFER_BYTES}, sizeof(int));
    if (SYS(bind, doorbell, &address, sizeof address)) die("cannot make a socket in the run directory");
}

static int joined_pid; /* as the program knows it, so a move does not change it */

static void forget_in_child(void) {
    own = NULL;
    network_forget_in_child();
}

static void join_node_again(void) {
    if (getpid() != joined_pid) forget_in_child(); /* of a fork that ran no handlers */
    if (!own) return;
    shim_exclude(node, 0);
    SYS(munmap, node, node_bytes);
    spawned_unmap_all();
    join_node();
    open_doorbell();
}

/* A process that is alone talks only to itself, so its node is ordinary memory, which its image holds. */
static void open_alone(void) {
    void *model = map_run_file(run_path("alone/fabric.node", -1, -1), &node_bytes);
    if (!model) die("the proxy has gone");
    node = memcpy(pool_alloc(node_bytes), model, node_bytes);
    SYS(munmap, model, node_bytes);
    lay_routes();
}

static void open_in_job(void) {
    shim_begin_model();
    join_node();
    if (own->phase != BEFORE_MPI) die("a second process called MPI_Init, and each rank may run only one MPI program");
    open_doorbell();
    joined_pid = getpid();
    shim_on_restore(join_node_again);
    pthread_atfork(NULL, NULL, forget_in_child);
}

void transport_open(void) {
    if (!node) {
        self_id = own_id();
        if (is_alone())
            open_alone();
        else
            open_in_job();
        messages_open();
    }
    times_open++;
    own->phase = IN_MPI;
    if (network_is_open()) after_fabric_leave = start_standing_by;
}

void transport_close(void) {
    if (!--times_open) own->phase = AFTER_MPI;
}

bool transport_was_opened(void) { return node; }

/* The fence pairs with the sleeper's, so that the sleeper sees our record or we see its flag. A fence stalls for a
 * cache line's round trip, so ranks with cores of their own, which rarely sleep, skip the fence and watch their rings a
 * little longer before a sleep. */
static bool claim_wake_up(_Atomic uint64_t *sleeps, bool fence) {
    if (fence) atomic_thread_fence(memory_order_seq_cst);
    atomic_signal_fence(memory_order_seq_cst);
    return *sleeps && atomic_exchange(sleeps, 0);
}

void ring_doorbell(_Atomic uint64_t *sleeps, bool fence, const char *name, int number) {
    if (!claim_wake_up(sleeps, fence)) return;
    struct sockaddr_un address = run_path(name, number, -1);
    SYS(sendto, doorbell, "", 0, MSG_DONTWAIT, &address, sizeof address);
}

/* Rings the router through a socket that stays connected, since looking up a path is slow once the caches are cold. */
void wake_router(void) {
    if (!claim_wake_up(&node->router_sleeps[own->plane], true)) return;
    if (router_bell >= 0 && SYS(sendto, router_bell, "", 0, MSG_DONTWAIT, NULL, 0) != -ENOTCONN) return;
    struct sockaddr_un address = run_path("bell.outbound.", own->plane, -1);
    SYS(sendto, doorbell, "", 0, MSG_DONTWAIT, &address, sizeof address);
    if (router_bell < 0) router_bell = shim_hide_fd(SYS(socket, AF_UNIX, SOCK_DGRAM));
    SYS(connect, router_bell, &address, sizeof address);
}

void hint_to_proxy(const char *word) {
    struct sockaddr_un address = run_path("fabric.sock", -1, -1);
    SYS(sendto, doorbell, word, strlen(word), MSG_DONTWAIT, &address, sizeof address);
}

/* An empty datagram only wakes the process. Any other names a rank, and brings a socket to it. */
static void empty_doorbell(void) {
    for (;;) {
        int32_t peer;
        union {
            struct cmsghdr header;
            char room[CMSG_SPACE(sizeof(int))];
        } control;
        struct msghdr message = {NULL, 0, &(struct iovec){&peer, sizeof peer}, 1, &control, sizeof control};
        long length = SYS(recvmsg, doorbell, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
        if (length < 0) return;
        if (!length) continue;
        if (length != sizeof peer || message.msg_flags & MSG_TRUNC) die("a damaged datagram has come from the proxy");
        int fd = -1; /* the kernel drops it if the process has too many */
        if (message.msg_controllen >= CMSG_LEN(sizeof fd)) memcpy(&fd, CMSG_DATA(&control.header), sizeof fd);
        socket_adopt(peer, fd);
    }
}

size_t carrier_write(int peer, const struct iovec pieces[2]) {
    size_t length = (routes[peer].carrier ?: &router_carrier)->write(peer, pieces);
    own->peers[rank_of(id_of(peer))].sent_bytes += length;
    return length;
}

bool carriers_read(int awaited_peer) {
    if (may_have_saved) {
        may_have_saved = false;
        if (replay_records(run_path("saved.", self_id, -1))) return true;
    }
    if (own->notices != notices_seen) {
        notices_seen = own->notices;
        empty_doorbell();
        sockets_may_have_spills();
    }
    bool any = false;
#pragma GCC unroll 4
    for (int i = 0; i < CARRIER_COUNT; i++) any |= CARRIERS[i]->read(awaited_peer);
    return any;
}

void carriers_sleep(int64_t ns) {
    struct pollfd watched[1 + MAX_SOCKETS] = {{doorbell, POLLIN}};
    int count = 1;
    uint64_t epoch = node->epoch;
    own->sleeps = 1;
    for (int i = 0; node->own_cores && i < PAUSES_BEFORE_SLEEP; i++) __builtin_ia32_pause();
    bool may_sleep = !parcels_read_all();
    for (int i = 0; i < CARRIER_COUNT; i++) may_sleep &= CARRIERS[i]->may_sleep(watched, &count);
    if (may_sleep) {
        shim_leave();
        SYS(ppoll, watched, count, &((struct timespec){0, ns}), NULL);
        shim_enter();
    }
    own->sleeps = 0;
    if (epoch == node->epoch && watched[0].revents) empty_doorbell();
}
