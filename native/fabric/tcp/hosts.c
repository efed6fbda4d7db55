/* The job's hosts, and the forms that an address takes. */
#include "tcp.h"
#include <fcntl.h>
#include <string.h>

static const uint8_t MAPPED[12] = {[10] = 0xff, 0xff};

bool open_hosts(struct hosts *hosts) {
    char path[128];
    struct slot_host own;
    if (!shim_active()) return false;
    strcpy(stpcpy(path, shim_run_dir()), "/hosts");
    shim_enter();
    hosts->fd = SYS(open, path, O_RDONLY | O_CLOEXEC);
    if (SYS(pread64, hosts->fd, &hosts->header, sizeof hosts->header, 0) == sizeof hosts->header) {
        hosts->own = shim_cell_ranks() ? shim_cell() : find_host(hosts, rank_of(own_slot()), &own) ? own.host : 0;
        return true;
    }
    close_hosts(hosts);
    return false;
}

void close_hosts(struct hosts *hosts) {
    if (hosts->fd >= 0) SYS(close, hosts->fd);
    shim_leave();
}

bool find_host(const struct hosts *hosts, uint32_t slot, struct slot_host *found) {
    return SYS(pread64, hosts->fd, found, sizeof *found, sizeof hosts->header + slot * sizeof *found) == sizeof *found;
}

struct endpoint with_ipv4(struct endpoint endpoint, uint32_t address) {
    address = htonl(address);
    memcpy(mempcpy(endpoint.address, MAPPED, sizeof MAPPED), &address, sizeof address);
    return endpoint;
}

bool is_ipv4(const struct endpoint *endpoint) { return !memcmp(endpoint->address, MAPPED, sizeof MAPPED); }

static uint32_t ipv4_of(const struct endpoint *endpoint) {
    uint32_t address;
    memcpy(&address, endpoint->address + sizeof MAPPED, sizeof address);
    return ntohl(address);
}

bool is_any(const struct endpoint *endpoint) {
    return is_ipv4(endpoint) ? !ipv4_of(endpoint) : !memcmp(endpoint->address, &in6addr_any, sizeof in6addr_any);
}

int slot_at(const struct endpoint *endpoint) {
    uint32_t slot = ipv4_of(endpoint) - FIRST_HOST_ADDRESS;
    return is_ipv4(endpoint) && slot < HOST_ADDRESSES ? (int)slot : -1;
}

bool is_loopback(const struct endpoint *endpoint) {
    if (is_ipv4(endpoint)) return ipv4_of(endpoint) >> 24 == IN_LOOPBACKNET && slot_at(endpoint) < 0;
    return !memcmp(endpoint->address, &in6addr_loopback, sizeof in6addr_loopback);
}

bool read_endpoint(const struct sockaddr *address, socklen_t bytes, struct endpoint *endpoint) {
    const struct sockaddr_in *v4 = (void *)address;
    const struct sockaddr_in6 *v6 = (void *)address;
    if (!address || bytes < sizeof *v4) return false;
    if (v4->sin_family == AF_INET) {
        *endpoint = with_ipv4((struct endpoint){IPV4, .port = ntohs(v4->sin_port)}, ntohl(v4->sin_addr.s_addr));
        return true;
    }
    if (v4->sin_family != AF_INET6 || bytes < offsetof(struct sockaddr_in6, sin6_scope_id)) return false;
    *endpoint = (struct endpoint){IPV6, .port = ntohs(v6->sin6_port)};
    memcpy(endpoint->address, &v6->sin6_addr, sizeof endpoint->address);
    return true;
}

void show_endpoint(struct endpoint endpoint, int family, struct sockaddr *address, socklen_t *bytes) {
    struct sockaddr_in v4 = {AF_INET, htons(endpoint.port), {htonl(ipv4_of(&endpoint))}};
    struct sockaddr_in6 v6 = {AF_INET6, htons(endpoint.port)};
    memcpy(&v6.sin6_addr, endpoint.address, sizeof endpoint.address);
    socklen_t whole = family == IPV4 ? sizeof v4 : sizeof v6;
    memcpy(address, family == IPV4 ? (void *)&v4 : &v6, MIN(*bytes, whole));
    *bytes = whole;
}

static bool is_ours(const struct tcp_name *name, socklen_t bytes) {
    return bytes == sizeof *name && name->unix_family == AF_UNIX && !memcmp(name->mark, TCP_MARK, sizeof name->mark);
}

bool own_name(int fd, struct tcp_name *name) {
    socklen_t bytes = sizeof *name;
    return !SYS(getsockname, fd, name, &bytes) && is_ours(name, bytes);
}

bool peer_name(int fd, struct tcp_name *name) {
    socklen_t bytes = sizeof *name;
    return !SYS(getpeername, fd, name, &bytes) && is_ours(name, bytes);
}
