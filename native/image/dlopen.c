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
    const char *words[MOST_QUESTION_WORDS], *answer, *stub; /* see pilot/software/links.py */
};

static _Atomic(struct opening *) openings, latest[REMEMBERED];
static _Atomic unsigned turn;
static const char *library_path = ""; /* the loader reads it only at the start */

/* A cut may have come between an answer and the loader's use of it, and this node has fetched nothing yet. */
static void ask_again(void) {
    const char *words[MOST_QUESTION_WORDS];
    for (int i = 0; i < REMEMBERED; i++) {
        if (!latest[i]) continue;
        memcpy(words, latest[i]->words, sizeof words);
        words[0] = "dlopened";
        ask_about_software(words, NEVER_KEPT, (char[1]){0}, 1);
    }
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
static void forget_stale_ids_from(struct link_map *map) {
    struct stat file;
    for (; map && file_id_at; map = map->l_next) {
        uint64_t *id = (uint64_t *)map + file_id_at;
        if (!stat_library(map, &file) || !is_id_of(id, &file)) id[0] = id[1] = 0;
    }
}

/* glibc's struct r_debug_extended, from 2.35: one for each of dlmopen's namespaces. */
struct namespace {
    struct r_debug base;
    struct namespace *next;
};

static void forget_stale_file_ids(void) {
    struct namespace *volatile space = (void *)&_r_debug;
    for (; space; space = space->base.r_version >= 2 ? space->next : 0) forget_stale_ids_from(space->base.r_map);
}

void set_up_dlopen(const char *given) {
    if (given) library_path = given;
    note_first_libraries();
    find_file_ids();
    shim_on_restore(forget_stale_file_ids);
    shim_on_restore(ask_again);
}

static int is_same(const struct opening *opening, const char *const *words, const char *answer, const char *stub) {
    for (int i = 0; words[i]; i++)
        if (strcmp(opening->words[i], words[i])) return 0;
    return !strcmp(opening->answer, answer) && !strcmp(opening->stub, stub);
}

static struct opening *remember(const char *const *words, const char *answer, const char *stub) {
    struct opening *opening = openings;
    while (opening && !is_same(opening, words, answer, stub)) opening = opening->next;
    if (opening) return opening;
    size_t bytes = sizeof *opening + strlen(answer) + strlen(stub) + 2;
    for (int i = 0; words[i]; i++) bytes += strlen(words[i]) + 1;
    if (!(opening = calloc(1, bytes))) return 0;
    char *text = (char *)(opening + 1);
    for (int i = 0; words[i]; i++) {
        opening->words[i] = text;
        text = stpcpy(text, words[i]) + 1;
    }
    opening->answer = strcpy(text, answer);
    opening->stub = strcpy(text + strlen(answer) + 1, stub);
    opening->next = openings;
    while (!atomic_compare_exchange_weak(&openings, &opening->next, opening)) continue;
    return opening;
}

static int is_loaded(const char *name, Lmid_t space) {
    void *handle = space == LM_ID_NEWLM ? 0 : NEXT(dlmopen)(space, name, RTLD_LAZY | RTLD_NOLOAD);
    if (handle) dlclose(handle);
    return handle != 0;
}

/* A library that was being loaded at the cut has got its old numbers since. Asking for libc waits for that loading to
 * end, and leads to a namespace that glibc before 2.35 does not list. */
static void forget_late_file_ids(Lmid_t space) {
    static int restores_seen;
    int restores_now = restores;
    if (space == LM_ID_NEWLM || restores_now == (space == LM_ID_BASE ? restores_seen : 0)) return;
    struct link_map *libc = NEXT(dlmopen)(space, "libc.so.6", RTLD_LAZY | RTLD_NOLOAD), *first = libc;
    while (first && first->l_prev) first = first->l_prev;
    forget_stale_ids_from(first);
    forget_stale_file_ids();
    if (libc) dlclose(libc);
    restores_seen = restores_now;
}

static int is_towlines(const char *library) {
    const char *rest = strncmp(library, RUN_DIR "/", sizeof RUN_DIR) ? "" : library + sizeof RUN_DIR;
    return !strncmp(rest, "native/", 7) || (!strncmp(rest, "lib", 3) && rest[3] >= '0' && rest[3] <= '9');
}

/* A stub's handle serves as that of its library. It is not used for a library that was loaded in another way. */
static const char *library_or_stub(const struct opening *opening, int mode, Lmid_t space) {
    if (!*opening->stub) return opening->answer;
    if (is_loaded(opening->stub, space)) return opening->stub;
    return mode & RTLD_NOLOAD || is_loaded(opening->answer, space) ? opening->answer : opening->stub;
}

__attribute__((noinline)) static const char *ask(const char *name, const char *user, int mode, Lmid_t space) {
    char answer[PATH_MAX], directory[PATH_MAX];
    const char *words[] = {"dlopen", name, user, shim_program(), is_loaders_argument() ? "1" : "", "", library_path, 0};
    for (;;) {
        int restores_before = restores;
        words[5] = current_directory(directory, sizeof directory);
        long bytes = ask_about_software(words, NEVER_KEPT, answer, sizeof answer);
        if (bytes < 0 || *answer == '=') return name;
        long length = strlen(answer);
        struct opening *opening = remember(words, answer, length + 1 < bytes ? answer + length + 1 : "");
        if (!opening) return name;
        latest[turn++ % REMEMBERED] = opening;
        const char *chosen = library_or_stub(opening, mode, space);
        if (restores == restores_before) return chosen;
    }
}

__attribute__((used)) static const char *name_for_loader(const char *name, void *caller, int mode, Lmid_t space) {
    Dl_info info;
    struct link_map *user = 0;
    if (!name || !*name || !shim_active()) return name;
    int error = errno;
    note_later_libraries();
    const char *user_name = NEXT(dladdr1)(caller, &info, (void **)&user, RTLD_DL_LINKMAP) && user ? user->l_name : "";
    if (!is_towlines(user_name) && (strchr(name, '/') || !is_loaded(name, space)))
        name = ask(name, user_name, mode, space);
    forget_late_file_ids(space);
    errno = error;
    return name;
}

__attribute__((used)) static void *hidden_dlopen(void) { return NEXT(dlopen); }
__attribute__((used)) static void *hidden_dlmopen(void) { return NEXT(dlmopen); }

/* The loader takes the library that it is to return to for the caller, so these end in a jump. `arguments` puts the
 * name, the mode and the namespace where `name_for_loader` takes them. */
#define OPENER(function, arguments, name_slot) \
    ".globl " function "\n.type " function ", @function\n" function ":\n.cfi_startproc\n" \
    "push %rdi\npush %rsi\npush %rdx\n.cfi_adjust_cfa_offset 24\n" arguments \
    "mov 24(%rsp), %rsi\ncall name_for_loader\nmov %rax, " name_slot "(%rsp)\n" \
    "call hidden_" function "\n" \
    "pop %rdx\npop %rsi\npop %rdi\n.cfi_adjust_cfa_offset -24\njmp *%rax\n.cfi_endproc\n"
__asm__(".text\n" OPENER("dlopen", "mov %rsi, %rdx\nxor %ecx, %ecx\n", "16"));
__asm__(".text\n" OPENER("dlmopen", "mov %rdi, %rcx\nmov %rsi, %rdi\n", "8"));
