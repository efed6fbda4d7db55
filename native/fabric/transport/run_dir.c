/* Files and sockets in the directory of the process's MPI world. Restore hooks come here, so nothing may use printf. */
#include "carriers.h"
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

static char *append_number(char *end, long number) {
    if (number < 0) {
        *end++ = '-';
        number = -number;
    }
    if (number > 9) end = append_number(end, number / 10);
    *end++ = '0' + number % 10;
    *end = 0;
    return end;
}

struct sockaddr_un run_path(const char *name, int first, int second) {
    struct sockaddr_un address = {AF_UNIX};
    char *end = stpcpy(stpcpy(stpcpy(address.sun_path, shim_world_dir()), "/"), name);
    if (first >= 0) end = append_number(end, first);
    if (second >= 0) append_number(stpcpy(end, "."), second);
    return address;
}

void *map_run_file(struct sockaddr_un path, size_t *size) {
    long fd = SYS(open, path.sun_path, O_RDWR | O_CLOEXEC);
    if (fd == -ENOENT) return NULL;
    *size = SYS(lseek, fd, 0, SEEK_END);
    long at = SYS(mmap, 0, *size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (at < 0) die("cannot map a file of the run directory");
    SYS(close, fd);
    return (void *)at;
}

bool replay_records(struct sockaddr_un path) {
    size_t size;
    char *file = map_run_file(path, &size);
    if (!file) return false;
    for (size_t at = 0; at < size;) {
        struct record *record = (void *)(file + at);
        if (size - at >= sizeof *record && record->stamp == SAVED_AS_PARCEL)
            parcel_record_read(record, size - at);
        else
            record_read(record, size - at);
        at += record_span(record->length);
    }
    SYS(munmap, file, size);
    SYS(unlink, path.sun_path);
    return true;
}

void tell_proxy(const char *what, long number) {
    char text[64];
    char *end = append_number(stpcpy(append_number(text, shim_rank()), what), number);
    struct sockaddr_un address = run_path("fabric.sock", -1, -1);
    long fd = SYS(socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC);
    while (SYS(sendto, fd, text, end - text, 0, &address, sizeof address) == -EINTR) continue;
    SYS(close, fd);
}
