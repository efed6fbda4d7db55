/* A loader that is run as a program, as by `ldd`, reads the program that it is given before this library is in place. */
#include "mapping.h"
#include <sys/mman.h>
#include <unistd.h>

/* These calls go through this library, where a mapping brings all of a file. The first that is a file is the program,
 * unless it is the value of an option. */
void bring_for_loader(const char *path, char **arguments) {
    const char *name = path ? basename(path) : "";
    if (strncmp(name, "ld", 2) || !strstr(name, ".so") || !arguments || !*arguments) return;
    int error = errno;
    for (char **word = arguments + 1; *word; word++) {
        struct stat status;
        if (**word == '-' || stat(*word, &status) || !S_ISREG(status.st_mode)) continue;
        int fd = open(*word, O_RDONLY | O_CLOEXEC);
        void *mapped = mmap(0, 1, PROT_READ, MAP_PRIVATE, fd, 0);
        if (mapped != MAP_FAILED) munmap(mapped, 1);
        close(fd);
        if (*word[-1] != '-') break;
    }
    errno = error;
}
