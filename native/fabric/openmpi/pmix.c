/* Open MPI's start-up: the calls of a PMIx client, answered inside the process as mpich/pmi.c answers MPICH. Each rank
 * is alone on its node, and publishes what every other does, apart from its address, which is its id. The real libpmix
 * is loaded for its helpers and never started, so there is no thread, socket or shared memory. */
#include "openmpi.h"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

/* From the PMIx standard's ABI, which is the same from version 2 on. */
enum { STRING = 3, UINT16 = 13, UINT32 = 14, BYTES = 27 };
enum { NOT_FOUND = -46, NOT_SUPPORTED = -47 };

struct process {
    char world[256];
    uint32_t rank;
};

struct value {
    uint16_t type;
    union {
        uint64_t number;
        struct {
            char *bytes;
            size_t size;
        };
        char room[24];
    };
};

static struct published {
    struct published *next;
    char *key;
    struct value value;
} * published;
static int starts;

static int setting(const char *name) { return atoi(getenv(name) ?: "0"); }

/* mpirun gives a rank a terminal, to which libc writes each line at once. The proxy marks its pipe with that mode. */
__attribute__((constructor)) static void write_by_lines(void) {
    struct stat output;
    if (!is_alone() && !SYS(fstat, 1, &output) && output.st_mode == (S_IFIFO | 0620)) setlinebuf(stdout);
}

/* The caller frees what it gets. */
static void *copy(const void *bytes, size_t size) {
    void *room = malloc(size ?: 1);
    if (!room) die("out of memory");
    return memcpy(room, bytes, size);
}

static struct value number(int type, int value) { return (struct value){type, {value}}; }
static struct value bytes(const void *start, size_t size) {
    return (struct value){BYTES, {.bytes = copy(start, size), size}};
}

static struct value text(const char *format, int value) {
    char line[64];
    return (struct value){STRING, {.bytes = copy(line, snprintf(line, sizeof line, format, value) + 1)}};
}

/* The real hardware is slow to list, and changes at each move. */
static struct value topology(void) {
    char path[128], xml[4096];
    snprintf(path, sizeof path, "%s/topology.xml", shim_run_dir());
    shim_enter();
    long fd = SYS(open, path, 0), length = SYS(read, fd, xml, sizeof xml - 1);
    SYS(close, fd);
    shim_leave();
    if (length <= 0) return (struct value){0};
    xml[length] = 0;
    return (struct value){STRING, {.bytes = copy(xml, length + 1)}};
}

static struct value published_by(int32_t rank, const char *key) {
    if (!strncmp(key, "pml.base.", 9)) return bytes("cm", 3); /* only rank 0 publishes it */
    struct published *entry = published;
    while (entry && strcmp(entry->key, key)) entry = entry->next;
    if (!entry) return (struct value){0};
    struct value value = bytes(entry->value.bytes, entry->value.size);
    bool is_address = strstr(key, "mtl.ofi") || strstr(key, "btl.ofi");
    if (is_address && value.size >= sizeof rank) memcpy(value.bytes, &rank, sizeof rank);
    return value;
}

/* Its type is 0 if there is none. */
static struct value look_up(int rank, const char *key) {
#define IS(name) !strcmp(key, "pmix." name)
    if (IS("job.size") || IS("univ.size") || IS("max.size") || IS("num.nodes"))
        return number(UINT32, setting("PMI_SIZE") ?: 1);
    if (IS("lrank") || IS("nrank")) return number(UINT16, 0);
    if (IS("local.size")) return number(UINT32, 1);
    if (IS("nodeid")) return number(UINT32, rank);
    if (IS("appnum")) return number(UINT32, setting("TOWLINE_APPNUM"));
    if (IS("lpeers")) return text("%d", setting("PMI_RANK"));
    const char *host = rank == setting("PMI_RANK") ? getenv("TOWLINE_HOST") : NULL; /* as in host_name.c */
    if (IS("hname") && host) return (struct value){STRING, {.bytes = copy(host, strlen(host) + 1)}};
    if (IS("hname")) return text("rank-%d", rank);
    if (IS("tmpdir") || IS("nsdir") || IS("pdir")) return text("/dev/null/none", 0);
    if (IS("hwlocxml2") || IS("ltopo")) return topology();
    return published_by(rank, key);
}

/* Version 4 gives its own copy of PMIx longer names. */
#define CALL(name, ...) \
    EXPORT int OPAL_MCA_PMIX3X_PMIx_##name(__VA_ARGS__) __attribute__((alias("PMIx_" #name))); \
    EXPORT int PMIx_##name(__VA_ARGS__)

CALL(Init, struct process *self, void *options, size_t count) {
    if (self) *self = (struct process){"towline", setting("PMI_RANK")};
    starts++;
    return 0;
}

CALL(Initialized, void) { return starts > 0; }

CALL(Finalize, void *options, size_t count) {
    starts--;
    return 0;
}

CALL(Put, int scope, const char *key, const struct value *value) {
    if (value->type != BYTES) return 0;
    struct published entry = {published, copy(key, strlen(key) + 1), bytes(value->bytes, value->size)};
    published = copy(&entry, sizeof entry);
    return 0;
}

CALL(Get, const struct process *of, const char *key, void *options, size_t count, struct value **out) {
    if (!key) return NOT_FOUND;
    struct value value = look_up(of && (int)of->rank >= 0 ? (int)of->rank : setting("PMI_RANK"), key);
    if (value.type) *out = copy(&value, sizeof value);
    return value.type ? 0 : NOT_FOUND;
}

CALL(Abort, int code, const char *message, void *processes, size_t count) {
    shim_enter(); /* an image taken now would forget the abort */
    tell_proxy(" abort ", code);
    for (;;) SYS(exit_group, code);
}

CALL(Fence_nb, void *processes, size_t many, void *options, size_t count, void (*done)(int, void *), void *state) {
    done(0, state);
    return 0;
}

CALL(Register_event_handler, int *codes, size_t many, void *options, size_t count, void *handler,
     void (*done)(int status, size_t handler, void *), void *state) {
    if (!done) return 1;
    done(0, 1, state);
    return 0;
}

CALL(Deregister_event_handler, size_t handler, void (*done)(int, void *), void *state) {
    if (done) done(0, state);
    return 0;
}

#define ANSWERS(name, status) \
    CALL(name, void) { return status; }
ANSWERS(Commit, 0)
ANSWERS(Fence, 0)
ANSWERS(Store_internal, 0)

#define LACKS(name) ANSWERS(name, NOT_SUPPORTED)
LACKS(Spawn)
LACKS(Connect)
LACKS(Disconnect)
LACKS(Log_nb)
LACKS(Job_control_nb)
LACKS(Query_info_nb)
LACKS(Query_info)
LACKS(Notify_event)
LACKS(Load_topology)
LACKS(Get_cpuset)
LACKS(Compute_distances)
LACKS(Unpublish)

#define REFUSES(name) \
    CALL(name, void) { \
        complain(NEEDS_MPICH); \
        return NOT_SUPPORTED; \
    }
REFUSES(Publish)
REFUSES(Lookup)
REFUSES(Group_construct)
