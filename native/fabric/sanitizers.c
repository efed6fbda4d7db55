/* What AddressSanitizer needs in a rank. ASAN_OPTIONS and LSAN_OPTIONS override what is set here. */
#include "fabric.h"
#include <link.h>
#include <sys/auxv.h>

/* It refuses to start unless it is the first library, for fear that an earlier one replaces malloc. Towline's come
 * first and do not. */
EXPORT const char *__asan_default_options(void) { return "verify_asan_link_order=0:print_suppressions=0"; }

/* Leaks that are not the program's: of glibc, when it loads the locales that travel with a job, and of MPI. */
EXPORT const char *__lsan_default_suppressions(void) {
    return "leak:argz_add_sep\nleak:argz_create_sep\nleak:libtowline-fabric.so\nleak:libtowline-openmpi.so\n"
           "leak:libmpi.so\nleak:libopen-pal.so\n";
}

/* The search for leaks passes over the loader's memory, but finds no loader where that was started as the program. */
unsigned long __getauxval(unsigned long type);
EXPORT unsigned long getauxval(unsigned long type) {
    unsigned long value = __getauxval(type);
    return value || type != AT_BASE ? value : _r_debug.r_ldbase;
}
