/* Clocks. Those that count from a boot go on from where they stood at the cut. The proxy gives all processes of a rank
 * the same offsets, also those that start after the move (pilot/image/clocks.py). cpu_time.c has those of processor
 * time. */
#include "internal.h"
#include <elf.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>
#include <sys/time.h>

enum { CLOCKS = CLOCK_BOOTTIME_ALARM + 1, MAX_VDSO_PARTS = 4 };
/* In the order of VDSO_CALLS in layout.py. */
static const char *const VDSO_NAMES[VDSO_CALLS] = {"__vdso_clock_gettime", "__vdso_gettimeofday", "__vdso_time",
                                                   "__vdso_getcpu",        "__vdso_clock_getres", "__vdso_getrandom"};
/* The rank's file in the run directory, which exists once the rank has been restored. */
static struct rank_clocks {
    long offsets_ns[CLOCKS]; /* the program's clock minus this host's */
    long vdso_part_bytes[MAX_VDSO_PARTS]; /* the mappings of this kernel's vDSO, with the code last; then zeros */
} rank_clocks;

long vdso_length;
int rank_has_moved;
TLS volatile int in_vdso_relay, next_reading_is_hosts;
static long first_vdso[VDSO_CALLS];
static volatile long host_vdso[VDSO_CALLS];

long clock_offset_ns(clockid_t clock) {
    if (clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID)
        return cpu_offset_ns(&clock);
    return clock < CLOCKS ? rank_clocks.offsets_ns[clock] : 0;
}

long kernel_ns(clockid_t clock) {
    struct timespec now = {0};
    SYS(clock_gettime, clock, &now);
    return to_ns(&now);
}

long program_ns(clockid_t clock) { return kernel_ns(clock) + clock_offset_ns(clock); }

long host_ns(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return to_ns(&now) - clock_offset_ns(clock);
}

/* A program that spins on a clock is nearly always inside the vDSO, where it cannot be parked. So it parks on
 * return. */
#define THEN_PARK(call) \
    ({ \
        __auto_type result = (call); \
        if (cut_deferred && !no_cut_depth) SYS(tgkill, SYS(getpid), SYS(gettid), SIG_PARK); \
        result; \
    })
#if __GLIBC_PREREQ(2, 31)
typedef void *timezone_argument;
#else
typedef struct timezone *timezone_argument;
#endif
static TLS int wall_clock_is_steady;
EXPORT void shim_steady_wall_clock(int is_steady) { wall_clock_is_steady = is_steady; }

EXPORT int clock_gettime(clockid_t clock, struct timespec *now) {
    if (clock == CLOCK_REALTIME && wall_clock_is_steady) clock = CLOCK_MONOTONIC;
    return THEN_PARK(NEXT(clock_gettime)(clock, now));
}
EXPORT int gettimeofday(struct timeval *now, timezone_argument zone) {
    return THEN_PARK(NEXT(gettimeofday)(now, zone));
}
EXPORT time_t time(time_t *now) { return THEN_PARK(NEXT(time)(now)); }

EXPORT int sysinfo(struct sysinfo *info) {
    int result = NEXT(sysinfo)(info);
    if (result == 0 && shim_active()) info->uptime = (program_ns(CLOCK_BOOTTIME) + NS_PER_S - 1) / NS_PER_S;
    return result;
}

/* ---- deadlines ---- */

struct timespec to_host_time(clockid_t clock, const struct timespec *instant) {
    if ((unsigned long)instant->tv_nsec >= NS_PER_S || (unsigned long)instant->tv_sec > 1L << 32) return *instant;
    long ns = to_ns(instant) - clock_offset_ns(clock);
    return from_ns(ns > 0 ? ns : 1);
}

/* libc repeats a wait through the same pointer after a false wake-up, so a restore rewrites this copy. */
static TLS struct {
    struct timespec program, host;
    clockid_t clock;
} waiting;

const struct timespec *host_deadline(clockid_t clock, const struct timespec *deadline) {
    if (!deadline || clock == CLOCK_REALTIME) return deadline;
    shim_enter();
    waiting.program = *deadline;
    waiting.clock = clock;
    waiting.host = to_host_time(clock, deadline);
    shim_leave();
    return &waiting.host;
}

void resume_deadline(void) { waiting.host = to_host_time(waiting.clock, &waiting.program); }

/* ---- the vDSO: libc keeps pointers into the first one, whose copy becomes a table of jumps to this host's ---- */

