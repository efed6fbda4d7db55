/* How the stand-ins ask their proxy, over a seqpacket socket. */
#ifndef TOWLINE_ASKING_H
#define TOWLINE_ASKING_H
#include "shim.h"
#include <errno.h>
#include <sys/socket.h>

/* Returns the answer's length, or else 0 with errno set. Linux can report the end of such a socket while its last
 * message is still queued, if the two come at once. So only a second report of the end is believed. */
static inline long ask_proxy(int fd, const void *question, size_t bytes, void *answer, size_t room) {
    if (send(fd, question, bytes, MSG_NOSIGNAL) < 0) return 0;
    long length = recv(fd, answer, room, 0);
    if (!length) length = recv(fd, answer, room, 0);
    if (!length) errno = ECONNRESET;
    return length > 0 ? length : 0;
}

#endif
