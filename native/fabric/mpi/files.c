/* Both libraries keep a file's shared pointer in another file beside it, and Open MPI makes that at every open. A job
 * may only read outside its two directories, so a file there is opened through a link in its scratch directory. */
#include "library.h"
#include <errno.h>
#include <fnmatch.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MPI_MODE_RDONLY = 2, MPI_MODE_DELETE_ON_CLOSE = 16 };

static bool lies_in(const char *real_path, const char *directory) {
    char real[PATH_MAX];
    size_t length = realpath(directory, real) ? strlen(real) : 0;
    return length && !strncmp(real_path, real, length) && real_path[length] == '/';
}

/* All but the last part, which may be a link or absent. False if there is no such directory. */
static bool resolve(const char *name, char path[PATH_MAX]) {
    if (strlen(name) >= PATH_MAX || !realpath(dirname(strdupa(name)), path)) return false;
    size_t used = strlen(path);
    return snprintf(path + used, PATH_MAX - used, "/%s", basename(strdupa(name))) < PATH_MAX - used;
}

/* MPICH takes the name of a file system before a path, as in "ufs:/data/wind". */
static int prefix_length(const char *name) {
    return fnmatch("+([[:alnum:]]):?*", name, FNM_EXTMATCH) || !access(name, F_OK) ? 0 : strchr(name, ':') + 1 - name;
}

/* The ranks that open a file together must come to the same link, so its name is a hash of the file's path. */
static const char *name_for_reading(const char *name, char link[PATH_MAX]) {
    const char *scratch = getenv("TOWLINE_SCRATCH");
    char path[PATH_MAX];
    int prefix = prefix_length(name);
    if (!scratch || !resolve(name + prefix, path) || lies_in(path, "/proc/self/fd/800/work") || lies_in(path, scratch))
        return name;
    uint64_t hash = 0xcbf29ce484222325;
    for (const char *at = path; *at; at++) hash = (hash ^ (unsigned char)*at) * 0x100000001b3;
    if (snprintf(link, PATH_MAX, "%.*s%s/.mpi-input-%016lx", prefix, name, scratch, hash) >= PATH_MAX) return name;
    return !symlink(path, link + prefix) || errno == EEXIST ? link : name;
}

bool opens_without_self;

static int open_file(handle comm, const char *name, int mode, handle info, void *file) {
    char link[PATH_MAX];
    bool only_reads = (mode & (MPI_MODE_RDONLY | MPI_MODE_DELETE_ON_CLOSE)) == MPI_MODE_RDONLY;
    if (name && only_reads && shim_level() >= SINCE_LINKS_FOR_MPI_READS) name = name_for_reading(name, link);
    if (!opens_without_self) return LIBRARY(MPI_File_open, comm, name, mode, info, file);
    /* The first open sets an attribute on MPI_COMM_SELF, only to tidy up later. That now fails, and the error goes to
     * the world's handler. The open's own errors go to the handler of files. */
    handle handler;
    LIBRARY(MPI_Comm_get_errhandler, MPI_COMM_WORLD, &handler);
    LIBRARY(MPI_Comm_set_errhandler, MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    int error = LIBRARY(MPI_File_open, comm, name, mode, info, file);
    LIBRARY(MPI_Comm_set_errhandler, MPI_COMM_WORLD, handler);
    LIBRARY(MPI_Errhandler_free, &handler);
    return error;
}

REPLACES(File_open, WHILE_BLOCKING(open_file(a, (char *)b, c, d, (void *)e)))
