/* Binds, listens and connects within the job. */
#include "fabric/cell.h"
#include "tcp.h"
#include <errno.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <time.h>

enum { FIRST_FREE_PORT = 32768, FREE_PORTS = 28232, NAP_NS = 2000000, MOST_WAITING = 4096 };
enum { MOST_HOSTS_TRIED = 32 }; /* for `localhost`, in a job that may take itself to be on one machine */

static int option_of(int fd, int level, int option) {
    int value = 0;
    SYS(getsockopt, fd, level, option, &value, &(socklen_t){sizeof value});
    return value;
}

static long new_socket(void) { return SYS(socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC); }

void widen_send_buffer(int fd) { SYS(setsockopt, fd, SOL_SOCKET, SO_SNDBUF, &(int){SEND_BUFFER_BYTES / 2}, sizeof(int)); }

/* The family of a TCP socket that is neither bound nor connected, or else 0. */
static int family_if_fresh(int fd) {
    struct sockaddr_in6 address;
    struct endpoint own;
    socklen_t bytes = sizeof address;
    if (option_of(fd, SOL_SOCKET, SO_PROTOCOL) != IPPROTO_TCP || SYS(getsockname, fd, &address, &bytes)) return 0;
    if ((uint8_t)option_of(fd, IPPROTO_TCP, TCP_INFO) != TCP_CLOSE) return 0; /* its first byte is the state */
    if (!read_endpoint((void *)&address, bytes, &own) || !(is_any(&own) || is_loopback(&own))) return 0;
    return own.family == IPV6 && option_of(fd, IPPROTO_IPV6, IPV6_V6ONLY) ? ONLY_IPV6 : own.family;
}

static struct tcp_name name_of(const struct hosts *hosts, int kind, uint32_t host, struct endpoint own) {
    return (struct tcp_name){AF_UNIX, TCP_MARK, hosts->header.token, kind, .host = host, .own = own};
}

/* Adds the names under which a listener of that host would take a connection to `to`, the closest first. */
static void add_candidates(const struct hosts *hosts, uint32_t host, struct endpoint to, struct tcp_request *request) {
    struct endpoint loopback = with_ipv4(to, INADDR_LOOPBACK), named = with_ipv4(to, FIRST_HOST_ADDRESS + host);
    struct endpoint any = with_ipv4(to, INADDR_ANY), any6 = {IPV6, .port = to.port}, list[MOST_CANDIDATES];
    int count = 0;
    if (!is_ipv4(&to)) {
        memcpy(to.address, &in6addr_loopback, sizeof to.address);
        list[count++] = to;
        list[count++] = any6;
    } else {
        bool is_other_loopback = is_loopback(&to) && memcmp(&to, &loopback, sizeof to);
        list[count++] = is_other_loopback ? to : slot_at(&to) >= 0 ? named : loopback;
        list[count++] = any;
        if (!is_other_loopback && host == hosts->own) list[count++] = slot_at(&to) >= 0 ? loopback : named;
    }
    for (int i = 0; i < 2 * count; i++) {
        list[i / 2].family = is_ipv4(&to) ? IPV4 + i % 2 : IPV6 + i % 2;
        request->candidates[request->count++] = name_of(hosts, IS_BOUND, host, list[i / 2]);
    }
    if (is_ipv4(&to)) request->candidates[request->count++] = name_of(hosts, IS_BOUND, host, any6);
}

/* Writes the request on a socket of the caller's, which a connection then keeps. */
static long ask_proxy(int fd, const struct tcp_request *request) {
    struct sockaddr_un proxy = {AF_UNIX};
    int32_t answer;
    long result;
    strcpy(stpcpy(proxy.sun_path, shim_run_dir()), "/tcp.socket");
    while ((result = SYS(connect, fd, &proxy, sizeof proxy)) == -EINTR) continue;
    if (result) return result;
    while (SYS(sendto, fd, request, sizeof *request, MSG_NOSIGNAL, 0, 0) == -EINTR) continue;
    while ((result = SYS(read, fd, &answer, sizeof answer)) == -EINTR) continue;
    return result == sizeof answer ? -answer : -ECONNREFUSED;
}

/* ---- binding ---- */

/* The caller holds the lock on `hosts`, since this takes each name for a moment. */
static bool is_taken(const struct hosts *hosts, struct endpoint at) {
    struct tcp_request rivals = {0};
    add_candidates(hosts, hosts->own, at, &rivals);
    if (at.family == IPV6 && is_any(&at) && !is_ipv4(&at)) add_candidates(hosts, hosts->own, with_ipv4(at, 0), &rivals);
    bool is_in_use = false;
    for (unsigned i = 0; i < rivals.count && !is_in_use; i++) {
        long probe = new_socket();
        is_in_use = SYS(bind, probe, &rivals.candidates[i], sizeof *rivals.candidates) == -EADDRINUSE;
        SYS(close, probe);
    }
    return is_in_use;
}

