/* Small files and numbers, without the parts of libc that a signal handler may not use. */
#include "internal.h"
#include <fcntl.h>

char *put_decimal(char *out, unsigned long number) {
    if (number >= 10) out = put_decimal(out, number / 10);
    *out++ = '0' + number % 10;
    *out = 0;
    return out;
}

unsigned long take_decimal(const char **text) {
    unsigned long number = 0;
    while (**text >= '0' && **text <= '9') number = 10 * number + *(*text)++ - '0';
    if (**text) ++*text;
    return number;
}

long read_file(const char *path, void *room, long room_bytes) {
    long fd = SYS(open, path, O_RDONLY | O_CLOEXEC);
    if (fd < 0) return fd;
    long bytes = SYS(read, fd, room, room_bytes);
    SYS(close, fd);
    return bytes;
}

/* The file is read piece by piece, since a user's groups can make the status of a process very long. */
const char *find_in_file(const char *path, const char *key, char *room, long room_bytes) {
    enum { OVERLAP_BYTES = 64 };
    long fd = SYS(open, path, O_RDONLY | O_CLOEXEC);
    const char *found = 0;
    for (long at = 0, bytes = room_bytes - 1; !found && bytes == room_bytes - 1; at += bytes - OVERLAP_BYTES) {
        bytes = SYS(pread64, fd, room, room_bytes - 1, at);
        room[bytes > 0 ? bytes : 0] = 0;
        found = strstr(room, key);
        if (found && bytes == room_bytes - 1 && found > room + bytes - OVERLAP_BYTES) found = 0; /* it may be cut off */
    }
    SYS(close, fd);
    return found ? found + strlen(key) : "";
}

void give_up(const char *reason) {
    SYS(write, STDERR_FILENO, reason, strlen(reason));
    SYS(exit_group, 126);
    __builtin_unreachable();
}
