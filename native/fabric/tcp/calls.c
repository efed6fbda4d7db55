/* The calls that take or give a socket's address or options. */
#include "fabric/cell.h"
#include "tcp.h"
#include <errno.h>
#include <netinet/tcp.h>
#include <string.h>

static int with_errno(long result) { return result ? errno = -result, -1 : 0; }

const struct sockaddr *for_kernel(const struct sockaddr *given, socklen_t *bytes, struct sockaddr_in6 *room) {
    struct endpoint endpoint;
    if (!read_endpoint(given, *bytes, &endpoint) || !to_nodes_address(&endpoint)) return given;
    *bytes = sizeof *room;
    show_endpoint(endpoint, endpoint.family, (void *)room, bytes);
    return (void *)room;
}

/* A datagram that is sent to the wrong node shows no miss. So a socket that others may send to is a sign, like a
 * listener: one that is given a port, or that is asked which port it has got. */
static void note_if_udp_server(int fd, const struct sockaddr *own, socklen_t bytes) {
    struct endpoint at;
    struct sockaddr_in6 peer;
    int protocol = 0;
    if (!read_endpoint(own, bytes, &at) || !at.port || shim_level() < SINCE_SOCKETS_SOUGHT_IN_CELL) return;
    SYS(getsockopt, fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol});
    if (protocol == IPPROTO_UDP && SYS(getpeername, fd, &peer, &(socklen_t){sizeof peer})) need_whole_cell(CELL_SOCKET);
}

EXPORT int bind(int fd, __CONST_SOCKADDR_ARG at, socklen_t bytes) {
    struct endpoint endpoint;
    struct sockaddr_in6 room;
    long result = read_endpoint(at.__sockaddr__, bytes, &endpoint) ? bind_in_job(fd, endpoint) : NOT_OURS;
    if (result != NOT_OURS) return with_errno(result);
    note_if_udp_server(fd, at.__sockaddr__, bytes);
    const struct sockaddr *real = for_kernel(at.__sockaddr__, &bytes, &room);
    return NEXT(bind)(fd, real, bytes);
}

/* Other ranks will look for the socket at `localhost`, or at the cell's host name. */
EXPORT int listen(int fd, int backlog) {
    int family = AF_UNIX;
    long result = listen_in_job(fd);
    if (result != NOT_OURS) return with_errno(result);
    SYS(getsockopt, fd, SOL_SOCKET, SO_DOMAIN, &family, &(socklen_t){sizeof family});
    if (family == AF_INET || family == AF_INET6) need_whole_cell(CELL_SOCKET);
    return NEXT(listen)(fd, backlog);
}

EXPORT int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t bytes) {
    struct endpoint endpoint;
    struct sockaddr_in6 room;
    long result = read_endpoint(to.__sockaddr__, bytes, &endpoint) ? connect_in_job(fd, endpoint) : NOT_OURS;
    if (result != NOT_OURS) return with_errno(result);
    const struct sockaddr *real = for_kernel(to.__sockaddr__, &bytes, &room);
    result = NEXT(connect)(fd, real, bytes);
    if (result && seek_unix_socket(real, bytes)) result = NEXT(connect)(fd, real, bytes);
    if (result) explain_no_route(real, bytes);
    return result;
}

EXPORT int accept4(int fd, __SOCKADDR_ARG from, socklen_t *bytes, int flags) {
    struct tcp_name own, peer;
    if (!own_name(fd, &own)) return NEXT(accept4)(fd, from, bytes, flags);
    int new = NEXT(accept4)(fd, (struct sockaddr *)NULL, NULL, flags);
    if (new < 0) return new;
    copy_options(fd, new);
    widen_send_buffer(new);
    note_connection(new);
    if (!peer_name(new, &peer)) peer.own = own.own; /* it did not come through this library */
    if (from.__sockaddr__) show_endpoint(peer.own, own.own.family, from.__sockaddr__, bytes);
    return new;
}

EXPORT int accept(int fd, __SOCKADDR_ARG from, socklen_t *bytes) { return accept4(fd, from, bytes, 0); }

