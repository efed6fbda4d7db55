/* Makes the system calls of the lower half, and records every descriptor and mapping that they give it. A call that is
 * not named here could leave something else behind in the program's process, so it fails as on an older kernel. */
#include "internal.h"
#include <fcntl.h>
#include <limits.h>
#include <rdma/ib_user_verbs.h>
#include <rdma/rdma_user_ioctl_cmds.h>
#include <sys/mman.h>

enum { MAX_MAPPINGS = MAX_EXCLUDED / 2, PAGE_BYTES = 4096, MAX_DESCRIPTORS = 512 };
static const short WITHOUT_TRACE[] = {
    SYS_read, SYS_readv, SYS_pread64, SYS_pwrite64, SYS_lseek, SYS_getdents64, SYS_flock,
    SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_access, SYS_faccessat,
    SYS_readlink, SYS_readlinkat, SYS_getcwd, SYS_unlink, SYS_unlinkat, SYS_link, SYS_fchmod, SYS_mprotect, SYS_msync,
    SYS_mincore, SYS_mlock, SYS_munlock, SYS_mbind, SYS_get_mempolicy, SYS_bind, SYS_listen, SYS_connect, SYS_shutdown,
    SYS_getsockname, SYS_getpeername, SYS_getsockopt, SYS_setsockopt, SYS_sendto, SYS_sendmsg, SYS_sendmmsg,
    SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg, SYS_poll, SYS_ppoll, SYS_epoll_ctl, SYS_epoll_wait, SYS_timerfd_settime,
    SYS_process_vm_readv, SYS_process_vm_writev, SYS_futex, SYS_sched_yield, SYS_nanosleep, SYS_clock_nanosleep,
    SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_time, SYS_getpid, SYS_getppid, SYS_gettid, SYS_getuid,
    SYS_geteuid, SYS_getgid, SYS_getegid, SYS_uname, SYS_sysinfo, SYS_getrlimit, SYS_getrusage, SYS_getrandom,
    SYS_getcpu, SYS_sched_getaffinity, SYS_capget};

const char *half_memory_dir;
static struct span {
    unsigned long start, end;
} mappings[MAX_MAPPINGS];
static struct descriptor {
    int fd, is_verbs;
} descriptors[MAX_DESCRIPTORS];
static int mapping_count, descriptor_count;
static atomic_flag record_is_changing; /* another thread's fork waits meanwhile */

void hold_half_record(void) {
    while (atomic_flag_test_and_set(&record_is_changing)) SYS(sched_yield);
}

void release_half_record(void) { atomic_flag_clear(&record_is_changing); }

static long make(long number, const long *a) { return raw_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]); }

/* ---- mappings ---- */

static struct span span_of(long start, long bytes) {
    return (struct span){start, start + ((bytes + PAGE_BYTES - 1) & -PAGE_BYTES)};
}

static void remove_span(struct span gone) {
    for (int i = mapping_count; i--;) {
        struct span old = mappings[i];
        if (old.end <= gone.start || old.start >= gone.end) continue;
        mappings[i] = mappings[--mapping_count];
        if (old.start < gone.start) mappings[mapping_count++] = (struct span){old.start, gone.start};
        if (old.end > gone.end) mappings[mapping_count++] = (struct span){gone.end, old.end};
    }
}

/* A page that a device writes must not be copied after a fork. pilot/node/watch/memory_use.py goes by both kinds of advice. */
static long change_mappings(long number, const long *a) {
    long result = mapping_count + 3 > MAX_MAPPINGS ? -ENOMEM : make(number, a);
    if (result >= 0 && number != SYS_mmap) remove_span(span_of(a[0], a[1]));
    if (result < 0 || number == SYS_munmap) return result;
    long bytes = a[number == SYS_mmap ? 1 : 2];
    remove_span(span_of(result, bytes));
    mappings[mapping_count++] = span_of(result, bytes);
    SYS(madvise, result, bytes, MADV_DONTFORK);
    SYS(madvise, result, bytes, MADV_DONTDUMP);
    return result;
}

void exclude_half(int is_excluded) {
    for (struct span *each = mappings; each < mappings + mapping_count; each++)
        shim_exclude((void *)each->start, is_excluded ? each->end - each->start : 0);
}

