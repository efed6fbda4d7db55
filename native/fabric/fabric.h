/* What every layer of libtowline-fabric.so uses. The layers, from the top:
 *
 *   mpi/         Wrappers around MPI's calls, for any library.
 *   mpich/       What only MPICH needs: its start-up and its handles. libtowline-openmpi.so has openmpi/ instead.
 *   collectives/ Plans that know the placement, and what carries them out. It knows no MPI library.
 *   libfabric/   The provider through which an MPI library sends and receives.
 *   transport/   Messages, one-sided accesses and the carriers under them. It knows no MPI library. */
#ifndef TOWLINE_FABRIC_H
#define TOWLINE_FABRIC_H
#include "image/syscall.h"
#include "shim.h"
#include <dlfcn.h>
#include <stdbool.h>

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
/* The function that this library's own `name` hides. */
#define NEXT(name) \
    ({ \
        static __typeof__(name) *next; \
        next ? next : (next = dlsym(RTLD_NEXT, #name)); \
    })

/* process.c */

/* A process's id is its rank, or for one that MPI_Comm_spawn started, a number as in protocol/spawned.py. */
enum { FIRST_SPAWNED_ID = 1 << 30, SPAWNED_PER_RANK = 1 << 13 };
/* A rank's own number, or for a spawned process the rank that it descends from. Both are always on one node. */
static inline int rank_of(int id) { return id < FIRST_SPAWNED_ID ? id : (id - FIRST_SPAWNED_ID) / SPAWNED_PER_RANK; }
int own_id(void);
/* In a `before` or `after` step, each MPI program is a world of one, as it is when started without mpiexec. */
bool is_alone(void);
void complain(const char *cause);
_Noreturn void die(const char *cause);
int64_t now_ns(void); /* after a restore, it continues from its value at the cut */

/* The pool and the transport are used only between these two, which do not nest. No cut falls between them. */
void fabric_enter(void);
void fabric_leave(void);
extern void (*after_fabric_leave)(void); /* if set, the next fabric_leave calls it once */
/* The program's signal handlers wait until fabric_leave, or `release_handlers`. */
void hold_handlers_until_leave(void);
void release_handlers(void);
/* Makes fabric_enter also exclude other threads. Call this before a second thread can use MPI. */
void fabric_expect_threads(void);

/* pool.c. Not malloc, whose lock a parked thread may hold. `size` must be the same in both calls. */
void *pool_alloc(size_t size);
void pool_free(void *block, size_t size);
/* Zeros, which take memory only where they are written. */
void *fresh_pages(size_t size);
void pages_free(void *start, size_t size);

#endif
