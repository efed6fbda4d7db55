/* Turns the library's datatypes into plain bytes, and its operations into folds. */
#include "collectives.h"
#include <stdlib.h>
#include <string.h>

void *allocate(size_t bytes) {
    void *memory = malloc(bytes ?: 1);
    if (!memory) die("out of memory for a collective call");
    return memory;
}

static long entry_of(const struct data *data, const void *table, int index) {
    return data->has_wide_counts ? ((const long *)table)[index] : ((const int *)table)[index];
}

static bool measure_type(struct buffer *buffer) {
    handle type = buffer->data.type;
    int size = builtin_size(type);
    if (size) {
        buffer->type_bytes = buffer->type_extent = size;
        buffer->is_dense = true;
        return true;
    }
    long lower, true_lower, true_extent;
    if (type == MPI_DATATYPE_NULL || LIBRARY(MPI_Type_size_x, type, &buffer->type_bytes)) return false;
    LIBRARY(MPI_Type_get_extent_x, type, &lower, &buffer->type_extent);
    LIBRARY(MPI_Type_get_true_extent_x, type, &true_lower, &true_extent);
    if (!buffer->type_bytes || true_lower || buffer->type_extent != buffer->type_bytes ||
        true_extent != buffer->type_bytes)
        return true;
    buffer->is_dense = is_in_order(type, buffer->type_bytes);
    return true;
}

bool buffer_describe(struct buffer *buffer, struct data data, int blocks) {
    if (data.is_varied && (!data.counts || !data.offsets)) return false;
    long elements = data.count * blocks;
    for (int i = 0; data.is_varied && i < blocks; i++) {
        if (entry_of(&data, data.counts, i) < 0) return false;
        elements += entry_of(&data, data.counts, i);
    }
    *buffer = (struct buffer){data, blocks, .is_dense = !elements};
    if (!elements) return true; /* the type may then be null */
    if (elements < 0 || data.start == MPI_IN_PLACE || !measure_type(buffer)) return false;
    buffer->block_bytes = data.count * buffer->type_bytes;
    buffer->total_bytes = elements * buffer->type_bytes;
    return data.start || !buffer->is_dense;
}

struct block buffer_block(const struct buffer *buffer, int index) {
    if (buffer->varied) return buffer->varied[index];
    if (buffer->data.is_varied)
        return (struct block){0, entry_of(&buffer->data, buffer->data.counts, index) * buffer->type_bytes};
    return (struct block){index * buffer->block_bytes, buffer->block_bytes};
}

/* For varied blocks, `varied` has a second half that says where the program keeps each. */
void buffer_stage(struct buffer *buffer, bool always) {
    buffer->is_staged = buffer->total_bytes && (always || !buffer->is_dense);
    buffer->bytes = buffer->is_staged ? allocate(buffer->total_bytes) : buffer->data.start;
    if (!buffer->data.is_varied) return;
    struct block *blocks = allocate(2 * buffer->blocks * sizeof *blocks), *given = blocks + buffer->blocks;
    for (long i = 0, packed_at = 0; i < buffer->blocks; i++) {
        given[i] = (struct block){entry_of(&buffer->data, buffer->data.offsets, i) * buffer->type_extent,
                                  buffer_block(buffer, i).bytes};
        blocks[i] = (struct block){buffer->is_staged ? packed_at : given[i].at, given[i].bytes};
        packed_at += given[i].bytes;
    }
    buffer->varied = blocks;
}

char *buffer_given_block(const struct buffer *buffer, int index) {
    const struct data *data = &buffer->data;
    if (buffer->varied) return data->start + buffer->varied[buffer->blocks + index].at;
    long elements = data->is_varied ? entry_of(data, data->offsets, index) : index * data->count;
    return data->start + elements * buffer->type_extent;
}

void buffer_pack(struct buffer *buffer, int index, handle comm) {
    struct block block = buffer_block(buffer, index);
    if (!buffer->is_staged || !block.bytes) return;
    pack_elements(buffer_given_block(buffer, index), block.bytes / buffer->type_bytes, buffer->data.type,
                  buffer->bytes + block.at, block.bytes, comm);
}

