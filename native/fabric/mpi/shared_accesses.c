/* The puts, gets and accumulates of shared windows. */
#include "bounds.h"
#include "shared_windows.h"
#include <limits.h>
#include <stdlib.h>
#include <string.h>

static struct buffer described(struct data data) {
    struct buffer buffer;
    if (!buffer_describe(&buffer, data, 1)) die("a one-sided call has a wrong buffer, count or type");
    return buffer;
}

/* The receiving side may have room for more. */
static void convert(struct data from, struct data to) {
    struct buffer source = described(from), sink = described(to);
    if (source.total_bytes > sink.total_bytes) die("a one-sided call has more data than its receiving side holds");
    buffer_stage(&source, false);
    buffer_pack_all(&source, MPI_COMM_SELF);
    if (sink.is_dense) {
        memmove(to.start, source.bytes, source.total_bytes);
    } else {
        sink.is_staged = true;
        sink.bytes = source.bytes;
        sink.block_bytes = source.total_bytes;
        buffer_unpack_all(&sink);
    }
    buffer_free(&source);
}

/* Most accesses are short rows of one predefined type. For those `plain_bytes` is their size, and otherwise 0. */
static void copy(struct data from, struct data to, long plain_bytes) {
    if (plain_bytes)
        memmove(to.start, from.start, plain_bytes);
    else
        convert(from, to);
}

struct envelope {
    long integers, addresses, counts, types;
};

static struct envelope envelope_of(handle type) {
    int combiner;
#ifdef FOR_OPEN_MPI
    int integers, addresses, types;
    LIBRARY(MPI_Type_get_envelope, type, &integers, &addresses, &types, &combiner);
    return (struct envelope){integers, addresses, 0, types};
#else
    struct envelope has;
    LIBRARY(MPI_Type_get_envelope_c, type, &has.integers, &has.addresses, &has.counts, &has.types, &combiner);
    return has;
#endif
}

/* The type of an accumulate is made of one predefined type. */
static handle element_of(handle type) {
    struct envelope has = builtin_size(type) ? (struct envelope){0} : envelope_of(type);
    if (!has.types) return type;
    long *addresses = allocate((has.addresses + has.counts + has.types + has.integers) * sizeof(long));
    long *counts = addresses + has.addresses;
    handle *types = (handle *)(counts + has.counts);
    int *integers = (int *)(types + has.types);
#ifdef FOR_OPEN_MPI
    LIBRARY(MPI_Type_get_contents, type, has.integers, has.addresses, has.types, integers, addresses, types);
#else
    LIBRARY(MPI_Type_get_contents_c, type, has.integers, has.addresses, has.counts, has.types, integers, addresses,
            counts, types);
#endif
    handle element = element_of(types[0]);
    for (long i = 0; i < has.types; i++)
        if (envelope_of(types[i]).types) LIBRARY(MPI_Type_free, &types[i]);
    free(addresses);
    return element;
}

static struct data copy_as_row(struct data data, const struct buffer *element) {
    long count = described(data).total_bytes / element->type_bytes;
    struct data row = {allocate(count * element->type_extent), element->data.type, count};
    convert(data, row);
    return row;
}

/* The same data as a row of that predefined type. It is a copy unless the data is such a row already. */
static struct data as_row(struct data data, const struct buffer *element) {
    return data.type == element->data.type ? data : copy_as_row(data, element);
}

static int reduce(const char *terms, char *sums, long count, long type, long extent, long op) {
    adapt_reduction(&type, &op);
    int error = 0;
    for (long done = 0; !error && done < count; done += INT_MAX)
        error = LIBRARY(MPI_Reduce_local, terms + done * extent, sums + done * extent, (int)MIN(count - done, INT_MAX),
                        (handle)type, (handle)op);
    return error;
}

