/* Calls that add, move or remove names. Each arrives here in its *at form. */
#include "mapping.h"
#include "mounts.h"
#include "times.h"
#include <dirent.h>
#include <elf.h>
#include <stdio.h>
#include <unistd.h>

enum { MAX_SYMLINKS = 40, SECTOR_BYTES = 512, MUCH_BYTES = 1 << 20 };
#define UNLINKED_DIR "unlinked"
#define SCRATCH_DIR "scratch"

struct place {
    int at;
    const char *path, *name; /* the name may end in slashes */
    struct entry *parent; /* null outside the job's directory */
    struct entry *entry; /* null for nothing, and for a socket */
    struct stat status; /* st_mode is 0 if nothing is there */
};

/* The entry of a directory in which the job may change `name`, or null. A job may remove $TMPDIR and make it again. */
static struct entry *parent_for(const struct stat *status, const char *name) {
    struct entry *parent = file_table_find(file_table, status->st_dev, status->st_ino);
    if (!parent || !(parent->flags & OUTSIDE)) return parent;
    int is_scratch = strcspn(name, "/") == strlen(SCRATCH_DIR) && !strncmp(name, SCRATCH_DIR, strlen(SCRATCH_DIR));
    return parent->id == ROOT_ID && is_scratch ? parent : 0;
}

/* Takes the lock on names, and looks at a path without following its last component. */
__attribute__((noinline)) static long locate(struct call *call, int at, const char *path, struct place *place) {
    char parent[PATH_MAX + 1];
    long error = prepare_change(call) ?: hold_names(call);
    if (error) return error;
    *place = (struct place){at, path};
    error = SYS(newfstatat, at, path, &place->status, AT_SYMLINK_NOFOLLOW);
    if (error && (error != -ENOENT || !*path)) return call->is_unmapped ? NEEDS_MAPPING : error;
    if (call->is_unmapped && call->number == SYS_openat && S_ISLNK(place->status.st_mode)) return NEEDS_MAPPING;
    if (!error) place->entry = entry_of(&place->status);
    const char *name = path + strlen(path);
    while (name > path + 1 && name[-1] == '/') name--;
    while (name > path && name[-1] != '/') name--;
    strcpy(mempcpy(parent, path, name - path), ".");
    struct stat status;
    error = SYS(newfstatat, at, parent, &status, 0);
    if (call->is_unmapped && (error || !entry_of(&status) || !lies_in_mount(status.st_ino))) return NEEDS_MAPPING;
    if (error) return error;
    place->name = name;
    place->parent = parent_for(&status, name);
    /* In a directory that has been removed, or may not be changed, the call fails by itself. */
    if (!place->parent) return !status.st_nlink || is_closed_to_changes(at, parent) ? PASS : 0;
    if (!place->entry && place->status.st_mode && !S_ISSOCK(place->status.st_mode) && *name != '.')
        return consent_for_path(call, (struct request){UNSEEN}, at, path) ?: AGAIN;
    return 0;
}

/* For a name that the disk lacks, or for a link to one. If it is a deferred file's, the proxy lays that out. */
static long require_name(struct call *call, struct entry *directory, const char *name, int may_be_link) {
    uint64_t hash = hash_bytes(directory->id, name, strcspn(name, "/"));
    struct request request = {LAY_OUT, directory->id};
    if (directory->flags & INCOMPLETE) request.detail = file_table->deferred_names[hash % DEFERRED_NAMES];
    return request.detail || may_be_link ? consent_for_path(call, request, ROOT_FD, name) : 0;
}

long require_all_names(struct call *call, struct entry *directory) {
    return directory && directory->flags & INCOMPLETE ? need(call, (struct request){LAY_OUT, directory->id}) : 0;
}

/* inotify and the old getdents show names with no call that could ask. */
long on_watch(struct call *call) { return consent(call, (struct request){LAY_OUT}, file_table->epoch) ?: PASS; }

static uint64_t fresh_id(void) { return hash_name(file_table->next_id++, "") >> 1; }

/* While the token is shared no name is removed, and all nodes that create one name must arrive at one file. */
static uint64_t id_for(struct place *place) {
    if (file_table->token == EXCLUSIVE_TOKEN) return fresh_id();
    uint64_t seed = hash_name(file_table->token_grants, "") ^ place->parent->id;
    /* The first release did not mix the seed, so "a" and "b" in directories with neighbouring ids got the same id. */
    if (shim_level() >= SINCE_MIXED_FILE_IDS) seed = hash_name(seed, "");
    return hash_name(seed, place->name) >> 1;
}

