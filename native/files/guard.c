/* Has the kernel stop file calls that bypass this library. pilot/files/tracing/filters.py writes the filters. */
#include "call.h"
#include <linux/seccomp.h>
#include <sys/prctl.h>

#ifndef SECCOMP_FILTER_FLAG_NEW_LISTENER /* since Linux 5.0 */
#define SECCOMP_FILTER_FLAG_NEW_LISTENER (1UL << 3)
#endif

enum { GUARDED = 800 }; /* the filters' error for a system call that Linux does not have */

static long report_unwatched(struct call *call) {
    return consent(call, (struct request){UNWATCHED}, file_table->epoch);
}

/* A filter is inherited by children and through exec, but a restored process has none. */
int raise_guard(void) {
    if (SYS(tuxcall) == -GUARDED) return 1;
    SYS(prctl, PR_SET_NO_NEW_PRIVS, 1);
    for (struct filter *filter = file_table->filters; filter < file_table->filters + FILTERS; filter++) {
        long listener =
            SYS(seccomp, SECCOMP_SET_MODE_FILTER, filter->flags, &((struct sock_fprog){filter->length, filter->code}));
        if (listener < 0) continue;
        if (!(filter->flags & SECCOMP_FILTER_FLAG_NEW_LISTENER)) {
            file_table->unwatched = 1;
            return !run(&(struct call){0}, report_unwatched);
        }
        long error = give_to_proxy(listener);
        SYS(close, listener);
        return !error;
    }
    return 0;
}

static long report_killed(struct call *call) { return need(call, (struct request){KILLED}); }

/* A filter that has no listener kills, and only the parent learns of it. */
EXPORT void files_on_sigsys(void) {
    if (file_table) run(&(struct call){0}, report_killed);
}
