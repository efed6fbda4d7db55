/* Flushes gfortran's units for streams.c, by the statements INQUIRE and FLUSH.
 *
 * They would wait for ever for a lock that their own thread holds, as in a function that is called from a WRITE's list,
 * or at exit. So in a job with restart markers, libgfortran's locks are counted. */
#include "call.h"
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>

/* The start of what the compiler passes to libgfortran.so.5. */
struct statement {
    int32_t flags, unit;
    void *source_and_message[4];
    int32_t *iostat, *exist, *opened, *number, *other_answers[4];
    char *file;
    size_t file_bytes;
    void *rest[64];
};
enum { HAS_IOSTAT = 1 << 5, HAS_NUMBER = 1 << 9, HAS_FILE = 1 << 14, NO_UNIT = -1, STDERR_UNIT = 0, STDOUT_UNIT = 6 };
__attribute__((weak)) void _gfortran_st_inquire(struct statement *), _gfortran_st_flush(struct statement *);
#pragma weak pthread_mutex_trylock
#pragma weak pthread_rwlock_rdlock
#pragma weak pthread_rwlock_wrlock
#pragma weak pthread_rwlock_unlock

static struct link_map *counted;
static __thread __attribute__((tls_model("initial-exec"))) volatile struct {
    int count;
    pthread_mutex_t *unit; /* only a unit's lock is ever tried */
} held;

/* A lock counts from before it is taken until after it is released, since a signal handler may close a file. */
static int lock(void *mutex) { return held.count++, pthread_mutex_lock(mutex); }
static int lock_to_read(void *list) { return held.count++, pthread_rwlock_rdlock(list); }
static int lock_to_write(void *list) { return held.count++, pthread_rwlock_wrlock(list); }
static int released(int error) { return held.count--, error; }
static int unlock_list(void *list) { return released(pthread_rwlock_unlock(list)); }

static int try_lock(void *mutex) {
    held.count++;
    int error = pthread_mutex_trylock(mutex);
    if (error) return released(error);
    held.unit = mutex;
    return 0;
}

static int unlock(void *mutex) {
    if (held.unit == mutex) held.unit = 0;
    return released(pthread_mutex_unlock(mutex));
}

static void redirect(uintptr_t *tags, Elf64_Rela *slots, size_t bytes) {
    for (size_t i = 0; i < bytes / sizeof *slots; i++) {
        char *name = (char *)tags[DT_STRTAB] + ((Elf64_Sym *)tags[DT_SYMTAB])[ELF64_R_SYM(slots[i].r_info)].st_name;
        void *counter = !strcmp(name, "pthread_mutex_lock")      ? lock
                        : !strcmp(name, "pthread_mutex_trylock") ? try_lock
                        : !strcmp(name, "pthread_mutex_unlock")  ? unlock
                        : !strcmp(name, "pthread_rwlock_rdlock") ? lock_to_read
                        : !strcmp(name, "pthread_rwlock_wrlock") ? lock_to_write
                        : !strcmp(name, "pthread_rwlock_unlock") ? unlock_list
                                                                 : 0;
        uintptr_t slot = counted->l_addr + slots[i].r_offset;
        if (counter && !SYS(mprotect, slot & -4096, 4096, PROT_READ | PROT_WRITE)) *(void **)slot = counter;
    }
}

void count_fortran_locks(void) {
    struct link_map *library = library_of(_gfortran_st_flush);
    if (!library || !strstr(library->l_name, "/libgfortran.so.5") || !pthread_mutex_trylock) return;
    uintptr_t tags[DT_NUM] = {0};
    for (Elf64_Dyn *tag = library->l_ld; tag->d_tag; tag++)
        if (tag->d_tag < DT_NUM) tags[tag->d_tag] = tag->d_un.d_val;
    counted = library;
    redirect(tags, (void *)tags[DT_JMPREL], tags[DT_PLTRELSZ]);
    redirect(tags, (void *)tags[DT_RELA], tags[DT_RELASZ]);
}

/* A CLOSE holds the lock of its own unit, whose descriptor is gone by now. */
int may_flush_units(struct call *call) {
    int closes_unit = held.unit && call->number == SYS_close && library_of(call->caller) == counted;
    return counted && held.count == closes_unit;
}

int flush_unit(int fd) {
    char path[32] = "/dev/fd/";
    int32_t error = 0, unit = fd == 1 ? STDOUT_UNIT : fd == 2 ? STDERR_UNIT : NO_UNIT;
    struct statement inquiry = {HAS_IOSTAT | HAS_NUMBER | HAS_FILE, .iostat = &error, .number = &unit, .file = path};
    inquiry.file_bytes = put_number(path + strlen(path), fd, 10) - path;
    if (unit == NO_UNIT) _gfortran_st_inquire(&inquiry);
    if (unit != NO_UNIT) _gfortran_st_flush(&(struct statement){HAS_IOSTAT, unit, .iostat = &error});
    return unit != NO_UNIT && !error;
}
