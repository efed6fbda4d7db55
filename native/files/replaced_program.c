/* A process's `exe` is followed by the name of its program, which may have come to mean another file. The kernel knows
 * which file the process has mapped, after a move too. */
#include "mapping.h"
#include <unistd.h>

enum { INODE_FIELD = 4 }; /* of a line in `maps`, from 0 */

/* Reads in small pieces, since crash handlers open their program on a small stack. */
static int has_mapped(int pid, uint64_t inode) {
    char text[256] = "/proc/";
    strcpy(put_number(text + strlen(text), pid, 10), "/maps");
    long fd = SYS(open, text, O_RDONLY | O_CLOEXEC);
    uint64_t number = 0;
    int is_found = 0;
    for (long bytes, field = 0; !is_found && (bytes = SYS(read, fd, text, sizeof text)) > 0;)
        for (char *at = text; at < text + bytes; at++) {
            if (*at == '\n')
                field = number = 0;
            else if (*at == ' ')
                is_found |= field++ == INODE_FIELD && number == inode;
            else if (field == INODE_FIELD)
                number = 10 * number + *at - '0';
        }
    SYS(close, fd);
    return is_found;
}

static uint64_t inode_at(int at, const char *path) {
    struct stat status;
    return SYS(newfstatat, at, path, &status, 0) ? UINT64_MAX : status.st_ino;
}

int is_replaced_program(int pid, const char *real) {
    int is_loaded = has_mapped(pid, inode_at(ROOT_FD, ".board")); /* the loader maps the program before this library */
    return is_loaded && !has_mapped(pid, inode_at(AT_FDCWD, real));
}

static long report_look(struct call *call) { return need(call, (struct request){LOOK_AT_REPLACED}); }

/* Through the C library, since stderr may be one of the job's files. A failed look would pass for another's end. */
void say_program_was_replaced(long number, const char *given) {
    static const char reason[] = "towline: a program's /proc/PID/exe was used after its file was replaced or removed. "
                                 "Leave the file in place while it runs\n";
    (void)!write(STDERR_FILENO, reason, strlen(reason));
    int is_look = number == SYS_newfstatat || number == SYS_statx || number == SYS_access || number == SYS_faccessat ||
                  number == SYS_faccessat2;
    if (is_look && strcmp(given, "/proc/self/exe") && shim_level() >= SINCE_JUDGED_PORTS_AND_PROGRAMS)
        run(&(struct call){0}, report_look);
}
