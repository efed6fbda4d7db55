/* Carries out collective calls with the transport's parcels, so a cut may fall anywhere in one. Call these between
 * fabric_enter and fabric_leave.
 *
 * A communicator's layout is only a hint, but its ranks must agree on it, and after a move they go on with the old one.
 * Each parcel names the newest placement that its sender has heard of in this call. After a call in which all hear from
 * all, or all from the root, they have heard the same, and so they change together at no cost. Any other call takes the
 * newest placement before which no rank can have begun it: see `generation_for_call`. */
#ifndef TOWLINE_FABRIC_RUN_H
#define TOWLINE_FABRIC_RUN_H
#include "fabric/transport/transport.h"
#include "plan.h"

/* Calls that do not block may overlap. What such a call learns takes effect this many calls later, and the later call
 * waits for the earlier one to end. */
enum { MOST_OVERLAPPING = 8, CACHED_PLANS = 64 };

struct communicator {
    struct layout layout;
    int *peers; /* by rank */
    uint32_t context; /* the same on all ranks, and unique among the communicators that two ranks share */
    bool modes_differ; /* a blocking call has shown that the ranks' floating-point modes differ */
    int generation; /* of the placement that `layout` shows */
    int agreed_generation;
    uint32_t calls_begun, calls_planned, unfinished_calls;
    uint64_t silent_calls; /* how many calls in a row have passed no news from one rank to all */
    struct recent_call {
        bool is_running;
        int heard;
    } recent[MOST_OVERLAPPING]; /* by the calls' numbers */
    struct cached_plan *plans[CACHED_PLANS];
};

/* to = from OP to. It is called inside fabric_enter, and may leave and enter again. */
typedef void fold_function(const void *from, void *to, long count, long type, long op);

struct run {
    /* The caller fills in these. What the call points to must last. */
    struct communicator *communicator;
    struct call call;
    const void *input;
    void *output;
    fold_function *fold;
    long type, op; /* the library's handles */
    bool blocks;
    struct block *filled; /* null, or the `receives` of a varied call, which are then cut to what arrives */

    bool too_long, too_short; /* some message did not fit this rank's own arguments */
    size_t missing_bytes; /* of a small broadcast: how many fewer it passes on than this rank has room for */
    int awaited; /* the only peer on another node that the call waits for, or NO_PEER or ANY_PEER */

    uint32_t number;
    struct cached_plan *plan;
    char *scratch;
    struct receipt *receipts; /* by step */
    int next_step, first_awaited;
    int heard_generation;
    uint8_t mode;
    int64_t until_ns; /* it waits for its neighbours */
    bool modes_differ, is_relay;
};

/* Takes over `peers`, which is from the pool. */
struct communicator *communicator_new(int ranks, int me, int *peers, uint32_t context);
void communicator_free(struct communicator *communicator);

void run_begin(struct run *run);
/* Does all that needs no waiting. True once the call has ended. */
bool run_advance(struct run *run);

#endif
