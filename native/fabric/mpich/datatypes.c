/* Turns MPICH's datatypes into plain bytes, and its operations into folds. */
#include "collectives.h"
#include <stdlib.h>
#include <string.h>

enum { MPI_DATATYPE_NULL = 0x0c000000, MPI_SUM = 0x58000003, MPI_MAX = 0x58000001, MPI_MAXLOC = 0x5800000c };
enum { MPI_DOUBLE = 0x4c00080b, MPI_DOUBLE_PRECISION = 0x4c00081f, MPI_REAL8 = 0x4c000829 };
enum {
    MPI_FLOAT = 0x4c00040a,
    MPI_REAL = 0x4c00041c,
    MPI_REAL4 = 0x4c000427,
    MPI_INT = 0x4c000405,
    MPI_INTEGER = 0x4c00041b
};

void *allocate(size_t bytes) {
    void *memory = malloc(bytes ?: 1);
    if (!memory) die("out of memory for a collective call");
    return memory;
}

static long entry_of(const struct data *data, const void *table, int index) {
    return data->has_wide_counts ? ((const long *)table)[index] : ((const int *)table)[index];
}

static bool measure_type(struct buffer *buffer) {
    int type = buffer->data.type;
    if (is_builtin_type(type)) {
        buffer->type_bytes = buffer->type_extent = builtin_size(type);
        buffer->is_dense = true;
        return true;
    }
    long lower, true_lower, true_extent, pieces, covered;
    if (type == MPI_DATATYPE_NULL || MPICH(MPI_Type_size_x, type, &buffer->type_bytes)) return false;
    MPICH(MPI_Type_get_extent_x, type, &lower, &buffer->type_extent);
    MPICH(MPI_Type_get_true_extent_x, type, &true_lower, &true_extent);
    if (!buffer->type_bytes || true_lower || buffer->type_extent != buffer->type_bytes ||
        true_extent != buffer->type_bytes)
        return true;
    /* One without holes may still be out of order. */
    buffer->is_dense = !MPICH(MPIX_Type_iov_len, type, buffer->type_bytes, &pieces, &covered) && pieces == 1;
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
    if (elements < 0 || data.start == (char *)-1 || !measure_type(buffer)) return false;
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

static char *given_block(const struct buffer *buffer, int index) {
    return buffer->data.start + (buffer->varied ? buffer->varied[buffer->blocks + index].at
                                                : index * buffer->data.count * buffer->type_extent);
}

void buffer_pack(struct buffer *buffer, int index, int comm) {
    struct block block = buffer_block(buffer, index);
    if (!buffer->is_staged || !block.bytes) return;
    MPICH(MPI_Pack_c, given_block(buffer, index), block.bytes / buffer->type_bytes, buffer->data.type,
          buffer->bytes + block.at, block.bytes, &(long){0}, comm);
}

void buffer_pack_all(struct buffer *buffer, int comm) {
    for (int i = 0; buffer->is_staged && i < buffer->blocks; i++) buffer_pack(buffer, i, comm);
}

void buffer_unpack_all(struct buffer *buffer) {
    for (int i = 0; buffer->is_staged && i < buffer->blocks; i++) {
        struct block block = buffer_block(buffer, i);
        if (!block.bytes) continue;
        MPICH(MPI_Unpack_c, buffer->bytes + block.at, block.bytes, &(long){0}, given_block(buffer, i),
              block.bytes / buffer->type_bytes, buffer->data.type, MPI_COMM_SELF);
    }
}

/* Not MPI_Type_dup, which would call the program's attribute functions. */
void buffer_outlive_call(struct buffer *buffer) {
    if (!buffer->is_staged) return;
    MPICH(MPI_Type_contiguous, 1, buffer->data.type, &buffer->data.type);
    MPICH(MPI_Type_commit, &buffer->data.type);
    buffer->owns_type = true;
}

void buffer_free(struct buffer *buffer) {
    if (buffer->is_staged) free(buffer->bytes);
    if (buffer->varied) free(buffer->varied);
    if (buffer->owns_type) MPICH(MPI_Type_free, &buffer->data.type);
}

/* Folds. The common sums are done here, since MPICH takes longer to check its arguments than a node takes to add them.
 */

#define SUM_OF(name, T) \
    __attribute__((optimize("O3"))) static void name(const void *from, void *to, long count, int type, int op) { \
        const T *restrict terms = from; \
        T *restrict sums = to; \
        for (long i = 0; i < count; i++) sums[i] += terms[i]; \
    }
SUM_OF(add_doubles, double)
SUM_OF(add_floats, float)
SUM_OF(add_ints, unsigned)

static void fold_in_mpich(const void *from, void *to, long count, int type, int op) {
    fabric_leave();
    MPICH(MPI_Reduce_local, from, to, (int)count, type, op);
    fabric_enter();
}

/* Every rank checks, or only those that fold would fail. A wrong pair is MPICH's to report, on the call's communicator.
 */
static bool go_together(int type, int op) {
    enum { UNKNOWN, YES, NO };
    static _Atomic char verdicts[256][MPI_MAXLOC - MPI_MAX + 1];
    _Atomic char *verdict = &verdicts[type & 0xff][op - MPI_MAX];
    if (*verdict == UNKNOWN) *verdict = mpich_accepts(type, op) ? YES : NO;
    return *verdict == YES;
}

fold_function *fold_for(int type, int op) {
    if (op == MPI_SUM && (type == MPI_DOUBLE || type == MPI_DOUBLE_PRECISION || type == MPI_REAL8)) return add_doubles;
    if (op == MPI_SUM && (type == MPI_FLOAT || type == MPI_REAL || type == MPI_REAL4)) return add_floats;
    if (op == MPI_SUM && (type == MPI_INT || type == MPI_INTEGER)) return add_ints;
    if (!is_builtin_type(type) || !builtin_size(type) || op < MPI_MAX || op > MPI_MAXLOC) return NULL;
    return go_together(type, op) ? fold_in_mpich : NULL;
}
