/* What Intel MPI's Fortran library takes from Intel's libmpi.so.12, and MPICH lacks. A program keeps Intel's
 * libmpifort.so.12, which alone knows the module symbols and array descriptors of Intel's compilers. */
#include <dlfcn.h>
#include <stdbool.h>
#include <stdlib.h>

enum { MPI_ERR_NO_MEM = 34, MPI_ERR_UNSUPPORTED_OPERATION = 44 };

/* The common blocks of mpif.h. A program's own take the place of these. */
int mpipriv1_[7], mpipriv2_[6], mpifcmb5_, mpifcmb9_, mpifcmba_;
char mpiprivc_[2];

void *MPIR_F_MPI_BOTTOM = &mpipriv1_[0];
void *MPIR_F_MPI_IN_PLACE = &mpipriv1_[1];
void *MPI_F_ERRCODES_IGNORE = &mpipriv2_[5];
void *MPI_F_ARGVS_NULL = &mpiprivc_[0];
void *MPIR_F_MPI_UNWEIGHTED = &mpifcmb5_;
void *MPIR_F_MPI_WEIGHTS_EMPTY = &mpifcmb9_;
void *MPIR_F_MPI_BUFFER_AUTOMATIC = &mpifcmba_;
const int MPII_F_TRUE = 1, MPII_F_FALSE = 0;

extern void *MPI_F_STATUS_IGNORE, *MPI_F_STATUSES_IGNORE;

__attribute__((constructor)) static void name_statuses(void) {
    MPI_F_STATUS_IGNORE = &mpipriv1_[2];
    MPI_F_STATUSES_IGNORE = &mpipriv2_[0];
}

/* Another program of the job may use MPICH's own Fortran library, whose function this must not hide. */
void mpirinitf_(void) {
    void (*theirs)(void) = dlsym(RTLD_NEXT, "mpirinitf_");
    if (theirs) theirs();
}

int MPII_Comm_get_attr(int comm, int key, void *value, int *found, int kind);

int MPII_Comm_get_attr_fort(int comm, int key, void *value, int *found, int kind) {
    return MPII_Comm_get_attr(comm, key, value, found, kind);
}

/* ifx passes a reduction of mpi_f08 its two buffers by reference. The library says so right after it has made one. */
struct reduction {
    void (*function)(void *in, void *in_out, int *count, int *type);
    bool by_reference;
};

static __thread struct reduction *newest;

int PMPIX_Op_create_x(void *function, void *destructor, int commutes, void *state, int *op);

static void reduce(void *in, void *in_out, long count, int type, struct reduction *how) {
    how->function(how->by_reference ? &in : in, how->by_reference ? &in_out : in_out, &(int){count}, &type);
}

int PMPI_Op_create(void *function, int commutes, int *op) {
    if (!(newest = malloc(sizeof *newest))) return MPI_ERR_NO_MEM;
    *newest = (struct reduction){function};
    return PMPIX_Op_create_x(reduce, free, commutes, newest, op);
}

void MPII_Op_set_f08(int op) { newest->by_reference = true; }

/* The library needs these in order to load, whether or not the program uses them. */
#define LACKS(name) \
    int MPIX_##name(void) { return MPI_ERR_UNSUPPORTED_OPERATION; }
LACKS(Get_notify)
LACKS(Get_notify_c)
LACKS(Put_notify)
LACKS(Put_notify_c)
LACKS(Win_create_notify)
LACKS(Win_free_notify)
LACKS(Win_get_notify)
LACKS(Win_get_notify_request)
LACKS(Win_set_notify)

void *impi_malloc(size_t size) { return malloc(size); }
void *impi_realloc(void *block, size_t size) { return realloc(block, size); }
void impi_free(void *block) { free(block); }
