/* The file `fabric.placement`: where each rank is in this incarnation, and what the proxy has chosen for collectives
 * and sockets. Shared with pilot/fabric/placement.py. A job below SINCE_OWN_COLLECTIVES has none. */
#ifndef TOWLINE_FABRIC_PLACEMENT_H
#define TOWLINE_FABRIC_PLACEMENT_H
#include "fabric/fabric.h"

/* Thresholds that the proxy has chosen. They are the same on all nodes. */
struct tuning {
    int64_t node_fan, site_fan; /* how many subgroups one leader serves, with small vectors */
    int64_t medium_node_fan; /* the same for a vector... */
    int64_t medium_bytes; /* ...of at least this size */
    int64_t large_node_fan; /* how many subgroups of a node share out a large vector at a time */
    int64_t node_swappers; /* up to so many leaders on one node swap their vectors */
    int64_t slice_bytes; /* the smallest slice of a vector that gets a rank of its own to add it */
    int64_t large_allgather_bytes; /* an allgather with this much output counts as large */
    int64_t bundled_block_bytes; /* blocks up to this size travel between nodes in bundles, */
    int64_t bundle_bytes; /* provided that a block for each rank of a node fits in this size */
    int64_t unbundled_calls; /* read only by the C of level 1 */
    int64_t node_pair_bytes; /* up to this size, all that one node has for another in an alltoall is one message */
    int64_t relayed_bytes; /* up to this size, other ranks of the root's node help it scatter. 0 also turns off relays.c */
    int64_t lent_bytes; /* a parcel of this size in a node is read straight from its sender's memory */
    int64_t light_spin_ns; /* how long a rank with a core of its own polls while the routers have little to do, */
    int64_t light_bytes; /* which is while it has passed them fewer bytes than this in each recent exchange */
    int64_t records_before_socket; /* a pair of ranks asks for a socket after so many through the routers */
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

/* A process keeps each placement that it has had. They are numbered from 0, and null is returned if there is none. */
const struct placement *placement_of(int generation);
int newest_generation(void);
/* Makes the numbers the same in all ranks, which may have started MPI in different incarnations. */
void count_generations_from(uint64_t epoch);
/* Chooses a placement for a collective call without any message. All ranks of the call pass the same `key`, which
 * stands for the communicator, and the same `number`. Each rank counts the highest number that it has passed, and at a
 * restore the proxies give all ranks the highest count of any. A call with a higher number was begun by no rank before
 * that restore, so every rank chooses that restore's placement, or the same newer one. */
int generation_for_call(uint32_t key, uint64_t number);

#endif
