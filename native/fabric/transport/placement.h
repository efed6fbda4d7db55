/* The file `fabric.placement`: where each rank is in this incarnation, and what the proxy has chosen for collectives
 * and sockets. Mirrored in pilot/fabric/placement.py. A job of level 0 has none. */
#ifndef TOWLINE_FABRIC_PLACEMENT_H
#define TOWLINE_FABRIC_PLACEMENT_H
#include "fabric/fabric.h"

/* The same on all nodes. */
struct tuning {
    int64_t node_fan, site_fan; /* how many subgroups one leader serves, with small vectors */
    int64_t medium_node_fan; /* the same for a vector... */
    int64_t medium_bytes; /* ...of at least this size */
    int64_t large_node_fan; /* how many subgroups of a node share out a large vector at a time */
    int64_t node_swappers; /* up to so many leaders on one node swap their vectors */
    int64_t slice_bytes; /* the least that is worth an owner of its own */
    int64_t large_allgather_bytes; /* in all */
    int64_t bundled_block_bytes; /* blocks up to this size travel between nodes in bundles, */
    int64_t bundle_bytes; /* if one for each rank of a node makes no more than this */
    int64_t unbundled_calls; /* after an alltoallv in which bundles paid for no rank, so many go without */
    int64_t node_pair_bytes; /* up to this size, all that one node has for another in an alltoall is one message */
    int64_t relayed_bytes; /* up to this size, other ranks of the root's node help it send a scatter's messages */
    int64_t lent_bytes; /* a parcel of this size in a node is read straight from its sender's memory */
    int64_t light_spin_ns; /* how long a rank with a core of its own polls while the routers have little to do, */
    int64_t light_bytes; /* which is while it has passed them fewer bytes than this in each recent exchange */
    int64_t records_before_socket; /* through the routers, after which a rank asks for a socket to that peer */
};

struct place {
    int32_t node, site;
}; /* both below `nodes` */

struct placement {
    uint64_t epoch;
    int64_t nodes;
    struct tuning tuning;
    struct place places[]; /* by rank */
};
_Static_assert(offsetof(struct placement, places) == 19 * 8, "see placement.py");

/* A process keeps each placement that it has had. They are numbered from 0, and null is returned if there is none. */
const struct placement *placement_of(int generation);
int newest_generation(void);
/* Makes the numbers the same in all ranks, which may have started MPI in different incarnations. */
void count_generations_from(uint64_t epoch);
/* For a call that begins now, and whose ranks all give the same `key` and `number`. They all get the same answer: the
 * newest generation before whose cut no rank had come to that number under a like key. */
int generation_for_call(uint32_t key, uint64_t number);

#endif
