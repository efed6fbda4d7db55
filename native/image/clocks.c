/* Clocks. Those that count from a boot or from a process's start go on from where they stood at the cut. */
#include "internal.h"
#include <elf.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>

enum { CLOCKS = CLOCK_BOOTTIME + 1 };
/* In the order of VDSO_CALLS in layout.py. */
static const char *const VDSO_NAMES[VDSO_CALLS] = {"__vdso_clock_gettime", "__vdso_gettimeofday", "__vdso_time",
                                                   "__vdso_getcpu",        "__vdso_clock_getres", "__vdso_getrandom"};
long vdso_length;
TLS volatile int in_vdso_relay;
static long first_vdso[VDSO_CALLS];
static volatile long host_vdso[VDSO_CALLS];
static long at_cut_ns[CLOCKS], offsets_ns[CLOCKS]; /* the program's clock minus this host's */
static TLS long thread_offset_ns;
static struct rusage usage_at_cut, earlier_usage;

static long offset_ns(unsigned clock) {
    return clock == CLOCK_THREAD_CPUTIME_ID ? thread_offset_ns : clock < CLOCKS ? offsets_ns[clock] : 0;
}

static struct timespec shifted(struct timespec t, long ns) {
    t.tv_sec += ns / 1000000000, t.tv_nsec += ns % 1000000000;
    if (t.tv_nsec < 0) t.tv_sec--, t.tv_nsec += 1000000000;
    if (t.tv_nsec >= 1000000000) t.tv_sec++, t.tv_nsec -= 1000000000;
    return t;
}

static long kernel_ns(clockid_t clock) {
    struct timespec now;
    SYS(clock_gettime, clock, &now);
    return to_ns(&now);
}

long host_ns(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return to_ns(&now) - offset_ns(clock);
}

long thread_cpu_ns(void) { return kernel_ns(CLOCK_THREAD_CPUTIME_ID) + thread_offset_ns; }

/* A program that spins on a clock is nearly always inside the vDSO, where it cannot be parked. So it parks on return. */
#define THEN_PARK(call) ({ \
    __auto_type result = (call); \
    if (cut_deferred && !no_cut_depth) SYS(tgkill, SYS(getpid), SYS(gettid), SIG_PARK); \
    result; })
EXPORT int clock_gettime(clockid_t clock, struct timespec *now) { return THEN_PARK(NEXT(clock_gettime)(clock, now)); }
EXPORT int gettimeofday(struct timeval *now, void *zone) { return THEN_PARK(NEXT(gettimeofday)(now, zone)); }
EXPORT time_t time(time_t *now) { return THEN_PARK(NEXT(time)(now)); }

/* Fortran's CPU_TIME reads this. */
EXPORT int getrusage(__rusage_who_t who, struct rusage *usage) {
    shim_enter();
    int result = NEXT(getrusage)(who, usage);
    if (result == 0 && who == RUSAGE_SELF) {
        timeradd(&usage->ru_utime, &earlier_usage.ru_utime, &usage->ru_utime);
        timeradd(&usage->ru_stime, &earlier_usage.ru_stime, &usage->ru_stime);
    }
    shim_leave();
    return result;
}

void note_clocks(void) {
    for (int clock = 0; clock < CLOCKS; clock++) at_cut_ns[clock] = kernel_ns(clock) + offsets_ns[clock];
    getrusage(RUSAGE_SELF, &usage_at_cut);
}

/* A deadline goes to the kernel in host time. libc retries a broken wait through the same pointer, so a restore
 * corrects the wait in progress by rewriting this copy. */
static TLS struct { struct timespec program, host; clockid_t clock; } waiting;

const struct timespec *host_deadline(clockid_t clock, const struct timespec *deadline) {
    if ((unsigned long)deadline->tv_nsec >= 1000000000 || deadline->tv_sec > 1L << 40) return deadline;
    shim_enter();
    waiting.program = *deadline, waiting.clock = clock;
    waiting.host = shifted(*deadline, -offset_ns(clock));
    if (waiting.host.tv_sec < 0) waiting.host = (struct timespec){0};
    shim_leave();
    return &waiting.host;
}

void resume_thread_clocks(long cpu_ns) {
    thread_offset_ns = cpu_ns - kernel_ns(CLOCK_THREAD_CPUTIME_ID);
    host_deadline(waiting.clock, &waiting.program);
}

/* ---- the vDSO: libc keeps pointers into the first host's, whose copy becomes a table of jumps to this host's ---- */

static long relay(int which, long a, long b, long c) {
    static const int SYSTEM_CALLS[] = {SYS_clock_gettime, SYS_gettimeofday, SYS_time, SYS_getcpu, SYS_clock_getres};
    in_vdso_relay++;
    long (*call)(long, long, long) = (void *)host_vdso[which];
    long result = call ? call(a, b, c) : raw_syscall(SYSTEM_CALLS[which], a, b, c, 0, 0, 0);
    if (which == 0 && (int)result == 0) *(struct timespec *)b = shifted(*(struct timespec *)b, offset_ns(a));
    atomic_signal_fence(memory_order_seq_cst);
    in_vdso_relay--;
    return result;
}

#define RELAY(i) static long relay##i(long a, long b, long c) { return relay(i, a, b, c); }
RELAY(0) RELAY(1) RELAY(2) RELAY(3) RELAY(4)
/* The state of the vDSO's generator belonged to the old kernel. */
static long relay_getrandom(long buffer, long size, long flags) { return SYS(getrandom, buffer, size, flags); }

void resume_clocks(const long *entries) {
    void *relays[VDSO_CALLS] = {relay0, relay1, relay2, relay3, relay4, relay_getrandom};
    for (int clock = 0; clock < CLOCKS; clock++)
        if (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE)
            offsets_ns[clock] = at_cut_ns[clock] - kernel_ns(clock);
    earlier_usage = usage_at_cut;
    SYS(mprotect, report.vdso, vdso_length, PROT_READ | PROT_WRITE);
    for (int i = 0; i < VDSO_CALLS; i++) {
        struct __attribute__((packed)) { short load_rax; void *target; short jump_rax; } jump = {
            0xb848, relays[i], 0xe0ff};
        host_vdso[i] = entries[i];
        if (first_vdso[i]) memcpy((void *)first_vdso[i], &jump, sizeof jump);
    }
    SYS(mprotect, report.vdso, vdso_length, PROT_READ | PROT_EXEC);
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
}
