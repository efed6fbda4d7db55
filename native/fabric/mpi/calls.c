/* The MPI calls that the fabric must know about under any library: those that block, and the start and the end. */
#include "library.h"
#include "model.h"
#include <fnmatch.h>
#include <link.h>

/* Python loads Open MPI where RTLD_NEXT does not look. */
static void *find_hidden(const char *name) {
    void *found = dlsym(RTLD_NEXT, name);
    void *library = found ? NULL : dlopen(LIBRARY_FILE, RTLD_LAZY | RTLD_NOLOAD);
    return library ? dlsym(library, name) : found;
}

void *hidden_symbol(const char *name) {
    void *found = find_hidden(name);
    if (!found) die("the program calls MPI, but does not use " LIBRARY_NAME " as the rest of its job does");
    return with_checks(name, found);
}

void *profilers_function(const char *name) {
    Dl_info theirs, librarys;
    void *function = find_hidden(name);
    bool found = dladdr(function, &theirs) && dladdr(find_hidden("PMPI_Get_version"), &librarys);
    return found && theirs.dli_fbase != librarys.dli_fbase ? function : NULL;
}

#define COUNTED(name) \
    BLOCKS(name) \
    IF_WIDE_COUNTS(BLOCKS(name##_c))
#define SENDS_AS(name) \
    EXPORT int name(ARGS(long)) { \
        sending_to = ABOUT_TO_SEND; \
        int error = WHILE_BLOCKING(HIDDEN(name)(ARGS())); \
        sending_to = NOT_SENDING; \
        return error; \
    }
BOTH_NAMES(SENDS_AS, Send)
IF_WIDE_COUNTS(BOTH_NAMES(SENDS_AS, Send_c))
COUNTED(Ssend)
COUNTED(Rsend)
#define RECEIVES_AS(name) \
    EXPORT int name(ARGS(long)) { \
        is_in_receive = true; \
        int error = WHILE_BLOCKING(HIDDEN(name)(ARGS())); \
        is_in_receive = false; \
        depend_on(NULL, 0); \
        return error; \
    }
BOTH_NAMES(RECEIVES_AS, Recv)
IF_WIDE_COUNTS(BOTH_NAMES(RECEIVES_AS, Recv_c))
COUNTED(Sendrecv)
COUNTED(Sendrecv_replace)
BLOCKS(Wait)
BLOCKS(Waitany)
BLOCKS(Waitsome)
BLOCKS(Mprobe)
#define REDUCES_AS(name) REPLACES(name, WHILE_BLOCKING(REDUCING(LIBRARY(MPI_##name, ARGS()))))
#define REDUCES(name) \
    REDUCES_AS(name) \
    IF_WIDE_COUNTS(REDUCES_AS(name##_c))
REDUCES(Scan)
REDUCES(Exscan)
REDUCES(Reduce_scatter)
REDUCES(Reduce_scatter_block)
COUNTED(Alltoallw)
COUNTED(Neighbor_allgather)
COUNTED(Neighbor_allgatherv)
#ifdef FOR_OPEN_MPI /* see mpich/neighbours.c */
COUNTED(Neighbor_alltoall)
COUNTED(Neighbor_alltoallv)
COUNTED(Neighbor_alltoallw)
#endif
BLOCKS(Comm_dup)
BLOCKS(Comm_split)
BLOCKS(Comm_create)
BLOCKS(Cart_create)
BLOCKS(Comm_create_group)
BLOCKS(Intercomm_create)
BLOCKS(File_close)
COUNTED(File_read_all)
COUNTED(File_write_all)
COUNTED(File_read_at_all)
COUNTED(File_write_at_all)
COUNTED(File_read_ordered)
COUNTED(File_write_ordered)
BLOCKS(File_set_size)
BLOCKS(File_sync)
BLOCKS(Intercomm_merge)

/* Programs count on Init and Finalize to synchronise, as they do under other launchers. */
int PMPI_Barrier(ARGS(long));
static void meet(void) { PMPI_Barrier(MPI_COMM_WORLD, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0); }

static bool world_is_open;

static void end_world(bool library_runs) {
    if (!world_is_open) return;
    blocking_call_begins();
    bool has_met = collectives_meet_last(library_runs);
    blocking_call_ends();
    if (!has_met && !library_runs) return;
    world_is_open = false;
    if (!has_met) meet();
    collectives_end(library_runs);
}

static int close_world(void) {
    end_world(true);
    return 0;
}

/* A profiler's MPI_Init calls PMPI_Init, so this may run twice. */
static void open_world(void) {
    enum { MPI_THREAD_MULTIPLE = 3 };
    if (world_is_open && shim_level() >= SINCE_ONE_MEETING_AT_START) return;
    if (!transport_was_opened()) die(STARTED_WITHOUT_PROVIDER);
    int level;
    LIBRARY(MPI_Query_thread, &level);
    if (level == MPI_THREAD_MULTIPLE) fabric_expect_threads();
    has_one_caller = level != MPI_THREAD_MULTIPLE;
    prepare_world();
    world_is_open = true;
    call_when_freed(FREED_LAST, close_world);
    blocking_call_begins();
    collectives_start();
    blocking_call_ends();
    meet();
    collectives_note_world();
}

/* Code that is linked with the other MPI would pass that one's handles to this, or start it with no launcher. */
static void refuse_other_mpi(void *caller) {
    Dl_info info;
    struct link_map *map;
    if (!dladdr1(caller, &info, (void **)&map, RTLD_DL_LINKMAP)) return;
    Elf64_Addr names = 0;
    for (Elf64_Dyn *entry = map->l_ld; entry->d_tag; entry++)
        if (entry->d_tag == DT_STRTAB) names = entry->d_un.d_ptr + (entry->d_un.d_ptr < map->l_addr ? map->l_addr : 0);
    for (Elf64_Dyn *entry = map->l_ld; entry->d_tag; entry++) {
        if (entry->d_tag != DT_NEEDED || fnmatch(OTHER_LIBRARY_FILES, (char *)names + entry->d_un.d_val, FNM_EXTMATCH))
            continue;
        shim_leave_note("other-mpi-", shim_rank());
        die(STARTED_WITH_OTHER_LIBRARY);
    }
}

/* A library's start and end lose some memory, partly in components that are gone when a sanitizer looks for leaks. */
void __lsan_disable(void) __attribute__((weak)), __lsan_enable(void) __attribute__((weak));
#define EXCUSING_LEAKS(expression) \
    ({ \
        if (__lsan_disable) __lsan_disable(); \
        int outcome_ = expression; \
        if (__lsan_enable) __lsan_enable(); \
        outcome_; \
    })

#define STARTS(name) \
    EXPORT int name(ARGS(long)) { \
        refuse_other_mpi(__builtin_return_address(0)); \
        int error = WHILE_BLOCKING(EXCUSING_LEAKS(HIDDEN(name)(ARGS()))); \
        after_start(); \
        if (!error) open_world(); \
        return error; \
    }
BOTH_NAMES(STARTS, Init)
BOTH_NAMES(STARTS, Init_thread)

static void with_transport(void (*function)(void)) {
    fabric_enter();
    function();
    fabric_leave();
}

/* The library closes the world, after the program's delete callbacks, which may still talk to ranks that are not yet
 * here. Below SINCE_LATE_CLOSING another rank may run older C, which closes it first.
 *
 * Open MPI skips that callback if one of the program's fails, and MPICH calls none while a session is open. The ranks
 * then meet without the library. */
EXPORT int PMPI_Finalize(void) {
    free_what_is_due();
    if (world_is_open) before_finalize();
    if (shim_level() < SINCE_LATE_CLOSING) close_world();
    bool holds_transport = world_is_open;
    if (holds_transport) with_transport(transport_open);
    int error = WHILE_BLOCKING(WHILE_FREEING(EXCUSING_LEAKS(LIBRARY(MPI_Finalize))));
    end_world(false);
    if (!error) after_finalize();
    if (holds_transport) with_transport(transport_close);
    return error;
}

EXPORT int MPI_Finalize(void) {
    int (*target)(void) = profilers_function("MPI_Finalize") ?: PMPI_Finalize;
    if (shim_level() < SINCE_LATE_CLOSING) close_world();
    return target();
}
