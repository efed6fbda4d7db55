/* A plan is one rank's part in one collective call: a list of sends, receives, copies and folds. Making one needs
 * neither MPI nor the transport. Any layout gives a correct plan and the same result, provided that all ranks use the
 * same one. */
#ifndef TOWLINE_FABRIC_PLAN_H
#define TOWLINE_FABRIC_PLAN_H
#include "fabric/transport/placement.h"

/* Where a communicator's ranks are. A node or a site is named by its lowest rank. */
struct layout {
    int ranks, me;
    int *node, *site; /* by rank */
    const struct tuning *tuning;
};

enum collective {
    ALLREDUCE, /* a barrier is one of no bytes */
    REDUCE,
    BROADCAST,
    ALLGATHER,
    ALLTOALL,
    GATHER,
    SCATTER,
    ALLTOALLV,
    GATHERV,
    SCATTERV,
};

/* Only the two ends of each block know its size. */
static inline bool is_varied(enum collective collective) { return collective >= ALLTOALLV; }

/* The order of a reduction's operands. Both trees join neighbours first, and are those of MPICH 5.0. PAIRED first joins
 * ranks 2i and 2i + 1, for as many i as leave a power of two. BINOMIAL counts from the root. */
enum tree { PAIRED, BINOMIAL };

struct block {
    long at, bytes;
};

struct call {
    enum collective collective;
    int root;
    enum tree tree;
    int extent; /* of an element. 1 unless it is a reduction */
    long count; /* of the elements in one rank's block */
    /* By rank, where blocks differ: both if it `is_varied`, and `receives` for an ALLGATHER. Otherwise null. */
    const struct block *sends, *receives;
    bool may_relay; /* see transport/relays.c */
    bool may_go_in_parts; /* a long reduction */
    bool has_fixed_shape; /* a small broadcast then passes between the same ranks, whatever its length */
    bool stays_whole; /* a broadcast then counts as small, whatever its length */
};

/* From this size on a broadcast is sliced. */
static inline long large_broadcast_bytes(const struct tuning *tuning) { return 2 * tuning->slice_bytes; }

enum base { INPUT, OUTPUT, SCRATCH, BASES };
struct spot {
    enum base base;
    size_t at;
};

/* An operand has a floating-point mode, one byte of the scratch memory. Each fold runs in the lower of its operands'
 * modes, which its result then has. So it does not matter which rank folds, even if the ranks' own modes differ. */
enum { OWN_MODE_AT = 0, NO_MODE = -1 };

/* WAIT is for all that has begun. FOLD: to = from OP to. MEET gives `rank` a moment to reach the stage in `ordinal`. */
enum { HAS_ENTERED = 1, HAS_HANDED_OVER };
struct step {
    enum { SEND, RECEIVE, WAIT, COPY, FOLD, MEET } verb;
    int rank, relay; /* a SEND with no relay names its sender */
    int ordinal; /* how many messages the two have had before in this call, in this direction */
    struct spot from, to;
    size_t bytes;
    long from_mode_at,
        to_mode_at; /* a SEND carries the mode at `from_mode_at`, and a RECEIVE stores it at `to_mode_at` */
};

struct plan {
    struct step *steps;
    int count, room;
    size_t scratch_bytes;
    bool is_large; /* no message can come before its room is free, so all receives may be posted at the start */
    bool spares_receiver; /* senders lend nothing, since one receiver of many blocks copies faster out of rings */
    bool is_relay; /* it then waits for no rank that it would not wait for anyway */
};

/* These two use the pool, so call them inside fabric_enter. */
struct plan plan_for(const struct layout *layout, const struct call *call);
void plan_free(struct plan *plan);

#endif
