/* Redirects glibc's own file functions here. Interposing symbols would miss stdio, which calls them directly. */
#include "fabric/host_name.h"
#include "mapping.h"
#include "mounts.h"
#include "private_openat.h"
#include "shortcuts.h"
#include <link.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>
#include <unistd.h>

/* A function's code is the number of the system call with the same arguments. These codes are for the others. */
enum { SYSCALL = 1000, GETCWD, FUTIMENS, FUTIMES, LUTIMES, FCHMODAT, FACCESSAT, POSIX_FALLOCATE, PREADV2, PWRITEV2 };
enum { CANCELS = 1 << 16, VERSIONED = 1 << 17 }; /* flags: a cancellation point; the first argument is a version */
enum { TRIED_UNMAPPED = 1 << 18 }; /* a flag that stat_from_libc adds */

#define PRIVATE_OPENAT "__openat64_nocancel"
#define SAME(name) {#name, SYS_##name}
#define WAITS(name) {#name, SYS_##name | CANCELS}
static const struct {
    const char *name;
    int32_t code;
} functions[] = {
    WAITS(open),
    WAITS(openat),
    WAITS(creat),
    WAITS(read),
    WAITS(write),
    WAITS(pread64),
    WAITS(pwrite64),
    WAITS(readv),
    WAITS(writev),
    WAITS(preadv),
    WAITS(pwritev),
    WAITS(fcntl),
    WAITS(splice),
    WAITS(fsync),
    WAITS(fdatasync),
    {"preadv2", PREADV2},
    {"pwritev2", PWRITEV2},
    {"__open64_nocancel", SYS_open},
    {PRIVATE_OPENAT, SYS_openat},
    {"__read_nocancel", SYS_read},
    {"__write_nocancel", SYS_write},
    {"__pread64_nocancel", SYS_pread64},
    {"__close_nocancel", SYS_close},
    SAME(close),
    SAME(close_range),
    SAME(dup2),
    SAME(dup3),
    SAME(lseek),
    SAME(mmap),
    SAME(mremap),
    SAME(mprotect),
    SAME(pkey_mprotect),
    SAME(flock),
    SAME(ioctl),
    SAME(sendfile),
    SAME(copy_file_range),
    SAME(truncate),
    SAME(ftruncate),
    SAME(fallocate),
    {"posix_fallocate", POSIX_FALLOCATE},
    {"posix_fallocate64", POSIX_FALLOCATE},
    SAME(chmod),
    SAME(fchmod),
    {"fchmodat", FCHMODAT},
    SAME(utime),
    SAME(utimes),
    SAME(utimensat),
    SAME(futimesat),
    {"futimens", FUTIMENS},
    {"futimes", FUTIMES},
    {"lutimes", LUTIMES},
    SAME(setxattr),
    SAME(lsetxattr),
    SAME(fsetxattr),
    SAME(mkdir),
    SAME(mkdirat),
    SAME(mknodat),
    SAME(symlink),
    SAME(symlinkat),
    SAME(link),
    SAME(linkat),
    SAME(unlink),
    SAME(unlinkat),
    SAME(rmdir),
    SAME(rename),
    SAME(renameat),
    SAME(renameat2),
    SAME(stat),
    SAME(lstat),
    SAME(fstat),
    {"fstatat", SYS_newfstatat},
    SAME(statx),
    {"__xstat", SYS_stat | VERSIONED},
    {"__lxstat", SYS_lstat | VERSIONED},
    {"__fxstat", SYS_fstat | VERSIONED},
    {"__fxstatat", SYS_newfstatat | VERSIONED},
    SAME(readlink),
    SAME(readlinkat),
    {"getcwd", GETCWD},
    SAME(getdents64),
    SAME(execve),
    SAME(execveat),
    {"syscall", SYSCALL},
    {"_exit", SYS_exit_group},
    /* Of these, only the paths matter. */
    SAME(access),
    {"faccessat", FACCESSAT},
    SAME(chdir),
    SAME(fchdir),
    SAME(statfs),
    SAME(chown),
    SAME(lchown),
    SAME(fchownat),
    SAME(getxattr),
    SAME(lgetxattr),
    SAME(listxattr),
    SAME(llistxattr),
    SAME(removexattr),
    SAME(lremovexattr),
    SAME(inotify_add_watch),
    SAME(bind),
    WAITS(connect),
};

