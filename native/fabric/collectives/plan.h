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
    bool avoids_bundles; /* as in an ALLTOALLV when bundles have lately saved no rank a message */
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

/* A bundle is a row of blocks, each after a label. A label with no bytes ends it. */
struct label {
    int32_t sender, receiver;
    uint32_t bytes;
};

/* `count` bundles in memory, each `room` bytes after the last. */
struct bundles {
    int count;
    size_t room;
};

/* WAIT is for all that has begun. FOLD: to = from OP to. PACK copies a block for `rank`, and puts a label before it.
 * OPEN delivers this rank's blocks from `bundles`. A SEND that has `bundles` first collects the blocks for `rank`. */
struct step {
    enum { SEND, RECEIVE, WAIT, COPY, FOLD, PACK, OPEN } verb;
    int rank;
    int ordinal; /* how many messages the two have had before in this call, in this direction */
    struct spot from, to;
    size_t bytes;
    long from_mode_at,
        to_mode_at; /* a SEND carries the mode at `from_mode_at`, and a RECEIVE stores it at `to_mode_at` */
    struct bundles bundles; /* at `from` */
};

struct plan {
    struct step *steps;
    int count, room;
    size_t scratch_bytes;
    bool is_large; /* no message can come before its room is free, so all receives may be posted at the start */
    bool spares_receiver; /* senders lend nothing, since one receiver of many blocks copies faster out of rings */
    bool has_bundles, bundles_pay; /* bundles pay if they save this rank some messages between nodes */
};

/* These two use the pool, so call them inside fabric_enter. */
struct plan plan_for(const struct layout *layout, const struct call *call);
void plan_free(struct plan *plan);

/* bundles.c. A damaged bundle cannot make these read or write outside the room that they are given. */
struct bundle_reader {
    const char *bundle;
    int count;
    size_t room, at;
};

void bundle_pack(char *at, struct label label, const char *block);
/* The next block for `receiver`, or null. */
const char *bundle_next(struct bundle_reader *reader, int receiver, struct label *label);
/* Makes a bundle of all the blocks for `receiver`, and returns its size. */
size_t bundle_select(struct bundle_reader reader, int receiver, char *to, size_t room);

#endif
