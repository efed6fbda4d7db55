/* What only MPICH needs. */
#ifndef TOWLINE_FABRIC_MPICH_H
#define TOWLINE_FABRIC_MPICH_H
#include "fabric/mpi/library.h"

enum { MPIX_STREAM_NULL = 0x3c000000, MPI_ANY_SOURCE = -2, MPI_COMM_TYPE_HW_UNGUIDED = 3 };
enum { MPI_GRAPH = 1, MPI_CART, MPI_DIST_GRAPH };

/* pmi.c */
void slab_is_done(void);

/* earlier.c. The MPI that the program was built with, as programs/mpi.py found it at submission. */
enum origin { UNKNOWN, SAME, EARLIER, INTEL };
enum origin origin(void);
int current_split_type(int type);

/* neighbours.c */
int count_sources(handle comm);

/* dynamic.c */
extern __thread bool spawn_is_too_long;

/* idup.c */
void make_idup_nonblocking(void);
void poll_if_mpich_spins(void *caller);

#endif
