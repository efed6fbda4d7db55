/* Debian's programs ask for libmpich.so.12, and the wheel calls it libmpi.so.12. This library has the first name,
 * depends on the second, and adds what MPICH 4's Fortran and C++ bindings need and MPICH 5 has dropped. */
#include <stdio.h>
#include <stdlib.h>

#define RENAMED(what) \
    int PMPI_Remove_error_##what(int value); \
    int PMPIX_Delete_error_##what(int value) { return PMPI_Remove_error_##what(value); } \
    int MPIX_Delete_error_##what(int value) { return PMPI_Remove_error_##what(value); }
RENAMED(class)
RENAMED(code)
RENAMED(string)

static void refuse(const char *used, const char *instead) {
    fprintf(stderr, "towline: %s of the old C++ bindings is not supported: call %s instead\n", used, instead);
    _Exit(1);
}

void MPII_Op_set_cxx(void) { refuse("MPI::Op::Init", "MPI_Op_create"); }
void MPII_Errhandler_set_cxx(void) { refuse("Create_errhandler", "MPI_Comm_create_errhandler"); }