/* One that the node has free too, since the program may pass it to a static tool. */
static long free_port(void) {
    struct sockaddr_in address = {AF_INET};
    long probe = SYS(socket, AF_INET, SOCK_STREAM | SOCK_CLOEXEC);
    long error = probe < 0 ? probe : SYS(bind, probe, &address, sizeof address);
    if (!error) SYS(getsockname, probe, &address, &(socklen_t){sizeof address});
    if (probe >= 0) SYS(close, probe);
    return error ?: ntohs(address.sin_port);
}

static long take_port(const struct hosts *hosts, int fd, struct endpoint at) {
    enum { MOST_TRIES = 1000 };
    long port = at.port;
    while (SYS(flock, hosts->fd, LOCK_EX) == -EINTR) continue;
    if (port && is_taken(hosts, at)) port = -EADDRINUSE;
    for (int tries = 0; !port; tries++) {
        at.port = port = tries < MOST_TRIES ? free_port() : -EADDRINUSE;
        if (port > 0 && is_taken(hosts, at)) port = 0;
    }
    struct tcp_name name = name_of(hosts, IS_BOUND, hosts->own, at);
    long new = port < 0 ? port : new_socket(), error = new < 0 ? new : SYS(bind, new, &name, sizeof name);
    SYS(flock, hosts->fd, LOCK_UN); /* closing would not do, if another thread has forked meanwhile */
    if (!error)
        swap_socket(fd, new);
    else if (new >= 0)
        SYS(close, new);
    return error;
}

static bool is_spawned(void) { return shim_rank() >= FIRST_SPAWNED_ID; } /* it is in no cell */

long bind_in_job(int fd, struct endpoint at) {
    struct hosts hosts;
    struct slot_host named;
    struct tcp_name name;
    struct stat bound;
    if (own_name(fd, &name)) return -EINVAL;
    int family = family_if_fresh(fd), slot = slot_at(&at);
    if (!family || (family == IPV4) != (at.family == IPV4) || is_spawned()) return NOT_OURS;
    if (!(is_any(&at) || is_loopback(&at) || slot >= 0) || !open_hosts(&hosts)) return NOT_OURS;
    if (at.port) need_whole_cell(CELL_SOCKET);
    at.family = family;
    long result = slot < 0 || (find_host(&hosts, slot, &named) && named.host == hosts.own) ? 0 : -EADDRNOTAVAIL;
    result = result ?: take_port(&hosts, fd, slot < 0 ? at : with_ipv4(at, FIRST_HOST_ADDRESS + hosts.own));
    close_hosts(&hosts);
    bool may_elect = hosts.header.is_one_machine && at.port && is_loopback(&at) && files_note_port;
    if (may_elect && !result && !SYS(fstat, fd, &bound)) files_note_port(at.port, bound.st_ino);
    return result;
}

long listen_in_job(int fd) {
    struct tcp_request request = {.count = 1};
    struct stat status;
    int family = family_if_fresh(fd);
    if (family) {
        struct endpoint any = {family};
        struct sockaddr_in6 address;
        SYS(getsockname, fd, &address, &(socklen_t){sizeof address});
        long error = address.sin6_port ? NOT_OURS : bind_in_job(fd, family == IPV4 ? with_ipv4(any, 0) : any);
        if (error) return error;
    }
    if (!own_name(fd, request.candidates)) return NOT_OURS;
    need_whole_cell(CELL_SOCKET);
    shim_enter();
    long error = SYS(listen, fd, MOST_WAITING), channel = error ?: new_socket();
    if (channel >= 0 && !SYS(fstat, fd, &status)) {
        request.listener_inode = status.st_ino;
        ask_proxy(channel, &request);
    }
    if (channel >= 0) SYS(close, channel);
    shim_leave();
    return error;
}

/* ---- connecting ---- */

static int next_port(void) {
    static _Atomic unsigned count;
    return FIRST_FREE_PORT + (SYS(getpid) * 2654435761u + own_slot() * 7919u + count++) % FREE_PORTS;
}

static long connect_here(int fd, const struct tcp_request *request) {
    long result = -ECONNREFUSED;
    SYS(fcntl, fd, F_SETFL, O_NONBLOCK); /* a listener whose queue is full must not keep a cut waiting */
    for (unsigned i = 0; i < request->count && result == -ECONNREFUSED; i++)
        result = SYS(connect, fd, &request->candidates[i], sizeof *request->candidates);
    return result;
}

