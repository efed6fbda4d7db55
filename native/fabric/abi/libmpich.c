/* Debian's programs ask for libmpich.so.12, and the wheel calls it libmpi.so.12. This library has the first name,
 * depends on the second, and adds what MPICH 4's Fortran and C++ bindings need and MPICH 5 has dropped. */
#include <stdlib.h>

#define RENAMED(what) \
    int PMPI_Remove_error_##what(int value); \
    int PMPIX_Delete_error_##what(int value) { return PMPI_Remove_error_##what(value); } \
    int MPIX_Delete_error_##what(int value) { return PMPI_Remove_error_##what(value); }
RENAMED(class)
RENAMED(code)
RENAMED(string)

/* mpi_f08 passes these on for the two constants. MPICH 4 set them in MPI_Init. */
extern int *const MPI_UNWEIGHTED, *const MPI_WEIGHTS_EMPTY;
int *MPIR_C_MPI_UNWEIGHTED, *MPIR_C_MPI_WEIGHTS_EMPTY;

__attribute__((constructor)) static void name_weights(void) {
    MPIR_C_MPI_UNWEIGHTED = MPI_UNWEIGHTED;
    MPIR_C_MPI_WEIGHTS_EMPTY = MPI_WEIGHTS_EMPTY;
}

/* MPI::Op::Init. Its function takes the datatype as an object. */
struct cxx_handle {
    void **methods;
    int handle;
};
typedef void cxx_function(void *in, void *in_out, int count, const struct cxx_handle *type);
extern void *datatype_table[] __asm__("_ZTVN3MPI8DatatypeE") __attribute__((weak));
int PMPIX_Op_create_x(void *function, void *destructor, int commutes, void *state, int *op);

static void call_cxx(void *in, void *in_out, long count, int type, cxx_function *function) {
    function(in, in_out, count, &(struct cxx_handle){datatype_table + 2, type});
}

static void keep(void *function) {}

void init_op(struct cxx_handle *op, cxx_function *function,
             _Bool commutes) __asm__("_ZN3MPI2Op4InitEPFvPKvPviRKNS_8DatatypeEEb");
void init_op(struct cxx_handle *op, cxx_function *function, _Bool commutes) {
    PMPIX_Op_create_x(call_cxx, keep, commutes, function, &op->handle);
}

void MPII_Op_set_cxx(void) { abort(); } /* only the function that init_op hides calls it */

void MPII_Errhandler_set_cxx(void) { abort(); } /* for the check at submission. In a rank mpich/errors.c hides it */
