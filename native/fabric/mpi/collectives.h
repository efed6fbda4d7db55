/* What the wrappers of collectives need: the library's datatypes as plain bytes, and calls that are under way. */
#ifndef TOWLINE_FABRIC_MPI_COLLECTIVES_H
#define TOWLINE_FABRIC_MPI_COLLECTIVES_H
#include "fabric/collectives/run.h"
#include "library.h"

enum { LEFT_TO_LIBRARY = -1 };

/* datatypes.c */

/* A buffer as a call's arguments give it. */
struct data {
    char *start;
    handle type;
    long count; /* of each block, unless it `is_varied` */
    const void *counts, *offsets; /* by rank */
    bool is_varied, has_wide_counts;
};

/* The same as blocks of plain bytes: in the program's memory if its type has no holes, and otherwise in a packed copy.
 */
struct buffer {
    struct data data;
    int blocks;
    long type_bytes, type_extent, block_bytes, total_bytes;
    bool is_dense, is_staged, owns_type;
    char *bytes;
    struct block *varied; /* by rank, once it is staged */
};

/* From malloc, so not between fabric_enter and fabric_leave. */
void *allocate(size_t bytes);
/* False if the arguments are wrong. It allocates nothing. */
bool buffer_describe(struct buffer *buffer, struct data data, int blocks);
/* Sets `bytes`. With `always` they are a copy, even of a type without holes. */
void buffer_stage(struct buffer *buffer, bool always);
/* `at` counts from `bytes`, and is valid once the buffer is staged. */
struct block buffer_block(const struct buffer *buffer, int index);
/* Where the program keeps that block. */
char *buffer_given_block(const struct buffer *buffer, int index);
/* These do nothing unless the bytes are a copy. */
void buffer_pack(struct buffer *buffer, int index, handle comm);
void buffer_pack_all(struct buffer *buffer, handle comm);
void buffer_unpack_all(struct buffer *buffer);
/* Keeps what unpacking needs, since the program may free its type once a call that does not block has returned. */
void buffer_outlive_call(struct buffer *buffer);
void buffer_free(struct buffer *buffer);

/* Null unless both are predefined, and go together. */
fold_function *fold_for(handle type, handle op);

/* communicators.c */

/* Null if all collectives are left to the library, or if `comm` is no communicator. */
struct known *known_of(handle comm);
/* Null if this communicator's collectives are left to the library. */
struct communicator *state_of(struct known *known, bool blocks);
/* Between these two the state lasts, and so does the library's context, even if the program frees the communicator. */
void request_is_made(struct known *known);
void request_is_freed(struct known *known);
/* Whether the library reduces that type with that operation. It raises no error. */
bool library_accepts(handle type, handle op);

/* requests.c */

struct pending {
    struct run run;
    struct buffer in, out;
    struct block *sparse_blocks;
    bool unpacks; /* `out`, at the end */
    bool sizes_differ; /* between this rank's own arguments */
    bool has_spare_room; /* or else each block is only shorter than its room */
    bool may_be_short; /* what comes need not fill its room */
    struct known *known;
    handle comm, *request_out, request;
    int error;
    struct pending *next;
};

enum { ALL_RANKS = -1 };
/* False if the communicator's collectives are left to the library. */
bool pending_begin(struct pending *pending, handle comm, handle *request);
/* A block for each rank, which lasts as long as the call: all of the buffer's, or its one block for that rank alone. */
const struct block *pending_blocks(struct pending *pending, const struct buffer *buffer, int rank);
/* Returns an MPI error code: when the call has ended, or if it has a request, when it has begun. */
int pending_carry_out(struct pending *pending);
/* Instead: for a blocking broadcast whose ranks need not know its length, and for a call that cannot begin. */
int pending_broadcast_any_length(struct pending *pending);
int pending_refuse_sizes(struct pending *pending);
/* For a blocking call. */
void run_to_end(struct run *run, bool library_runs);
extern _Atomic int requests_under_way;
/* Advances the calls that do not block, without waiting. Returns how many have ended. */
int advance_requests(void);
/* For those that a program leaves unfinished at its end. None is advanced afterwards. */
void abandon_requests(void);

#endif