/* Makes the call, which puts a new file, directory or symbolic link at `place`. */
static long create(struct call *call, struct place *place, uint64_t id, const char *target) {
    if (file_table->files >= file_table->most_files)
        return need(call, (struct request){UNSUPPORTED, place->parent->id, .detail = TOO_MANY_FILES});
    uint64_t descriptors = descriptor_changes();
    int is_afresh = call->number == SYS_openat && call->arg[2] & (O_TRUNC | O_EXCL);
    int afresh = is_afresh && shim_level() >= SINCE_AFRESH_CREATIONS ? AFRESH : 0;
    intend_naming((struct record){CREATED, .id = id, .a = place->parent->id, .b = afresh}, place->name, "");
    long result = perform(call);
    if (result < 0) return result;
    struct stat *status = &place->status;
    if (call->number == SYS_openat)
        SYS(fstat, result, status);
    else
        SYS(newfstatat, place->at, place->path, status, AT_SYMLINK_NOFOLLOW);
    struct entry *entry = file_table_add(file_table, status->st_dev, status->st_ino, id, 0);
    note_status(entry, status);
    struct record what = {CREATED, .a = place->parent->id, .b = status->st_mode | afresh, .time_ns = time_of_change()};
    note_created(entry, what.time_ns);
    note_modified(place->parent, what.time_ns);
    attributes_of(entry)->nameless = place->parent->id == UNLINKED_ID;
    record(call, entry, what, place->name, target);
    entry->inode = status->st_ino; /* only now can others find the file, so its creation is logged first */
    if (call->number == SYS_openat) begin_write_run(call, entry, result, call->arg[2] & O_APPEND, descriptors);
    return result;
}

static char *unlinked_path(char *out, uint64_t id) {
    *put_number(stpcpy(out, UNLINKED_DIR "/"), id, 16) = 0;
    return out;
}

/* O_TMPFILE, wherever it was asked for. But programs try it to learn whether they can write to a cache. */
static long open_nameless(struct call *call) {
    char path[32];
    struct place place;
    struct stat *folder = &place.status;
    if (shim_level() >= SINCE_CHECKED_OUTSIDE_WRITES && !call->result &&
        !SYS(newfstatat, call->arg[0], call->arg[1], folder, 0) && !entry_of(folder)) {
        struct request request = {WRITE_OUTSIDE, .detail = OUTSIDE_NAMELESS};
        long refusal = consent_for_path(call, request, call->arg[0], (char *)call->arg[1]);
        if (refusal) return refusal;
        call->result = 1;
    }
    uint64_t id = fresh_id();
    long verdict = locate(call, ROOT_FD, unlinked_path(path, id), &place);
    if (verdict) return verdict;
    long asked[6];
    memcpy(asked, call->arg, sizeof asked);
    call->arg[0] = ROOT_FD, call->arg[1] = (long)path, call->arg[2] = (asked[2] & ~O_TMPFILE) | O_CREAT;
    verdict = create(call, &place, id, "");
    memcpy(call->arg, asked, sizeof asked);
    return verdict;
}

static long open_at(struct call *call, const char *path, int depth);

/* Creating through a dangling link creates its target. */
__attribute__((noinline)) static long open_target(struct call *call, struct place *link, int depth) {
    static char paths[2][2 * PATH_MAX]; /* guarded by the lock on names; a request may name one after this returns */
    char *path = paths[depth % 2], *target = mempcpy(path, link->path, link->name - link->path);
    long length = SYS(readlinkat, link->at, link->path, target, PATH_MAX - 1);
    if (length < 0 || depth > MAX_SYMLINKS) return length < 0 ? length : -ELOOP;
    target[length] = 0;
    return open_at(call, *target == '/' ? target : path, depth + 1);
}

