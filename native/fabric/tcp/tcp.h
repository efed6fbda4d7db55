/* TCP within a job is carried by Unix sockets, which a checkpoint can hold. pilot/image/tcp/ is the proxy's side.
 *
 * Each cell is a *host* with ports of its own and an address that no move changes. A TCP socket is swapped for a Unix
 * one when it is bound to its host or connected to one. All that it must show is in its abstract name, or in its
 * peer's. So a process keeps no state, and fork, exec, dup and a restore need no care. */
#ifndef TOWLINE_FABRIC_TCP_H
#define TOWLINE_FABRIC_TCP_H
#include "fabric/fabric.h"
#include <netinet/in.h>
#include <sys/epoll.h>

enum { FIRST_HOST_ADDRESS = 0x7f400000, HOST_ADDRESSES = 1 << 22 }; /* 127.64.0.0/10: that of slot 0, and so on */
enum { SEND_BUFFER_BYTES = 4 << 20 }; /* as many as TCP's grows to */
enum { LEAST_DIRECT_BYTES = 2 << 20 }; /* if a node allows a smaller one, its proxy holds the rest */
enum { MOST_CANDIDATES = 16 };
enum { IPV4 = 4, IPV6, ONLY_IPV6 }; /* the second also takes IPv4 */
enum { IS_BOUND = 1, IS_CLIENT };

struct endpoint {
    uint8_t family, unused;
    uint16_t port;
    uint8_t address[16]; /* one of IPv4 is mapped */
};

/* A whole `struct sockaddr_un`. An accepted socket has its listener's. */
struct tcp_name {
    uint16_t unix_family;
    uint8_t mark[6];
    uint64_t token; /* of this incarnation and node */
    uint8_t kind;
    uint8_t copy; /* tells the proxy's stand-ins from the socket that they stand for */
    uint16_t unused;
    uint32_t host, peer_host;
    struct endpoint own, peer;
    uint32_t padding;
};
#define TCP_MARK "\0towl."

/* The file `hosts` in the run directory has this, and then a `struct slot_host` for each slot. */
struct hosts_header {
    uint64_t token;
    uint64_t is_one_machine; /* the job has asked for no more than one node */
};
struct slot_host {
    uint32_t host, next_host, is_here;
};

/* What a process writes to the proxy's `tcp.socket`. The answer is an int32_t: 0 or an errno. */
struct tcp_request {
    uint64_t listener_inode; /* if not 0, it only tells of the listener that is named first */
    uint64_t count;
    struct tcp_name candidates[MOST_CANDIDATES];
};

/* For a call that is made in signal handlers, where `dlsym` must not be. */
#define FOUND_EARLY(name) \
    static __typeof__(name) *next_##name(void) { return NEXT(name); } \
    __attribute__((constructor)) static void find_##name(void) { next_##name(); }

/* hosts.c */
struct hosts {
    long fd;
    struct hosts_header header;
    uint32_t own;
};
/* False if the job's TCP is left as it is. Otherwise no cut comes before `close_hosts`. */
bool open_hosts(struct hosts *hosts);
void close_hosts(struct hosts *hosts);
bool find_host(const struct hosts *hosts, uint32_t slot, struct slot_host *found);
bool read_endpoint(const struct sockaddr *address, socklen_t bytes, struct endpoint *endpoint);
void show_endpoint(struct endpoint endpoint, int family, struct sockaddr *address, socklen_t *bytes);
struct endpoint with_ipv4(struct endpoint endpoint, uint32_t address);
bool is_ipv4(const struct endpoint *endpoint), is_any(const struct endpoint *endpoint);
bool is_loopback(const struct endpoint *endpoint); /* a host's address is not */
int slot_at(const struct endpoint *endpoint); /* -1 unless it is a host's address */
/* The names of a socket that has been swapped. Each returns false for any other, and the second if it has no peer. */
bool own_name(int fd, struct tcp_name *name), peer_name(int fd, struct tcp_name *name);

/* watches.c. The descriptor of an entry may have been closed since, or be another file's. */
struct watch {
    int epoll, fd;
    struct epoll_event event;
    unsigned long inode;
};
void visit_watches(int epoll, void (*visit)(const struct watch *watch, void *context), void *context);

/* hang_ups.c. Whether a connection's own side has ended: it was shut down, or a write has met a closed peer. */
bool has_stopped_sending(int fd);
void note_stopped_sending(int fd);

/* swap.c. Puts `new` in the place of `fd`, of its copies and of its entries in epolls, and closes it. */
void swap_socket(int fd, int new);
void copy_options(int fd, int new); /* those that a Unix socket has too */

/* ports.c. Each returns 0, -errno, or NOT_OURS if the call is the kernel's. */
enum { NOT_OURS = 1 };
long bind_in_job(int fd, struct endpoint at), listen_in_job(int fd), connect_in_job(int fd, struct endpoint to);
void widen_send_buffer(int fd);

/* calls.c. The address itself, or its node's in `room` if it is a host's. */
const struct sockaddr *for_kernel(const struct sockaddr *given, socklen_t *bytes, struct sockaddr_in6 *room);

/* transfers.c. For a descriptor that has been seen to be a connection. */
void note_connection(int fd);
extern bool has_had_connection;
ssize_t write_to_any(int fd, const void *at, size_t bytes);

/* host_name.c */
int own_slot(void);
/* Changes a host's address into that of its present node. Returns whether it has. */
bool to_nodes_address(struct endpoint *endpoint);
void explain_no_route(const struct sockaddr *to, socklen_t bytes);

/* The files library fails the job if another cell has the same port of the loopback address. */
__attribute__((weak, visibility("default"))) void files_note_port(int port, uint64_t inode);

#endif
