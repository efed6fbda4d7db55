/* Earlier versions of MPICH, and Intel MPI, lay some types out in external32 otherwise than the standard does. Towline's
 * MPICH follows the standard, so it would misread their data in silence. A program that is built with them is stopped
 * when it converts such a type, unless it has asked for the standard's layout. */
#include "fabric/mpi/collectives.h"
#include "mpich.h"
#include <stdlib.h>
#include <string.h>

enum { MPI_COMBINER_NAMED = 1, MPI_COMBINER_F90_REAL = 15, MPI_COMBINER_F90_INTEGER = 17 };
enum { MPI_COMPLEX = 0x4c00081e, MPI_DOUBLE_COMPLEX = 0x4c001022 };
enum { MPI_LONG_DOUBLE = 0x4c00100c, MPI_REAL16 = 0x4c00102b, MPI_C_LONG_DOUBLE_COMPLEX = 0x4c002042 };

static bool is_disputed(handle type) {
    long integers, addresses, counts, parts;
    int combiner;
    if (type == MPI_COMPLEX || type == MPI_DOUBLE_COMPLEX) return true;
    if (type == MPI_LONG_DOUBLE || type == MPI_REAL16 || type == MPI_C_LONG_DOUBLE_COMPLEX) return origin() == INTEL;
    if (builtin_size(type) || LIBRARY(MPI_Type_get_envelope_c, type, &integers, &addresses, &counts, &parts, &combiner))
        return false;
    if (combiner == MPI_COMBINER_NAMED) return false;
    long *numbers = allocate((integers + addresses + counts + parts) * sizeof(long));
    handle *part = (handle *)(numbers + integers + addresses + counts);
    LIBRARY(MPI_Type_get_contents_c, type, integers, addresses, counts, parts, numbers, numbers + integers,
            numbers + integers + addresses, part);
    bool found = false;
    for (long i = 0; i < parts; i++) {
        found |= is_disputed(part[i]);
        LIBRARY(MPI_Type_get_envelope_c, part[i], &integers, &addresses, &counts, &(long){0}, &combiner);
        if (!IS_PREDEFINED(combiner)) LIBRARY(MPI_Type_free, &part[i]);
    }
    free(numbers);
    return found;
}

/* Data of any type may pass through a file view of bytes. */
static void check(long representation, handle type, bool is_view) {
    if ((origin() != EARLIER && origin() != INTEL) || shim_level() < SINCE_CHECKED_EXTERNAL32) return;
    if (!representation || strcasecmp((char *)representation, "external32")) return;
    if (!strcmp(getenv("TOWLINE_EXTERNAL32") ?: "", "standard")) return;
    if (is_disputed(type) || (is_view && type == MPI_BYTE))
        die("the program converts to or from external32 a complex or 16-byte real type, or uses a file view of bytes. "
            "The MPI that it was built with lays those types out otherwise than the standard, which Towline follows. "
            "If no such data passes between the two, submit with --env TOWLINE_EXTERNAL32=standard. Otherwise use "
            "MPI_COMPLEX8, MPI_COMPLEX16 or plain reals");
}

#define CONVERTS(name, type) REPLACES(name, (check(a, type, false), LIBRARY(MPI_##name, ARGS())))
CONVERTS(Pack_external, d)
CONVERTS(Pack_external_c, d)
CONVERTS(Unpack_external, g)
CONVERTS(Unpack_external_c, g)
REPLACES(File_set_view, (check(e, c, true), WHILE_BLOCKING(LIBRARY(MPI_File_set_view, ARGS()))))
