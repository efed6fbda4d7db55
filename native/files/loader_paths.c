/* The dynamic loader opens files without this library, so the paths that it is given are mapped beforehand. */
#include "mapping.h"
#include <dlfcn.h>

typedef void *opener(const char *path, int flags);

__attribute__((noinline)) static int open_if_mapped(opener *next, const char *path, int flags, void **handle) {
    char real[PATH_MAX];
    int mapped = map_path(AT_FDCWD, path, FOLLOWS, real, sizeof real);
    if (mapped <= 0 || !(mapped & REWRITTEN)) return 0;
    *handle = next(real, flags);
    return 1;
}

/* The loader searches the RUNPATH of the library that it returns to, so the last call must be a jump. */
EXPORT void *dlopen(const char *path, int flags) {
    static opener *next;
    if (!next) next = (opener *)dlsym(RTLD_NEXT, "dlopen");
    if (path && strchr(path, '/') && !strchr(path, '$')) {
        void *handle;
        if (open_if_mapped(next, path, flags, &handle)) return handle;
    }
    return next(path, flags);
}

long execute_with_libraries(struct call *call, long (*make)(struct call *)) {
    static const char name[] = "LD_LIBRARY_PATH=";
    char **old = (char **)call->arg[2];
    size_t count = 0, found = SIZE_MAX;
    for (; old && old[count]; count++)
        if (!strncmp(old[count], name, strlen(name))) found = count;
    if (found == SIZE_MAX) return make(call);
    char *env[count + 1], given[PATH_MAX], real[PATH_MAX], variable[strlen(old[found]) + PATH_MAX];
    char *end = stpcpy(variable, name);
    for (const char *entry = old[found] + strlen(name);; entry++) {
        size_t length = strcspn(entry, ":");
        int mapped = 0;
        if (*entry == '/' && length < PATH_MAX) {
            *(char *)mempcpy(given, entry, length) = 0;
            mapped = map_path(AT_FDCWD, given, FOLLOWS, real, sizeof real);
        }
        int fits = mapped > 0 && end + strlen(real) + strlen(entry) < variable + sizeof variable;
        end = fits && mapped & IN_MOUNT ? stpcpy(end, real) : mempcpy(end, entry, length);
        entry += length;
        if (!(*end++ = *entry)) break;
    }
    memcpy(env, old, sizeof env);
    env[found] = variable;
    call->arg[2] = (long)env;
    return make(call);
}
