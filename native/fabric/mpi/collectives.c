/* Takes over the library's collectives, whose own algorithms are not told which ranks share a node or a site.
 *
 * Whether a call is left to the library may depend only on what is the same on all of its ranks, or on an error that
 * the library then reports at once. So a type with holes is packed, since other ranks may describe the same data
 * without any. */
#include "collectives.h"
#include <limits.h>
#include <string.h>

enum { LONGEST_BINOMIAL_BYTES = 2048 }; /* as in MPICH, whose sums are kept to the bit */

/* `request` is null in a blocking call. */
#define BEGIN(comm, request) \
    struct pending pending; \
    if (!pending_begin(&pending, comm, request)) return LEFT_TO_LIBRARY; \
    struct call *call = &pending.run.call; \
    const struct layout *layout __attribute__((unused)) = &pending.run.communicator->layout

static bool is_rank(const struct layout *layout, int rank) { return rank >= 0 && rank < layout->ranks; }

/* As in MPICH, the rank takes no part in the call. */
static int refuse_alias(handle comm) {
    enum { MPI_ERR_BUFFER = 1 };
    complain("a collective's input and output are one buffer. Pass MPI_IN_PLACE, or set MPIR_CVAR_COLL_ALIAS_CHECK=0");
    report_error(comm, MPI_ERR_BUFFER);
    return MPI_ERR_BUFFER;
}

static int barrier(handle comm, handle *request) {
    BEGIN(comm, request);
    *call = (struct call){ALLREDUCE, .count = 1};
    return pending_carry_out(&pending);
}

static int broadcast(struct data data, int root, handle comm, handle *request) {
    BEGIN(comm, request);
    if (!is_rank(layout, root) || !buffer_describe(&pending.out, data, 1) || !pending.out.total_bytes)
        return LEFT_TO_LIBRARY;
    *call = (struct call){BROADCAST, root, .extent = 1, .count = pending.out.total_bytes};
    buffer_stage(&pending.out, false);
    pending.may_be_short = accepts_short_broadcasts();
    if (root == layout->me || pending.may_be_short) buffer_pack_all(&pending.out, comm);
    pending.unpacks = root != layout->me;
    pending.run.output = pending.out.bytes;
    call->has_fixed_shape = pending.may_be_short && shim_level() >= SINCE_BROADCASTS_OF_ANY_LENGTH;
    if (call->has_fixed_shape && !request) return pending_broadcast_any_length(&pending);
    call->stays_whole = call->has_fixed_shape; /* a request has only one plan */
    return pending_carry_out(&pending);
}

/* Reductions. A user's operation stays with the library: it may have effects, and placement would choose the rank that
 * calls it. */

static int reduce(enum collective collective, const void *input, struct data output, handle op, int root, handle comm,
                  handle *request) {
    BEGIN(comm, request);
    bool has_output = collective == ALLREDUCE || root == layout->me;
    if (!is_rank(layout, root) || output.count <= 0 || output.count > INT_MAX || pending.run.communicator->modes_differ)
        return LEFT_TO_LIBRARY;
    if (!input || (has_output ? !output.start || output.start == MPI_IN_PLACE : input == MPI_IN_PLACE))
        return LEFT_TO_LIBRARY;
    if (!(pending.run.fold = fold_for(output.type, op))) return LEFT_TO_LIBRARY;
    if (has_output && input == output.start && rejects_aliases()) return refuse_alias(comm);
    *call = (struct call){collective, root, PAIRED, builtin_size(output.type), output.count};
    int power_of_two = 1 << (31 - __builtin_clz(layout->ranks));
    if (collective == REDUCE && (call->count * call->extent <= LONGEST_BINOMIAL_BYTES || call->count < power_of_two))
        call->tree = BINOMIAL;
    pending.run.input = input == MPI_IN_PLACE ? output.start : input;
    pending.run.output = output.start;
    pending.run.type = output.type;
    pending.run.op = op;
    return pending_carry_out(&pending);
}

/* Calls with a block for each rank. */

