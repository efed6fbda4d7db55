/* MPICH's start-up. It asks its launcher for the job's shape and for each rank's address (PMI 1.1, lines of text on
 * the descriptor PMI_FD). An address is just the process's id, so every answer is known in advance and is given here,
 * inside the process. No rank waits for another, and no launcher holds state that a checkpoint would miss. */
#include "fabric/tcp/tcp.h"
#include "mpich.h"
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

enum { PMI_FD = 2000000001 }; /* as in the environment, and never a real descriptor */
enum { MAX_LINE_BYTES = 1000, SPAWN_RETRY_US = 50000 };
static char answer[MAX_LINE_BYTES];

#define ANSWER(...) (void)snprintf(answer, sizeof answer, __VA_ARGS__)
#define IS(text) !strncmp(request, text, sizeof text - 1)

static const char *variable(const char *name, const char *otherwise) { return getenv(name) ?: otherwise; }

static const char *after(const char *request, const char *label) {
    const char *found = strstr(request, label);
    return found ? found + strlen(label) : "";
}

/* The processes of one MPI_COMM_WORLD have consecutive ids. */
static int first_of_world(void) { return own_id() - atoi(variable("PMI_RANK", "0")); }

static void answer_get(const char *key) {
    unsigned rank;
    if (sscanf(key, "-allgather-%*d-%u", &rank) == 1)
        ANSWER("cmd=get_result rc=0 value=%08X\n", __builtin_bswap32(first_of_world() + rank));
    else if (!strncmp(key, "PARENT_ROOT_PORT_NAME", 21))
        ANSWER("cmd=get_result rc=0 value=%s\n", getenv("TOWLINE_PARENT_PORT"));
    else if (!strncmp(key, "PMI_process_mapping", 19)) /* a node each, so that nothing depends on the placement */
        ANSWER("cmd=get_result rc=0 value=(vector,(0,%s,1))\n", variable("PMI_SIZE", "1"));
    else if (!strncmp(key, "PMI_hwloc_xmlfile", 17)) /* the real hardware is slow to list, and changes at each move */
        ANSWER("cmd=get_result rc=0 value=%s/topology.xml\n", shim_run_dir());
    else
        ANSWER("cmd=get_result rc=0 value=unavailable\n");
}

/* A published name is a symbolic link in the job's scratch directory, which all ranks see and checkpoints hold. */
static void answer_name_request(const char *verb, const char *request) {
    char path[512], port[MAX_LINE_BYTES / 2] = "";
    const char *scratch = getenv("TOWLINE_SCRATCH"), *given = strstr(request, " port=");
    uint64_t hash = 14695981039346656037UL; /* FNV-1a */
    for (const char *at = strstr(request, " service=") ?: ""; *at && *at != '\n' && at != given; at++)
        hash = (hash ^ *at) * 1099511628211UL;
    snprintf(path, sizeof path, "%s/.mpi-name-%016lx", scratch ? scratch : ".", hash);
    if (given) snprintf(port, sizeof port, "%.*s", (int)strcspn(given + 6, "\n"), given + 6);
    long result = given ? symlink(port, path) : *verb == 'u' ? unlink(path) : readlink(path, port, sizeof port - 1);
    if (result < 0)
        ANSWER("cmd=%s_result rc=1 msg=name_is_%s\n", verb, given ? "taken" : "unknown");
    else
        ANSWER("cmd=%s_result rc=0 port=%s\n", verb, *port ? port : "none");
}

static void ask_to_spawn(int tries, const char *request, size_t length, char *verdict, size_t room) {
    shim_enter();
    int fd = shim_connect("spawn.sock", SOCK_STREAM);
    SYS(sendto, fd, ((int32_t[]){shim_rank(), tries}), 2 * sizeof(int32_t), MSG_NOSIGNAL);
    for (size_t done = 0; done < length;) {
        long sent = SYS(sendto, fd, request + done, length - done, MSG_NOSIGNAL);
        if (sent <= 0 && sent != -EINTR) break;
        done += MAX(sent, 0);
    }
    SYS(shutdown, fd, SHUT_WR);
    memset(verdict, 0, room);
    while (SYS(read, fd, verdict, room - 1) == -EINTR) continue;
    shim_close_fd(fd);
    shim_leave();
}

