/* System V objects, and POSIX's message queues, named semaphores and shared memory. They belong to the node and need no
 * descriptor, so /proc does not show whose they are. Each is noted in the run directory for
 * pilot/process/node_objects.py. */
#include "internal.h"
#include <fcntl.h>
#include <limits.h>
#include <mqueue.h>
#include <semaphore.h>
#include <stdarg.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#define NOTES RUN_DIR "/objects"

/* `kind` is the name of a table in /proc/sysvipc, "mq", or for a file in /dev/shm the rank that made it. */
static void note_object(const char *kind, const char *name) {
    char path[sizeof NOTES + 16 + NAME_MAX];
    if (!shim_active()) return;
    char *end = stpcpy(stpcpy(stpcpy(path, NOTES "/"), kind), "-");
    *(char *)mempcpy(end, name, strnlen(name, NAME_MAX)) = 0;
    SYS(mkdir, NOTES, 0700);
    SYS(close, SYS(open, path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
}

#define NOTED(kind, call) \
    ({ \
        char name[24]; \
        shim_enter(); \
        int id = (call); \
        put_decimal(name, (unsigned)id); \
        if (id >= 0) note_object(kind, name); \
        shim_leave(); \
        id; \
    })

EXPORT int msgget(key_t key, int flags) { return NOTED("msg", NEXT(msgget)(key, flags)); }
EXPORT int semget(key_t key, int count, int flags) { return NOTED("sem", NEXT(semget)(key, count, flags)); }
EXPORT int shmget(key_t key, size_t size, int flags) { return NOTED("shm", NEXT(shmget)(key, size, flags)); }

/* The id may have come from an inline system call, or from outside. A job of an earlier release is not refused late. */
int in_use(const char *kind, int id) {
    static TLS int last_id, last_kind;
    if (shim_level() < SINCE_CHECKED_IPC_IDS || (id == last_id && kind[1] == last_kind)) return id;
    last_id = id;
    last_kind = kind[1];
    return NOTED(kind, last_id);
}

EXPORT int msgsnd(int id, const void *message, size_t size, int flags) {
    return NEXT(msgsnd)(in_use("msg", id), message, size, flags);
}
EXPORT ssize_t msgrcv(int id, void *message, size_t size, long type, int flags) {
    return NEXT(msgrcv)(in_use("msg", id), message, size, type, flags);
}
EXPORT int semop(int id, struct sembuf *steps, size_t count) { return NEXT(semop)(in_use("sem", id), steps, count); }
EXPORT int semtimedop(int id, struct sembuf *steps, size_t count, const struct timespec *limit) {
    return TIMED(limit, NEXT(semtimedop)(in_use("sem", id), steps, count, limit));
}
EXPORT void *shmat(int id, const void *address, int flags) { return NEXT(shmat)(in_use("shm", id), address, flags); }

EXPORT mqd_t mq_open(const char *name, int flags, ...) {
    va_list list;
    va_start(list, flags);
    mode_t mode = va_arg(list, mode_t);
    struct mq_attr *attributes = va_arg(list, struct mq_attr *);
    va_end(list);
    shim_enter();
    mqd_t queue = NEXT(mq_open)(name, flags, mode, attributes);
    if (queue >= 0) note_object("mq", name + 1);
    shim_leave();
    return queue;
}

/* Before the call that would make the file, so that one which was there already is not taken for the job's. */
static void note_if_new(const char *prefix, const char *name, int flags) {
    char path[sizeof "/dev/shm/sem." + NAME_MAX];
    char rank[24];
    if (!(flags & O_CREAT)) return;
    name += strspn(name, "/");
    char *file = stpcpy(path, "/dev/shm/");
    *(char *)mempcpy(stpcpy(file, prefix), name, strnlen(name, NAME_MAX)) = 0;
    put_decimal(rank, (unsigned)shim_rank());
    if (SYS(access, path, F_OK) == -ENOENT) note_object(rank, file);
}

/* The fabric keeps MPICH's own out of /dev/shm, and knows those by their caller. So that call must be a jump. */
__attribute__((optimize("O2"))) EXPORT int shm_open(const char *name, int flags, mode_t mode) {
    if (!strncmp(name, "/mpich_", 7)) return NEXT(shm_open)(name, flags, mode);
    shim_enter();
    note_if_new("", name, flags);
    int fd = NEXT(shm_open)(name, flags, mode);
    shim_leave();
    return fd;
}

EXPORT sem_t *sem_open(const char *name, int flags, ...) {
    va_list list;
    va_start(list, flags);
    mode_t mode = va_arg(list, mode_t);
    unsigned value = va_arg(list, unsigned);
    va_end(list);
    shim_enter();
    note_if_new("sem.", name, flags);
    sem_t *semaphore = NEXT(sem_open)(name, flags, mode, value);
    shim_leave();
    return semaphore;
}