#define BECOMES(to, ...) (memcpy(a, (long[6]){__VA_ARGS__}, sizeof call->arg), call->number = SYS_##to)

static void to_at_form(struct call *call) {
    long *a = call->arg;
    switch (call->number) {
    case SYS_open: BECOMES(openat, AT_FDCWD, a[0], a[1], a[2]); break;
    case SYS_creat: BECOMES(openat, AT_FDCWD, a[0], O_CREAT | O_WRONLY | O_TRUNC, a[1]); break;
    case SYS_mkdir: BECOMES(mkdirat, AT_FDCWD, a[0], a[1]); break;
    case SYS_mknod: BECOMES(mknodat, AT_FDCWD, a[0], a[1], a[2]); break;
    case SYS_symlink: BECOMES(symlinkat, a[0], AT_FDCWD, a[1]); break;
    case SYS_link: BECOMES(linkat, AT_FDCWD, a[0], AT_FDCWD, a[1]); break;
    case SYS_unlink: BECOMES(unlinkat, AT_FDCWD, a[0]); break;
    case SYS_rmdir: BECOMES(unlinkat, AT_FDCWD, a[0], AT_REMOVEDIR); break;
    case SYS_rename: BECOMES(renameat2, AT_FDCWD, a[0], AT_FDCWD, a[1]); break;
    case SYS_renameat: BECOMES(renameat2, a[0], a[1], a[2], a[3]); break;
    case SYS_stat: BECOMES(newfstatat, AT_FDCWD, a[0], a[1]); break;
    case SYS_lstat: BECOMES(newfstatat, AT_FDCWD, a[0], a[1], AT_SYMLINK_NOFOLLOW); break;
    case SYS_fstat: BECOMES(newfstatat, (int)a[0] < 0 ? -1 : a[0], (long)"", a[1], AT_EMPTY_PATH); break;
    case SYS_readlink: BECOMES(readlinkat, AT_FDCWD, a[0], a[1], a[2]); break;
    case FUTIMENS: BECOMES(utimensat, a[0], 0, a[1]); break;
    case FUTIMES: BECOMES(futimesat, a[0], 0, a[1]); break;
    case PREADV2: BECOMES(preadv2, a[0], a[1], a[2], a[3], 0, (int)a[4]); break;
    case PWRITEV2: BECOMES(pwritev2, a[0], a[1], a[2], a[3], 0, (int)a[4]); break;
    }
}

static long close_around_root(struct call *call) {
    unsigned first = call->arg[0], last = call->arg[1];
    if (first > ROOT_FD || last < ROOT_FD) return PASS;
    long result = first < ROOT_FD ? SYS(close_range, first, ROOT_FD - 1, call->arg[2]) : 0;
    return result || last == ROOT_FD ? result : SYS(close_range, ROOT_FD + 1, last, call->arg[2]);
}

static long change_directory(struct call *call) {
    long result = perform(call);
    forget_current_directory();
    return result;
}

extern char __libc_single_threaded __attribute__((weak)); /* since glibc 2.32 */
static inline int may_have_threads(void) { return !&__libc_single_threaded || !__libc_single_threaded; }

