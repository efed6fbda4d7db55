/* The file `fabric.node`, shared by the ranks of one node, their proxy and its router. The proxy lays it out and
 * chooses every limit in it. Mirrored in pilot/router/node_file.py. A change needs a new in_flight.VERSION. */
#ifndef TOWLINE_FABRIC_NODE_H
#define TOWLINE_FABRIC_NODE_H
#include <stdatomic.h>
#include <stdint.h>

#define OWN_LINE _Alignas(128) /* two cache lines, because processors fetch them in pairs */

/* These shape state that lives in a rank's memory, so they stay as they were in the rank's first incarnation. */
struct limits {
    int64_t first_window_bytes; /* what a peer may send unasked, before its window has grown */
    int64_t max_window_bytes;
    int64_t growth_bytes; /* by which all of a rank's windows together may grow */
    int64_t bulk_bytes;   /* asked-for data in flight from one peer */
    int64_t small_bytes;  /* programs count on messages up to this size being buffered */
    int64_t stuck_ns;     /* when a sender of those has been held back for so long, a rank makes room... */
    int64_t relief_bytes; /* ...for this much more than the last time */
    int64_t busy_patience; /* a rank that is receiving other messages waits so many times as long */
};

/* A router has up to this many planes, which share nothing. All that a rank sends takes one of them. */
enum { MAX_PLANES = 4 };

struct node {
    uint64_t salt; /* odd, and drawn anew for each incarnation */
    uint64_t epoch;
    int64_t ranks, ring_bytes;
    int64_t first_mailbox_at, mailbox_bytes, rings_at; /* the last counts from the start of a mailbox */
    int64_t own_cores, spin_ns, planes;
    struct limits limits;
    _Alignas(256) _Atomic uint64_t router_sleeps[MAX_PLANES];
    uint64_t guests_changed; /* counts, for the router */
    OWN_LINE int64_t mailbox_of[]; /* by rank; -1 for a rank on another node */
};

/* A record starts on a multiple of 64 and never wraps. It is valid once `stamp` is its position XOR the salt. */
struct record {
    _Atomic uint64_t stamp;
    uint32_t peer, length;
    char bytes[];
};

/* The node's ranks take turns at the rings from FROM_NODE on. Two that share one pass its counter's line between them. */
enum { TO_ROUTER, FROM_ROUTER, FROM_NODE = FROM_ROUTER + MAX_PLANES, NODE_RINGS = 8, RINGS = FROM_NODE + NODE_RINGS };
enum phase { BEFORE_MPI, IN_MPI, AFTER_MPI, ENDED /* only a guest, and the proxy writes it */ };

struct mailbox {
    OWN_LINE _Atomic uint64_t sleeps;  /* whoever clears it rings the rank's bell */
    _Atomic uint64_t notices;          /* counts sockets sent to the bell, and spills written */
    _Atomic uint64_t router_wants_room[MAX_PLANES];
    OWN_LINE uint64_t phase;
    uint64_t exchanges, waited_ns;
    uint64_t plane; /* the one that reads TO_ROUTER */
    struct ring {
        OWN_LINE _Atomic uint64_t reserved;
        OWN_LINE _Atomic uint64_t consumed;
    } rings[RINGS];
    struct traffic { uint64_t sent_bytes, pieces; } peers[]; /* by home; pieces: to and from the router */
};

#endif
