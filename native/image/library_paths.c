/* A library that asks where it lies is told the submitter's path, which holds on every node. The loader may know it
 * only by a link in the run directory (pilot/software/links.py), and a move leaves that link behind. */
#include "software.h"
#include <limits.h>
#include <link.h>

#define LINKS RUN_DIR "/libraries"

static char paths[1 << 20]; /* kept for life, since dladdr may be called where malloc may not */
static _Atomic size_t used_bytes;

/* Where the link leads, or null for any other path. */
static char *target_of(const char *path) {
    if (strncmp(path, LINKS, strlen(LINKS))) return 0;
    char target[PATH_MAX];
    long length = SYS(readlink, path, target, sizeof target - 1);
    if (length <= 0 || used_bytes + length >= sizeof paths) return 0;
    target[length] = 0;
    char *known = memmem(paths, used_bytes, target, length + 1);
    if (known) return known;
    size_t at = atomic_fetch_add(&used_bytes, length + 1);
    return at + length < sizeof paths ? strcpy(paths + at, target) : 0;
}

/* These are never unloaded, so the loader does not free their names. */
void note_first_libraries(void) {
    for (struct link_map *map = _r_debug.r_map; map; map = map->l_next)
        map->l_name = target_of(map->l_name) ?: map->l_name;
}

/* The old name is not freed, since another thread may be reading it. */
static int rename_linked(struct dl_phdr_info *info, size_t size, void *data) {
    for (struct link_map *map = _r_debug.r_map; map; map = map->l_next) {
        char *target = target_of(map->l_name), *copy = target ? strdup(target) : 0;
        if (copy) map->l_name = copy;
    }
    return 1;
}

/* dl_iterate_phdr keeps the list from changing meanwhile. */
void note_later_libraries(void) { dl_iterate_phdr(rename_linked, 0); }

static const char *shown(const char *path) {
    static const char inputs[] = RUN_DIR "/root-job/submitter/";
    path = target_of(path) ?: path;
    if (!strncmp(path, inputs, strlen(inputs))) return path + strlen(inputs) - 1;
    return path + shim_copies_prefix(path, strlen(path));
}

static int show_path_of(int found, Dl_info *info) {
    if (found && info->dli_fname) info->dli_fname = shown(info->dli_fname);
    return found;
}

EXPORT int dladdr(const void *address, Dl_info *info) { return show_path_of(NEXT(dladdr)(address, info), info); }

EXPORT int dladdr1(const void *address, Dl_info *info, void **more, int flags) {
    return show_path_of(NEXT(dladdr1)(address, info, more, flags), info);
}

/* A stub stands for the library that was loaded right after it. */
EXPORT int dlinfo(void *handle, int request, void *answer) {
    struct link_map *map = handle;
    if (!shim_active() || !map || handle == RTLD_NEXT) return NEXT(dlinfo)(handle, request, answer);
    note_later_libraries();
    if (!strcmp(strrchr(map->l_name, '/') ?: "", "/towline-stub.so") && map->l_next) map = map->l_next;
    if (request != RTLD_DI_ORIGIN || strncmp(map->l_name, RUN_DIR "/", sizeof RUN_DIR))
        return NEXT(dlinfo)(map, request, answer);
    *strrchr(strcpy(answer, shown(map->l_name)), '/') = 0;
    return 0;
}
