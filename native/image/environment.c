/* Scripts overwrite LD_LIBRARY_PATH, and programs start children with an environment of their own. Such a child would
 * run on another MPI or outside the checkpoints, so each exec puts back the variables that TOWLINE_PINNED lists. */
#include "internal.h"

static char whole[4096] = "TOWLINE_PINNED=", split[sizeof whole], *pins[MAX_PINS];
char limits_variable[LIMITS_VARIABLE_BYTES];

/* `list` is NAME=VALUE entries, separated by semicolons. */
void set_up_pins(const char *list) {
    if (!list || strlen(whole) + strlen(list) >= sizeof whole) return;
    char *rest = strcpy(split, list);
    pins[0] = strcat(whole, list);
    for (int count = 1, at; rest && count < MAX_PINS - 1;) {
        char *pin = strsep(&rest, ";");
        for (at = 0; at < count && strncmp(pins[at], pin, strcspn(pin, "=") + 1);) at++;
        if (at == count) pins[count++] = pin; /* there is room to lengthen each variable only once */
    }
}

static int is_search_path(const char *entry) {
    return !strncmp(entry, "LD_PRELOAD=", 11) || !strncmp(entry, "LD_LIBRARY_PATH=", 16);
}

/* A script may have read these from a file that another rank or a step saved. */
static int names_the_rank(const char *entry) {
    return !strncmp(entry, "TOWLINE_RANK=", 13) || !strncmp(entry, "TOWLINE_ALONE=", 14) ||
           !strncmp(entry, "TOWLINE_WORLD=", 14) || !strncmp(entry, "TOWLINE_PINNED=", 15) ||
           !strncmp(entry, "TOWLINE_CELL=", 13);
}

size_t room_for_pins(char *const *env) {
    size_t size = (MAX_PINS + 1) * sizeof *env + sizeof whole;
    for (; env && *env; env++) size += sizeof *env + (is_search_path(*env) ? strlen(*env) : 0);
    return size;
}

/* A missing variable is added, and a search path is made to start with ours. The result lies in `room`. */
char *const *with_pins(char *const *env, void *room) {
    char **result = room;
    size_t count = 0;
    for (; env && *env; env++)
        if (strncmp(*env, "TOWLINE_LIMITS=", 15)) result[count++] = *env;
    if (*limits_variable) result[count++] = limits_variable;
    char *text = (char *)(result + count + MAX_PINS);
    for (char **pin = pins; *pin; pin++) {
        size_t name = strcspn(*pin, "=") + 1, at = 0;
        while (at < count && strncmp(result[at], *pin, name)) at++;
        if (at == count || names_the_rank(*pin) || (is_search_path(*pin) && !result[at][name])) {
            result[at == count ? count++ : at] = *pin;
        } else if (is_search_path(*pin) && strncmp(result[at], *pin, strlen(*pin))) {
            const char *theirs = result[at] + name;
            result[at] = text;
            text = stpcpy(stpcpy(stpcpy(text, *pin), ":"), theirs) + 1;
        }
    }
    result[count] = 0;
    return result;
}