/* Whether `own` is given as that very block of `all`. */
static bool is_alias(const struct buffer *own, const struct buffer *all, int index) {
    if (!own->data.count || !own->is_dense || own->data.type != all->data.type) return false;
    return own->data.start == buffer_given_block(all, index) && own->block_bytes == buffer_block(all, index).bytes &&
           rejects_aliases();
}

/* A rank whose own arguments disagree still takes part, so that the others end. It goes by the size that it sends, and
 * receives into a copy, which it drops unless the program has room for it. */
static void compare_sizes(struct pending *pending) {
    struct buffer *out = &pending->out;
    if (pending->in.block_bytes == out->block_bytes) return;
    pending->has_spare_room = pending->in.block_bytes && pending->in.block_bytes < out->block_bytes;
    pending->sizes_differ = !pending->has_spare_room;
    out->block_bytes = pending->in.block_bytes;
    out->total_bytes = out->blocks * out->block_bytes;
}

/* Sets the input to this rank's block, which `in` describes unless it is in its place in the output. */
static void stage_own_input(struct pending *pending, bool is_in_place, handle comm) {
    int me = pending->run.communicator->layout.me;
    if (is_in_place) {
        buffer_pack(&pending->out, me, comm);
        pending->run.input = pending->out.bytes + buffer_block(&pending->out, me).at;
    } else {
        buffer_stage(&pending->in, pending->in.data.start == pending->out.data.start);
        buffer_pack_all(&pending->in, comm);
        pending->run.input = pending->in.bytes;
    }
}

static void stage_output(struct pending *pending) {
    buffer_stage(&pending->out, pending->sizes_differ || pending->has_spare_room);
    pending->run.output = pending->out.bytes;
    pending->unpacks = true;
}

static int allgather(struct data in, struct data out, handle comm, handle *request) {
    BEGIN(comm, request);
    bool is_in_place = in.start == MPI_IN_PLACE;
    if (!is_in_place && !buffer_describe(&pending.in, in, 1)) return LEFT_TO_LIBRARY;
    if (!buffer_describe(&pending.out, out, layout->ranks) || !pending.out.total_bytes) return LEFT_TO_LIBRARY;
    if (is_alias(&pending.in, &pending.out, layout->me)) return refuse_alias(comm);
    long spare_bytes = is_in_place ? 0 : buffer_block(&pending.out, layout->me).bytes - pending.in.total_bytes;
    if (spare_bytes < 0 && !out.is_varied) compare_sizes(&pending);
    stage_output(&pending);
    stage_own_input(&pending, is_in_place, comm);
    if (spare_bytes < 0 && out.is_varied) return pending_refuse_sizes(&pending);
    if (spare_bytes > 0) { /* as in the libraries, it goes to its own room first, and all of that is passed on */
        stage_own_input(&pending, true, comm);
        if (pending.in.total_bytes) memmove((void *)pending.run.input, pending.in.bytes, pending.in.total_bytes);
    }
    *call = (struct call){ALLGATHER, .extent = 1, .count = out.counts ? 1 : buffer_block(&pending.out, 0).bytes};
    if (out.counts) call->receives = pending_blocks(&pending, &pending.out, ALL_RANKS);
    return pending_carry_out(&pending);
}

static int alltoall(struct data in, struct data out, handle comm, handle *request) {
    BEGIN(comm, request);
    bool is_in_place = in.start == MPI_IN_PLACE;
    if (!buffer_describe(&pending.in, is_in_place ? out : in, layout->ranks)) return LEFT_TO_LIBRARY;
    if (!buffer_describe(&pending.out, out, layout->ranks) || (!out.counts && !pending.out.total_bytes))
        return LEFT_TO_LIBRARY;
    bool is_same = in.start == out.start && in.type == out.type && in.count == out.count && in.counts == out.counts;
    if (is_same && in.start && pending.out.total_bytes && rejects_aliases()) return refuse_alias(comm);
    if (!out.is_varied) compare_sizes(&pending);
    stage_output(&pending);
    buffer_stage(&pending.in, is_in_place || in.start == out.start);
    buffer_pack_all(&pending.in, comm);
    pending.run.input = pending.in.bytes;
    if (out.counts) {
        *call = (struct call){ALLTOALLV, .extent = 1};
        call->sends = pending_blocks(&pending, &pending.in, ALL_RANKS);
        call->receives = pending_blocks(&pending, &pending.out, ALL_RANKS);
    } else {
        *call = (struct call){ALLTOALL, .extent = 1, .count = buffer_block(&pending.out, 0).bytes};
    }
    return pending_carry_out(&pending);
}

