/* A rank's host is its cell, called rank-N after the cell's first slot. A process that is in no cell is a host of its
 * own, called rank-N, or rank-N-M if it was spawned. Children share that name, and no move changes it.
 *
 * The MPI library takes each process for a node, and so always gets the second kind of name. */
#include "cell.h"
#include "fabric.h"
#include "host_name.h"
#include "tcp/tcp.h"
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/utsname.h>
#include <unistd.h>

static bool is_in_mpi_library(void *caller) {
    Dl_info library;
    if (!caller || !dladdr(caller, &library)) return false;
    return strstr(library.dli_fname, "/libmpi.so") || strstr(library.dli_fname, "/libopen-");
}

/* A launched step's rank is named after its slot: see pilot/node/scripts/step_places.py. */
static char given_name[40];

__attribute__((constructor)) static void read_given_name(void) {
    if (!*given_name) strncpy(given_name, getenv("TOWLINE_HOST") ?: "", sizeof given_name - 1);
}

/* `caller` may be null, for the program. */
static void rename_host(struct utsname *system, void *caller) {
    int id = own_id();
    read_given_name(); /* another library's constructor may ask first */
    memset(system->nodename, 0, sizeof system->nodename);
    char *end = system->nodename;
    if (shim_cell_ranks() && !is_in_mpi_library(caller)) {
        put_cell_name(end);
        return;
    }
    end += *given_name ? sprintf(end, "%s", given_name) : sprintf(end, "rank-%d", rank_of(id));
    if (id >= FIRST_SPAWNED_ID) sprintf(end, "-%d", id % SPAWNED_PER_RANK);
}

EXPORT int uname(struct utsname *system) {
    if (NEXT(uname)(system)) return -1;
    if (shim_level() >= SINCE_HOST_NAMES) rename_host(system, __builtin_return_address(0));
    return 0;
}

/* Below SINCE_HOST_NAMES only the MPI library sees the rank's own host name. Other callers see the node's name. */
static int host_name_for(void *caller, char *name, size_t room) {
    struct utsname system;
    if (shim_level() < SINCE_HOST_NAMES && !is_in_mpi_library(caller)) return NEXT(gethostname)(name, room);
    rename_host(&system, caller);
    size_t size = strlen(system.nodename) + 1;
    memcpy(name, system.nodename, MIN(size, room));
    if (size <= room) return 0;
    errno = ENAMETOOLONG;
    return -1;
}

EXPORT int gethostname(char *name, size_t room) { return host_name_for(__builtin_return_address(0), name, room); }

EXPORT int __gethostname_chk(char *name, size_t room, size_t real_room) {
    return host_name_for(__builtin_return_address(0), name, MIN(room, real_room));
}

/* libc would give the address of the real node. ESMF, for one, finds the ranks of a node by this number. */
EXPORT long gethostid(void) {
    enum { PRIVATE_NETWORK = 10 << 24 };
    if (shim_level() < SINCE_CELLS) return NEXT(gethostid)();
    return PRIVATE_NETWORK + cell_number();
}

static long open_name_as_file(int flags) {
    struct utsname system;
    rename_host(&system, NULL);
    size_t length = strlen(system.nodename);
    system.nodename[length] = '\n';
    long fd = SYS(memfd_create, "hostname", flags & O_CLOEXEC ? MFD_CLOEXEC : 0);
    if (fd >= 0) SYS(pwrite64, fd, system.nodename, length + 1, 0);
    return fd;
}

bool host_name_call(long number, const long *arguments, long *result) {
    if ((number != SYS_uname && number != SYS_openat) || shim_level() < SINCE_HOST_NAMES) return false;
    if (number == SYS_uname) {
        *result = SYS(uname, arguments[0]);
        if (!*result) rename_host((struct utsname *)arguments[0], NULL);
        return true;
    }
    const char *path = (const char *)arguments[1];
    if (!path || arguments[2] & (O_ACCMODE | O_PATH | O_DIRECTORY)) return false;
    if (strcmp(path, "/proc/sys/kernel/hostname") && strcmp(path, "/etc/hostname")) return false;
    *result = open_name_as_file(arguments[2]);
    return true;
}

