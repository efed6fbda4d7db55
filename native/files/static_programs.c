/* A static or Go program makes its own system calls, so this library cannot map its paths. pilot/files/tracer.py does.
 * For nodes that forbid tracing, the paths in its arguments and environment are replaced by real ones beforehand. */
#include "batch_script.h"
#include "mapping.h"
#include "model.h"
#include <elf.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { MAX_SEGMENTS = 32, NAMES_BYTES = 1024, ROOM_BYTES = 6 << 10 }; /* a child of posix_spawn has 32 KiB of stack */

/* The sections' names give Go away. */
static int is_go(int fd, const Elf64_Ehdr *head) {
    Elf64_Shdr section;
    char names[NAMES_BYTES];
    if (pread(fd, &section, sizeof section, head->e_shoff + head->e_shstrndx * sizeof section) != sizeof section)
        return 0;
    long length = pread(fd, names, sizeof names, section.sh_offset);
    return length > 0 && memmem(names, length, ".gopclntab", sizeof ".gopclntab");
}

/* A library that is run, such as the loader, has no interpreter either. But it has a name for others to link to. */
static int has_soname(int fd, const Elf64_Phdr *dynamic) {
    Elf64_Dyn tag;
    for (uint64_t at = 0; at < dynamic->p_filesz; at += sizeof tag)
        if (pread(fd, &tag, sizeof tag, dynamic->p_offset + at) != sizeof tag || tag.d_tag == DT_SONAME) return 1;
    return 0;
}

int makes_own_calls(int fd) {
    Elf64_Ehdr head;
    Elf64_Phdr segments[MAX_SEGMENTS];
    if (pread(fd, &head, sizeof head, 0) != sizeof head || memcmp(head.e_ident, ELFMAG, SELFMAG)) return 0;
    long count = pread(fd, segments, sizeof segments, head.e_phoff) / (long)sizeof *segments;
    for (long i = 0; i < count && i < head.e_phnum; i++)
        if (segments[i].p_type == PT_INTERP) return is_go(fd, &head);
    for (long i = 0; i < count && i < head.e_phnum; i++)
        if (segments[i].p_type == PT_DYNAMIC) return !has_soname(fd, &segments[i]);
    return 1;
}

/* A word is an absolute path, or ends in one after its first `=`. The new word is put at `*room`, which advances. */
__attribute__((noinline)) static char *with_real_path(char *word, char **room, const char *room_end) {
    char real[PATH_MAX], *equals = strchr(word, '='), *path = *word != '/' && equals ? equals + 1 : word;
    if (*path != '/' || !leads_into_mount(path, real, sizeof real)) return word;
    if (*room + (path - word) + strlen(real) >= room_end) return word;
    char *new_word = *room;
    *room = stpcpy(mempcpy(new_word, word, path - word), real) + 1;
    return new_word;
}

static size_t count_words(char **words) {
    size_t count = 0;
    while (words && words[count]) count++;
    return count;
}

/* Such a program does not call the `getenv` of image/account.c, so it is given that function's default for threads. */
static char *default_threads(char **env, char *room, size_t room_bytes) {
    int threads = 0;
    for (; *env && strncmp(*env, "OMP_NUM_THREADS=", 16); env++)
        if (!strncmp(*env, "OMP_NUM_THREADS_ALL=", 20)) threads = atoi(*env + 20);
    return !*env && threads && snprintf(room, room_bytes, "OMP_NUM_THREADS=%d", threads) ? room : 0;
}

/* launcher/relay.c executes the program again, with a pipe in the place of the script's output file. */
static long execute_behind_relay(struct call *call, long (*make)(struct call *)) {
    size_t count = count_words((char **)call->arg[1]);
    char *arguments[count + 3];
    arguments[0] = "towline-relay";
    arguments[1] = (char *)call->arg[3]; /* the path as it was given */
    for (size_t i = 0; i < count; i++) arguments[i + 2] = ((char **)call->arg[1])[i];
    arguments[count + 2] = 0;
    call->arg[0] = call->arg[3] = (long)"/proc/self/fd/1023/native/towline-relay";
    call->arg[1] = (long)arguments;
    return make(call);
}

/* The relay finds the files by its own variables. */
static int needs_relay(char **env) {
    if (!script_log_at(1) && !script_log_at(2)) return 0;
    while (env && *env && strncmp(*env, LOGS_VARIABLE "=", sizeof LOGS_VARIABLE)) env++;
    return env && *env;
}

long execute_with_real_paths(struct call *call, long (*make)(struct call *)) {
    if (needs_relay((char **)call->arg[2])) return execute_behind_relay(call, make);
    shim_announce_static((char *)call->arg[0]);
    char **old_arguments = (char **)call->arg[1], **old_env = (char **)call->arg[2];
    size_t arguments = count_words(old_arguments), variables = count_words(old_env);
    char *new_arguments[arguments + 1], *new_env[variables + 2], text[ROOM_BYTES], threads[32];
    char *room = text;
    for (size_t i = 0; i < variables; i++) new_env[i] = with_real_path(old_env[i], &room, text + sizeof text);
    for (size_t i = 0; i < arguments; i++)
        new_arguments[i] = i ? with_real_path(old_arguments[i], &room, text + sizeof text) : old_arguments[i];
    new_arguments[arguments] = new_env[variables] = new_env[variables + 1] = 0;
    new_env[variables] = default_threads(new_env, threads, sizeof threads);
    call->arg[1] = (long)new_arguments;
    call->arg[2] = (long)new_env;
    return make(call);
}