/* Describes a gather or a scatter: `own` is this rank's block, and `all` is the root's buffer. False to leave it to
 * the library. */
static bool describe_rooted(struct pending *pending, struct buffer *own, struct data own_data, struct buffer *all,
                            struct data all_data, int root) {
    const struct layout *layout = &pending->run.communicator->layout;
    bool is_root = root == layout->me, is_in_place = is_root && own_data.start == MPI_IN_PLACE;
    if (!is_rank(layout, root) || (!is_in_place && !buffer_describe(own, own_data, 1))) return false;
    if (is_root && !buffer_describe(all, all_data, layout->ranks)) return false;
    if (is_in_place) own->block_bytes = own->total_bytes = buffer_block(all, root).bytes;
    pending->run.call = (struct call){.root = root, .extent = 1, .count = own->total_bytes};
    if (all_data.is_varied || !own->total_bytes) return all_data.is_varied;
    if (is_root) compare_sizes(pending);
    pending->run.call.count = own->total_bytes;
    return true;
}

static int gather(struct data in, struct data out, int root, handle comm, handle *request) {
    BEGIN(comm, request);
    if (!describe_rooted(&pending, &pending.in, in, &pending.out, out, root)) return LEFT_TO_LIBRARY;
    if (root == layout->me && is_alias(&pending.in, &pending.out, root)) return refuse_alias(comm);
    if (root == layout->me) stage_output(&pending);
    stage_own_input(&pending, in.start == MPI_IN_PLACE, comm);
    call->collective = out.is_varied ? GATHERV : GATHER;
    if (out.is_varied) {
        call->sends = pending_blocks(&pending, &pending.in, root);
        call->receives = pending_blocks(&pending, &pending.out, ALL_RANKS);
    }
    return pending_carry_out(&pending);
}

/* Under Intel MPI a rank's room may be larger than its block. All ranks must make the same plan, so the root first says
 * how long the blocks are. It waits for nobody, so the blocks follow right behind. */
static void learn_block_size(struct pending *pending, int root) {
    long bytes = pending->run.call.count;
    broadcast((struct data){(char *)&bytes, MPI_BYTE, sizeof bytes}, root, pending->comm, NULL);
    if (root == pending->run.communicator->layout.me) return;
    pending->run.call.count = pending->in.block_bytes = bytes;
    compare_sizes(pending);
}

static int scatter(struct data in, struct data out, int root, handle comm, handle *request) {
    BEGIN(comm, request);
    if (!describe_rooted(&pending, &pending.out, out, &pending.in, in, root)) return LEFT_TO_LIBRARY;
    if (root == layout->me) {
        if (is_alias(&pending.out, &pending.in, root)) return refuse_alias(comm);
        buffer_stage(&pending.in, false);
        buffer_pack_all(&pending.in, comm);
        pending.run.input = pending.in.bytes;
    }
    if (!request && !in.is_varied && accepts_short_scatters() && shim_level() >= SINCE_SCATTERS_WITH_ROOM)
        learn_block_size(&pending, root);
    if (out.start == MPI_IN_PLACE)
        pending.run.output = pending.in.bytes + buffer_block(&pending.in, root).at;
    else
        stage_output(&pending);
    call->collective = in.is_varied ? SCATTERV : SCATTER;
    if (in.is_varied) {
        call->sends = pending_blocks(&pending, &pending.in, ALL_RANKS);
        call->receives = pending_blocks(&pending, &pending.out, root);
    }
    return pending_carry_out(&pending);
}

/* The calls themselves. T is the type of their counts, and R is the argument that holds the request, if there is one.
 */

#define PLAIN(T, start, count, type) \
    (struct data) { (void *)(start), type, (T)(count) }
