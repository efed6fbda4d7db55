/* Starting children. libc's system and popen keep a host pid to themselves, so they are rebuilt on the wrappers. */
#include "internal.h"
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>

static struct piped {
    struct piped *next;
    FILE *stream;
    int fd;
    pid_t pid;
} * piped;
static pthread_mutex_t piped_lock = PTHREAD_MUTEX_INITIALIZER;

EXPORT pid_t fork(void) {
    shim_enter();
    pid_t pid = program_pid(NEXT(fork)());
    if (pid == 0) {
        parked_threads = 0;
        piped_lock = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER; /* another thread may have had it */
        forget_revival();
    }
    shim_leave();
    return pid;
}

/* The child shares the parent's count of no-cut sections, so neither is parked until the child execs or exits. */
__attribute__((used)) static pid_t finish_vfork(long result) {
    if (result == 0) return 0;
    pid_t pid = result < 0 ? (errno = -result, -1) : program_pid(result);
    shim_leave();
    return pid;
}

/* The child overwrites the stack, so the return address waits in a register. */
__asm__(".text\n.globl vfork\n.type vfork, @function\nvfork:\n"
        "push %rax\n call shim_enter@PLT\n pop %rax\n"
        "pop %rdi\n mov $58, %eax\n syscall\n push %rdi\n"
        "mov %rax, %rdi\n jmp finish_vfork");

static int spawn(typeof(posix_spawn) *start, pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions,
                 const posix_spawnattr_t *attributes, char *const argv[], char *const env[]) {
    posix_spawnattr_t host = attributes ? *attributes : (posix_spawnattr_t){0};
    pid_t child = 0;
    shim_enter();
    host.__sd = *HOST_SIGNALS(&host.__sd), host.__ss = *HOST_SIGNALS(&host.__ss);
    host.__pgrp = host_pid(host.__pgrp);
    count_execs(1);
    int error = start(&child, path, actions, &host, argv, PINNED(env));
    count_execs(-1);
    if (pid && !error) *pid = program_pid(child);
    shim_leave();
    return error;
}

EXPORT int posix_spawn(pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions,
                       const posix_spawnattr_t *attributes, char *const argv[], char *const env[]) {
    return spawn(NEXT_AT(posix_spawn, "GLIBC_2.15"), pid, path, actions, attributes, argv, env);
}

EXPORT int posix_spawnp(pid_t *pid, const char *name, const posix_spawn_file_actions_t *actions,
                        const posix_spawnattr_t *attributes, char *const argv[], char *const env[]) {
    return spawn(NEXT_AT(posix_spawnp, "GLIBC_2.15"), pid, name, actions, attributes, argv, env);
}

/* libc would make this call itself, and close the run directory too. Python's subprocess asks for it from 3.13. */
EXPORT int posix_spawn_file_actions_addclosefrom_np(posix_spawn_file_actions_t *actions, int fd) {
    for (int error; shim_active() && fd >= 0 && fd <= RUN_DIR_FD; fd++)
        if (fd != JOB_DIR_FD && fd != RUN_DIR_FD && (error = posix_spawn_file_actions_addclose(actions, fd)))
            return error;
    return fd == sysconf(_SC_OPEN_MAX) ? 0 : NEXT(posix_spawn_file_actions_addclosefrom_np)(actions, fd);
}

static pid_t start_shell(const char *command, const posix_spawn_file_actions_t *actions,
                         const posix_spawnattr_t *attributes) {
    pid_t pid;
    char *argv[] = {"sh", "-c", (char *)command, 0};
    return (errno = posix_spawn(&pid, "/bin/sh", actions, attributes, argv, environ)) ? -1 : pid;
}

