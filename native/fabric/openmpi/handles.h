/* What mpi/ needs to know of Open MPI's ABI, which is the same in versions 3 to 5. */
#ifndef TOWLINE_FABRIC_OPENMPI_HANDLES_H
#define TOWLINE_FABRIC_OPENMPI_HANDLES_H

#define LIBRARY_NAME "Open MPI"
#define LIBRARY_FILE "libmpi.so.40"
#define STARTED_WITHOUT_PROVIDER "this Open MPI has started without Towline's provider. Submit the job with --open-mpi"
#define OTHER_LIBRARY_FILES "libmpi?(ch).so.12"
#define STARTED_WITH_OTHER_LIBRARY \
    "code that is built with MPICH started MPI, but at submission the job seemed to use Open MPI. Give the path of " \
    "a program that is built with MPICH in full in the job's command or script, and leave out --open-mpi"
/* A user who sets such a variable wants the library's own collectives. */
#define ALGORITHM_VARIABLES "OMPI_MCA_coll_tuned_*=*"
#define IF_WIDE_COUNTS(...)
/* Version 5's Fortran library writes into the request of an MPI_Igatherv or the like, as if Open MPI had made that
 * request. So those four calls stay with Open MPI. They only move data, so their results are the same. */
enum { TAKES_VARIED_REQUESTS = false };
/* Whether a communicator's delete callbacks wait until no request uses it. */
enum { CALLBACKS_AWAIT_REQUESTS = false };

/* A handle is an object's address. The program may hold its own copy of a predefined object, which the library then
 * uses too, so the program is searched first. */
typedef long handle;
#define PREDEFINED(name) \
    ({ \
        static void *object_; \
        (handle)(object_ ?: (object_ = dlsym(RTLD_DEFAULT, #name) ?: hidden_symbol(#name))); \
    })
#define MPI_COMM_WORLD PREDEFINED(ompi_mpi_comm_world)
#define MPI_COMM_SELF PREDEFINED(ompi_mpi_comm_self)
#define MPI_COMM_NULL PREDEFINED(ompi_mpi_comm_null)
#define MPI_DATATYPE_NULL PREDEFINED(ompi_mpi_datatype_null)
#define MPI_BYTE PREDEFINED(ompi_mpi_byte)
#define MPI_PACKED PREDEFINED(ompi_mpi_packed)
#define MPI_UINT64_T PREDEFINED(ompi_mpi_uint64_t)
#define MPI_MAX PREDEFINED(ompi_mpi_op_max)
#define MPI_ERRORS_RETURN PREDEFINED(ompi_mpi_errors_return)
#define MPI_INFO_NULL PREDEFINED(ompi_mpi_info_null)
#define MPI_REPLACE PREDEFINED(ompi_mpi_op_replace)
#define MPI_NO_OP PREDEFINED(ompi_mpi_op_no_op)
enum { MPI_PROC_NULL = -2, MPI_LOCK_EXCLUSIVE = 1, MPI_MODE_NOCHECK = 1 };
enum { MPI_WIN_CREATE_FLAVOR = 10, MPI_WIN_FLAVOR_SHARED = 4, MPI_WIN_MODEL = 11, MPI_WIN_UNIFIED = 0 };
/* The last communicator whose attributes MPI_Finalize deletes while MPI still works. */
#define FREED_LAST MPI_COMM_SELF
#define MPI_IN_PLACE ((void *)1)
#define MPI_STATUS_IGNORE NULL
enum { MPI_ERR_TRUNCATE = 15 };

/* The common types' handles in Fortran. */
enum { DOUBLE_INDEX = 46, DOUBLE_PRECISION_INDEX = 17, REAL8_INDEX = 15 };
enum { FLOAT_INDEX = 45, REAL_INDEX = 13, REAL4_INDEX = 14, INT_INDEX = 39, INTEGER_INDEX = 7 };

#endif
