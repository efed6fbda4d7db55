/* User and group ids that stay the same after a move to another account. The rank's first ids and the present ones
 * change places, both on the way to the kernel and back. account.c does the same for the entries of users. */
#include "internal.h"
#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

/* The proxy writes it where they differ. Shared with pilot/process/owner.py. */
static struct swapped_ids {
    unsigned users[2], groups[2];
} swapped;

void load_owner(void) {
    char path[64];
    put_decimal(stpcpy(path, RUN_DIR "/owner-"), (unsigned)shim_rank());
    memset(&swapped, 0, sizeof swapped);
    read_file(path, &swapped, sizeof swapped);
}

static unsigned swap(unsigned id, const unsigned pair[2]) {
    return id == pair[0] ? pair[1] : id == pair[1] ? pair[0] : id;
}

unsigned shim_other_user(unsigned id) { return swap(id, swapped.users); }
unsigned shim_other_group(unsigned id) { return swap(id, swapped.groups); }
#define USER shim_other_user
#define GROUP shim_other_group

/* One of this node's ids must not rest in a register at a cut. */
#define UNCUT(type, function, parameters, result) \
    EXPORT type function parameters { \
        shim_enter(); \
        type outcome = (result); \
        shim_leave(); \
        return outcome; \
    }

UNCUT(uid_t, getuid, (void), USER(SYS(getuid)))
UNCUT(uid_t, geteuid, (void), USER(SYS(geteuid)))
UNCUT(gid_t, getgid, (void), GROUP(SYS(getgid)))
UNCUT(gid_t, getegid, (void), GROUP(SYS(getegid)))

/* Behind a fence the kernel knows no ids but the job's. The owners of the job's own files are never kept anyway. */
static int changed(int result, int at, const char *path, int how) {
    struct stat status;
    if (!result || errno != EINVAL || fstatat(at, path, &status, how)) return result;
    return status.st_dev == makedev(0, DEVICE_MINOR) ? 0 : fail_with(EPERM);
}

#define GIVEN(function, parameters, result, ...) UNCUT(int, function, parameters, changed(result, __VA_ARGS__))
GIVEN(fchownat, (int at, const char *path, uid_t user, gid_t group, int how),
      NEXT(fchownat)(at, path, USER(user), GROUP(group), how), at, path, how)
GIVEN(fchown, (int fd, uid_t user, gid_t group), NEXT(fchown)(fd, USER(user), GROUP(group)), fd, "", AT_EMPTY_PATH)
EXPORT int chown(const char *path, uid_t user, gid_t group) { return fchownat(AT_FDCWD, path, user, group, 0); }
EXPORT int lchown(const char *path, uid_t user, gid_t group) {
    return fchownat(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
}

/* These wait for all threads, so they cannot hold a cut up. */
EXPORT int setuid(uid_t id) { return NEXT(setuid)(USER(id)); }
EXPORT int seteuid(uid_t id) { return NEXT(seteuid)(USER(id)); }
EXPORT int setreuid(uid_t real, uid_t used) { return NEXT(setreuid)(USER(real), USER(used)); }
EXPORT int setresuid(uid_t real, uid_t used, uid_t kept) { return NEXT(setresuid)(USER(real), USER(used), USER(kept)); }
EXPORT int setgid(gid_t id) { return NEXT(setgid)(GROUP(id)); }
EXPORT int setegid(gid_t id) { return NEXT(setegid)(GROUP(id)); }
EXPORT int setregid(gid_t real, gid_t used) { return NEXT(setregid)(GROUP(real), GROUP(used)); }
EXPORT int setresgid(gid_t real, gid_t used, gid_t kept) {
    return NEXT(setresgid)(GROUP(real), GROUP(used), GROUP(kept));
}

static int get_three(long call, unsigned (*other)(unsigned), unsigned *real, unsigned *used, unsigned *kept) {
    long error = raw_syscall(call, (long)real, (long)used, (long)kept, 0, 0, 0);
    if (error) return fail_with(-error);
    unsigned found[] = {other(*real), other(*used), other(*kept)}; /* the three may be one variable */
    *real = found[0];
    *used = found[1];
    *kept = found[2];
    return 0;
}

UNCUT(int, getresuid, (uid_t *real, uid_t *used, uid_t *kept), get_three(SYS_getresuid, USER, real, used, kept))
UNCUT(int, getresgid, (gid_t *real, gid_t *used, gid_t *kept), get_three(SYS_getresgid, GROUP, real, used, kept))

EXPORT int getgroups(int room, gid_t *groups) {
    int count = NEXT(getgroups)(room, groups);
    for (int i = 0; room && i < count; i++) groups[i] = GROUP(groups[i]);
    return count;
}

static struct group *shown(struct group *group) {
    if (group) group->gr_gid = GROUP(group->gr_gid);
    return group;
}

EXPORT struct group *getgrgid(gid_t id) { return shown(NEXT(getgrgid)(GROUP(id))); }
EXPORT struct group *getgrnam(const char *name) { return shown(NEXT(getgrnam)(name)); }

EXPORT int getgrgid_r(gid_t id, struct group *group, char *room, size_t bytes, struct group **result) {
    int error = NEXT(getgrgid_r)(GROUP(id), group, room, bytes, result);
    if (!error) shown(*result);
    return error;
}

EXPORT int getgrnam_r(const char *name, struct group *group, char *room, size_t bytes, struct group **result) {
    int error = NEXT(getgrnam_r)(name, group, room, bytes, result);
    if (!error) shown(*result);
    return error;
}