static int await_shell(pid_t pid) {
    int status = -1;
    while (waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
    return status;
}

/* While any thread is in `system`, the process ignores these. Returns those that the program does not ignore itself. */
static sigset_t count_systems(int change) {
    static const int signals[] = {SIGINT, SIGQUIT};
    static struct sigaction actions[2];
    static int count;
    sigset_t heeded = {0};
    pthread_mutex_lock(&piped_lock);
    for (int i = 0; i < 2; i++) {
        if (!count) sigaction(signals[i], &(struct sigaction){.sa_handler = SIG_IGN}, &actions[i]);
        if (!(count + change)) sigaction(signals[i], &actions[i], 0);
        if (actions[i].sa_handler != SIG_IGN) sigaddset(&heeded, signals[i]);
    }
    count += change;
    pthread_mutex_unlock(&piped_lock);
    return heeded;
}

static void end_cancelled_system(void *pid) {
    kill(*(pid_t *)pid, SIGKILL);
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, 0);
    await_shell(*(pid_t *)pid);
    count_systems(-1);
}

EXPORT int system(const char *command) {
    if (!command || !shim_active()) return NEXT(system)(command);
    posix_spawnattr_t attributes = {.__flags = POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF};
    attributes.__sd = count_systems(1);
    sigprocmask(SIG_BLOCK, &(sigset_t){{BIT(SIGCHLD)}}, &attributes.__ss);
    pid_t pid = start_shell(command, 0, &attributes);
    int status = W_EXITCODE(127, 0);
    pthread_cleanup_push(end_cancelled_system, &pid);
    if (pid >= 0) status = await_shell(pid);
    pthread_cleanup_pop(0);
    count_systems(-1);
    sigprocmask(SIG_SETMASK, &attributes.__ss, 0);
    return status;
}

/* As in libc, a stream stays open across exec unless its mode has `e`, but no later child of popen has it. */
EXPORT FILE *popen(const char *command, const char *mode) {
    int ends[2], theirs = strchr(mode, 'r') != 0; /* both an end of the pipe and a descriptor of the child */
    if (theirs == (strchr(mode, 'w') != 0) || mode[strspn(mode, "rwe")]) return errno = EINVAL, NULL;
    struct piped *entry = malloc(sizeof *entry);
    if (!entry || pipe2(ends, O_CLOEXEC)) return free(entry), NULL;
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[theirs], theirs);
    FILE *stream = fdopen(ends[!theirs], theirs ? "r" : "w");
    pthread_mutex_lock(&piped_lock);
    for (struct piped *other = piped; other; other = other->next)
        if (other->fd != theirs) posix_spawn_file_actions_addclose(&actions, other->fd);
    pid_t pid = stream ? start_shell(command, &actions, 0) : -1;
    if (pid >= 0) {
        *entry = (struct piped){piped, stream, ends[!theirs], pid};
        piped = entry;
        if (!strchr(mode, 'e')) SYS(fcntl, entry->fd, F_SETFD, 0);
    }
    pthread_mutex_unlock(&piped_lock);
    posix_spawn_file_actions_destroy(&actions);
    close(ends[theirs]);
    if (pid >= 0) return stream;
    free(entry);
    return stream ? fclose(stream) : close(ends[!theirs]), NULL;
}

/* Returns the child of a stream from popen, which leaves the list; or else 0. */
static pid_t take_child_of(FILE *stream) {
    struct piped **link = &piped, *entry;
    pthread_mutex_lock(&piped_lock);
    while ((entry = *link) && entry->stream != stream) link = &entry->next;
    if (entry) *link = entry->next;
    pthread_mutex_unlock(&piped_lock);
    pid_t pid = entry ? entry->pid : 0;
    if (entry) SYS(fcntl, entry->fd, F_SETFD, FD_CLOEXEC);
    free(entry);
    return pid;
}

/* In libc these two are one function, so programs mix them up unharmed. */
EXPORT int fclose(FILE *stream) {
    pid_t pid = piped ? take_child_of(stream) : 0;
    int result = NEXT(fclose)(stream), state;
    if (!pid) return result;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
    result = await_shell(pid) ?: result;
    pthread_setcancelstate(state, 0);
    return result;
}

EXPORT int pclose(FILE *stream) __attribute__((alias("fclose")));
