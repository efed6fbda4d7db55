/* The file `fabric.node`, shared by the ranks of one node, their proxy and its router. The proxy lays it out and
 * chooses every limit in it. Shared with pilot/fabric/router/node_file.py. Restored processes of every
 * release map it, so it must not change: new shared state goes into new files. */
#ifndef TOWLINE_FABRIC_NODE_H
#define TOWLINE_FABRIC_NODE_H
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>

#define OWN_LINE _Alignas(128) /* two cache lines, because processors fetch them in pairs */

/* These shape state that lives in a rank's memory, so they stay as they were in the rank's first incarnation. */
struct limits {
    int64_t first_window_bytes; /* what a peer may send unasked, before its window has grown */
    int64_t max_window_bytes;
    int64_t growth_bytes; /* by which all of a rank's windows together may grow */
    int64_t bulk_bytes; /* asked-for data in flight from one peer */
    int64_t small_bytes; /* programs count on messages up to this size being buffered */
    int64_t stuck_ns; /* when a sender of small messages has been held back this long, a rank makes room... */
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
    uint64_t spawned_changes; /* tells the router that spawned processes have come or gone */
    OWN_LINE int64_t mailbox_of[]; /* by rank; -1 for a rank on another node */
};

enum { CALL_COUNTERS = 11 };

/* A record starts on a multiple of 64 and never wraps. It is valid once `stamp` is its position XOR the salt. */
struct record {
    _Atomic uint64_t stamp;
    uint32_t peer, length;
    char bytes[];
};

/* The node's senders are spread over the rings from FROM_NODE on, since two senders on one ring contend for its
 * counter.
 */
enum { TO_ROUTER, FROM_ROUTER, FROM_NODE = FROM_ROUTER + MAX_PLANES, NODE_RINGS = 8, RINGS = FROM_NODE + NODE_RINGS };
enum phase { BEFORE_MPI, IN_MPI, AFTER_MPI, ENDED /* only a spawned process, and the proxy writes it */ };

struct mailbox {
    OWN_LINE _Atomic uint64_t sleeps; /* whoever clears this flag must ring the rank's doorbell */
    _Atomic uint64_t notices; /* counts sockets sent to the doorbell, and spills written */
    _Atomic uint64_t router_wants_room[MAX_PLANES];
    _Atomic uint64_t relaying, stage; /* see relays.c. Earlier releases have padding here */
    uint64_t lone_sleeps; /* in a blocking call, while no other thread may call MPI. Padding too, like the next */
    uint64_t napped_ns; /* by the program, between polls that found nothing */
    OWN_LINE uint64_t phase;
    uint64_t exchanges, waited_ns;
    uint64_t plane; /* the router plane that reads this rank's TO_ROUTER ring */
    int64_t pid; /* the kernel's process id. This field and the next are padding to the first release */
    uint64_t highest_calls[CALL_COUNTERS]; /* see `generation_for_call`. At a restore, the highest of all ranks' */
    struct ring {
        OWN_LINE _Atomic uint64_t reserved;
        OWN_LINE _Atomic uint64_t consumed;
    } rings[RINGS];
    struct traffic {
        uint64_t sent_bytes;
        uint64_t routed_records; /* to and from the router */
    } peers[]; /* by rank, with the processes that it has spawned */
};

/* A mailbox ends with one of these for each rank: in how many of its exchanges the process has waited for that one. */
struct waits {
    uint64_t count, last_exchange;
};

#endif
