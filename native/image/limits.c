/* Resource limits that Towline needs otherwise than the program sets them. The program is shown its own, and the kernel
 * has the real ones. A program that it executes learns the shown ones from TOWLINE_LIMITS (environment.c). */
#include "internal.h"

enum { CORE, FILES, ADDRESS_SPACE, KINDS };
static const int RESOURCES[KINDS] = {RLIMIT_CORE, RLIMIT_NOFILE, RLIMIT_AS};
static const rlim_t OWN_CODE_BYTES = 32 << 20;

static struct rlimit shown[KINDS];
static unsigned long kinds_shown;

void set_up_limits(const char *text) {
    shown[CORE].rlim_max = RLIM_INFINITY;
    if (!text || strlen(text) + sizeof "TOWLINE_LIMITS=" > sizeof limits_variable) return;
    strcpy(stpcpy(limits_variable, "TOWLINE_LIMITS="), text);
    kinds_shown = take_decimal(&text);
    for (int kind = 0; kind < KINDS; kind++) {
        shown[kind].rlim_cur = take_decimal(&text);
        shown[kind].rlim_max = take_decimal(&text);
    }
}

static void show(int kind, struct rlimit limit) {
    shown[kind] = limit;
    kinds_shown |= 1 << kind;
    char *end = put_decimal(stpcpy(limits_variable, "TOWLINE_LIMITS="), kinds_shown);
    for (kind = 0; kind < KINDS; kind++) {
        end = put_decimal(stpcpy(end, ","), shown[kind].rlim_cur);
        end = put_decimal(stpcpy(end, ","), shown[kind].rlim_max);
    }
}

/* The kernel would write a core file unseen. Towline's descriptors go up to RUN_DIR_FD, and its mappings are large. */
static rlim_t real_limit(int kind, rlim_t wanted, rlim_t most) {
    rlim_t real = wanted;
    if (kind == CORE) return 0;
    if (kind == FILES && wanted <= RUN_DIR_FD) real = RUN_DIR_FD + 1;
    if (kind == ADDRESS_SPACE) {
        real += OWN_CODE_BYTES;
        for (long i = 0; i < report.excluded_count; i++)
            if (report.excluded[i].start) real += report.excluded[i].length;
    }
    if (real < wanted) return wanted;
    return wanted <= most && real > most ? most : real;
}

static long change_limit(pid_t pid, int resource, const struct rlimit *wanted, struct rlimit *old) {
    int kind = 0;
    while (kind < KINDS && RESOURCES[kind] != resource) kind++;
    if (kind == KINDS || !shim_active()) return SYS(prlimit64, pid, resource, wanted, old);
    struct rlimit real;
    long error = SYS(prlimit64, pid, resource, 0, &real);
    if (error) return error;
    int is_own = !pid || pid == SYS(getpid);
    struct rlimit before = kind == CORE || (is_own && kinds_shown >> kind & 1) ? shown[kind] : real;
    if (wanted) {
        if (wanted->rlim_cur > wanted->rlim_max) return -EINVAL;
        if (wanted->rlim_max > before.rlim_max && SYS(geteuid)) return -EPERM;
        real.rlim_cur = real_limit(kind, wanted->rlim_cur, real.rlim_max);
        real.rlim_max = real_limit(kind, wanted->rlim_max, real.rlim_max);
        if (real.rlim_cur > real.rlim_max) real.rlim_cur = real.rlim_max;
        if ((error = SYS(prlimit64, pid, resource, &real, 0))) return error;
        if (is_own) show(kind, *wanted);
    }
    if (old) *old = before;
    return 0;
}

EXPORT int prlimit(pid_t id, enum __rlimit_resource resource, const struct rlimit *wanted, struct rlimit *old) {
    unsigned long mask = block_signals();
    long error = change_limit(host_task(id), resource, wanted, old);
    restore_signals(mask);
    return error ? fail_with(-error) : 0;
}

EXPORT int prlimit64(pid_t id, enum __rlimit_resource resource, const struct rlimit64 *wanted, struct rlimit64 *old) {
    return prlimit(id, resource, (const struct rlimit *)wanted, (struct rlimit *)old);
}

EXPORT int getrlimit(__rlimit_resource_t resource, struct rlimit *old) { return prlimit(0, resource, 0, old); }
EXPORT int getrlimit64(__rlimit_resource_t resource, struct rlimit64 *old) { return prlimit64(0, resource, 0, old); }
EXPORT int setrlimit(__rlimit_resource_t resource, const struct rlimit *new) { return prlimit(0, resource, new, 0); }
EXPORT int setrlimit64(__rlimit_resource_t resource, const struct rlimit64 *new) {
    return prlimit64(0, resource, new, 0);
}
