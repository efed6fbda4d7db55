/* AddressSanitizer refuses to start unless it is the first library, for fear that an earlier one replaces malloc.
 * Towline's come first and do not. The search for leaks would fail a sound program at its very end, since glibc
 * leaks when it loads the locales that travel with a job. ASAN_OPTIONS overrides what this returns. */
#include "fabric.h"

EXPORT const char *__asan_default_options(void) { return "verify_asan_link_order=0:detect_leaks=0"; }