/* `port` is the socket's own, or 0. */
static long connect_to_host(const struct hosts *hosts, int fd, int port, struct slot_host host, struct endpoint to) {
    struct tcp_request request = {0};
    add_candidates(hosts, host.host, to, &request);
    struct endpoint own = slot_at(&to) >= 0 ? with_ipv4(to, FIRST_HOST_ADDRESS + hosts->own) : to;
    long result = -EADDRINUSE;
    for (int tries = 0; result == -EADDRINUSE && tries < (port ? 1 : FREE_PORTS); tries++) {
        own.port = port ?: next_port();
        struct tcp_name name = name_of(hosts, IS_CLIENT, hosts->own, own);
        name.peer_host = host.host;
        name.peer = to;
        long new = new_socket();
        if (new < 0) return new;
        widen_send_buffer(new);
        bool is_direct = host.is_here && option_of(new, SOL_SOCKET, SO_SNDBUF) >= LEAST_DIRECT_BYTES;
        result = SYS(bind, new, &name, sizeof name) ?: is_direct ? connect_here(new, &request) : ask_proxy(new, &request);
        result ? (void)SYS(close, new) : swap_socket(fd, new);
    }
    return result;
}

/* Whether a proxy of this node listens at the real port, for some job's listener: see pilot/image/tcp/doors.py. */
static bool is_door(int port) {
    struct sockaddr_un door = {AF_UNIX};
    long bytes = offsetof(struct sockaddr_un, sun_path) + 1 + sprintf(door.sun_path + 1, "towline-door-%d", port);
    long probe = SYS(socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC), error = SYS(connect, probe, &door, bytes);
    SYS(close, probe);
    return !error;
}

static long try_to_connect(const struct hosts *hosts, int fd, int port, struct endpoint to) {
    struct slot_host host;
    int slot = slot_at(&to);
    if (slot < 0 && !is_loopback(&to)) return NOT_OURS;
    if (!find_host(hosts, slot < 0 ? hosts->own : (uint32_t)slot, &host)) return -EHOSTUNREACH;
    long result = connect_to_host(hosts, fd, port, host, to);
    bool may_be_nodes_own = slot < 0 || host.is_here;
    int others = slot < 0 && hosts->header.is_one_machine ? MOST_HOSTS_TRIED : 0;
    for (host.next_host = 0; result == -ECONNREFUSED && others-- && find_host(hosts, host.next_host, &host);)
        if (host.host != hosts->own) result = connect_to_host(hosts, fd, port, host, to);
    bool is_any_host = slot < 0 && hosts->header.is_one_machine;
    if (result == -ECONNREFUSED && shim_level() >= SINCE_SOCKETS_SOUGHT_IN_CELL)
        seek_in_cell(is_any_host ? "any-listener" : "listener", slot < 0 ? hosts->own : (uint32_t)slot, to.port);
    return result == -ECONNREFUSED && may_be_nodes_own && !is_door(to.port) ? NOT_OURS : result;
}

/* For a socket that was bound, and turns out to lead out of the job. */
static long swap_back(int fd, struct endpoint own) {
    struct sockaddr_in6 address;
    socklen_t bytes = sizeof address;
    long new = SYS(socket, own.family == IPV4 ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_CLOEXEC);
    if (new < 0) return new;
    show_endpoint(slot_at(&own) < 0 ? own : with_ipv4(own, INADDR_ANY), own.family, (void *)&address, &bytes);
    SYS(bind, new, &address, bytes); /* if the node lacks that port, any other must do */
    swap_socket(fd, new);
    return NOT_OURS;
}

long connect_in_job(int fd, struct endpoint to) {
    struct hosts hosts;
    struct tcp_name name = {0}, peer;
    bool is_bound = own_name(fd, &name);
    if (is_bound && (name.kind == IS_CLIENT || peer_name(fd, &peer) || option_of(fd, SOL_SOCKET, SO_ACCEPTCONN)))
        return -EISCONN;
    int family = is_bound ? name.own.family : family_if_fresh(fd);
    if (!family || (family == IPV4) != (to.family == IPV4)) return is_bound ? -EAFNOSUPPORT : NOT_OURS;
    if (is_any(&to) && is_ipv4(&to)) to = with_ipv4(to, INADDR_LOOPBACK);
    if (is_any(&to)) memcpy(to.address, &in6addr_loopback, sizeof to.address);
    while (open_hosts(&hosts)) {
        long result = try_to_connect(&hosts, fd, is_bound ? name.own.port : 0, to);
        if (result == NOT_OURS && is_bound) result = swap_back(fd, name.own);
        close_hosts(&hosts);
        if (!result) note_connection(fd);
        if (result != -EAGAIN) return result;
        SYS(nanosleep, &((struct timespec){0, NAP_NS}));
    }
    return NOT_OURS;
}
