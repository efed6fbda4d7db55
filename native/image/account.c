/* What a process asks of its account: variables that stayed behind, and the home directory. */
#include "software.h"
#include <limits.h>

/* The variables that stayed behind as secrets, each between two equals signs. */
static char withheld[PATH_MAX];

void set_up_account(void) { SYS(readlinkat, RUN_DIR_FD, "withheld", withheld, sizeof withheld - 1); }

static int is_withheld(const char *name, size_t length) {
    for (const char *at = withheld; (at = strchr(at, '='));)
        if (!strncmp(++at, name, length) && at[length] == '=') return 1;
    return 0;
}

/* libc's is not called, since allocators ask for variables before dlsym can run. */
EXPORT char *getenv(const char *name) {
    size_t length = strlen(name);
    for (char **entry = environ; length && entry && *entry; entry++)
        if (**entry == *name && !strncmp(*entry, name, length) && (*entry)[length] == '=') return *entry + length + 1;
    if (*withheld && length && is_withheld(name, length))
        ask_about_software((const char *[]){"variable", name, 0}, NEVER_KEPT, (char[1]){0}, 1);
    return 0;
}

EXPORT char *secure_getenv(const char *name) __attribute__((alias("getenv"), nonnull, nothrow, leaf));
