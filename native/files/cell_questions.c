/* Carries the questions of native/fabric/cell.c to pilot/files/outside/. */
#include "call.h"
#include "mapping.h"
#include <stddef.h>
#include <sys/socket.h>
#include <sys/un.h>

static long ask(struct call *call) {
    struct request request = {call->arg[1], .detail = OUTSIDE_NAME};
    return consent_for_path(call, request, AT_FDCWD, (char *)call->arg[0]);
}

/* If it is found, the proxy ends the incarnation. No cut may hold a process that waits for that. */
static void seek(int kind, const char *text) {
    if (!file_table) return;
    shim_enter();
    if (run(&(struct call){0, {(long)text, kind}}, ask) == -EXDEV)
        for (;;) SYS(pause);
    shim_leave();
}

EXPORT void files_seek_in_cell(const char *question) { seek(SEEK_IN_CELL, question); }

/* An abstract name is written as in /proc/net/unix. */
EXPORT void files_seek_socket(const struct sockaddr *given, socklen_t given_bytes) {
    const struct sockaddr_un *address = (void *)given;
    size_t bytes = given_bytes - offsetof(struct sockaddr_un, sun_path);
    char name[sizeof address->sun_path + 1] = "";
    char real[PATH_MAX];
    if (!file_table || !bytes || bytes > sizeof address->sun_path) return;
    memcpy(name, address->sun_path, bytes);
    if (*name) {
        int mapped = map_path(AT_FDCWD, name, FOLLOWS, real, sizeof real);
        seek(SEEK_SOCKET_FILE, mapped > 0 && mapped & REWRITTEN ? real : name);
    } else {
        for (size_t i = 0; i < bytes; i++) name[i] = name[i] ?: '@';
        seek(SEEK_IN_CELL, name);
    }
}

EXPORT long files_report_system_v(const char *report) {
    return file_table ? run(&(struct call){0, {(long)report, GOT_SYSTEM_V}}, ask) : 0;
}
