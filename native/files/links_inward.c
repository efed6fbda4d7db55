/* A hard link from outside into the job's directory works on the submitter's disk, but here the two are apart. The new
 * name gets a copy, or for a large file a symbolic link. These calls go through this library like the program's own. */
#include "call.h"
#include <sys/mman.h>
#include <sys/sysmacros.h>
#include <unistd.h>

enum { MOST_COPIED_BYTES = 256 << 20 };

static long link_by_text(int at, const char *link, int new_at, const char *new_path) {
    char text[PATH_MAX];
    long length = readlinkat(at, link, text, sizeof text - 1);
    if (length < 0) return -errno;
    text[length] = 0;
    return symlinkat(text, new_at, new_path) ? -errno : 0;
}

static long fill(int fd, int source, const struct stat *status) {
    char *bytes = status->st_size ? mmap(0, status->st_size, PROT_READ, MAP_PRIVATE, source, 0) : 0;
    long done = 0, last = 1;
    if (bytes == MAP_FAILED) return -EXDEV;
    while (done < status->st_size && (last = write(fd, bytes + done, status->st_size - done)) > 0) done += last;
    SYS(munmap, bytes, status->st_size);
    struct timespec times[] = {status->st_atim, status->st_mtim};
    return last <= 0 || fchmod(fd, status->st_mode & 07777) || futimens(fd, times) ? -EXDEV : 0;
}

/* The copy gets its name only when it is whole, since other ranks may be making the same link. */
static long link_to_copy(int source, const struct stat *status, int new_at, const char *new_path) {
    char draft[64];
    *put_number(stpcpy(draft, ROOT_PATH "/scratch/.link-"), file_table->next_id++, 16) = 0;
    int fd = open(draft, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (fd < 0) return -EXDEV;
    long result = fill(fd, source, status);
    close(fd);
    if (!result && linkat(AT_FDCWD, draft, new_at, new_path, 0)) result = -errno;
    unlink(draft);
    return result;
}

/* A file that the job may change would part from its copy. */
static int is_changeable_file(int fd) {
    struct stat status;
    struct entry *entry = SYS(fstat, fd, &status) ? 0 : file_table_find(file_table, status.st_dev, status.st_ino);
    return !entry || entry->flags & UNLOCKED;
}

long link_inward(int at, const char *path, int new_at, const char *new_path, int flags) {
    struct stat status;
    char descriptor[32] = "/proc/self/fd/";
    if (fstatat(at, path, &status, flags & AT_SYMLINK_FOLLOW ? 0 : AT_SYMLINK_NOFOLLOW)) return -EXDEV;
    int is_outside = !major(status.st_dev) && OUTSIDE_MINOR - minor(status.st_dev) < OUTSIDE_DEVICES;
    if (!is_outside || S_ISDIR(status.st_mode)) return -EXDEV;
    if (S_ISLNK(status.st_mode)) return link_by_text(at, path, new_at, new_path);
    int source = openat(at, path, O_RDONLY | O_CLOEXEC);
    if (source < 0) return -EXDEV;
    put_number(descriptor + strlen(descriptor), source, 10);
    long result = -EXDEV;
    if (!is_changeable_file(source))
        result = status.st_size > MOST_COPIED_BYTES ? link_by_text(AT_FDCWD, descriptor, new_at, new_path)
                                                    : link_to_copy(source, &status, new_at, new_path);
    close(source);
    return result;
}
