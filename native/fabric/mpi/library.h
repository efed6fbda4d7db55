/* How the files of this folder wrap and call an MPI library, and what each library's own folder supplies for them.
 * They are compiled once for MPICH and once for Open MPI. No MPI header is needed. */
#ifndef TOWLINE_FABRIC_MPI_LIBRARY_H
#define TOWLINE_FABRIC_MPI_LIBRARY_H
#include "fabric/transport/transport.h"

/* Each defines the type `handle`, the predefined handles, and the places of the common types in `type_index`. */
#ifdef FOR_OPEN_MPI
#include "fabric/openmpi/handles.h"
#else
#include "fabric/mpich/handles.h"
#endif

/* The function that this library's own `name` hides. It is the MPI library's, or a profiler's. */
#define HIDDEN(name) \
    ({ \
        static int (*function_)(); \
        function_ ?: (function_ = hidden_symbol(#name)); \
    })
/* Calls the MPI library's own function, past any wrapper. */
#define LIBRARY(name, ...) HIDDEN(P##name)(__VA_ARGS__)

/* Every argument of a wrapped call fits a word, and passing on more than the caller gave does no harm. */
#define ARGS(T) T a, T b, T c, T d, T e, T f, T g, T h, T i, T j, T k, T l
/* Profilers and the Fortran bindings call PMPI_ directly, so each call is wrapped under both of its names. */
#define BOTH_NAMES(wrap, name, ...) \
    wrap(MPI_##name __VA_OPT__(, ) __VA_ARGS__) wrap(PMPI_##name __VA_OPT__(, ) __VA_ARGS__)

/* Has `expression` take the place of a call. A profiler's MPI_ function must see it first, and then calls PMPI_. */
#define REPLACES(name, expression) \
    EXPORT int PMPI_##name(ARGS(long)) { return expression; } \
    EXPORT int MPI_##name(ARGS(long)) { \
        static int (*target)(ARGS(long)); \
        if (!target) target = profilers_function("MPI_" #name) ?: PMPI_##name; \
        return target(ARGS()); \
    }

#define WHILE_BLOCKING(expression) \
    ({ \
        blocking_call_begins(); \
        int error_ = expression; \
        if (due_to_be_freed) free_what_is_due(); \
        blocking_call_ends(); \
        after_blocking_call(); \
        error_; \
    })
/* A blocking call that is not marked with this costs CPU time while it waits, and nothing else. */
#define BLOCKS(name) BOTH_NAMES(BLOCKS_AS, name)
#define BLOCKS_AS(name) \
    EXPORT int name(ARGS(long)) { return WHILE_BLOCKING(HIDDEN(name)(ARGS())); }

/* calls.c */
/* Ends the process if there is none. */
void *hidden_symbol(const char *name);
/* The function of that name that this library hides, unless it is the MPI library's own. */
void *profilers_function(const char *name);

/* cells.c */
bool info_says(handle info, const char *key, const char *wanted);
/* For the info of MPI_COMM_TYPE_HW_GUIDED. */
bool is_guided_by_node(handle info);
/* All ranks call this after the library's MPI_Comm_split_type. For those that split by node it replaces `part`. */
int regroup_by_cell(handle comm, bool is_by_node, int key, handle info, handle *part);

/* files.c. Set once MPI_Finalize has freed MPI_COMM_SELF, if the program may still open its first file. */
extern bool opens_without_self;

/* communicators.c. In this order, with a barrier on MPI_COMM_WORLD after the first. */
void collectives_start(void);
void collectives_note_world(void);
/* A barrier of all ranks that no call of the program can match. False if this process has none. */
bool collectives_meet_last(bool library_runs);
void collectives_end(bool library_runs);
/* Sets an attribute, so `function` comes after the delete callbacks of all that are set later. It returns 0. */
void call_when_freed(handle comm, int (*function)(void));
/* Communicators that the program has freed, and whose last request has now gone. */
extern struct known *_Atomic due_to_be_freed;
void free_what_is_due(void);
/* How many calls that may free a communicator this thread is in. */
extern __thread int frees_under_way;
#define WHILE_FREEING(expression) \
    ({ \
        frees_under_way++; \
        int result_ = expression; \
        frees_under_way--; \
        result_; \
    })
/* What the library asks the provider to match for a message from `rank` with the tag 0. */
uint64_t matched_word_of(handle comm, int rank);

/* The rest is in each library's own folder, mostly in library.c. */

void after_start(void); /* of MPI_Init, even if that has failed */
void prepare_world(void);
void before_finalize(void);
void after_finalize(void);
/* The hidden function of that name, or one that checks the arguments and then calls it. */
void *with_checks(const char *name, void *function);
void after_blocking_call(void);
void let_library_progress(void);
/* Calls the communicator's error handler. */
void report_error(handle comm, int error);
/* Has the library's progress loop call `advance_requests` while any are under way. Returns an MPI error code. */
int keep_advancing(void);
/* A library shows a communicator's context id only to the provider, in such a word. Some settings hide it. */
bool shows_contexts(void);
uint64_t context_in(uint64_t matched_word);

/* Whether the program's own MPI lets a broadcast's root send less than the others have room for. */
bool accepts_short_broadcasts(void);
bool accepts_short_scatters(void);
/* Whether it reports a collective whose input and output are the same buffer. */
bool rejects_aliases(void);
/* Turns a type and an operation that only the program's own MPI takes into a pair with the same effect. */
void adapt_reduction(long *type, long *op);
/* For a wrapper of any reduction. */
#define REDUCING(expression) (adapt_reduction(&d, &e), expression)

enum { TYPE_INDICES = 256 };
enum { FIRST_OP = 1, SUM_OP = 3, LAST_OP = 12 }; /* the predefined reductions, as `op_index` numbers them */
/* 0 unless the type is predefined and has no holes. */
int builtin_size(handle type);
/* Only for a type that has a `builtin_size`. */
int type_index(handle type);
int op_index(handle op);
/* For a type of `bytes` that has no holes: true only if its parts are in the order of their addresses. */
bool is_in_order(handle type, long bytes);
void pack_elements(const void *from, long count, handle type, void *to, long bytes, handle comm);
void unpack_elements(const void *from, long bytes, void *to, long count, handle type);

/* Such a type may not be freed. Each library has its own numbers for the combiners. */
#define IS_PREDEFINED(combiner) \
    (combiner == MPI_COMBINER_NAMED || (combiner >= MPI_COMBINER_F90_REAL && combiner <= MPI_COMBINER_F90_INTEGER))

#endif
