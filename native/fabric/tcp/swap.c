/* Only `bind` or `connect` shows where a socket leads. By then it may have options and copies, and be in an epoll. */
#include "tcp.h"
#include <dirent.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

enum { MOST_WATCHES = 8 };
struct watches {
    ino_t inode;
    int count;
    struct watch each[MOST_WATCHES];
};

static void note_if_watched(const struct watch *watch, void *context) {
    struct watches *watches = context;
    if (watch->inode == watches->inode && watches->count < MOST_WATCHES) watches->each[watches->count++] = *watch;
}

static void put_at(int new, int fd) { SYS(dup3, new, fd, SYS(fcntl, fd, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0); }

void copy_options(int fd, int new) {
    static const int options[] = {SO_RCVTIMEO, SO_SNDTIMEO, SO_RCVLOWAT, SO_KEEPALIVE, SO_REUSEADDR, SO_LINGER};
    for (unsigned i = 0; i < sizeof options / sizeof *options; i++) {
        char value[16];
        socklen_t bytes = sizeof value;
        if (!SYS(getsockopt, fd, SOL_SOCKET, options[i], value, &bytes))
            SYS(setsockopt, new, SOL_SOCKET, options[i], value, bytes);
    }
}

void swap_socket(int fd, int new) {
    struct stat old, other;
    char names[1024];
    SYS(fstat, fd, &old);
    struct watches watches = {old.st_ino};
    copy_options(fd, new);
    SYS(fcntl, new, F_SETFL, SYS(fcntl, fd, F_GETFL));
    long folder = SYS(open, "/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    for (long bytes; (bytes = SYS(getdents64, folder, names, sizeof names)) > 0;) {
        for (struct dirent64 *each = (void *)names; (char *)each < names + bytes; each = (void *)each + each->d_reclen) {
            char kind[sizeof "anon_inode:[eventpoll]"] = "";
            int number = atoi(each->d_name);
            if (number == fd || SYS(readlinkat, folder, each->d_name, kind, sizeof kind - 1) < 0) continue;
            if (!strcmp(kind, "anon_inode:[eventpoll]")) visit_watches(number, note_if_watched, &watches);
            bool is_socket = !strncmp(kind, "socket:", strlen("socket:")) && !SYS(fstat, number, &other);
            if (is_socket && other.st_ino == old.st_ino) put_at(new, number);
        }
    }
    if (folder >= 0) SYS(close, folder);
    for (int i = 0; i < watches.count; i++) SYS(epoll_ctl, watches.each[i].epoll, EPOLL_CTL_DEL, watches.each[i].fd, 0);
    put_at(new, fd);
    SYS(close, new);
    for (int i = 0; i < watches.count; i++)
        SYS(epoll_ctl, watches.each[i].epoll, EPOLL_CTL_ADD, watches.each[i].fd, &watches.each[i].event);
}