static long dispatch(struct call *call) {
    int first = call->arg[0], second = call->arg[1], third = call->arg[2];
    switch (call->number) {
    case SYS_read:
    case SYS_pread64:
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2: return run_read(call);
    case SYS_write:
    case SYS_pwrite64:
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2: return run_write(call);
    case SYS_openat:
        if (third & (O_ACCMODE | O_CREAT | O_TRUNC) && !(third & O_PATH)) return run(call, on_open);
        return file_table->has_pipes && !(third & (O_PATH | O_DIRECTORY)) ? run(call, on_open_to_read) : PASS;
    case SYS_truncate:
    case SYS_ftruncate:
    case SYS_fallocate: return run(call, on_resize);
    case SYS_chmod:
    case SYS_fchmod:
    case SYS_fchmodat:
    case SYS_utime:
    case SYS_utimes:
    case SYS_utimensat:
    case SYS_futimesat: return run(call, on_touch);
    case SYS_mkdirat:
    case SYS_symlinkat:
    case SYS_mknodat: return run(call, on_make);
    case SYS_linkat: return run(call, on_link);
    case SYS_unlinkat: return run_removal(call, on_unlink);
    case SYS_renameat2: return run_removal(call, on_rename);
    case SYS_newfstatat:
    case SYS_statx: return run_stat(call);
    case SYS_readlinkat: return run(call, on_readlink);
    case SYS_getdents64: return run(call, on_list);
    case SYS_getdents:
    case SYS_inotify_add_watch: return run(call, on_watch);
    case SYS_getcwd: return run(call, on_getcwd);
    case SYS_execve:
    case SYS_execveat: return run(call, on_execute);
    case SYS_lseek: return third >= SEEK_END ? run(call, on_seek) : PASS;
    case SYS_mmap: return call->arg[3] & MAP_ANONYMOUS ? PASS : run(call, on_map);
    case SYS_mremap: return run_remap(call);
    case SYS_mprotect:
    case SYS_pkey_mprotect: return run_protect(call);
    case SYS_fsync:
    case SYS_fdatasync: return run(call, on_sync);
    case SYS_flock: return run(call, on_lock);
    case SYS_fcntl:
        if (second == F_SETFD && first == ROOT_FD) return 0;
        if (second >= F_GETLK && second <= F_SETLKW) return run(call, on_lock);
        return second >= F_OFD_GETLK && second <= F_OFD_SETLKW ? run(call, on_lock) : PASS;
    case SYS_ioctl:
        if (second == FIONREAD) return run(call, on_seek);
        if (second != (int)FICLONE && second != (int)FICLONERANGE && second != (int)FS_IOC_FIEMAP) return PASS;
        return run(call, on_bypass);
    case SYS_sendfile:
    case SYS_copy_file_range:
    case SYS_splice:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_fsetxattr: return run(call, on_bypass);
    case SYS_close: return first == ROOT_FD ? 0 : PASS;
    case SYS_dup2:
    case SYS_dup3: return second == ROOT_FD ? -EBUSY : PASS;
    case SYS_chdir:
    case SYS_fchdir: return change_directory(call);
    case SYS_close_range: return close_around_root(call);
    case SYS_exit_group: shim_before_exit(); return PASS;
    default: return PASS;
    }
}

static long perform_cancellable(struct call *call) {
    int old;
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &old);
    long result = perform(call);
    pthread_setcanceltype(old, 0);
    return result;
}

static long on_second_try(struct call *call) { return perform(call); }

static int is_look(long number) {
    return number == SYS_openat || number == SYS_newfstatat || number == SYS_statx || number == SYS_execve ||
           number == SYS_access || number == SYS_faccessat || number == SYS_faccessat2;
}

