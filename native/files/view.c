/* Shows the same paths on every node and after every move. */
#include "call.h"
#include "mounts.h"
#include <unistd.h>

/* These links are shown as directories, so that a program that resolves a path does not get this node's own path. */
int hides_link(const char *path) {
    static const char *const links[] = {"/dev/fd", ROOT_PATH, "/dev/fd/1023", "/dev/fd/1023/root-bundle", 0};
    if (!path || path[0] != '/' || path[1] != 'd') return 0;
    for (const char *const *link = links; *link; link++)
        if (!strcmp(path, *link)) return 1;
    return 0;
}

long on_getcwd(struct call *call) {
    char path[PATH_MAX], *out = (char *)call->arg[0];
    long length = SYS(getcwd, path, sizeof path);
    if (length < 0 || *path != '/') return length < 0 ? length : -ENOENT;
    if ((length = show_path(path, length - 1, out, call->arg[1])) >= call->arg[1]) return -ERANGE;
    out[length] = 0;
    return length + 1;
}

void show_link_size(int at, const char *path, struct stat *status) {
    char text[PATH_MAX];
    long length = SYS(readlinkat, at, path, text, sizeof text);
    if (length != status->st_size || *text != '/') return;
    status->st_size = show_path(text, length, text, sizeof text);
    if (status->st_size != length) status->st_blocks = 0;
}

long on_readlink(struct call *call) {
    char target[PATH_MAX];
    long *a = call->arg, room = a[3] > INT_MAX ? INT_MAX : a[3];
    long length = room <= 0 || hides_link((char *)a[1]) ? -EINVAL : SYS(readlinkat, a[0], a[1], target, sizeof target);
    if (length >= 0) length = show_path(target, length, (char *)a[2], room);
    return length < room ? length : room;
}
