/* Tells the proxy when a rank's model begins, and when its script has waited for a child, which may be the model. */
#include "model.h"
#include "internal.h"
#include <sys/socket.h>

enum { CHILD_HAS_ENDED, MODEL_BEGINS };
int shim_is_model;

/* Waits until pilot/node/mpi_start.py hangs up. Most jobs have no such socket. */
static void announce(int32_t event) {
    int32_t news[] = {shim_rank(), event};
    shim_enter();
    int fd = shim_connect("mpi-start.sock", SOCK_SEQPACKET);
    if (fd >= 0) {
        SYS(sendto, fd, news, sizeof news, MSG_NOSIGNAL);
        while (SYS(read, fd, news, 1) == -EINTR) continue;
        shim_close_fd(fd);
    }
    shim_leave();
}

void shim_begin_model(void) {
    announce(MODEL_BEGINS);
    shim_is_model = 1;
}

void announce_child_end(void) {
    if (!shim_is_model && shim_level() >= SINCE_SUCCESS_AFTER_START) announce(CHILD_HAS_ENDED);
}