static long open_at(struct call *call, const char *path, int depth) {
    int at = call->arg[0], flags = call->arg[2], exclusive = flags & O_CREAT && flags & O_EXCL;
    struct place place;
    long verdict = locate(call, at, path, &place);
    if (verdict && verdict != PASS) return verdict;
    if (!place.status.st_mode) {
        if (verdict || !(flags & O_CREAT)) return verdict ?: -ENOENT;
        if (!place.parent) return change_name_outside(call, place.at, place.path);
        if ((verdict = require_name(call, place.parent, place.name, 0))) return verdict;
        return hold_token(call, exclusive ? EXCLUSIVE_TOKEN : SHARED_TOKEN) ?: create(call, &place, id_for(&place), "");
    }
    if (exclusive) return -EEXIST;
    file_table->token_uses++; /* if this call asked for the token, it has no more need of it */
    struct stat status = place.status;
    if (S_ISLNK(status.st_mode) && !(flags & O_NOFOLLOW) && (verdict = SYS(newfstatat, at, path, &status, 0)))
        return verdict == -ENOENT ? open_target(call, &place, depth) : verdict;
    if (!S_ISREG(status.st_mode)) return open_pipe(call, &status);
    struct entry *entry = entry_of(&status);
    if (entry && entry->flags & MAY_RUN && flags & (O_ACCMODE | O_TRUNC) && call->idle_program != entry->id) {
        if ((verdict = consent(call, (struct request){WRITE_PROGRAM, entry->id}, file_table->epoch))) return verdict;
        call->idle_program = entry->id;
    }
    if (flags & O_TRUNC) return change_by_path(call, RESIZED, at, path, 0, 0);
    return entry ? perform(call) : open_outside(call, path, &status);
}

long on_open(struct call *call) {
    return (call->arg[2] & O_TMPFILE) == O_TMPFILE ? open_nameless(call) : open_at(call, (char *)call->arg[1], 0);
}

/* The log gets the link's text as the program gave it, which is the same on every node. */
__attribute__((noinline)) static long create_link(struct call *call, struct place *place) {
    char room[PATH_MAX], *text = (char *)call->arg[0];
    call->arg[0] = (long)link_on_disk(text, room);
    file_table_note_link(file_table, place->name, (char *)call->arg[0]);
    long result = create(call, place, fresh_id(), text);
    call->arg[0] = (long)text;
    return result;
}

/* mkdirat, symlinkat and mknodat */
long on_make(struct call *call) {
    int symlink = call->number == SYS_symlinkat;
    struct place place;
    long verdict = locate(call, call->arg[symlink], (char *)call->arg[symlink + 1], &place);
    if (verdict || place.status.st_mode) return verdict ?: -EEXIST;
    if (!place.parent) return change_name_outside(call, place.at, place.path);
    if (call->number == SYS_mknodat && S_ISFIFO(call->arg[2]) && shim_level() >= SINCE_NAMED_PIPES)
        file_table->has_pipes = 1;
    else if (call->number == SYS_mknodat && call->arg[2] & S_IFMT && !S_ISREG(call->arg[2]))
        return need(call, (struct request){UNSUPPORTED, place.parent->id, .detail = SPECIAL_FILE});
    if ((verdict = require_name(call, place.parent, place.name, 0) ?: hold_token(call, EXCLUSIVE_TOKEN)))
        return verdict;
    return symlink ? create_link(call, &place) : create(call, &place, fresh_id(), "");
}

/* Notes a change to the names of `file` in a directory, and logs it. */
static void record_naming(struct call *call, struct entry *file, struct record what, struct place *place,
                          const char *new_name) {
    what.a = place->parent->id;
    note_modified(place->parent, what.time_ns);
    attributes_of(file)->ctime_ns = what.time_ns;
    record(call, file, what, place->name, new_name);
}

long on_link(struct call *call) {
    long *a = call->arg;
    struct place new;
    struct stat status;
    int flags = (a[4] & AT_EMPTY_PATH) | (a[4] & AT_SYMLINK_FOLLOW ? 0 : AT_SYMLINK_NOFOLLOW);
    long result = locate(call, a[2], (char *)a[3], &new);
    if (result == PASS || result == ASK || result == NO_LEASE) return result;
    if ((result = SYS(newfstatat, a[0], a[1], &status, flags) ?: result)) return result;
    if (new.status.st_mode) return -EEXIST;
    if (new.parent && (result = require_name(call, new.parent, new.name, 0))) return result;
    struct entry *entry = entry_of(&status);
    if (!entry || !new.parent) return entry || new.parent ? -EXDEV : change_name_outside(call, new.at, new.path);
    if (S_ISLNK(status.st_mode)) file_table_note_link(file_table, new.name, "");
    char kept[32];
    if (!SYS(newfstatat, ROOT_FD, unlinked_path(kept, entry->id), &status, AT_SYMLINK_NOFOLLOW))
        return need(call, (struct request){UNSUPPORTED, new.parent->id, .detail = NAMING_NAMELESS});
    intend_naming((struct record){LINKED, .id = entry->id, .a = new.parent->id}, new.name, "");
    if ((result = hold_token(call, EXCLUSIVE_TOKEN) ?: perform(call))) return result;
    record_naming(call, entry, (struct record){LINKED, .time_ns = time_of_change()}, &new, "");
    return 0;
}

