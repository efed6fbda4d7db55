/* An epoll's entries, which only /proc shows. */
#include "tcp.h"
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

static bool read_watch(const char *line, struct watch *watch) {
    unsigned events;
    unsigned long data;
    if (sscanf(line, "tfd: %d events: %x data: %lx pos:%*d ino:%lx", &watch->fd, &events, &data, &watch->inode) < 4)
        return false;
    watch->event = (struct epoll_event){events, {.u64 = data}};
    return true;
}

void visit_watches(int epoll, void (*visit)(const struct watch *watch, void *context), void *context) {
    char text[1024];
    struct watch watch = {epoll};
    sprintf(text, "/proc/thread-self/fdinfo/%d", epoll);
    long info = SYS(open, text, O_RDONLY | O_CLOEXEC);
    long kept = 0;
    for (long bytes; (bytes = SYS(read, info, text + kept, sizeof text - 1 - kept)) > 0;) {
        char *line = text;
        text[kept + bytes] = 0;
        for (char *end; (end = strchr(line, '\n')); line = end + 1)
            if (read_watch(line, &watch)) visit(&watch, context);
        kept = strlen(line);
        memmove(text, line, kept);
    }
    if (info >= 0) SYS(close, info);
}
