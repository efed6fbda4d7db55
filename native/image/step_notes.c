/* What a wait status cannot tell the proxy about a rank: see pilot/node/scripts/step_notes.py. */
#include "internal.h"
#include "model.h"
#include <sys/stat.h>

void shim_leave_note(const char *what, int number) {
    char path[128];
    if (!shim_active()) return;
    put_decimal(stpcpy(stpcpy(stpcpy(path, shim_world_dir()), "/"), what), number);
    SYS(mknod, path, S_IFREG | 0600, 0);
}
