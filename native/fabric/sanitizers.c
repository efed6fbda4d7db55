/* AddressSanitizer refuses to start unless it is the first library, for fear that an earlier one replaces malloc.
 * Towline's come first and do not. Its search for leaks finds threads by ids that a restart changes, so it would fail a
 * sound program at its very end. ASAN_OPTIONS overrides what this returns. */
#include "fabric.h"

EXPORT const char *__asan_default_options(void) { return "verify_asan_link_order=0:detect_leaks=0"; }
