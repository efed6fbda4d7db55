/* What this library knows of MPICH's ABI. No MPI header is needed to build it. */
#ifndef TOWLINE_FABRIC_MPICH_H
#define TOWLINE_FABRIC_MPICH_H
#include "fabric/transport/transport.h"

enum {
    MPI_COMM_WORLD = 0x44000000,
    MPI_COMM_SELF = 0x44000001,
    MPI_COMM_NULL = 0x04000000,
    MPIX_STREAM_NULL = 0x3c000000
};
enum { MPI_ANY_SOURCE = -2, MPI_COMM_TYPE_HW_UNGUIDED = 3, MPI_THREAD_MULTIPLE = 3 };

/* Calls MPICH's own function, past any wrapper of this library. */
#define MPICH(name, ...) \
    ({ \
        static int (*function_)(); \
        if (!function_) function_ = dlsym(RTLD_NEXT, "P" #name); \
        function_(__VA_ARGS__); \
    })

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

/* calls.c */
/* The function of that name that this library hides, unless it is the MPI library's own. */
void *profilers_function(const char *name);

/* pmi.c */
void slab_is_done(void);

/* requests.c. In this order, with a barrier on MPI_COMM_WORLD after the first. */
void collectives_start(void);
void collectives_note_world(void);
void collectives_end(void);

/* idup.c */
void make_idup_nonblocking(void);

#endif
