/* Stands in for sbatch, scontrol and the like. It becomes the command that pilot/node/scripts/queue_desk.py names. */
#include "asking.h"
#include "shim.h"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { ANSWER_BYTES = 1 << 17 };
static char data[ANSWER_BYTES + 1];

int main(int argc, char **argv) {
    long bytes = getcwd(data, ANSWER_BYTES) ? (long)strlen(data) : 0;
    shim_enter();
    int desk = shim_connect("queue.sock", SOCK_SEQPACKET);
    bytes = bytes ? ask_proxy(desk, data, bytes, data, ANSWER_BYTES) : 0;
    shim_close_fd(desk);
    shim_leave();
    char **words = bytes > 0 ? calloc((size_t)bytes + (size_t)argc + 1, sizeof *words) : NULL, **next = words;
    if (words) {
        int adds_arguments = !*data; /* an empty first word asks for that, since they may not fit in an answer */
        for (char *word = data + adds_arguments; word < data + bytes; word += strlen(word) + 1) *next++ = word;
        for (int each = 1; adds_arguments && each < argc; each++) *next++ = argv[each];
        execv(*words, words);
    }
    dprintf(2, "towline: %s has failed: %m\n", argc ? *argv : "");
    return 1;
}
