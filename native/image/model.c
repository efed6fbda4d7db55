/* Tells the proxy when a rank's model begins, and when its script starts or has waited for what may be the model. */
#include "model.h"
#include "internal.h"
#include <sys/socket.h>

enum { CHILD_HAS_ENDED, MODEL_BEGINS, PROGRAM_BEGINS, STATIC_PROGRAM_BEGINS };
enum { WORDS_BYTES = 1024 };
int shim_is_model;

/* Waits until pilot/node/success/mpi_start.py hangs up. Most jobs have no such socket. */
static void announce(int32_t event, const char *words, size_t bytes) {
    int32_t news[] = {shim_rank(), event};
    struct iovec parts[] = {{news, sizeof news}, {(void *)words, bytes}};
    shim_enter();
    int fd = shim_connect("mpi-start.sock", SOCK_SEQPACKET);
    if (fd >= 0) {
        struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
        SYS(sendmsg, fd, &message, MSG_NOSIGNAL);
        while (SYS(read, fd, news, 1) == -EINTR) continue;
        shim_close_fd(fd);
    }
    shim_leave();
}

void shim_begin_model(void) {
    announce(MODEL_BEGINS, 0, 0);
    shim_is_model = 1;
}

void announce_child_end(void) {
    if (!shim_is_model && shim_level() >= SINCE_SUCCESS_AFTER_START) announce(CHILD_HAS_ENDED, 0, 0);
}

/* Sends as many of the command's first words as fit. */
void announce_program(char **argv) {
    if (shim_level() < SINCE_SUCCESS_FROM_STEPS) return;
    char words[WORDS_BYTES], *end = words;
    for (; *argv && end + strlen(*argv) < words + sizeof words; argv++) end = stpcpy(end, *argv) + 1;
    announce(PROGRAM_BEGINS, words, end - words);
}

/* Such a program cannot announce itself, so the process that is about to execute it does. */
void shim_announce_static(const char *path) {
    if (shim_level() >= SINCE_SUCCESS_FROM_STEPS) announce(STATIC_PROGRAM_BEGINS, path, strlen(path) + 1);
}
