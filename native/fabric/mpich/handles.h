/* What mpi/ needs to know of MPICH's ABI. */
#ifndef TOWLINE_FABRIC_MPICH_HANDLES_H
#define TOWLINE_FABRIC_MPICH_HANDLES_H

#define LIBRARY_NAME "MPICH"
#define LIBRARY_FILE "libmpi.so.12"
#define STARTED_WITHOUT_PROVIDER \
    "the program uses an MPI library other than MPICH: rebuild it with MPICH's compiler wrappers"
#define OTHER_LIBRARY_FILES "libmpi.so.40"
#define STARTED_WITH_OTHER_LIBRARY \
    "code that is built with Open MPI started MPI, but nothing at submission showed that the job uses Open MPI. " \
    "Submit it with --open-mpi DIR, where DIR holds that Open MPI, such as /usr"
/* A user who sets such a variable wants the library's own collectives. */
#define ALGORITHM_VARIABLES "MPIR_CVAR_*_@(ALGORITHM|JSON_FILE|SHORT_MSG_SIZE)=*"
/* For the calls of MPI 4 whose names end in _c. */
#define IF_WIDE_COUNTS(...) __VA_ARGS__
enum { TAKES_VARIED_REQUESTS = true };
/* Whether a communicator's delete callbacks wait until no request uses it. */
enum { CALLBACKS_AWAIT_REQUESTS = true };

typedef int handle;
enum { MPI_COMM_WORLD = 0x44000000, MPI_COMM_SELF = 0x44000001, MPI_COMM_NULL = 0x04000000 };
enum { MPI_DATATYPE_NULL = 0x0c000000, MPI_BYTE = 0x4c00010d, MPI_UINT64_T = 0x4c00083e };
enum { MPI_MAX = 0x58000001, MPI_ERRORS_RETURN = 0x54000001, MPI_ERR_TRUNCATE = 14 };
enum { MPI_INFO_NULL = 0x1c000000, MPI_PROC_NULL = -1, MPI_REPLACE = 0x5800000d, MPI_NO_OP = 0x5800000e };
enum { MPI_LOCK_EXCLUSIVE = 234, MPI_MODE_NOCHECK = 1024 };
enum { MPI_WIN_CREATE_FLAVOR = 0x66000007, MPI_WIN_FLAVOR_SHARED = 4, MPI_WIN_MODEL = 0x66000009, MPI_WIN_UNIFIED = 2 };
/* The last communicator whose attributes MPI_Finalize deletes while MPI still works. */
#define FREED_LAST MPI_COMM_WORLD
#define MPI_IN_PLACE ((void *)-1)
#define MPI_STATUS_IGNORE ((void *)1)

enum { DOUBLE_INDEX = 0x0b, DOUBLE_PRECISION_INDEX = 0x1f, REAL8_INDEX = 0x29 };
enum { FLOAT_INDEX = 0x0a, REAL_INDEX = 0x1c, REAL4_INDEX = 0x27, INT_INDEX = 0x05, INTEGER_INDEX = 0x1b };

#endif
