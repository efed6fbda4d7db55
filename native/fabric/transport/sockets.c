/* The carrier between two ranks of one site that talk often. Their proxies connect the socket: see fabric/direct.py. */
#include "carriers.h"
#include <errno.h>
#include <string.h>
#include <sys/socket.h>

enum { STAGING_BYTES = 16 << 10 };
static struct pollfd polled[MAX_SOCKETS]; /* the sockets to which streams have moved */
static int polled_peers[MAX_SOCKETS], polled_count, adopted_count;
static bool may_poll_in_vain;

static void sockets_reset(void) { polled_count = adopted_count = 0; }

/* Bytes in the kernel are lost with their socket, so the incarnation cannot go on. The proxy ends the incarnation. */
static void socket_failed(int peer) {
    if (routes[peer].socket < 0) return;
    tell_proxy(" lost ", peer);
    for (int i = 0; i < polled_count; i++)
        if (polled_peers[i] == peer) polled[i].fd = -1;
    routes[peer].socket = -1;
}

/* Reading starts once the socket and the SOCKET_FOLLOWS mark have both come, in either order. */
static void start_reading(int peer) {
    if (routes[peer].socket <= 0 || !routes[peer].reads_socket) return;
    routes[peer].may_have_spill = true;
    polled_peers[polled_count] = peer;
    polled[polled_count++] = (struct pollfd){routes[peer].socket, POLLIN};
}

void socket_adopt(int peer, int fd) {
    if (peer < 0 || peer >= node->ranks || !is_remote(peer) || routes[peer].socket || adopted_count == MAX_SOCKETS)
        die("a damaged datagram has come from the proxy");
    adopted_count++;
    int hidden = shim_hide_fd(fd);
    if (hidden < 0) return socket_failed(peer);
    routes[peer].socket = hidden;
    start_reading(peer);
}

bool socket_is_offered(int peer) { return routes[peer].socket && !routes[peer].carrier; }

/* A mark from an earlier incarnation means nothing. */
void socket_take(int peer, uint64_t epoch) {
    if (epoch == node->epoch) routes[peer].carrier = &socket_carrier;
}

void socket_follows(int peer, uint64_t epoch) {
    if (epoch != node->epoch || routes[peer].reads_socket) return;
    routes[peer].reads_socket = true;
    start_reading(peer);
}

void socket_is_left(int peer) {
    routes[peer].reads_socket = false;
    may_poll_in_vain = true;
}

static void stop_polling_in_vain(void) {
    may_poll_in_vain = false;
    for (int i = polled_count; i--;) {
        if (routes[polled_peers[i]].reads_socket) continue;
        polled[i] = polled[--polled_count];
        polled_peers[i] = polled_peers[polled_count];
    }
}

static size_t socket_write(int peer, const struct iovec pieces[2]) {
    struct msghdr message = {.msg_iov = (struct iovec *)pieces, .msg_iovlen = 2};
    int flags = MSG_DONTWAIT | MSG_NOSIGNAL | (routes[peer].more_follows ? MSG_MORE : 0);
    long length = SYS(sendmsg, routes[peer].socket, &message, flags);
    if (length < 0 && length != -EAGAIN) socket_failed(peer);
    return MAX(length, 0);
}

void sockets_may_have_spills(void) {
    for (int i = 0; i < polled_count; i++) routes[polled_peers[i]].may_have_spill = true;
}

/* To save a socket's bytes at a cut the proxy has to read them. It leaves them in a spill file. */
static bool replay_spill(int peer) {
    if (!routes[peer].may_have_spill) return false;
    routes[peer].may_have_spill = false;
    return replay_records(run_path("spill.", self_id, peer));
}

static bool socket_read(int peer) {
    static char staging[STAGING_BYTES];
    struct iovec into = stream_destination(peer);
    if (into.iov_len < sizeof staging) into = (struct iovec){staging, sizeof staging};
    long length = SYS(recvfrom, routes[peer].socket, into.iov_base, into.iov_len, MSG_DONTWAIT);
    if (length > 0)
        stream_read(peer, into.iov_base, length);
    else if (length != -EAGAIN)
        socket_failed(peer);
    return length > 0;
}

static bool sockets_read(int awaited_peer) {
    bool any = false;
    if (may_poll_in_vain) stop_polling_in_vain();
    if (!polled_count) return false;
    for (int i = 0; i < polled_count; i++) any |= replay_spill(polled_peers[i]);
    if (awaited_peer == NO_PEER) return any;
    if (awaited_peer != ANY_PEER)
        return (routes[awaited_peer].reads_socket && routes[awaited_peer].socket > 0 && socket_read(awaited_peer)) ||
               any;
    if (polled_count == 1) return socket_read(polled_peers[0]) || any;
    if (SYS(poll, polled, polled_count, 0) <= 0) return any;
    for (int i = 0; i < polled_count; i++)
        if (polled[i].revents) any |= socket_read(polled_peers[i]);
    return any;
}

static bool sockets_may_sleep(struct pollfd *watched, int *count) {
    memcpy(watched + *count, polled, polled_count * sizeof *polled);
    *count += polled_count;
    return true;
}

const struct carrier socket_carrier = {sockets_reset, socket_write, sockets_read, sockets_may_sleep};