/* The proxy's verdict is "+" (started), "?" (ask again), or why it refuses. */
static void answer_spawn(const char *request, size_t length) {
    char verdict[400] = "MPI_Comm_spawn failed: MPICH cannot pass on 1,000 words, counting each argument, 8 for each "
                        "command and 2 for each info key. Put the arguments in a file, or spawn in several calls";
    for (int tries = 0; !spawn_is_too_long; tries++) {
        ask_to_spawn(tries, request, length, verdict, sizeof verdict);
        if (*verdict != '?') break;
        usleep(SPAWN_RETRY_US);
    }
    if (*verdict != '+') complain(*verdict ? verdict : "MPI_Comm_spawn failed: the proxy could not be reached");
    ANSWER("cmd=spawn_result rc=%d\n", *verdict != '+');
}

static void answer_request(const char *request) {
    if (IS("cmd=get "))
        answer_get(after(request, " key="));
    else if (IS("cmd=init "))
        ANSWER("cmd=response_to_init rc=0 pmi_version=1 pmi_subversion=1\n");
    else if (IS("cmd=get_maxes"))
        ANSWER("cmd=maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max=1024\n");
    else if (IS("cmd=get_appnum"))
        ANSWER("cmd=appnum rc=0 appnum=%s\n", variable("TOWLINE_APPNUM", "0"));
    else if (IS("cmd=get_my_kvsname"))
        ANSWER("cmd=my_kvsname rc=0 kvsname=towline-%d\n", first_of_world());
    else if (IS("cmd=get_universe_size"))
        ANSWER("cmd=universe_size rc=0 size=%s\n", variable("MPIEXEC_UNIVERSE_SIZE", "-1"));
    else if (IS("cmd=put "))
        ANSWER("cmd=put_result rc=0\n");
    else if (IS("cmd=barrier_in"))
        ANSWER("cmd=barrier_out rc=0\n");
    else if (IS("cmd=finalize"))
        ANSWER("cmd=finalize_ack rc=0\n");
    else if (IS("cmd=publish_name"))
        answer_name_request("publish", request);
    else if (IS("cmd=unpublish_name"))
        answer_name_request("unpublish", request);
    else if (IS("cmd=lookup_name"))
        answer_name_request("lookup", request);
    else if (IS("cmd=abort")) {
        int code = atoi(after(request, "exitcode="));
        shim_enter(); /* an image taken now would forget the abort */
        tell_proxy(" abort ", code);
        SYS(exit_group, code);
    }
}

EXPORT ssize_t write(int fd, const void *bytes, size_t length) {
    if (fd != PMI_FD) return write_to_any(fd, bytes, length);
    char request[MAX_LINE_BYTES] = "";
    memcpy(request, bytes, MIN(length, sizeof request - 1));
    if (IS("mcmd=spawn"))
        answer_spawn(bytes, length);
    else
        answer_request(request);
    return length;
}

EXPORT ssize_t read(int fd, void *bytes, size_t room) {
    if (fd != PMI_FD) return NEXT(read)(fd, bytes, room);
    size_t length = MIN(strlen(answer), room);
    memcpy(bytes, answer, length);
    answer[0] = 0;
    return length;
}

/* Even alone on its node, a rank of MPICH 5 maps a file in /dev/shm. Nobody shares it, so make it plain memory.
 * No cut may fall while its descriptor is open. */
static __thread int slab_fd = -1;

static bool is_in_mpich(void *address) {
    Dl_info library;
    return dladdr(address, &library) && strstr(library.dli_fname, "/libmpi.so");
}

/* Also called when MPI has started, in case MPICH gave up before it mapped the file. */
void slab_is_done(void) {
    if (slab_fd < 0) return;
    slab_fd = -1;
    shim_leave();
}

EXPORT int shm_open(const char *name, int flags, mode_t mode) {
    if (strncmp(name, "/mpich_", 7) || !is_in_mpich(__builtin_return_address(0)))
        return NEXT(shm_open)(name, flags, mode);
    slab_is_done();
    shim_enter();
    long fd = SYS(memfd_create, "slab", MFD_CLOEXEC);
    if (fd >= 0) return slab_fd = fd;
    shim_leave();
    errno = -fd;
    return -1;
}

EXPORT void *mmap(void *at, size_t length, int protection, int flags, int fd, off_t offset) {
    if (fd < 0) return (void *)syscall(SYS_mmap, at, length, protection, flags, fd, offset); /* dlsym may allocate */
    if (fd != slab_fd) return NEXT(mmap)(at, length, protection, flags, fd, offset);
    SYS(close, fd);
    slab_is_done();
    return mmap(at, length, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

/* A signal handler may be the first to read or write, and must not be the one to look them up. */
__attribute__((constructor)) static void find_next(void) {
    (void)!read(-1, NULL, 0);
    (void)!write(-1, "", 0);
}
