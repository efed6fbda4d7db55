/* The loader opens files by itself, unseen. So the proxy is asked first: it fetches the library and all that it needs,
 * and says by which name to open it. */
#include "software.h"
#include <limits.h>
#include <link.h>
#include <sys/stat.h>

enum { REMEMBERED = 8, LINK_MAP_WORDS = 140 };

/* Kept for life, since the loader may use the answer at any time until it returns. */
struct opening {
    struct opening *next;
    const char *words[MOST_QUESTION_WORDS], *answer;
};

static _Atomic(struct opening *) openings, latest[REMEMBERED];
static _Atomic unsigned turn;
static const char *library_path = ""; /* the loader reads it only at the start */

/* A cut may have come between an answer and the loader's use of it, and this node has fetched nothing yet. */
static void ask_again(void) {
    for (int i = 0; i < REMEMBERED; i++)
        if (latest[i]) ask_about_software(latest[i]->words, NEVER_KEPT, (char[1]){0}, 1);
}

/* The loader takes a file for a library that it has already loaded if their device and inode numbers are equal. It
 * keeps those in the private part of each link map, at this index. 0: they were not found. */
static int file_id_at;

static int is_id_of(const uint64_t *id, const struct stat *file) {
    return id[0] == file->st_dev && id[1] == file->st_ino;
}

static int stat_library(const struct link_map *map, struct stat *file) {
    return *map->l_name == '/' && !SYS(stat, map->l_name, file);
}

static void find_file_ids(void) {
    struct stat file;
    for (struct link_map *map = _r_debug.r_map; map && !file_id_at; map = map->l_next) {
        if (!stat_library(map, &file)) continue;
        for (int at = 0; at < LINK_MAP_WORDS && !file_id_at; at++)
            if (is_id_of((uint64_t *)map + at, &file)) file_id_at = at;
    }
}

/* On this node those numbers may belong to another file, which would then be taken for that library. */
static void forget_stale_file_ids(void) {
    struct stat file;
    for (struct link_map *map = _r_debug.r_map; map && file_id_at; map = map->l_next) {
        uint64_t *id = (uint64_t *)map + file_id_at;
        if (!stat_library(map, &file) || !is_id_of(id, &file)) id[0] = id[1] = 0;
    }
}

void set_up_dlopen(const char *given) {
    if (given) library_path = given;
    find_file_ids();
    shim_on_restore(forget_stale_file_ids);
    shim_on_restore(ask_again);
}

static int is_same(const struct opening *opening, const char *const *words, const char *answer) {
    for (int i = 0; words[i]; i++)
        if (strcmp(opening->words[i], words[i])) return 0;
    return !strcmp(opening->answer, answer);
}

static struct opening *remember(const char *const *words, const char *answer) {
    struct opening *opening = openings;
    while (opening && !is_same(opening, words, answer)) opening = opening->next;
    if (opening) return opening;
    size_t bytes = sizeof *opening + strlen(answer) + 1;
    for (int i = 0; words[i]; i++) bytes += strlen(words[i]) + 1;
    if (!(opening = calloc(1, bytes))) return 0;
    char *text = (char *)(opening + 1);
    for (int i = 0; words[i]; i++) {
        opening->words[i] = text;
        text = stpcpy(text, words[i]) + 1;
    }
    opening->answer = strcpy(text, answer);
    opening->next = openings;
    while (!atomic_compare_exchange_weak(&openings, &opening->next, opening)) continue;
    return opening;
}

static int is_loaded(const char *name) {
    void *handle = NEXT(dlopen)(name, RTLD_LAZY | RTLD_NOLOAD);
    if (handle) dlclose(handle);
    return handle != 0;
}

static int is_towlines(const char *library) {
    const char *rest = strncmp(library, RUN_DIR "/", sizeof RUN_DIR) ? "" : library + sizeof RUN_DIR;
    return !strncmp(rest, "native/", 7) || (!strncmp(rest, "lib", 3) && rest[3] >= '0' && rest[3] <= '9');
}

/* Opens the named libraries for life. The loader searches no run path for a name that it has already loaded. */
static void open_first(const char *name, const char *end) {
    for (; name < end; name += strlen(name) + 1)
        if (!NEXT(dlopen)(name, RTLD_LAZY))
            ask_about_software((const char *[]){"unloaded", name, 0}, NEVER_KEPT, (char[1]){0}, 1);
}

__attribute__((noinline)) static const char *ask(const char *name, const char *user) {
    char answer[PATH_MAX], directory[PATH_MAX];
    const char *words[] = {"dlopen", name, user, shim_program(), is_loaders_argument() ? "1" : "", "", library_path, 0};
    for (;;) {
        int restores_before = restores;
        words[5] = current_directory(directory, sizeof directory);
        long bytes = ask_about_software(words, NEVER_KEPT, answer, sizeof answer);
        if (bytes < 0 || *answer == '=') return name;
        struct opening *opening = remember(words, answer);
        if (!opening) return name;
        latest[turn++ % REMEMBERED] = opening;
        open_first(answer + strlen(answer) + 1, answer + bytes);
        if (restores == restores_before) return opening->answer;
    }
}

__attribute__((used)) static const char *name_for_loader(const char *name, void *caller) {
    Dl_info info;
    struct link_map *user = 0;
    if (!name || !*name || !shim_active()) return name;
    int error = errno;
    const char *user_name = NEXT(dladdr1)(caller, &info, (void **)&user, RTLD_DL_LINKMAP) && user ? user->l_name : "";
    if (!is_towlines(user_name) && (strchr(name, '/') || !is_loaded(name))) name = ask(name, user_name);
    errno = error;
    return name;
}

/* A library that asks where it lies is told the submitter's path, which holds on every node. */
static int show_path_of(int found, Dl_info *info) {
    static const char inputs[] = RUN_DIR "/root-job/submitter/";
    const char *name = found ? info->dli_fname : 0;
    if (name && !strncmp(name, inputs, strlen(inputs)))
        info->dli_fname += strlen(inputs) - 1;
    else if (name)
        info->dli_fname += shim_copies_prefix(name, strlen(name));
    return found;
}

EXPORT int dladdr(const void *address, Dl_info *info) { return show_path_of(NEXT(dladdr)(address, info), info); }

EXPORT int dladdr1(const void *address, Dl_info *info, void **more, int flags) {
    return show_path_of(NEXT(dladdr1)(address, info, more, flags), info);
}

__attribute__((used)) static void *hidden_dlopen(void) { return NEXT(dlopen); }
__attribute__((used)) static void *hidden_dlmopen(void) { return NEXT(dlmopen); }

/* The loader takes the library that it is to return to for the caller, so these end in a jump. */
#define OPENER(function, name_register, name_slot) \
    ".globl " function "\n.type " function ", @function\n" function ":\n.cfi_startproc\n" \
    "push %rdi\npush %rsi\npush %rdx\n.cfi_adjust_cfa_offset 24\n" \
    "mov " name_register ", %rdi\nmov 24(%rsp), %rsi\ncall name_for_loader\nmov %rax, " name_slot "(%rsp)\n" \
    "call hidden_" function "\n" \
    "pop %rdx\npop %rsi\npop %rdi\n.cfi_adjust_cfa_offset -24\njmp *%rax\n.cfi_endproc\n"
__asm__(".text\n" OPENER("dlopen", "%rdi", "16") OPENER("dlmopen", "%rsi", "8"));