/* Programs such as Dask learn their own address from a datagram socket that they have connected. */
static void show_host_for_node(int fd, struct sockaddr *address, socklen_t *bytes) {
    struct sockaddr_in6 to;
    struct endpoint own, peer;
    struct hosts hosts;
    int protocol = 0;
    socklen_t to_bytes = sizeof to;
    if (!read_endpoint(address, *bytes, &own) || !is_ipv4(&own)) return;
    SYS(getsockopt, fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol});
    if (protocol != IPPROTO_UDP || SYS(getpeername, fd, &to, &to_bytes) || shim_rank() >= FIRST_SPAWNED_ID) return;
    if (!read_endpoint((void *)&to, to_bytes, &peer) || is_loopback(&peer) || !open_hosts(&hosts)) return;
    show_endpoint(with_ipv4(own, FIRST_HOST_ADDRESS + hosts.own), own.family, address, bytes);
    close_hosts(&hosts);
}

EXPORT int getsockname(int fd, __SOCKADDR_ARG address, socklen_t *bytes) {
    struct tcp_name own, peer;
    if (!own_name(fd, &own)) {
        socklen_t room = bytes ? *bytes : 0;
        int result = NEXT(getsockname)(fd, address, bytes);
        if (!result && *bytes <= room) note_if_udp_server(fd, address.__sockaddr__, *bytes);
        if (!result && *bytes <= room) show_host_for_node(fd, address.__sockaddr__, bytes);
        return result;
    }
    bool was_accepted = own.kind == IS_BOUND && peer_name(fd, &peer);
    if (was_accepted || own.kind == IS_CLIENT) note_connection(fd);
    show_endpoint(was_accepted ? peer.peer : own.own, own.own.family, address.__sockaddr__, bytes);
    return 0;
}

EXPORT int getpeername(int fd, __SOCKADDR_ARG address, socklen_t *bytes) {
    struct tcp_name own, peer;
    if (!own_name(fd, &own)) return NEXT(getpeername)(fd, address, bytes);
    if (own.kind == IS_BOUND && !peer_name(fd, &peer)) return with_errno(-ENOTCONN);
    show_endpoint(own.kind == IS_CLIENT ? own.peer : peer.own, own.own.family, address.__sockaddr__, bytes);
    return 0;
}

/* Those of TCP and IP change only timing. A small send buffer could hold up a program, as nothing lies behind it. */
EXPORT int setsockopt(int fd, int level, int option, const void *value, socklen_t bytes) {
    struct tcp_name own;
    bool is_for_tcp = level != SOL_SOCKET || option == SO_REUSEPORT || option == SO_SNDBUF || option == SO_PRIORITY;
    return is_for_tcp && own_name(fd, &own) ? 0 : NEXT(setsockopt)(fd, level, option, value, bytes);
}

EXPORT int getsockopt(int fd, int level, int option, void *value, socklen_t *bytes) {
    enum { LOOPBACK_SEGMENT_BYTES = 65483 };
    struct tcp_name own, peer;
    bool is_for_tcp = level != SOL_SOCKET || option == SO_DOMAIN || option == SO_PROTOCOL;
    if (!is_for_tcp || !own_name(fd, &own)) return NEXT(getsockopt)(fd, level, option, value, bytes);
    int answer = 0;
    if (level == SOL_SOCKET) answer = option == SO_PROTOCOL ? IPPROTO_TCP : own.own.family == IPV4 ? AF_INET : AF_INET6;
    if (level == IPPROTO_IPV6 && option == IPV6_V6ONLY) answer = own.own.family == ONLY_IPV6;
    if (level == IPPROTO_TCP && option == TCP_NODELAY) answer = 1;
    if (level == IPPROTO_TCP && option == TCP_MAXSEG) answer = LOOPBACK_SEGMENT_BYTES;
    if (level == IPPROTO_TCP && option == TCP_INFO)
        answer = own.kind == IS_CLIENT || peer_name(fd, &peer) ? TCP_ESTABLISHED : TCP_LISTEN;
    else
        *bytes = level == IPPROTO_IP && option == IP_OPTIONS ? 0 : MIN(*bytes, sizeof answer);
    memset(value, 0, *bytes);
    memcpy(value, &answer, MIN(*bytes, sizeof answer));
    return 0;
}
