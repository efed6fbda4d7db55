/* Each exec asks the proxy what to start in its place, and with which libraries (pilot/software/starting.py). */
#include "software.h"
#include <fcntl.h>
#include <limits.h>
#include <link.h>
#include <sys/auxv.h>

enum { ANSWER_BYTES = 16384, MOST_WORDS = 32, CANNOT_EXECUTE = 126 };

unsigned long __getauxval(unsigned long type); /* fabric/sanitizers.c changes what getauxval says of AT_BASE */

static long own_pid; /* a child of vfork shares this, and the count of no-cut sections, with its parent */

static void note_pid(void) { own_pid = SYS(getpid); }

static const char *real_path(const char *path, char out[PATH_MAX + 1]) {
    char link[32];
    long fd = SYS(open, path, O_PATH | O_CLOEXEC);
    if (fd < 0) return "";
    put_decimal(stpcpy(link, "/proc/self/fd/"), fd);
    long length = SYS(readlink, link, out, PATH_MAX);
    SYS(close, fd);
    out[length < 0 ? 0 : length] = 0;
    return out;
}

/* The job itself has started the loader, so the proxy does not know what that was to load. */
static void report_loaded_files(void) {
    char real[PATH_MAX + 1];
    for (struct link_map *map = _r_debug.r_map; map; map = map->l_next) {
        const char *name = *map->l_name ? map->l_name : (const char *)getauxval(AT_EXECFN);
        if (!strncmp(name, RUN_DIR "/", sizeof RUN_DIR)) continue;
        const char *words[] = {"loaded", real_path(name, real), 0};
        if (ask_about_software(words, NEVER_KEPT, (char[8]){0}, 8) == -EACCES) SYS(exit_group, CANNOT_EXECUTE);
    }
}

void set_up_software(int argc, char **argv, char **env) {
    note_pid();
    pthread_atfork(0, 0, note_pid);
    shim_on_restore(note_pid);
    set_up_identity(argc, argv, env);
    set_up_account();
    set_up_submitters_paths();
    set_up_dlopen(variable(env, "LD_LIBRARY_PATH="));
    if (!__getauxval(AT_BASE) && !is_loaders_argument()) report_loaded_files();
}

/* Whether the answer's words fit the tables of `execute_as`, and at least one word follows the first empty word. */
static int is_whole(const char *answer, long bytes) {
    long words = 0, empty_at = bytes;
    for (long at = 0; at < bytes; at += strlen(answer + at) + 1, words++)
        if (!answer[at] && at < empty_at) empty_at = at;
    return words <= MOST_WORDS && empty_at < bytes - 1;
}

static size_t count(char *const *list) {
    size_t length = 0;
    while (list && list[length]) length++;
    return length;
}

/* The answer is variables to set, or to drop if empty; an empty word; the file; and the words that replace argv[0]. */
static long execute_as(char *answer, long bytes, char *const *argv, char *const *env) {
    size_t arguments = count(argv), variables = count(env), at = 0;
    char *new_argv[arguments + MOST_WORDS], *new_env[variables + MOST_WORDS], *text = answer;
    memcpy(new_env, env, variables * sizeof *env);
    for (; *text; text += strlen(text) + 1) {
        size_t name = strcspn(text, "=") + 1;
        for (size_t i = 0; i < variables;)
            if (strncmp(new_env[i], text, name))
                i++;
            else
                new_env[i] = new_env[--variables];
        if (text[name]) new_env[variables++] = text;
    }
    new_env[variables] = 0;
    const char *file = ++text;
    while ((text += strlen(text) + 1) < answer + bytes) new_argv[at++] = text;
    for (size_t i = 1; i < arguments; i++) new_argv[at++] = argv[i];
    new_argv[at] = 0;
    return SYS(execve, file, new_argv, new_env);
}

static long ask_and_execute(const char *path, const char *given, char *const *argv, char *const *env) {
    char answer[ANSWER_BYTES], *spare = answer + ANSWER_BYTES / 2; /* a child of posix_spawn has a small stack */
    const char *words[] = {
        "exec",
        real_path(path, answer),
        path,
        given,
        argv && *argv ? *argv : given,
        current_directory(spare, PATH_MAX),
        variable(env, "LD_LIBRARY_PATH=") ?: "",
        variable(env, "LD_PRELOAD=") ?: "",
        0,
    };
    long bytes = ask_about_software(words, KEPT_AS_FILE, answer, sizeof answer);
    if (bytes == -ENOENT) return SYS(execve, path, argv, env);
    if (bytes < 0) return bytes;
    return is_whole(answer, bytes) ? execute_as(answer, bytes, argv, env) : -E2BIG;
}

/* The index of the value of `--library-path`, if the program is a loader that is given one. Otherwise 0. */
static size_t loaders_search_path(const char *path, char *const *argv) {
    const char *name = basename(path);
    if (strncmp(name, "ld", 2) || !strstr(name, ".so") || !argv || !*argv) return 0;
    size_t found = 0;
    for (size_t at = 1; argv[at] && !strncmp(argv[at], "--", 2) && argv[at + 1]; at++) {
        const char *option = argv[at] + 2;
        if (!strcmp(option, "library-path")) found = at + 1;
        at += strcmp(option, "list") && strcmp(option, "verify") && strcmp(option, "inhibit-cache"); /* its value */
    }
    return found;
}

/* That option takes the place of LD_LIBRARY_PATH, so it too is made to start with Towline's directories. */
static long execute_with_search_path(const char *path, const char *given, char *const *argv, char *const *env) {
    size_t at = loaders_search_path(path, argv), count = at;
    const char *ours = at ? strstr(variable(env, "TOWLINE_PINNED=") ?: "", "LD_LIBRARY_PATH=") : 0;
    if (!ours) return ask_and_execute(path, given, argv, env);
    ours += strlen("LD_LIBRARY_PATH=");
    while (argv[count]) count++;
    size_t bytes = strcspn(ours, ";");
    char *words[count + 1], joined[bytes + strlen(argv[at]) + 2];
    memcpy(words, argv, sizeof words);
    strcpy(stpcpy(mempcpy(joined, ours, bytes), *argv[at] ? ":" : ""), argv[at]);
    words[at] = joined;
    return ask_and_execute(path, given, words, env);
}

/* What the proxy has fetched is only on this node, so no cut may come before the new program has loaded it. */
long shim_execute(const char *path, const char *given, char *const *argv, char *const *env) {
    env = PINNED(env);
    if (!path || !shim_active()) return SYS(execve, path, argv, env);
    if (*shim_program() && !strcmp(path, "/proc/self/exe")) path = shim_program();
    shim_enter();
    int has_own_memory = SYS(getpid) == own_pid;
    if (!has_own_memory) shim_leave(); /* its parent waits for it in such a section */
    int is_untraced = starts_untraced_program();
    if (is_untraced) set_shield_for_go(SIG_DFL);
    long error = execute_with_search_path(path, given, argv, env);
    if (is_untraced) set_shield_for_go(SIG_IGN);
    if (has_own_memory) shim_leave();
    return error;
}
