/* A named pipe has its name on every node, and its bytes on one. So pilot/files/coherence/pipe_users.py hears of each
 * process that opens one. */
#include "call.h"

long open_pipe(struct call *call, const struct stat *status) {
    struct entry *entry = S_ISFIFO(status->st_mode) ? entry_of(status) : 0;
    if (!entry) return PASS;
    return consent(call, (struct request){OPEN_PIPE, entry->id, shim_rank()}, file_table->epoch) ?: PASS;
}

long on_open_to_read(struct call *call) {
    struct stat status;
    int flags = call->arg[2] & O_NOFOLLOW ? AT_SYMLINK_NOFOLLOW : 0;
    long error = SYS(newfstatat, call->arg[0], call->arg[1], &status, flags);
    if (error == -ENOENT) return error; /* or a pipe that is made just now would be opened unseen */
    return error ? PASS : open_pipe(call, &status);
}
