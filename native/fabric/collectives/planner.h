/* What the makers of plans share.
 *
 * Ranks form nested groups, one partition at each level: single ranks, nodes, sites, and all. Data goes up through the
 * levels and comes down again. At each level, some ranks of a group own it. A small vector has one owner, the group's
 * leader, and a large one is sliced among many. At the top the subgroups' owners may swap what they have, so that data
 * crosses between sites only once. */
#ifndef TOWLINE_FABRIC_PLANNER_H
#define TOWLINE_FABRIC_PLANNER_H
#include "plan.h"

#define EACH(rank) for (int rank = 0; rank < p->ranks; rank++)

enum { MAX_LEVELS = 40 };
enum { SLICE_UNIT = 64 }; /* elements: each keeps its place in a vector register, however the vector is sliced */
struct range {
    long low, high;
}; /* of elements */

struct level {
    int *group; /* by rank: the lowest rank of its group */
    struct range *owns; /* by rank */
    bool swaps; /* the subgroups' owners keep their ranges, and nothing comes down */
};

struct planner {
    struct plan plan;
    const struct call *call;
    const struct tuning *tuning;
    int ranks, me;
    const int *node, *site;
    bool spans_nodes, spans_sites;
    long fullest_node; /* the most ranks that any node has */
    long bundled_bytes; /* the largest block that travels in a bundle */
    struct level levels[MAX_LEVELS];
    int top;
    struct spot output; /* in a reduce, only the root has an output buffer, and the others use scratch memory */
    struct temporary *temporaries;
    int *members; /* room for `members_of` */
};

static inline struct spot after(struct spot spot, size_t bytes) { return (struct spot){spot.base, spot.at + bytes}; }
static inline long length_of(struct range range) { return MAX(range.high - range.low, 0); }
static inline size_t bytes_of(const struct planner *p, long elements) { return elements * p->call->extent; }

static inline struct block block_of(const struct planner *p, const struct block *blocks, int rank) {
    return blocks ? blocks[rank] : (struct block){rank * p->call->count, p->call->count};
}
static inline struct spot input_for(const struct planner *p, int rank) {
    return (struct spot){INPUT, block_of(p, p->call->sends, rank).at};
}
static inline struct spot output_of(const struct planner *p, int rank) {
    return (struct spot){OUTPUT, block_of(p, p->call->receives, rank).at};
}
static inline bool bundles_blocks(const struct planner *p) {
    return p->spans_nodes && p->call->count <= p->bundled_bytes;
}

/* plan.c */
/* Allocates zeroed memory, which is freed when the plan is complete. */
void *temporary(struct planner *p, size_t count, size_t each);
struct spot scratch(struct planner *p, size_t bytes);
/* What these three return is valid until the next step is added. */
struct step *add_step(struct planner *p, int verb, int rank, struct spot from, struct spot to, size_t bytes);
struct step *send_to(struct planner *p, int rank, struct spot from, size_t bytes);
struct step *receive_from(struct planner *p, int rank, struct spot to, size_t bytes);
void copy(struct planner *p, struct spot from, struct spot to, size_t bytes);
void wait_for_all(struct planner *p);

/* levels.c */
/* `bytes` is the size of the output. */
void make_levels(struct planner *p, size_t bytes);
void choose_owners(struct planner *p);
/* Writes the ranks of `rank`'s group in order, and returns how many there are. */
int members_of(const struct planner *p, const int *group, int rank, int *members);
int index_in(const int *group, int rank);
int leader_of(const struct planner *p, int level, int rank);
/* What `from` sends to `to` on the way up to a level. On the way down, the same range goes back. */
struct range passes(const struct planner *p, int level, int from, int to);
/* A send on a socket keeps its sender in the kernel for most of the way. So where a rank talks to several nodes of its
 * site, other ranks of its node each take one of them. Returns the rank through which `from` talks to `to`, given that
 * `from` talks to one rank of each `group`. */
int relay_for(struct planner *p, const int *group, int from, int to);
/* The leaders below a level swap whole blocks. `sizes` and `spots` are by leader. */
void swap_blocks(struct planner *p, int level, const size_t *sizes, const struct spot *spots);
/* Brings the output from the owners at the top to the ranks that need it. */
void come_down(struct planner *p);
void plan_broadcast(struct planner *p);

/* reductions.c */
void plan_reduction(struct planner *p);

/* exchanges.c */
void plan_allgather(struct planner *p);
void plan_gather(struct planner *p);
void plan_scatter(struct planner *p);
/* For each rank: the member of `host`'s group that has its index, counting round if that group is smaller. */
int *counterparts(struct planner *p, const int *group, int host);
/* Each block straight to its receiver, unless `is_sent`, which is by rank and may be null. */
void send_blocks(struct planner *p, const bool *is_sent);
void receive_blocks(struct planner *p);

/* alltoall.c */
void plan_alltoall(struct planner *p);

/* varied.c */
void plan_varied(struct planner *p);

#endif
