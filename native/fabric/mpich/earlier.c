/* What earlier versions of MPICH, and Intel MPI, do otherwise than the MPICH on which their programs now run. */
#include "fabric/mpi/collectives.h"
#include "mpich.h"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum origin origin(void) {
    static _Atomic int known = -1;
    if (known >= 0) return known;
    const char *name = getenv("TOWLINE_BUILT_WITH") ?: "";
    if (!strcmp(name, "intel")) return known = INTEL;
    return known = !strcmp(name, "same") ? SAME : !strcmp(name, "earlier") ? EARLIER : UNKNOWN;
}

static const char *own_standard(void) { return getenv("TOWLINE_MPI_VERSION") ?: ""; }

/* MPIX_COMM_TYPE_NEIGHBORHOOD has been renumbered whenever the standard added a type. */
int current_split_type(int type) {
    enum { NEIGHBORHOOD = 5 };
    int own_number = !strcmp(own_standard(), "3.1") ? 2 : !strcmp(own_standard(), "4.0") ? 4 : NEIGHBORHOOD;
    return origin() == EARLIER && type == own_number ? NEIGHBORHOOD : type;
}

/* Programs compare it with that of their mpi.h. */
static int own_version(int *version, int *subversion) {
    int error = LIBRARY(MPI_Get_version, version, subversion);
    if (!error) sscanf(own_standard(), "%d.%d", version, subversion);
    return error;
}

REPLACES(Get_version, own_version((int *)a, (int *)b))

bool accepts_short_broadcasts(void) { return origin() == INTEL; }
bool accepts_short_scatters(void) { return origin() == INTEL; }

/* Intel MPI has settings that allow them, too. */
bool rejects_aliases(void) {
    return (origin() == SAME || origin() == EARLIER) && !getenv("MPIR_CVAR_COLL_ALIAS_CHECK");
}

/* With no dimension left, they make one communicator for the first rank, and none for the others. */
static int part_of_grid(handle grid, const int *keeps, handle *part) {
    int topology = 0, dimensions = 0;
    if ((origin() == EARLIER || origin() == INTEL) && grid != MPI_COMM_NULL) LIBRARY(MPI_Topo_test, grid, &topology);
    if (topology == MPI_CART) LIBRARY(MPI_Cartdim_get, grid, &dimensions);
    bool keeps_any = topology != MPI_CART;
    for (int i = 0; i < dimensions; i++) keeps_any |= !keeps || keeps[i];
    if (keeps_any) return LIBRARY(MPI_Cart_sub, grid, keeps, part);
    return LIBRARY(MPI_Cart_create, grid, 0, &dimensions, &dimensions, false, part);
}

REPLACES(Cart_sub, WHILE_BLOCKING(part_of_grid(a, (int *)b, (handle *)c)))

/* Intel's MPI_BSEND_OVERHEAD is 88 bytes, and MPICH's 96. So MPICH gets a larger buffer in the place of the program's. */

struct stand_in {
    long given, given_bytes;
    char bytes[];
};

static bool has_stand_in(long buffer) { return origin() == INTEL && buffer && buffer != -2; /* MPI_BUFFER_AUTOMATIC */ }

static void enlarge(long *buffer, long *bytes) {
    if (*bytes <= 0 || !has_stand_in(*buffer)) return;
    long room = *bytes + *bytes / 4 + 128; /* also for the rounding of each message */
    struct stand_in *ours = allocate(sizeof *ours + room);
    *ours = (struct stand_in){*buffer, *bytes};
    *buffer = (long)ours->bytes;
    *bytes = room;
}

static void give_back(long *buffer, long *bytes) {
    if (*bytes <= 0 || !has_stand_in(*buffer)) return;
    struct stand_in *ours = (struct stand_in *)*buffer - 1;
    *buffer = ours->given;
    *bytes = ours->given_bytes;
    free(ours);
}