__attribute__((always_inline)) static inline long make_mapped_call(struct call *call) {
    long number = call->number;
    int changes_descriptors = number == SYS_close || number == SYS_close_range || number == SYS_dup2 ||
                              number == SYS_dup3 || (number == SYS_fcntl && (int)call->arg[1] == F_SETFL);
    if (changes_descriptors) forget_descriptors();
    int may_close = changes_descriptors || number == SYS_exit_group || number == SYS_execve;
    if (may_close && file_table->has_late_errors) flush_before_closing(call);
    int is_noted_first = number == SYS_execve || number == SYS_chdir;
    if (is_noted_first && file_table->has_rivals) note_use(call, 0);
again:;
    uint64_t stamp = names_stamp();
    long result = dispatch(call);
    if (result == PASS && number == SYS_execve) {
        result = shim_execute((char *)call->arg[0], (char *)call->arg[3], (char **)call->arg[1], (char **)call->arg[2]);
    } else if (result == PASS) {
        call->result = result = call->cancels && may_have_threads() ? perform_cancellable(call) : perform(call);
        if ((result == -EIO || result == -ESTALE) && is_failed_look(call)) /* so that no cut comes before its report */
            call->result = result = run(call, on_second_try);
        int may_be_outside = number == SYS_openat && !call->is_in_mount && !(call->arg[2] & (O_PATH | O_DIRECTORY));
        if (may_be_outside && result >= 0 && is_of_another_process(result, (char *)call->arg[1]))
            result = SYS(close, result) ?: -EACCES;
        if (may_be_outside && result >= 0) run(call, on_opened);
    }
    if (result == -ENOENT && (result = judge_miss(call, stamp)) == AGAIN) goto again;
    int may_be_use = number != SYS_read && number != SYS_write && !is_noted_first;
    if (may_be_use && file_table->has_rivals && (result >= 0 || result == -ENOENT)) note_use(call, result);
    if (result == -ENOENT && is_look(number)) {
        int has_start = number != SYS_access && number != SYS_execve;
        note_sought(has_start ? call->arg[0] : AT_FDCWD, (char *)call->arg[has_start]);
    }
    if (changes_descriptors) forget_descriptors(); /* again, as another thread may have begun a run meanwhile */
    return result;
}

static long make_on_proc(void *call) { return make_mapped_call(call); }

__attribute__((always_inline)) static inline long make_path_call(struct call *call) {
    int may_be_proc = !call->is_in_mount && !call->is_unmapped;
    long result = may_be_proc ? shim_proc_call(call->number, call->arg, make_on_proc, call) : SHIM_NOT_PROC;
    return result == SHIM_NOT_PROC ? make_mapped_call(call) : result;
}

__attribute__((noinline)) static long make_link(struct call *call) {
    struct call given = *call;
    long *a = given.arg;
    long result = needs_no_mapping(call) ? make_path_call(call) : with_mapped_paths(call, make_path_call);
    return result == -EXDEV ? link_inward(a[0], (char *)a[1], a[2], (char *)a[3], a[4]) : result;
}

/* The kernel takes the loader or the restorer for a process's executable. The link is read through this library. */
__attribute__((noinline)) static long execute_link(struct call *call) {
    if (access((char *)call->arg[0], F_OK) && errno == ESTALE) return -ESTALE; /* see replaced_program.c */
    char program[PATH_MAX / 4] = "", kernels[sizeof program] = "";
    long length = readlink((char *)call->arg[0], program, sizeof program);
    SYS(readlink, call->arg[0], kernels, sizeof kernels - 1);
    if (length > 0 && length < (long)sizeof program && strcmp(program, kernels) && !access(program, X_OK))
        call->arg[0] = (long)program;
    return needs_no_mapping(call) ? make_path_call(call) : with_mapped_paths(call, make_path_call);
}

static int is_link_to_executable(int at, const char *path) {
    return path && !strcmp(basename(path), "exe") && shim_is_program_link(at, path);
}