/* Look-ups. A slot's name leads to its host's address (tcp/tcp.h). Any other, or any in a job that has no hosts, leads
 * to the node on which that process is now, as the proxy's file `addresses` gives it. */

enum { ADDRESS_BYTES = 256 };

static bool read_entry(const char *file, unsigned index, void *entry, long size) {
    char path[128];
    snprintf(path, sizeof path, "%s/%s", shim_run_dir(), file);
    long fd = SYS(open, path, O_RDONLY | O_CLOEXEC);
    long length = SYS(pread64, fd, entry, size, index * size);
    SYS(close, fd);
    return length == size;
}

int own_slot(void) {
    read_given_name();
    return *given_name ? atoi(given_name + strlen("rank-")) : own_id();
}

/* While a cell may be split, its name leads each of its ranks to its own node, where that rank can bind a socket. */
static bool find_node(unsigned slot, bool may_be_cell, char address[ADDRESS_BYTES]) {
    if (shim_cell_ranks() && may_be_cell && (int)slot == shim_cell()) slot = own_slot();
    shim_enter();
    bool is_known = shim_level() < SINCE_ADDRESSES_BY_NODE || read_entry("nodes", slot, &slot, sizeof slot);
    is_known = is_known && read_entry("addresses", slot, address, ADDRESS_BYTES);
    shim_leave();
    return is_known && !address[ADDRESS_BYTES - 1];
}

static bool is_host(unsigned slot) {
    struct hosts hosts;
    if (!open_hosts(&hosts)) return false;
    bool is_known = find_host(&hosts, slot, &(struct slot_host){0});
    close_hosts(&hosts);
    return is_known;
}

bool to_nodes_address(struct endpoint *endpoint) {
    char address[ADDRESS_BYTES];
    struct addrinfo *found;
    struct endpoint node;
    int slot = slot_at(endpoint);
    if (slot < 0 || !is_host(slot) || !find_node(slot, true, address)) return false;
    if (NEXT(getaddrinfo)(address, NULL, &(struct addrinfo){.ai_family = AF_INET}, &found)) return false;
    bool has_changed = read_endpoint(found->ai_addr, found->ai_addrlen, &node) && !is_loopback(&node);
    if (has_changed) memcpy(endpoint->address, node.address, sizeof node.address);
    freeaddrinfo(found);
    return has_changed;
}

/* Returns `address`, filled in, or `name` if that is no process's. */
static const char *where_is(const char *name, char address[ADDRESS_BYTES]) {
    unsigned index;
    int end = 0;
    if (!name || shim_level() < SINCE_HOST_NAMES) return name;
    if (sscanf(name, "rank-%9u%n", &index, &end) < 1 || name[end + strspn(name + end, "-0123456789")]) return name;
    if (!name[end] && is_host(index))
        return inet_ntop(AF_INET, &(uint32_t){htonl(FIRST_HOST_ADDRESS + index)}, address, ADDRESS_BYTES);
    return find_node(index, !name[end], address) ? address : name;
}

EXPORT int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    char address[ADDRESS_BYTES];
    const char *host = hints && hints->ai_flags & AI_NUMERICHOST ? name : where_is(name, address);
    int error = NEXT(getaddrinfo)(host, service, hints, found);
    if (!error && host != name && (*found)->ai_canonname) {
        free((*found)->ai_canonname);
        (*found)->ai_canonname = strdup(name);
    }
    return error;
}

static struct hostent *named(struct hostent *entry, const char *name) {
    static __thread char kept[64];
    if (!entry) return NULL;
    snprintf(kept, sizeof kept, "%s", name);
    entry->h_name = kept;
    return entry;
}

EXPORT struct hostent *gethostbyname2(const char *name, int family) {
    char address[ADDRESS_BYTES];
    const char *host = where_is(name, address);
    struct hostent *entry = NEXT(gethostbyname2)(host, family);
    return host == name ? entry : named(entry, name);
}

