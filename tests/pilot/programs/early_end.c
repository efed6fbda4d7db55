/* Makes every first `recv` on a seqpacket socket report the end, as Linux may when a message and the end come at once. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <poll.h>
#include <sys/socket.h>

ssize_t recv(int fd, void *at, size_t size, int flags) {
    static int calls;
    int type = 0;
    getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    if (type == SOCK_SEQPACKET && ++calls % 2 && poll(&(struct pollfd){fd, POLLIN}, 1, -1) > 0) return 0;
    return ((typeof(recv) *)dlsym(RTLD_NEXT, "recv"))(fd, at, size, flags);
}