void buffer_pack_all(struct buffer *buffer, handle comm) {
    for (int i = 0; buffer->is_staged && i < buffer->blocks; i++) buffer_pack(buffer, i, comm);
}

void buffer_unpack_all(struct buffer *buffer) {
    for (int i = 0; buffer->is_staged && i < buffer->blocks; i++) {
        struct block block = buffer_block(buffer, i);
        long each = buffer->type_bytes, count = block.bytes / each;
        char *from = buffer->bytes + block.at, *to = buffer_given_block(buffer, i);
        if (count) unpack_elements(from, count * each, to, count, buffer->data.type);
        if (block.bytes == count * each) continue;
        char *last = allocate(each); /* a short block has ended inside an element */
        pack_elements(to + count * buffer->type_extent, 1, buffer->data.type, last, each, MPI_COMM_SELF);
        memcpy(last, from + count * each, block.bytes % each);
        unpack_elements(last, each, to + count * buffer->type_extent, 1, buffer->data.type);
        free(last);
    }
}

/* Not MPI_Type_dup, which would call the program's attribute functions. */
void buffer_outlive_call(struct buffer *buffer) {
    if (!buffer->is_staged) return;
    LIBRARY(MPI_Type_contiguous, 1, buffer->data.type, &buffer->data.type);
    LIBRARY(MPI_Type_commit, &buffer->data.type);
    buffer->owns_type = true;
}

void buffer_free(struct buffer *buffer) {
    if (buffer->is_staged) free(buffer->bytes);
    if (buffer->varied) free(buffer->varied);
    if (buffer->owns_type) LIBRARY(MPI_Type_free, &buffer->data.type);
}

/* Folds. The common sums are done here, since a library takes longer to check its arguments than a node takes to add
 * them. */

#define SUM_OF(name, T) \
    __attribute__((optimize("O3"))) static void name(const void *from, void *to, long count, long type, long op) { \
        const T *restrict terms = from; \
        T *restrict sums = to; \
        for (long i = 0; i < count; i++) sums[i] += terms[i]; \
    }
SUM_OF(add_doubles, double)
SUM_OF(add_floats, float)
SUM_OF(add_ints, unsigned)

static void fold_in_library(const void *from, void *to, long count, long type, long op) {
    fabric_leave();
    LIBRARY(MPI_Reduce_local, from, to, (int)count, (handle)type, (handle)op);
    fabric_enter();
}

/* Every rank checks, or only those that fold would fail. A wrong pair is the library's to report, on the call's
 * communicator. */
static bool go_together(handle type, handle op) {
    enum { UNKNOWN, YES, NO };
    static _Atomic char verdicts[TYPE_INDICES][LAST_OP + 1];
    _Atomic char *verdict = &verdicts[type_index(type)][op_index(op)];
    if (*verdict == UNKNOWN) *verdict = library_accepts(type, op) ? YES : NO;
    return *verdict == YES;
}

/* A library may have been built with wider Fortran types, so the size decides. */
static fold_function *sum_of(int index, int size) {
    bool is_real = index == DOUBLE_INDEX || index == DOUBLE_PRECISION_INDEX || index == REAL8_INDEX ||
                   index == FLOAT_INDEX || index == REAL_INDEX || index == REAL4_INDEX;
    if (is_real && size == sizeof(double)) return add_doubles;
    if (is_real && size == sizeof(float)) return add_floats;
    return (index == INT_INDEX || index == INTEGER_INDEX) && size == sizeof(int) ? add_ints : NULL;
}

fold_function *fold_for(handle type, handle op) {
    int size = builtin_size(type), operation = op_index(op);
    if (!size || operation < FIRST_OP || operation > LAST_OP) return NULL;
    fold_function *sum = operation == SUM_OP ? sum_of(type_index(type), size) : NULL;
    return sum ?: go_together(type, op) ? fold_in_library : NULL;
}