EXPORT int gethostbyname2_r(const char *name, int family, struct hostent *entry, char *buffer, size_t room,
                            struct hostent **found, int *cause) {
    char address[ADDRESS_BYTES];
    const char *host = where_is(name, address);
    int error = NEXT(gethostbyname2_r)(host, family, entry, buffer, room, found, cause);
    if (!error && host != name) named(*found, name);
    return error;
}

EXPORT struct hostent *gethostbyname(const char *name) { return gethostbyname2(name, AF_INET); }

EXPORT int gethostbyname_r(const char *name, struct hostent *entry, char *buffer, size_t room, struct hostent **found,
                           int *cause) {
    return gethostbyname2_r(name, AF_INET, entry, buffer, room, found, cause);
}

/* The other way round. No name server knows a host's address, and one may take long to say so. */

static bool name_host_at(int family, const void *address, char name[32]) {
    if (family != AF_INET) return false;
    uint32_t slot = ntohl(((const struct in_addr *)address)->s_addr) - FIRST_HOST_ADDRESS;
    return slot < HOST_ADDRESSES && is_host(slot) && sprintf(name, "rank-%u", slot);
}

EXPORT struct hostent *gethostbyaddr(const void *address, socklen_t bytes, int family) {
    char name[32];
    return name_host_at(family, address, name) ? gethostbyname(name) : NEXT(gethostbyaddr)(address, bytes, family);
}

EXPORT int gethostbyaddr_r(const void *address, socklen_t bytes, int family, struct hostent *entry, char *buffer,
                           size_t room, struct hostent **found, int *cause) {
    char name[32];
    if (name_host_at(family, address, name)) return gethostbyname_r(name, entry, buffer, room, found, cause);
    return NEXT(gethostbyaddr_r)(address, bytes, family, entry, buffer, room, found, cause);
}

EXPORT int getnameinfo(const struct sockaddr *address, socklen_t bytes, char *host, socklen_t host_room, char *service,
                       socklen_t service_room, int flags) {
    char name[32];
    bool is_wanted = host && address && bytes >= sizeof(struct sockaddr_in) && !(flags & NI_NUMERICHOST);
    if (!is_wanted || !name_host_at(address->sa_family, &((const struct sockaddr_in *)address)->sin_addr, name))
        return NEXT(getnameinfo)(address, bytes, host, host_room, service, service_room, flags);
    if (strlen(name) >= host_room) return EAI_OVERFLOW;
    strcpy(host, name);
    return service ? NEXT(getnameinfo)(address, bytes, NULL, 0, service, service_room, flags & ~NI_NAMEREQD) : 0;
}

/* A program's own socket, such as that for MPI_Comm_join, fails if its ranks are at two sites. Only Towline knows why.
 */

static bool is_at_other_site(const struct sockaddr *to, socklen_t bytes) {
    char path[128], wanted[ADDRESS_BYTES], address[ADDRESS_BYTES] = "";
    if (getnameinfo(to, bytes, wanted, sizeof wanted, NULL, 0, NI_NUMERICHOST)) return false;
    snprintf(path, sizeof path, "%s/far-addresses", shim_world_dir());
    shim_enter();
    long fd = SYS(open, path, O_RDONLY | O_CLOEXEC);
    while (strcmp(address, wanted) && SYS(read, fd, address, ADDRESS_BYTES) == ADDRESS_BYTES) continue;
    SYS(close, fd);
    shim_leave();
    return !strcmp(address, wanted);
}

void explain_no_route(const struct sockaddr *to, socklen_t bytes) {
    static bool has_said;
    int cause = errno;
    bool has_no_route = cause == ENETUNREACH || cause == EHOSTUNREACH || cause == ETIMEDOUT;
    if (has_no_route && !has_said && shim_active() && (has_said = is_at_other_site(to, bytes)))
        complain("the program connects to one of its ranks at another site, to which this node has no route. For "
                 "MPI_Comm_join or other sockets between ranks, keep the job at one site: give --site once");
    errno = cause;
}