static long relay(int which, long a, long b, long c) {
    static const int SYSTEM_CALLS[] = {SYS_clock_gettime, SYS_gettimeofday, SYS_time, SYS_getcpu, SYS_clock_getres};
    in_vdso_relay++;
    atomic_signal_fence(memory_order_seq_cst);
    long offset_ns = 0;
    if (which == 0) {
        clockid_t clock = a;
        offset_ns = clock < 0 ? cpu_offset_ns(&clock) : clock_offset_ns(clock);
        if (next_reading_is_hosts) offset_ns = 0;
        next_reading_is_hosts = 0;
        a = clock;
    }
    long (*call)(long, long, long) = (void *)host_vdso[which];
    long result = call ? call(a, b, c) : raw_syscall(SYSTEM_CALLS[which], a, b, c, 0, 0, 0);
    if (offset_ns && (int)result == 0) *(struct timespec *)b = from_ns(to_ns((void *)b) + offset_ns);
    atomic_signal_fence(memory_order_seq_cst);
    in_vdso_relay--;
    return result;
}

#define RELAY(i) \
    static long relay##i(long a, long b, long c) { return relay(i, a, b, c); }
RELAY(0)
RELAY(1)
RELAY(2)
RELAY(3)
RELAY(4)
/* The state of the vDSO's generator belonged to the old kernel. */
static long relay_getrandom(long buffer, long size, long flags) { return SYS(getrandom, buffer, size, flags); }

static void install_relays(const long *entries) {
    void *relays[VDSO_CALLS] = {relay0, relay1, relay2, relay3, relay4, relay_getrandom};
    SYS(mprotect, report.vdso, vdso_length, PROT_READ | PROT_WRITE);
    for (int i = 0; i < VDSO_CALLS; i++) {
        struct __attribute__((packed)) {
            short load_rax;
            void *target;
            short jump_rax;
        } jump = {0xb848, relays[i], 0xe0ff};
        host_vdso[i] = entries[i];
        if (first_vdso[i]) memcpy((void *)first_vdso[i], &jump, sizeof jump);
    }
    SYS(mprotect, report.vdso, vdso_length, PROT_READ | PROT_EXEC);
}

/* For a program that starts after a move: puts the vDSO elsewhere and a copy in its place, as a restore would. */
static void move_vdso_aside(void) {
    const long *part_bytes = rank_clocks.vdso_part_bytes;
    long total_bytes = 0;
    long code_bytes = 0;
    for (int i = 0; i < MAX_VDSO_PARTS && part_bytes[i]; i++) total_bytes += code_bytes = part_bytes[i];
    long from = report.vdso + code_bytes - total_bytes;
    long to = SYS(mmap, 0, total_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    long shift = to - from;
    for (int i = 0; i < MAX_VDSO_PARTS && part_bytes[i]; from += part_bytes[i++])
        if (to < 0 || SYS(mremap, from, part_bytes[i], part_bytes[i], MREMAP_MAYMOVE | MREMAP_FIXED, from + shift) < 0)
            give_up("towline: a new process could not be given its rank's clocks\n");
    SYS(mmap, report.vdso, code_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1);
    memcpy((void *)report.vdso, (void *)(report.vdso + shift), code_bytes);
    long entries[VDSO_CALLS];
    for (int i = 0; i < VDSO_CALLS; i++) entries[i] = first_vdso[i] ? first_vdso[i] + shift : 0;
    install_relays(entries);
}

static void load_rank_clocks(void) {
    char path[64];
    put_decimal(stpcpy(path, RUN_DIR "/clocks-"), (unsigned)shim_rank());
    rank_has_moved = read_file(path, &rank_clocks, sizeof rank_clocks) == sizeof rank_clocks;
}

void resume_clocks(const long *entries) {
    load_rank_clocks();
    install_relays(entries);
}

long host_vdso_start(void) {
    if (!host_vdso[0]) return restores ? 0 : report.vdso;
    long start = host_vdso[0] & -4096L;
    while (memcmp((void *)start, ELFMAG, SELFMAG)) start -= 4096;
    return start;
}

void set_up_clocks(void) {
    char *vdso = (char *)(report.vdso = getauxval(AT_SYSINFO_EHDR));
    if (!vdso) return;
    Elf64_Ehdr *header = (void *)vdso;
    Elf64_Shdr *sections = (void *)(vdso + header->e_shoff);
    vdso_length = (((Elf64_Phdr *)(vdso + header->e_phoff))->p_memsz + 4095) & -4096L;
    for (Elf64_Shdr *s = sections; s < sections + header->e_shnum; s++) {
        Elf64_Sym *symbols = (void *)(vdso + s->sh_offset);
        for (size_t n = 0; s->sh_type == SHT_DYNSYM && n < s->sh_size / sizeof *symbols; n++)
            for (int i = 0; i < VDSO_CALLS; i++)
                if (!strcmp(vdso + sections[s->sh_link].sh_offset + symbols[n].st_name, VDSO_NAMES[i]))
                    first_vdso[i] = report.vdso + symbols[n].st_value;
    }
    load_rank_clocks();
    if (!rank_has_moved) return;
    move_vdso_aside();
    load_earlier_usage();
}