__attribute__((always_inline)) static inline long make_call(struct call *call, int cancels) {
    await_earlier_changes();
    to_at_form(call);
    call->cancels = cancels != 0;
    if (call->number == SYS_read || call->number == SYS_write)
        return make_mapped_call(call); /* in this frame, for speed */
    if (call->number == SYS_linkat) return make_link(call);
    if (call->number == SYS_bind && bind_if_abstract(call)) return call->result;
    if (call->number == SYS_execve) bring_for_loader((char *)call->arg[0], (char **)call->arg[1]);
    if (call->number == SYS_execve && is_link_to_executable(AT_FDCWD, (char *)call->arg[0])) return execute_link(call);
    if (call->number == SYS_openat && batch_script_path) redirect_batch_script(call);
    if (host_name_call && host_name_call(call->number, call->arg, &call->result)) return call->result;
    return needs_no_mapping(call) ? make_path_call(call) : with_mapped_paths(call, make_path_call);
}

/* Kernels before 5.8 take no flags. There, a job's effective user is its real one, and a link is open to all. */
static long check_access(long at, long path, long mode, int flags) {
    struct stat status;
    long result = flags ? make_call(&(struct call){SYS_faccessat2, {at, path, mode, flags}}, 0) : -ENOSYS;
    if (result != -ENOSYS) return result;
    if (flags & AT_SYMLINK_NOFOLLOW && !fstatat(at, (char *)path, &status, AT_SYMLINK_NOFOLLOW) &&
        S_ISLNK(status.st_mode))
        return 0;
    return make_call(&(struct call){SYS_faccessat, {at, path, mode}}, 0);
}

static long with_errno(long result) { return result < 0 && result > -4096 ? errno = -result, -1 : result; }

static char *get_cwd(char *out, size_t room) {
    char path[PATH_MAX];
    if (out && !room) return errno = EINVAL, NULL;
    struct call call = {SYS_getcwd, {(long)path, room && room < PATH_MAX ? room : PATH_MAX}};
    long bytes = with_errno(dispatch(&call));
    if (bytes < 0 || !(out = out ?: malloc(room ?: (size_t)bytes))) return NULL;
    return memcpy(out, path, bytes);
}

static int notes_dates;

__attribute__((noinline)) static long stat_and_note_date(struct call *call, long caller) {
    struct call given = *call;
    long result = make_call(call, 0), *a = given.arg;
    if (result) return result;
    int extended = given.number == SYS_statx;
    struct stat *status = (void *)a[2];
    struct statx *more = (void *)a[4];
    mode_t mode = extended ? more->stx_mode : status->st_mode;
    int is_outside = (extended ? more->stx_dev_minor : minor(status->st_dev)) != DEVICE_MINOR;
    if (S_ISDIR(mode) || S_ISLNK(mode))
        shim_note_date(a[0], (char *)a[1] ?: "", a[extended ? 2 : 3], is_outside, (void *)caller);
    return 0;
}

/* `caller` is the return address, and `g` the last argument of syscall(). */
__attribute__((used, noinline)) static long from_libc(long a, long b, long c, long d, long e, long f, long code,
                                                      long caller, long g) {
    struct call call = {code & (CANCELS - 1), {a, b, c, d, e, f}};
    struct stat status;
    struct timeval *times = (void *)b;
    if (code & VERSIONED) call = (struct call){call.number, {b, c, d, e}};
    call.was_tried_unmapped = code & TRIED_UNMAPPED;
    switch (code) {
    case SYSCALL: call = (struct call){a, {b, c, d, e, f, g}}; break;
    case GETCWD: return (long)get_cwd((char *)a, b);
    case FACCESSAT: return with_errno(check_access(a, b, c, d));
    case POSIX_FALLOCATE: return -make_call(&(struct call){SYS_fallocate, {a, 0, b, c}}, 0);
    case SYS_pkey_mprotect: call.number = (int)d == -1 ? SYS_mprotect : code; break;
    case LUTIMES:
        return utimensat(AT_FDCWD, (char *)a,
                         !times ? NULL
                                : (struct timespec[]){{times[0].tv_sec, 1000 * times[0].tv_usec},
                                                      {times[1].tv_sec, 1000 * times[1].tv_usec}},
                         AT_SYMLINK_NOFOLLOW);
    case FCHMODAT:
        if ((int)d && !fstatat(a, (char *)b, &status, d) && S_ISLNK(status.st_mode)) return with_errno(-EOPNOTSUPP);
        call.number = SYS_fchmodat;
    }
    if (notes_dates) to_at_form(&call);
    if (notes_dates && (call.number == SYS_newfstatat || call.number == SYS_statx))
        return with_errno(stat_and_note_date(&call, caller));
    return with_errno(make_call(&call, code & CANCELS));
}