/* ---- descriptors ---- */

static struct descriptor *find_descriptor(int fd) {
    for (int i = 0; i < descriptor_count; i++)
        if (descriptors[i].fd == fd) return &descriptors[i];
    return 0;
}

/* Returns the new descriptor's hidden number. */
static long adopt(long fd, int is_verbs) {
    if (fd < 0) return fd;
    fd = shim_hide_fd(fd);
    if (fd >= 0 && descriptor_count == MAX_DESCRIPTORS) shim_close_fd(fd);
    if (fd < 0 || descriptor_count == MAX_DESCRIPTORS) return -EMFILE;
    descriptors[descriptor_count++] = (struct descriptor){fd, is_verbs};
    return fd;
}

static void adopt_at(int *fd) { *fd = adopt(*fd, 0); }

static long adopt_pair(long error, int *fds) {
    for (int i = 0; i < 2 && !error; i++) adopt_at(&fds[i]);
    return error ?: fds[0] < 0 || fds[1] < 0 ? -EMFILE : 0;
}

static long close_descriptor(struct descriptor *descriptor) {
    if (!descriptor) return -EBADF;
    shim_close_fd(descriptor->fd);
    *descriptor = descriptors[--descriptor_count];
    return 0;
}

/* A verbs device also makes descriptors. Two of its commands begin their answer with one. */
static void adopt_from_answer(unsigned command, unsigned long answer) {
    if (command == IB_USER_VERBS_CMD_GET_CONTEXT || command == IB_USER_VERBS_CMD_CREATE_COMP_CHANNEL)
        adopt_at((int *)answer);
}

/* Its ioctl wraps such a command, or makes the descriptor for events. Older headers lack these numbers. */
static void adopt_from_ioctl(struct ib_uverbs_ioctl_hdr *call) {
    enum { DEVICE = 0, ASYNC_EVENT = 16, FIRST_METHOD = 0, NEW_DESCRIPTOR = 0, ANSWER = 1, COMMAND = 2 };
    struct ib_uverbs_attr *by_id[COMMAND + 1] = {0};
    if (call->method_id != FIRST_METHOD) return;
    for (struct ib_uverbs_attr *each = call->attrs; each < call->attrs + call->num_attrs; each++)
        if (each->attr_id <= COMMAND) by_id[each->attr_id] = each;
    if (call->object_id == ASYNC_EVENT && by_id[NEW_DESCRIPTOR]) adopt_at((void *)&by_id[NEW_DESCRIPTOR]->data);
    if (call->object_id == DEVICE && by_id[COMMAND] && by_id[ANSWER])
        adopt_from_answer(by_id[COMMAND]->data, by_id[ANSWER]->data);
}

/* A device pins memory. The job has its submitter's limit on that, which is often far below the node's. */
static long make_within_hard_limit(long number, const long *a) {
    struct rlimit limit;
    long result = make(number, a);
    if (result != -ENOMEM && result != -EPERM) return result;
    if (SYS(getrlimit, RLIMIT_MEMLOCK, &limit) || limit.rlim_cur == limit.rlim_max) return result;
    SYS(setrlimit, RLIMIT_MEMLOCK, &((struct rlimit){limit.rlim_max, limit.rlim_max}));
    result = make(number, a);
    SYS(setrlimit, RLIMIT_MEMLOCK, &limit);
    return result;
}

/* Only its own descriptors, or a provider's complaints would end up in the job's output. */
static long write_or_control(long number, const long *a) {
    struct descriptor *descriptor = find_descriptor(a[0]);
    if (!descriptor) return shim_active() ? -EBADF : make(number, a);
    long result = make_within_hard_limit(number, a);
    struct ib_uverbs_cmd_hdr *head = (void *)a[1];
    if (result < 0 || !descriptor->is_verbs) return result;
    if (number == SYS_write && a[2] >= 2 * (long)sizeof *head) adopt_from_answer(head->command, *(long *)(head + 1));
    if (number == SYS_ioctl && (unsigned)a[1] == RDMA_VERBS_IOCTL) adopt_from_ioctl((void *)a[2]);
    return result;
}