/* The arguments after `bytes` name the buffer's owner, if it has one. */
#define BUFFERS(attach, detach, suffix, Count, buffer, bytes, ...) \
    REPLACES(attach##suffix, (bytes = (Count)bytes, enlarge(&buffer, &bytes), LIBRARY(MPI_##attach##_c, ARGS()))) \
    REPLACES(detach##suffix, ({ \
                 long size, error = LIBRARY(MPI_##detach##_c, __VA_ARGS__ __VA_OPT__(, ) buffer, bytes ? &size : NULL); \
                 if (!error) give_back((long *)buffer, &size); \
                 if (!error) *(Count *)bytes = size; \
                 error; \
             }))
#define BOTH_WIDTHS(attach, detach, ...) \
    BUFFERS(attach, detach, , int, __VA_ARGS__) \
    BUFFERS(attach, detach, _c, long, __VA_ARGS__)
BOTH_WIDTHS(Buffer_attach, Buffer_detach, a, b)
BOTH_WIDTHS(Comm_attach_buffer, Comm_detach_buffer, b, c, a)
BOTH_WIDTHS(Session_attach_buffer, Session_detach_buffer, b, c, a)

/* Reductions that the standard does not define: any on MPI_CHARACTER, and logical ones on other numbers than C's
 * integers. */

enum { MPI_LAND = 0x58000005, MPI_LOR = 0x58000007, MPI_LXOR = 0x58000009 };
enum { CHARACTER_INDEX = 0x1a, INTEGER1_INDEX = 0x2d, INTEGER2_INDEX = 0x2f, INTEGER4_INDEX, INTEGER8_INDEX };
enum { LONG_DOUBLE_INDEX = 0x0c, REAL16_INDEX = 0x2b, MPI_CHAR = 0x4c000101 };

#define FOLD_AS(T) \
    for (long i = 0; i < count; i++) { \
        bool left = ((T *)from)[i], right = ((T *)to)[i]; \
        ((T *)to)[i] = op == MPI_LAND ? left && right : op == MPI_LOR ? left || right : left != right; \
    }

static void fold_reals(void *from, void *to, long count, handle type, long op) {
    if (builtin_size(type) == sizeof(float)) FOLD_AS(float)
    if (builtin_size(type) == sizeof(double)) FOLD_AS(double)
    if (type_index(type) == LONG_DOUBLE_INDEX) FOLD_AS(long double)
    if (type_index(type) == REAL16_INDEX) FOLD_AS(__float128)
}

static void keep(void *state) {}

static handle for_reals(handle op) {
    static handle made[LAST_OP + 1];
    handle *ours = &made[op_index(op)];
    if (!*ours) LIBRARY(MPIX_Op_create_x, fold_reals, keep, true, (long)op, ours);
    return *ours;
}

void adapt_reduction(long *type, long *op) {
    static const handle C_INTEGERS[] = {[1] = 0x4c000137, [2] = 0x4c000238, [4] = 0x4c000439, [8] = 0x4c00083a};
    int size = builtin_size(*type), index = size ? type_index(*type) : 0;
    if (index == CHARACTER_INDEX && op_index(*op)) *type = MPI_CHAR;
    if ((handle)*op != MPI_LAND && (handle)*op != MPI_LOR && (handle)*op != MPI_LXOR) return;
    switch (index) {
    case INTEGER_INDEX:
    case INTEGER1_INDEX:
    case INTEGER2_INDEX ... INTEGER8_INDEX: *type = C_INTEGERS[size]; break;
    case FLOAT_INDEX ... LONG_DOUBLE_INDEX:
    case REAL_INDEX:
    case DOUBLE_PRECISION_INDEX:
    case REAL4_INDEX:
    case REAL8_INDEX:
    case REAL16_INDEX: *op = for_reals(*op);
    }
}

/* The reductions that mpi/ does not wrap. */
#define ADAPTS_ONE(name) REPLACES(name, REDUCING(LIBRARY(MPI_##name, ARGS())))
#define ADAPTS(name) ADAPTS_ONE(name) ADAPTS_ONE(name##_c)
ADAPTS(Reduce_local)
ADAPTS(Iscan)
ADAPTS(Iexscan)
ADAPTS(Ireduce_scatter)
ADAPTS(Ireduce_scatter_block)
ADAPTS(Allreduce_init)
ADAPTS(Reduce_init)
ADAPTS(Scan_init)
ADAPTS(Exscan_init)
ADAPTS(Reduce_scatter_init)
ADAPTS(Reduce_scatter_block_init)