static int is_stat(int code) {
    return code == SYS_stat || code == SYS_lstat || code == SYS_fstat || code == SYS_newfstatat;
}

/* A relative path may start in /proc, and an empty one stands for the descriptor. */
static int may_lead_to_proc(const char *path) { return path && *path && (*path != '/' || !strncmp(path, "/proc/", 6)); }

/* The usual `stat` is so cheap that the frames of `from_libc` would show. journal/file-calls.md has the figures. */
__attribute__((used)) IN_ONE_FRAME static long stat_from_libc(long a, long b, long c, long d, long code) {
    if (notes_dates) return from_libc(a, b, c, d, 0, 0, code, (long)__builtin_return_address(0), 0);
    struct call call = {code, {a, b, c, d}};
    await_earlier_changes();
    to_at_form(&call);
    const char *path = (char *)call.arg[1];
    int is_known = needs_no_mapping(&call);
    call.is_unmapped = !is_known && *path != '/' && may_try_unmapped(call.arg[0], path);
    int may_try = call.is_unmapped || (is_known && (call.is_in_mount || !may_lead_to_proc(path)));
    uint64_t stamp = names_stamp();
    long result = may_try ? run_stat(&call) : NEEDS_MAPPING;
    if (result == -ENOENT && (stamp || names_stamp())) result = NEEDS_MAPPING; /* and so `judge_miss` */
    if (result == -ENOENT) note_sought(call.arg[0], path);
    if (file_table->has_rivals && (!result || result == -ENOENT)) note_use(&call, result);
    if (result != NEEDS_MAPPING) return with_errno(result);
    return from_libc(a, b, c, d, 0, 0, code | (call.is_unmapped ? TRIED_UNMAPPED : 0), 0, 0);
}

/* A patched function jumps to one of these with its code in %rax, which becomes the last argument. */
extern const char patched_entry[] __attribute__((visibility("hidden")));
extern const char patched_stat[] __attribute__((visibility("hidden")));
__asm__(".text\npatched_stat:\n.cfi_startproc\nmov %rax, %r8\njmp stat_from_libc\n.cfi_endproc");
__asm__(".text\npatched_entry:\n.cfi_startproc\npush %rax\n.cfi_adjust_cfa_offset 8\ncall from_libc\n"
        "pop %rcx\n.cfi_adjust_cfa_offset -8\nret\n.cfi_endproc");

void give_up(const char *reason) {
    SYS(write, STDERR_FILENO, reason, strlen(reason));
    for (;;) SYS(exit_group, 126);
}

/* dlsym would find an interposer first, and dlopen would initialize libc too early. */
static void *find_in_libc(const char *name, uint64_t *bytes) {
    struct link_map *libc = _r_debug.r_map;
    while (libc->l_next && !strstr(libc->l_name, "/libc.so.6")) libc = libc->l_next;
    const Elf64_Sym *symbols = 0;
    const char *names = 0;
    const uint32_t *table = 0;
    for (Elf64_Dyn *tag = libc->l_ld; tag->d_tag; tag++) {
        if (tag->d_tag == DT_SYMTAB) symbols = (void *)tag->d_un.d_ptr;
        if (tag->d_tag == DT_STRTAB) names = (void *)tag->d_un.d_ptr;
        if (tag->d_tag == DT_GNU_HASH) table = (void *)tag->d_un.d_ptr;
    }
    uint32_t hash = 5381;
    for (const char *c = name; *c; c++) hash = hash * 33 + *c;
    const uint32_t *buckets = table + 4 + 2 * table[2], *chain = buckets + table[0] - table[1];
    for (uint32_t i = buckets[hash % table[0]]; i; i = chain[i] & 1 ? 0 : i + 1)
        if (!strcmp(names + symbols[i].st_name, name)) {
            *bytes = symbols[i].st_size;
            return (void *)(libc->l_addr + symbols[i].st_value);
        }
    return 0;
}