static int combine(struct data origin, struct data target, handle op) {
    if (!described(target).total_bytes) return 0;
    struct buffer element = described((struct data){"", element_of(target.type), 1});
    struct data terms = as_row(origin, &element), sums = as_row(target, &element);
    if (terms.count > sums.count) die("a one-sided call has more data than its receiving side holds");
    int error = reduce(terms.start, sums.start, terms.count, sums.type, element.type_extent, op);
    if (sums.start != target.start) {
        convert(sums, target);
        free(sums.start);
    }
    if (terms.start != origin.start) free(terms.start);
    return error;
}

/* The type need not be one that `builtin_size` knows. */
static bool equals_target(const void *compared, struct data target, long plain_bytes) {
    long bytes = plain_bytes ?: described(target).total_bytes;
    if (!bytes) die("MPI_Compare_and_swap has a type without a size");
    return !memcmp(compared, target.start, bytes);
}

static int accumulate_from(struct data origin, const struct access *access, long plain_bytes) {
    struct data target = access->target;
    bool is_wanted = !access->compared || equals_target(access->compared, target, plain_bytes);
    if (access->result.type) copy(target, access->result, plain_bytes);
    if (access->op == MPI_NO_OP || !is_wanted) return 0;
    if (access->op == MPI_REPLACE) {
        copy(origin, target, plain_bytes);
        return 0;
    }
    if (!plain_bytes) return combine(origin, target, access->op);
    return reduce(origin.start, target.start, target.count, target.type, plain_bytes / target.count, access->op);
}

/* Callers pass one variable as both the operand and the result, so such an operand is copied first. */
static int accumulate(const struct access *access, long plain_bytes) {
    struct data origin = access->origin;
    char kept[32];
    if (!origin.type || origin.start != access->result.start || access->op == MPI_NO_OP)
        return accumulate_from(origin, access, plain_bytes);
    if (plain_bytes && plain_bytes <= (long)sizeof kept) {
        origin.start = memcpy(kept, origin.start, plain_bytes);
        return accumulate_from(origin, access, plain_bytes);
    }
    if (!described(origin).total_bytes) return accumulate_from(origin, access, plain_bytes);
    struct buffer element = described((struct data){"", element_of(origin.type), 1});
    origin = copy_as_row(origin, &element);
    int error = accumulate_from(origin, access, plain_bytes);
    free(origin.start);
    return error;
}

static bool is_absent_or_like(const struct data *side, const struct data *target) {
    return !side->type || (side->type == target->type && side->count == target->count);
}

static int carry_out(struct shared_window *shared, struct access *access) {
    if (access->rank < 0 || access->rank >= shared->ranks)
        die("a one-sided call names a rank that its window does not have");
    const struct shared_part *part = &shared->parts[access->rank];
    struct data *target = &access->target;
    bool is_plain = is_absent_or_like(&access->origin, target) && is_absent_or_like(&access->result, target);
    long plain_bytes = is_plain && target->count > 0 ? target->count * builtin_size(target->type) : 0;
    __int128 offset = (__int128)access->place * part->unit_bytes;
    if (!plain_bytes || offset < 0 || offset + plain_bytes > part->bytes)
        check_within((struct part){part->bytes, part->unit_bytes}, access->rank, access->place, target->count,
                     target->type, BOTH_ENDS);
    target->start = part->start + offset;
    if (!access->op) {
        if (access->origin.type)
            copy(access->origin, *target, plain_bytes);
        else
            copy(*target, access->result, plain_bytes);
        return 0;
    }
    _Atomic bool *is_busy = &shared->targets[access->rank].is_being_combined;
    for (unsigned turns = 0; *is_busy || atomic_exchange(is_busy, true);) shared_wait(&turns);
    int error = accumulate(access, plain_bytes);
    atomic_store_explicit(is_busy, false, memory_order_release);
    return error;
}

int shared_access(struct shared_window *shared, struct access *access) {
    int error = access->rank == MPI_PROC_NULL ? 0 : carry_out(shared, access);
    if (error || !access->request) return error;
    /* which gives a request that is complete */
    return LIBRARY(MPI_Isend, NULL, 0, MPI_BYTE, MPI_PROC_NULL, 0, MPI_COMM_SELF, access->request);
}
