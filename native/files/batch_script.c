/* A batch script is started by its own path, so that it finds its neighbours. When its interpreter opens that path, it
 * gets the text as it was submitted. Every other process gets the file. */
#include "batch_script.h"
#include "call.h"

#define SCRIPT_READ SCRIPT_COPY ".read"

static char at_start[DESCRIPTION_BYTES + PATH_MAX];
const char *batch_script_path;

__attribute__((constructor)) static void note_batch_script(void) {
    const char *value = getenv(SCRIPT_VARIABLE);
    if (value && strlen(value) < sizeof at_start && strchr(value, ' '))
        batch_script_path = strchr(strcpy(at_start, value), ' ') + 1;
}

/* A restore leaves neither mark. Then only the process that was started can be the first, if the file is unchanged. */
static int is_first_reader(const char *now) {
    if (!SYS(rename, SCRIPT_UNREAD, SCRIPT_READ)) return 1;
    return !strncmp(now, at_start, strlen(now)) && !SYS(mknod, SCRIPT_READ, S_IFREG | 0600, 0);
}

/* Python opens its script twice. So the first reader keeps getting the copy, until the job changes the file. */
void redirect_batch_script(struct call *call) {
    static char reader[DESCRIPTION_BYTES];
    const char *path = (char *)call->arg[1];
    if (!path || call->arg[2] & (O_ACCMODE | O_CREAT | O_TRUNC | O_PATH) || strcmp(path, batch_script_path)) return;
    char now[DESCRIPTION_BYTES];
    int error = errno;
    describe_start(now, path);
    errno = error;
    if (!*reader && is_first_reader(now)) strcpy(reader, now);
    if (!strcmp(reader, now)) call->arg[1] = (long)SCRIPT_COPY;
}