/* Makes the call, which removes the name at `place`. A file that loses its last name gets one in UNLINKED_DIR, as it
 * may be open here or elsewhere, or needed by a cut. */
static long displace(struct call *call, struct place *place, int64_t now_ns) {
    char kept[32];
    int keep = place->entry && !S_ISDIR(place->status.st_mode) && place->status.st_nlink == 1;
    long result = keep ? SYS(linkat, place->at, place->path, ROOT_FD, unlinked_path(kept, place->entry->id), 0) : 0;
    if (!result && (result = require_all_names(call, place->entry) ?: perform(call)) && keep)
        SYS(unlinkat, ROOT_FD, kept, 0);
    if (result || !place->entry) return result;
    call->removed_bytes = keep ? place->status.st_blocks * SECTOR_BYTES : 0;
    attributes_of(place->entry)->nameless = keep;
    attributes_of(place->entry)->ctime_ns = now_ns;
    if (S_ISDIR(place->status.st_mode)) file_table_remove(file_table, place->entry);
    return 0;
}

/* The error that rmdir would give outside the job's directory, or 0. `rmdir -p` and the like expect to end on one. */
static long rmdir_error(struct place *place) {
    if (!S_ISDIR(place->status.st_mode)) return -ENOTDIR;
    char names[512];
    long fd = SYS(openat, place->at, place->path, O_RDONLY | O_DIRECTORY | O_CLOEXEC), count = 0;
    long bytes = SYS(getdents64, fd, names, sizeof names);
    SYS(close, fd);
    for (long at = 0; at < bytes; at += ((struct dirent64 *)(names + at))->d_reclen) count++;
    return count > 2 ? -ENOTEMPTY : place->entry ? -EBUSY : 0;
}

/* The job's entry for the last directory of the path that exists, or null. `rest` is set to the path from there. */
__attribute__((noinline)) static struct entry *last_directory(int at, const char *path, const char **rest) {
    char parent[PATH_MAX + 1];
    struct stat status;
    for (*rest = path + strnlen(path, PATH_MAX - 1); *rest > path;) {
        for (--*rest; *rest > path && (*rest)[-1] != '/';) --*rest;
        strcpy(mempcpy(parent, path, *rest - path), ".");
        if (!SYS(newfstatat, at, parent, &status, 0)) return entry_of(&status);
    }
    return 0;
}

/* Logs that a path was to be removed or renamed, from the last directory of it that exists, unless it is deferred. */
__attribute__((noinline)) static long not_found(struct call *call, int at, const char *path) {
    struct stat status;
    if (shim_level() < SINCE_LOGGED_MISSES || !SYS(newfstatat, at, path, &status, AT_SYMLINK_NOFOLLOW)) return -ENOENT;
    struct entry *directory = last_directory(at, path, &path);
    long verdict = directory ? require_name(call, directory, path, 0) : -ENOENT;
    if (!verdict) record(call, directory, (struct record){NOT_FOUND, .second_bytes = strlen(path)}, "", path);
    return verdict ?: -ENOENT;
}

/* The arguments are a directory's descriptor and a path from there, at which a call has found nothing. */
long on_missing(struct call *call) {
    const char *rest;
    struct entry *directory = last_directory(call->arg[0], (char *)call->arg[1] ?: "", &rest);
    return directory ? require_name(call, directory, rest, *link_name_flag(file_table, rest, strcspn(rest, "/"))) : 0;
}

long on_unlink(struct call *call) {
    struct place place;
    long result = locate(call, call->arg[0], (char *)call->arg[1], &place);
    if (result && result != -ENOENT) return result;
    if (result || !place.status.st_mode) return not_found(call, call->arg[0], (char *)call->arg[1]);
    if (!place.parent) {
        result = call->arg[2] & AT_REMOVEDIR ? rmdir_error(&place) : S_ISDIR(place.status.st_mode) ? -EISDIR : 0;
        return result ?: change_name_outside(call, place.at, place.path);
    }
    if (!place.entry) return perform(call);
    struct record what = {REMOVED, .id = place.entry->id, .a = place.parent->id, .time_ns = time_of_change()};
    intend_naming(what, place.name, "");
    if ((result = hold_token(call, EXCLUSIVE_TOKEN) ?: displace(call, &place, what.time_ns))) return result;
    record_naming(call, place.entry, what, &place, "");
    return 0;
}