static void *find_function(const char *name) {
    uint64_t bytes;
    if (strcmp(name, PRIVATE_OPENAT)) return find_in_libc(name, &bytes);
    const char *open = find_in_libc("__open64_nocancel", &bytes);
    return open ? find_private_openat(open, bytes) : 0;
}

static void patch_libc(void) {
    enum { COUNT = sizeof functions / sizeof *functions, PAGE = 4096 };
    struct __attribute__((packed)) patch {
        uint8_t move_to_eax;
        int32_t code;
        uint8_t jump;
        int32_t distance;
    };
    struct patch *at[COUNT];
    uintptr_t low = UINTPTR_MAX, high = 0;
    for (int i = 0; i < COUNT; i++) {
        if (!(at[i] = find_function(functions[i].name))) continue;
        if ((uintptr_t)at[i] < low) low = (uintptr_t)at[i] & -PAGE;
        if ((uintptr_t)(at[i] + 1) > high) high = (uintptr_t)(at[i] + 1);
    }
    if (labs((long)low - (long)patched_entry) > INT32_MAX / 2 ||
        SYS(mprotect, low, high - low, PROT_READ | PROT_WRITE | PROT_EXEC))
        give_up("towline: this system does not let a process patch its C library, so files cannot be followed\n");
    for (int i = 0; i < COUNT; i++) {
        const char *entry = is_stat(functions[i].code) ? patched_stat : patched_entry;
        if (at[i]) *at[i] = (struct patch){0xb8, functions[i].code, 0xe9, entry - (char *)(at[i] + 1)};
    }
    SYS(mprotect, low, high - low, PROT_READ | PROT_EXEC);
}

static void join_node(void) {
    long fd = SYS(openat, ROOT_FD, ".board", O_RDWR | O_CLOEXEC);
    long at = SYS(mmap, file_table, sizeof *file_table, PROT_READ | PROT_WRITE,
                  MAP_SHARED | (file_table ? MAP_FIXED : 0), fd, 0);
    if (at >= 0) at = map_present_blocks(fd) ?: at;
    SYS(close, fd);
    if (at < 0) give_up("towline: this process has lost the job's directory, which was open as " ROOT_PATH "\n");
    file_table = (void *)at;
    map_more_files_again();
    load_mounts();
    note_own_pid();
    if (!raise_guard()) give_up("towline: this system does not allow a seccomp filter, so files cannot be followed\n");
}

/* Other libraries' constructors may already use files, so the image library, which starts first, calls this one early.
 * `environ` is not set by then. */
__attribute__((constructor)) EXPORT void files_start(int count, char **arguments, char **env) {
    static const char key[] = "TOWLINE_FILES=";
    if (file_table) return;
    while (*env && strncmp(*env, key, strlen(key))) env++;
    if (SYS(faccessat, ROOT_FD, ".board", F_OK)) { /* a child inherits ROOT_FD; its variable may predate a move */
        if (!*env) return;
        long fd = SYS(open, *env + strlen(key), O_RDONLY | O_DIRECTORY);
        SYS(dup2, fd, ROOT_FD);
        SYS(close, fd);
    }
    join_node();
    shim_exclude(file_table, sizeof *file_table);
    shim_on_restore(join_node);
    pthread_atfork(0, 0, note_own_pid);
    notes_dates = shim_notes_dates();
    keep_command(arguments);
    patch_libc();
    SYS(setrlimit, RLIMIT_CORE, &(struct rlimit){0}); /* the kernel would write a core file unseen */
}
