/* Only `bind` or `connect` shows where a socket leads. By then it may have options and copies, and be in an epoll. */
#include "tcp.h"
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/stat.h>

enum { MOST_WATCHES = 8 };
struct watches {
    int count;
    struct {
        int epoll, fd;
        struct epoll_event event;
    } each[MOST_WATCHES];
};

static void note_if_watched(const char *line, int epoll, ino_t inode, struct watches *watches) {
    int fd;
    unsigned events;
    unsigned long data, watched;
    if (sscanf(line, "tfd: %d events: %x data: %lx pos:%*d ino:%lx", &fd, &events, &data, &watched) < 4) return;
    if (watched != inode || watches->count == MOST_WATCHES) return;
    watches->each[watches->count].epoll = epoll;
    watches->each[watches->count].fd = fd;
    watches->each[watches->count++].event = (struct epoll_event){events, {.u64 = data}};
}

static void find_watches(int epoll, ino_t inode, struct watches *watches) {
    char text[1024];
    sprintf(text, "/proc/thread-self/fdinfo/%d", epoll);
    long info = SYS(open, text, O_RDONLY | O_CLOEXEC), kept = 0, bytes;
    while ((bytes = SYS(read, info, text + kept, sizeof text - 1 - kept)) > 0) {
        char *line = text;
        text[kept + bytes] = 0;
        for (char *end; (end = strchr(line, '\n')); line = end + 1) note_if_watched(line, epoll, inode, watches);
        memmove(text, line, kept = strlen(line));
    }
    if (info >= 0) SYS(close, info);
}

static void put_at(int new, int fd) { SYS(dup3, new, fd, SYS(fcntl, fd, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0); }

static void copy_settings(int fd, int new) {
    static const int options[] = {SO_RCVTIMEO, SO_SNDTIMEO, SO_RCVLOWAT, SO_KEEPALIVE, SO_REUSEADDR, SO_LINGER};
    for (unsigned i = 0; i < sizeof options / sizeof *options; i++) {
        char value[16];
        socklen_t bytes = sizeof value;
        if (!SYS(getsockopt, fd, SOL_SOCKET, options[i], value, &bytes))
            SYS(setsockopt, new, SOL_SOCKET, options[i], value, bytes);
    }
    SYS(fcntl, new, F_SETFL, SYS(fcntl, fd, F_GETFL));
}

void swap_socket(int fd, int new) {
    struct stat old, other;
    struct watches watches = {0};
    char names[1024];
    SYS(fstat, fd, &old);
    copy_settings(fd, new);
    long folder = SYS(open, "/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    for (long bytes; (bytes = SYS(getdents64, folder, names, sizeof names)) > 0;) {
        for (struct dirent64 *each = (void *)names; (char *)each < names + bytes; each = (void *)each + each->d_reclen) {
            char kind[sizeof "anon_inode:[eventpoll]"] = "";
            int number = atoi(each->d_name);
            if (number == fd || SYS(readlinkat, folder, each->d_name, kind, sizeof kind - 1) < 0) continue;
            if (!strcmp(kind, "anon_inode:[eventpoll]")) find_watches(number, old.st_ino, &watches);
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