/* A call keeps one answer, so `result` remembers that the old name may go. */
static long rename_outside(struct call *call, struct place *old, struct place *new) {
    if (!call->result && shim_level() >= SINCE_JUDGED_MODES_AND_NAMES) {
        long verdict = change_name_outside(call, old->at, old->path);
        if (verdict != PASS) return verdict;
        call->result = 1;
    }
    return change_name_outside(call, new->at, new->path);
}

long on_rename(struct call *call) {
    long *a = call->arg;
    struct place old, new;
    long result = locate(call, a[0], (char *)a[1], &old) ?: locate(call, a[2], (char *)a[3], &new);
    if (result && result != -ENOENT) return result;
    if (result || !old.status.st_mode) return not_found(call, a[0], (char *)a[1]);
    if (!old.parent && !new.parent) return rename_outside(call, &old, &new);
    if (!old.parent || !new.parent || !old.entry) return -EXDEV;
    if ((int)a[4] & ~RENAME_NOREPLACE) return -EINVAL;
    if (old.entry == new.entry) return perform(call);
    if (!new.entry && (result = require_name(call, new.parent, new.name, 0))) return result;
    if (S_ISLNK(old.status.st_mode)) file_table_note_link(file_table, new.name, "");
    struct record what = {RENAMED, .id = old.entry->id, .a = old.parent->id, .b = new.parent->id};
    what.time_ns = time_of_change();
    intend_naming(what, old.name, new.name);
    if (S_ISLNK(new.status.st_mode)) file_table->directory_moves++; /* also before, as `judge_miss` takes no lock */
    if ((result = hold_token(call, EXCLUSIVE_TOKEN) ?: displace(call, &new, what.time_ns))) return result;
    if (S_ISDIR(old.status.st_mode) || S_ISLNK(new.status.st_mode)) file_table->directory_moves++;
    note_modified(new.parent, what.time_ns);
    record_naming(call, old.entry, what, &old, new.name);
    return 0;
}

static long report_removed(struct call *call) {
    return consent(call, (struct request){REMOVED_MUCH, .detail = call->removed_bytes}, file_table->epoch);
}

/* The program may count on the room of a large file that it has removed or replaced. */
long run_removal(struct call *call, long (*handler)(struct call *)) {
    long result = run(call, handler);
    if (call->removed_bytes >= MUCH_BYTES && shim_level() >= SINCE_ROOM_REQUESTS) run(call, report_removed);
    return result;
}

/* Whether it is a binary from outside the job's directory that will load this library. */
__attribute__((noinline)) static int needs_nothing(int at, const char *path, const struct stat *status) {
    char magic[SELFMAG];
    long fd = entry_of(status) || !S_ISREG(status->st_mode) ? -1 : SYS(openat, at, path, O_RDONLY | O_CLOEXEC);
    if (fd < 0) return 0;
    int result = SYS(read, fd, magic, SELFMAG) == SELFMAG && !memcmp(magic, ELFMAG, SELFMAG) && !makes_own_calls(fd);
    SYS(close, fd);
    return result;
}

/* The kernel reads a program by itself, and one that will not load this library reads everything by itself. */
long on_execute(struct call *call) {
    int relative = call->number == SYS_execveat, at = relative ? call->arg[0] : AT_FDCWD, preloaded = 0;
    const char *path = (char *)call->arg[relative];
    struct stat status;
    if (SYS(newfstatat, at, path, &status, AT_EMPTY_PATH)) return PASS;
    for (char **env = (char **)call->arg[relative + 2]; env && *env; env++)
        preloaded |= !strncmp(*env, "LD_PRELOAD=", 11) && strstr(*env, "libtowline-files.so");
    if (preloaded && shim_level() >= SINCE_UNASKED_EXECUTION && needs_nothing(at, path, &status)) return PASS;
    return consent_for_path(call, (struct request){EXECUTE, .detail = preloaded}, at, path) ?: PASS;
}
