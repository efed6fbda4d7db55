/* What mpi/library.h asks of each library, for Open MPI. */
#include "fabric/mpi/collectives.h"
#include "openmpi.h"
#include <limits.h>

enum { MPI_COMBINER_NAMED, MPI_COMBINER_DUP, MPI_COMBINER_CONTIGUOUS };
enum { MPI_COMBINER_F90_REAL = 14, MPI_COMBINER_F90_INTEGER = 16 };

void after_start(void) {}

void report_error(handle comm, int error) { LIBRARY(MPI_Comm_call_errhandler, comm, error); }

void after_blocking_call(void) {
    if (!owes_acknowledgements()) return;
    fabric_enter();
    acknowledge_claimed();
    fabric_leave();
}

/* Progress */

static __thread int polls_since_turn;

void let_library_progress(void) { HIDDEN(opal_progress)(); }

static int take_turn(void) {
    polls_since_turn = 0;
    return advance_requests();
}

/* A blocking send only polls the provider, also within the library's own collectives. Neither Towline's nor the
 * library's calls that do not block would advance meanwhile. */
static int turn_if_starved(void) {
    enum { POLLS_PER_TURN = 64 };
    if (++polls_since_turn % POLLS_PER_TURN == 0) let_library_progress();
    return 0;
}

int keep_advancing(void) { return 0; }

void before_finalize(void) {}

void *with_checks(const char *name, void *function) { return function; }

BLOCKS(File_set_view)
BLOCKS(Probe)
BLOCKS(Waitall)

/* The context id is at the top of the word. Where it begins depends on the version, but MPI_COMM_SELF's is always 1. */
static int context_shift;

bool shows_contexts(void) { return true; }

uint64_t context_in(uint64_t matched_word) { return matched_word >> context_shift; }

void prepare_world(void) {
    context_shift = __builtin_ctzll(matched_word_of(MPI_COMM_SELF, 0));
    HIDDEN(opal_progress_register)(take_turn);
    on_poll = turn_if_starved;
}

/* Datatypes and operations */

bool accepts_short_broadcasts(void) { return true; }
bool accepts_short_scatters(void) { return false; }

bool rejects_aliases(void) { return false; }

void adapt_reduction(long *type, long *op) {}

static int combiner_of(handle type) {
    int integers, addresses, types, combiner = -1;
    LIBRARY(MPI_Type_get_envelope, type, &integers, &addresses, &types, &combiner);
    return combiner;
}

int type_index(handle type) { return LIBRARY(MPI_Type_c2f, type); }

int op_index(handle op) { return LIBRARY(MPI_Op_c2f, op); }

/* The answer can be cached by index: a predefined type keeps its index, and derived types reuse only each other's. */
int builtin_size(handle type) {
    enum { UNKNOWN = 0, NOT_BUILTIN = -1 };
    static _Atomic int sizes[TYPE_INDICES];
    int index = type_index(type);
    if (index <= 0 || index >= TYPE_INDICES) return 0;
    if (sizes[index] == UNKNOWN) {
        long size, lower, extent;
        LIBRARY(MPI_Type_size_x, type, &size);
        LIBRARY(MPI_Type_get_extent_x, type, &lower, &extent);
        sizes[index] = combiner_of(type) == MPI_COMBINER_NAMED && size && size == extent ? size : NOT_BUILTIN;
    }
    return MAX(sizes[index], 0);
}

/* Recognises only runs of a predefined type. Data of any other type is packed, which costs a copy. */
bool is_in_order(handle type, long bytes) {
    int combiner = combiner_of(type), count;
    if (combiner != MPI_COMBINER_DUP && combiner != MPI_COMBINER_CONTIGUOUS) return builtin_size(type);
    handle element;
    LIBRARY(MPI_Type_get_contents, type, 1, 0, 1, &count, NULL, &element);
    bool is_ordered = builtin_size(element);
    combiner = combiner_of(element);
    if (!IS_PREDEFINED(combiner)) LIBRARY(MPI_Type_free, &element);
    return is_ordered;
}

/* MPI_Pack stops at 2 GiB. A gather on one rank converts between any two types, and sends nothing. */

struct plain_bytes describe_bytes(long bytes) {
    if (bytes <= INT_MAX) return (struct plain_bytes){bytes, MPI_PACKED};
    enum { PIECE_BYTES = 1 << 30 };
    handle parts[2] = {0, MPI_BYTE}, whole;
    LIBRARY(MPI_Type_contiguous, PIECE_BYTES, MPI_BYTE, &parts[0]);
    int counts[2] = {bytes / PIECE_BYTES, bytes % PIECE_BYTES};
    LIBRARY(MPI_Type_create_struct, 2, counts, (long[]){0, bytes - counts[1]}, parts, &whole);
    LIBRARY(MPI_Type_commit, &whole);
    LIBRARY(MPI_Type_free, &parts[0]);
    return (struct plain_bytes){1, whole};
}

void pack_elements(const void *from, long count, handle type, void *to, long bytes, handle comm) {
    struct plain_bytes plain = describe_bytes(bytes);
    LIBRARY(MPI_Gather, from, (int)count, type, to, plain.count, plain.type, 0, MPI_COMM_SELF);
    if (plain.type != MPI_PACKED) LIBRARY(MPI_Type_free, &plain.type);
}

void unpack_elements(const void *from, long bytes, void *to, long count, handle type) {
    struct plain_bytes plain = describe_bytes(bytes);
    LIBRARY(MPI_Gather, from, plain.count, plain.type, to, (int)count, type, 0, MPI_COMM_SELF);
    if (plain.type != MPI_PACKED) LIBRARY(MPI_Type_free, &plain.type);
}
