/* Each ordered pair of processes has a byte stream, which one of four carriers moves. Nothing of a carrier outlives an
 * incarnation: at a cut the proxy saves the bytes in flight, and a restored process reads them before anything else. */
#ifndef TOWLINE_FABRIC_CARRIERS_H
#define TOWLINE_FABRIC_CARRIERS_H
#include "node.h"
#include "placement.h"
#include "transport.h"
#include <poll.h>
#include <sys/uio.h>
#include <sys/un.h>

enum { MAX_SOCKETS = 32, MAX_SPAWNED_MET = 1 << 14 };

struct carrier {
    /* Starts from nothing: when the transport opens, and after each restore. */
    void (*reset)(void);
    /* Never waits. Returns how much of the two pieces it took. */
    size_t (*write)(int peer, const struct iovec pieces[2]);
    /* Passes what has arrived to `stream_read`. True if there was anything. Where looking costs a system call, the
     * carrier may look only for `awaited_peer`, which can also be ANY_PEER or NO_PEER. */
    bool (*read)(int awaited_peer);
    /* Before a sleep: adds the descriptors that must end it to `watched`. False if something has arrived already. */
    bool (*may_sleep)(struct pollfd *watched, int *count);
};

extern const struct carrier node_carrier; /* rings.c: a shared ring to a process on this node */
extern const struct carrier router_carrier; /* rings.c: a ring to this node's router, and one back */
extern const struct carrier
    socket_carrier; /* sockets.c: a socket to a rank at this site, which the proxy has connected */
extern const struct carrier network_carrier; /* network.c: the site's libfabric provider, to a rank at this site */

/* carriers.c */
struct parcel_ring {
    char *bytes; /* null if there is none */
    _Atomic uint64_t *consumed;
    uint64_t position, consumed_seen;
};

/* Most peers' routes stay all zeros, and so take no memory. */
extern struct route {
    const struct carrier *carrier; /* that writes to this peer. Null stands for the router's */
    struct mailbox *mailbox; /* null for a peer on another node */
    uint64_t consumed; /* a copy of the peer's ring counter, whose cache line is too busy to read often */
    int socket; /* 0 if there is none, and -1 if it has broken */
    bool reads_socket, may_have_spill;
    bool more_follows; /* another write comes at once, so this one may wait for it */
    struct pair *pair; /* network.c's, once the proxies have introduced the two */
    struct parcel_ring parcels_in, parcels_out;
} * routes;
extern struct node *node;
extern struct mailbox *own;
extern int self_id, ranks_on_node;
void route_reset(int peer);
size_t carrier_write(int peer, const struct iovec pieces[2]);
bool carriers_read(int awaited_peer);
/* A cut may be taken during the sleep. */
void carriers_sleep(int64_t ns);
/* Wakes the process whose datagram socket is called `name` and `number`, if its flag says that it sleeps. */
void ring_doorbell(_Atomic uint64_t *sleeps, bool fence, const char *name, int number);
void wake_router(void);

/* Tells the proxy early what it would also find out by itself. The hint is dropped if the proxy is busy. */
void hint_to_proxy(const char *word);

/* waiting.c */
void note_routed_bytes(size_t bytes);

/* rings.c */
size_t record_span(size_t length);
/* `room` is how many bytes the ring or file has from the record's start on. */
void record_read(const struct record *record, size_t room);

/* sockets.c */
/* `fd` has come from the proxy. */
void socket_adopt(int peer, int fd);
void sockets_may_have_spills(void);
/* A stream moves to a socket at a mark in the stream. Its writer then calls `socket_take`, and its reader
 * `socket_follows`. */
bool socket_is_offered(int peer);
void socket_take(int peer, uint64_t epoch);
void socket_follows(int peer, uint64_t epoch);
void socket_is_left(int peer); /* the peer's stream has moved on to the network */

/* network.c */
void network_expect(void); /* the next poll opens the port, if the proxy has chosen a provider */
bool network_is_open(void);
void network_forget_in_child(void);
/* Lets the provider make progress, and delivers nothing. True if a packet has come. */
bool network_stand_by(void);
/* As for sockets. */
bool network_is_offered(int peer);
void network_take(int peer, uint64_t epoch);
void network_follows(int peer, uint64_t epoch);

/* parcels.c */
enum { SAVED_AS_PARCEL = 1 }; /* the stamp of a record in a saved file that is a parcel, and no part of a stream */
void parcels_reset(void);
void parcel_record_read(const struct record *record, size_t room);
bool parcels_read_all(void);

/* placement.c */
void placement_load(void);

/* spawned.c */
extern int spawned_met;
/* Of a spawned process on this node. Null once it has ended. */
struct mailbox *spawned_mailbox(int peer);
void spawned_unmap_all(void);

/* run_dir.c */
/* RUN_DIR/NAME, then `first` and a dot and `second`, each unless it is negative. */
struct sockaddr_un run_path(const char *name, int first, int second);
/* Null if there is no such file. */
void *map_run_file(struct sockaddr_un path, size_t *size);
/* Reads and removes a file of records that the proxy has left. False if there is none. */
bool replay_records(struct sockaddr_un path);

/* The layer above. */
void messages_open(void);
void stream_read(int peer, const char *bytes, size_t length);
/* Where the stream's next bytes will go, if a carrier wants to put them there itself. */
struct iovec stream_destination(int peer);

#endif