void forget_half(int what_exists) {
    for (struct span *each = mappings; what_exists & HALF_MAPPINGS && each < mappings + mapping_count; each++)
        SYS(munmap, each->start, each->end - each->start);
    for (int i = 0; what_exists & HALF_DESCRIPTORS && i < descriptor_count; i++) shim_close_fd(descriptors[i].fd);
    mapping_count = descriptor_count = 0;
}

/* ---- calls ---- */

/* A killed process leaves its shared memory behind, so that goes where its proxy removes it. */
static void lead_out_of_dev_shm(long *path, char room[PATH_MAX]) {
    const char *given = (char *)*path;
    if (!given || strncmp(given, "/dev/shm/", 9) || strlen(half_memory_dir) + strlen(given) >= PATH_MAX) return;
    strcpy(stpcpy(room, half_memory_dir), given + strlen("/dev/shm"));
    *path = (long)room;
}

/* libfabric reads all of the kernel's symbols twice, only to learn whether a device can reach a GPU's memory. */
static long open_file(long number, const long *a, const char *path) {
    if (!strcmp(path, "/proc/kallsyms")) return -EACCES;
    return adopt(make(number, a), strstr(path, "/infiniband/uverbs") != 0);
}

/* Beyond the job's `ulimit -f` the kernel would also kill the process. */
static long grow_file(long number, const long *a, unsigned long bytes) {
    struct rlimit limit;
    return !SYS(getrlimit, RLIMIT_FSIZE, &limit) && bytes > limit.rlim_cur ? -EFBIG : make(number, a);
}

static long pretend(long old, size_t bytes) {
    if (old) memset((void *)old, 0, bytes);
    return 0;
}

static long dispatch(long number, long *a, char paths[2][PATH_MAX]) {
    if (number == SYS_open || number == SYS_stat || number == SYS_lstat || number == SYS_access ||
        number == SYS_unlink || number == SYS_link)
        lead_out_of_dev_shm(&a[0], paths[0]);
    if (number == SYS_openat || number == SYS_newfstatat || number == SYS_unlinkat || number == SYS_link)
        lead_out_of_dev_shm(&a[1], paths[1]);
    switch (number) {
    case SYS_mmap:
    case SYS_munmap:
    case SYS_mremap: return change_mappings(number, a);
    case SYS_madvise: return a[2] == MADV_DOFORK ? 0 : make(number, a);
    case SYS_brk: return 0; /* its malloc then maps what it needs */
    case SYS_open:
    case SYS_openat: return open_file(number, a, (char *)a[number == SYS_openat]);
    case SYS_socket:
    case SYS_accept:
    case SYS_accept4:
    case SYS_dup:
    case SYS_epoll_create:
    case SYS_epoll_create1:
    case SYS_eventfd2:
    case SYS_timerfd_create:
    case SYS_memfd_create: return adopt(make(number, a), 0);
    case SYS_fcntl: return a[1] == F_DUPFD || a[1] == F_DUPFD_CLOEXEC ? adopt(make(number, a), 0) : make(number, a);
    case SYS_pipe:
    case SYS_pipe2: return adopt_pair(make(number, a), (int *)a[0]);
    case SYS_socketpair: return adopt_pair(make(number, a), (int *)a[3]);
    case SYS_close: return close_descriptor(find_descriptor(a[0]));
    case SYS_write:
    case SYS_writev:
    case SYS_ioctl: return write_or_control(number, a);
    case SYS_ftruncate: return grow_file(number, a, a[1]);
    case SYS_fallocate: return grow_file(number, a, a[2] + a[3]);
    case SYS_set_tid_address: return SYS(gettid);
    case SYS_rt_sigaction: return pretend(a[2], 4 * sizeof(long));
    case SYS_rt_sigprocmask: return pretend(a[2], sizeof(long));
    case SYS_prlimit64: return a[2] ? -EPERM : make(number, a);
    case SYS_kill: return a[1] ? -EPERM : make(number, a);
    }
    for (size_t i = 0; i < sizeof WITHOUT_TRACE / sizeof *WITHOUT_TRACE; i++)
        if (number == WITHOUT_TRACE[i]) return make(number, a);
    return -ENOSYS;
}

long make_call_for_half(long number, long arguments[6]) {
    char paths[2][PATH_MAX];
    hold_half_record();
    long result = dispatch(number, arguments, paths);
    release_half_record();
    return result;
}