#define VARIED(T, start, counts, offsets, type) \
    (struct data) { \
        (void *)(start), type, 0, (void *)(counts), (void *)(offsets), .is_varied = true, \
                                                                       .has_wide_counts = sizeof(T) > sizeof(int) \
    }

#define UNLESS_LIBRARYS(request, attempt) ((request) && !TAKES_VARIED_REQUESTS ? LEFT_TO_LIBRARY : attempt)

#define BCAST(T, R) broadcast(PLAIN(T, a, b, c), d, e, R(f))
#define ALLREDUCE_CALL(T, R) REDUCING(reduce(ALLREDUCE, (void *)a, PLAIN(T, b, c, d), e, 0, f, R(g)))
#define REDUCE_CALL(T, R) REDUCING(reduce(REDUCE, (void *)a, PLAIN(T, b, c, d), e, f, g, R(h)))
#define ALLGATHER_CALL(T, R) allgather(PLAIN(T, a, b, c), PLAIN(T, d, e, f), g, R(h))
#define ALLGATHERV(T, R) UNLESS_LIBRARYS(R(i), allgather(PLAIN(T, a, b, c), VARIED(T, d, e, f, g), h, R(i)))
#define ALLTOALL_CALL(T, R) alltoall(PLAIN(T, a, b, c), PLAIN(T, d, e, f), g, R(h))
#define ALLTOALLV(T, R) UNLESS_LIBRARYS(R(j), alltoall(VARIED(T, a, b, c, d), VARIED(T, e, f, g, h), i, R(j)))
#define GATHER_CALL(T, R) gather(PLAIN(T, a, b, c), PLAIN(T, d, e, f), g, h, R(i))
#define GATHERV(T, R) UNLESS_LIBRARYS(R(j), gather(PLAIN(T, a, b, c), VARIED(T, d, e, f, g), h, i, R(j)))
#define SCATTER_CALL(T, R) scatter(PLAIN(T, a, b, c), PLAIN(T, d, e, f), g, h, R(i))
#define SCATTERV(T, R) UNLESS_LIBRARYS(R(j), scatter(VARIED(T, a, b, c, d), PLAIN(T, e, f, g), h, i, R(j)))
#define NO_REQUEST(argument) NULL
#define REQUEST(argument) (handle *)argument

#define OR_LIBRARY(name, attempt) \
    ({ \
        int result = attempt; \
        result == LEFT_TO_LIBRARY ? LIBRARY(MPI_##name, ARGS()) : result; \
    })
#define BLOCKING(name, attempt) REPLACES(name, WHILE_BLOCKING(OR_LIBRARY(name, attempt)))
#define IMMEDIATE(name, attempt) REPLACES(name, OR_LIBRARY(name, attempt))
#define ALL_FORMS(name, immediate_name, attempt) \
    BLOCKING(name, attempt(int, NO_REQUEST)) \
    IMMEDIATE(immediate_name, attempt(int, REQUEST)) \
    IF_WIDE_COUNTS(BLOCKING(name##_c, attempt(long, NO_REQUEST))) \
    IF_WIDE_COUNTS(IMMEDIATE(immediate_name##_c, attempt(long, REQUEST)))

BLOCKING(Barrier, barrier(a, NULL))
IMMEDIATE(Ibarrier, barrier(a, (handle *)b))
ALL_FORMS(Bcast, Ibcast, BCAST)
ALL_FORMS(Allreduce, Iallreduce, ALLREDUCE_CALL)
ALL_FORMS(Reduce, Ireduce, REDUCE_CALL)
ALL_FORMS(Allgather, Iallgather, ALLGATHER_CALL)
ALL_FORMS(Allgatherv, Iallgatherv, ALLGATHERV)
ALL_FORMS(Alltoall, Ialltoall, ALLTOALL_CALL)
ALL_FORMS(Alltoallv, Ialltoallv, ALLTOALLV)
ALL_FORMS(Gather, Igather, GATHER_CALL)
ALL_FORMS(Gatherv, Igatherv, GATHERV)
ALL_FORMS(Scatter, Iscatter, SCATTER_CALL)
ALL_FORMS(Scatterv, Iscatterv, SCATTERV)
