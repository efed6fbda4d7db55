/* Walks a path through `..` and symbolic links as the submitter's kernel would, and finds where it ends on this node.
 *
 * The walk keeps its place as a shown path, which is the submitter's. It asks the disk only whether a name is a link.
 * Where it cannot go on, it leaves the rest of the path to the kernel, which then gives the right error. */
#include "mapping.h"
#include "mounts.h"
#include "shortcuts.h"
#include <stdlib.h>
#include <unistd.h>

enum { MAX_LINKS = 40 };

struct walk {
    char *shown; /* where the walk is; empty for the root */
    long length;
    char *rest, *rest_start; /* what is left of the path. It lies at the end of a buffer, so links can go before it */
    char *out;
    long room; /* of each of the three buffers */
    const struct stat *start; /* of the directory where a relative path starts, if that could be had */
    int at;
    const char *given; /* the path, while the walk stays in the folder of /proc where that has started */
    const struct mount *mount; /* that holds `shown` */
    const struct mount *own_row; /* of `shown` itself */
    int differs; /* the kernel, given the path as it is, would have gone another way */
    int reads; /* the call may list the directory where the walk ends */
    int may_ask; /* about a path beside the mounts, which the job may have brought with its software */
    int may_change; /* the walk has been where the job can change names, so its result cannot be remembered */
    int program_of; /* this node's id of the process whose `exe` the walk has followed */
};

static int is_at(struct walk *walk, uint32_t kind) { return walk->own_row && walk->own_row->kind == kind; }

static int is_on_the_way(struct walk *walk) { return !walk->mount && is_at(walk, ON_THE_WAY); }

static void move_to(struct walk *walk, long length) {
    const struct mount *before = walk->mount;
    walk->length = length;
    if (walk->given && length <= (long)strlen("/proc")) {
        walk->given = 0;
        walk->differs = 1;
    }
    walk->mount = find_mount(walk->shown, length, &walk->own_row);
    walk->differs |= walk->mount != before;
    walk->may_change |= walk->mount || is_changeable(walk->shown, length);
}

/* Puts the walk's place into `out`, as it lies in `mount` or on the node, and then `suffix`. */
static int put_real(struct walk *walk, const struct mount *mount, const char *suffix) {
    long skipped = mount ? mount->shown_bytes : 0, prefix = mount ? mount->real_bytes : 0;
    if (prefix + walk->length - skipped + (long)strlen(suffix) + 2 > walk->room) return -ENAMETOOLONG;
    char *end = mount ? mempcpy(walk->out, real_of(mount), prefix) : walk->out;
    end = mempcpy(end, walk->shown + skipped, walk->length - skipped);
    strcpy(end, end == walk->out && !*suffix ? "/" : suffix);
    return 0;
}

/* Reads the link at `out` into `out`. Going by the descriptor spares the kernel a detour through /proc. */
static long read_link(struct walk *walk) {
    int in_root = !strncmp(walk->out, ROOT_PATH "/", sizeof ROOT_PATH);
    long length = SYS(readlinkat, ROOT_FD, walk->out + (in_root ? sizeof ROOT_PATH : 0), walk->out, walk->room);
    return length < 0 || length == walk->room ? length : show_path(walk->out, length, walk->out, walk->room);
}

/* `name` is the last component of the walk's place. */
static long read_link_unless_known(struct walk *walk, const char *name, long name_bytes) {
    if (walk->mount) {
        if (!*link_name_flag(file_table, name, name_bytes)) return -EINVAL;
        if (file_table->has_rivals) note_link_followed(AT_FDCWD, walk->out);
        return read_link(walk);
    }
    uint64_t key = walk->may_change ? 0 : key_of_no_link(walk->shown, walk->length);
    if (is_remembered(key)) return -EINVAL;
    long length = read_link(walk);
    if (length == -EINVAL) remember(key);
    return length;
}

static long find_start(struct walk *walk, int at) {
    char link[32] = "/proc/self/fd/";
    int may_keep = at != AT_FDCWD && walk->start && walk->room > OUTSIDE_DIRECTORY_BYTES;
    long length = may_keep ? recall_outside_directory(at, walk->start, walk->out) : 0;
    if (length) {
        may_keep = 0;
    } else if (at == AT_FDCWD) {
        length = SYS(getcwd, walk->out, walk->room);
        if (length > 0) length--;
    } else {
        put_number(link + strlen(link), (unsigned)at, 10);
        length = SYS(readlink, link, walk->out, walk->room);
    }
    if (length == -ERANGE || length == walk->room) return -ENAMETOOLONG;
    if (length <= 0 || *walk->out != '/') return -ENOENT;
    long shown = show_path(walk->out, length, walk->shown, walk->room);
    if (shown >= walk->room) return -ENAMETOOLONG;
    int was_mapped = shown != length || memcmp(walk->out, walk->shown, length);
    move_to(walk, shown == 1 ? 0 : shown);
    if (may_keep && !walk->may_change && strncmp(walk->out, "/proc", 5))
        keep_outside_directory(at, walk->start, walk->out, length);
    walk->differs = walk->mount ? !was_mapped : was_mapped;
    walk->may_ask |= was_mapped && !walk->mount;
    return 0;
}

static void go_up(struct walk *walk) {
    const char *slash = memrchr(walk->shown, '/', walk->length);
    move_to(walk, slash ? slash - walk->shown : 0);
}

/* The walk stands on a link, whose text is the first `length` bytes of `out`. */
static long follow_link(struct walk *walk, long length) {
    if (length + 1 >= walk->rest - walk->rest_start) return -ENAMETOOLONG;
    walk->rest = memcpy(walk->rest - length, walk->out, length);
    if (*walk->rest == '/') {
        move_to(walk, 0);
    } else {
        go_up(walk);
        *--walk->rest = '/'; /* the walk may end before the text, as with "." */
    }
    return 0;
}

/* Links there, such as those to open files, hold no path that could be followed. */
static int is_kernels(struct walk *walk) {
    return !walk->mount && ((walk->length > 6 && !memcmp(walk->shown, "/proc/", 6)) ||
                            (walk->length > 8 && !memcmp(walk->shown, "/dev/fd/", 8)));
}

/* But for a process's `exe`, which the kernel would follow to the loader or the restorer. Returns 1 if the walk is to
 * go on to the program, 0 if the kernel is right, or an error. */
static long follow_to_program(struct walk *walk) {
    if (put_real(walk, 0, walk->rest)) return -ENAMETOOLONG;
    if (strcmp(basename(walk->out), "exe")) return 0;
    walk->may_change = 1;
    int pid = shim_is_program_link(walk->at, walk->given ?: walk->out);
    long length = shim_linked_program(walk->at, walk->given ?: walk->out, walk->out, walk->room);
    if (length <= 0) return length;
    if (length == walk->room) return -ENAMETOOLONG;
    long prefix = shim_copies_prefix(walk->out, length);
    memmove(walk->out, walk->out + prefix, length - prefix);
    walk->rest += strlen(walk->rest);
    walk->differs = walk->may_ask = 1;
    walk->program_of = pid;
    return follow_link(walk, length - prefix) ?: 1;
}

/* A process's `root`, `cwd` and descriptors lead out of /proc again, so the kernel is asked to which directory. Returns
 * 1 if the walk can go on, 0 if the rest is left to the kernel, or an error. */
static long pass_kernels_directory(struct walk *walk) {
    if (put_real(walk, 0, "")) return -ENAMETOOLONG;
    if (strstr(walk->out, "/fd/1023") || strstr(walk->out, "/fd/800/")) return 0;
    const char *name = strrchr(walk->out, '/');
    if (strcmp(name, "/root") && strcmp(name, "/cwd") && memcmp(name - 3, "/fd", 3))
        return strncmp(walk->rest, "/..", 3) != 0;
    walk->may_change = 1;
    long fd = SYS(open, walk->out, O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (fd < 0) return 0;
    int differed = walk->differs;
    walk->start = 0;
    walk->given = 0;
    long error = find_start(walk, fd);
    SYS(close, fd);
    walk->differs |= differed;
    return error == -ENAMETOOLONG ? error : !error;
}

/* A program that opens one name of $TMPDIR after another comes to the job's root by way of its thread's number. */
static int is_root_by_thread(struct walk *walk) {
    static const char root[] = "/fd/800";
    char task[32] = "/proc/";
    long bytes = sizeof root - 1;
    if (!is_kernels(walk) || memcmp(walk->shown + walk->length - bytes, root, bytes)) return 0;
    bytes = stpcpy(put_number(task + strlen(task), SYS(getpid), 10), "/task/") - task;
    return walk->length > bytes && !memcmp(walk->shown, task, bytes);
}

/* Asks the proxy where the rest of the path leads, once the walk has left the mounts and the directories above them.
 * Returns 0 if this node's own path is right. Otherwise it puts a path in `out`, and returns bits of `enum mapped`. */
static long ask_about_rest(struct walk *walk, enum use use) {
    static const char *const machines[] = {"/proc", "/sys", "/dev"};
    int is_shared_memory = walk->length >= 8 && !memcmp(walk->shown, "/dev/shm", 8); /* people keep inputs there too */
    for (size_t i = 0; !is_shared_memory && i < sizeof machines / sizeof *machines; i++) {
        long bytes = strlen(machines[i]);
        if (!strncmp(walk->shown, machines[i], bytes) && (walk->length == bytes || walk->shown[bytes] == '/')) return 0;
    }
    if (walk->length + (long)strlen(walk->rest) >= walk->room) return -ENAMETOOLONG;
    strcpy(walk->shown + walk->length, walk->rest);
    walk->may_ask = 0;
    int asked = (use == LOOKS || use == NAMES ? SHIM_KEEPS_LINK : 0) | (walk->reads ? SHIM_READS : 0);
    long result = shim_find(walk->shown, asked, walk->out, walk->room);
    if (result <= 0) return result;
    return REWRITTEN | RESOLVED | (shim_copies_prefix(walk->out, strlen(walk->out)) ? FETCHED : 0);
}

/* Goes as far as it can. What is left in `rest` is empty or starts with a slash. Returns 0, an error, or the bits for a
 * path that is already in `out`. */
static long take_steps(struct walk *walk, enum use use) {
    for (int links = 0;;) {
        char *name = walk->rest + strspn(walk->rest, "/"), *end = strchrnul(name, '/');
        int is_last = !end[strspn(end, "/")];
        if (name == end || (end - name == 1 && *name == '.' && is_last)) return 0;
        if (end - name == 1 && *name == '.') {
            walk->rest = end;
            continue;
        }
        if (end - name == 2 && name[0] == '.' && name[1] == '.') {
            if (put_real(walk, walk->mount, "/.")) return -ENAMETOOLONG;
            if (!is_on_the_way(walk) && SYS(faccessat, AT_FDCWD, walk->out, F_OK)) /* it may be a brought folder */
                return walk->may_ask && !walk->mount ? ask_about_rest(walk, use) : 0;
            go_up(walk);
            walk->rest = end;
            if (!is_last) continue;
            walk->rest = memcpy(walk->rest - 2, "/.", 2); /* like "..", "." cannot be removed or renamed */
            return 0;
        }
        if (walk->length + (end - name) + 2 > walk->room) return -ENAMETOOLONG;
        walk->shown[walk->length] = '/';
        memcpy(walk->shown + walk->length + 1, name, end - name);
        move_to(walk, walk->length + 1 + (end - name));
        if (is_root_by_thread(walk)) move_to(walk, stpcpy(walk->shown, ROOT_PATH) - walk->shown);
        walk->rest = end;
        long answer = walk->may_ask && !walk->mount && !walk->own_row ? ask_about_rest(walk, use) : 0;
        if (answer) return answer;
        if (is_last && (use == NAMES || (use == LOOKS && !*end))) return 0;
        if (is_on_the_way(walk)) continue;
        int is_submitters = is_at(walk, LINK_ON_THE_WAY);
        if (!is_submitters && is_kernels(walk)) {
            answer = use == FOLLOWS && ++links <= MAX_LINKS ? follow_to_program(walk) : 0;
            if (!answer && !is_last) answer = pass_kernels_directory(walk);
            if (answer <= 0) return answer;
            continue;
        }
        if (put_real(walk, is_submitters ? walk->own_row : walk->mount, "")) return -ENAMETOOLONG;
        long length = is_submitters ? read_link(walk) : read_link_unless_known(walk, name, end - name);
        if (length == -EINVAL || (length < 0 && is_at(walk, ON_THE_WAY))) continue;
        if (length < 0 || ++links > MAX_LINKS) return 0;
        if (follow_link(walk, length)) return -ENAMETOOLONG;
    }
}

/* The walk has ended on a directory or a link that only leads to a mount. The node's own is used if there is one, since
 * it may hold more. The current directory must be one that every node has. A last `/.` keeps the name from changing. */
static long end_on_the_way(struct walk *walk, enum use use) {
    struct stat status;
    int is_link = is_at(walk, LINK_ON_THE_WAY);
    const char *suffix = is_link ? walk->rest : "/.";
    if (put_real(walk, 0, suffix)) return -ENAMETOOLONG;
    if (!walk->own_row->real_bytes || (is_link && use == NAMES)) return 0;
    int has_own = !SYS(newfstatat, AT_FDCWD, walk->out, &status, AT_SYMLINK_NOFOLLOW) && !S_ISLNK(status.st_mode);
    return has_own && use != ENTERS ? 0 : put_real(walk, walk->own_row, suffix);
}

static int map(struct walk *walk, int at, const char *path, enum use use) {
    long error = *path != '/' ? find_start(walk, at) : 0;
    if (error) return error == -ENAMETOOLONG ? error : 0;
    walk->at = at;
    if (is_kernels(walk)) walk->given = path; /* `shown` has this node's ids, and a path the program's */
    if ((error = take_steps(walk, use))) return error;
    int has_arrived = !walk->rest[strspn(walk->rest, "/.")] && !strstr(walk->rest, "..");
    int may_be_brought = walk->may_ask && walk->length && !walk->mount && (walk->reads || !walk->own_row);
    if (has_arrived && may_be_brought && (error = ask_about_rest(walk, use))) return error;
    if (has_arrived && !walk->mount && (is_at(walk, ON_THE_WAY) || is_at(walk, LINK_ON_THE_WAY)))
        return end_on_the_way(walk, use) ?: REWRITTEN | RESOLVED;
    int is_whole_directory = walk->mount && walk->mount == walk->own_row && walk->mount->is_fixed && use == NAMES;
    if ((error = put_real(walk, walk->mount, has_arrived && is_whole_directory ? "/." : walk->rest))) return error;
    int may_be_replaced = walk->program_of && (walk->mount || is_changeable(walk->shown, walk->length));
    if (may_be_replaced && is_replaced_program(walk->program_of, walk->out)) return -ESTALE;
    return RESOLVED | (walk->mount ? IN_MOUNT : 0) | (walk->differs ? REWRITTEN : 0);
}

/* The usual case: a relative path that starts in a mount, and neither climbs nor meets a link, needs no walk. */
static int needs_no_walk(const struct stat *start, const char *path, enum use use) {
    return start && stays_in_mount(path, use, 0) && entry_of(start) && lies_in_mount(start->st_ino);
}

/* Turns /dev/fd/N/PATH into a descriptor and a relative path, unless N is Towline's. */
static void start_at_descriptor(int *at, const char **path) {
    long bytes = !strncmp(*path, "/dev/fd/", 8) ? 8 : !strncmp(*path, "/proc/self/fd/", 14) ? 14 : 0;
    long digits = bytes ? strspn(*path + bytes, "0123456789") : 0;
    const char *rest = *path + bytes + digits;
    if (!digits || digits > 9 || *rest != '/') return;
    int fd = atoi(*path + bytes);
    if (fd == ROOT_FD || fd == 1023 || !*(rest += strspn(rest, "/"))) return;
    *at = fd;
    *path = rest;
}

/* Lua's `os.tmpname`, which Lmod calls, gives such a name whatever TMPDIR says. It stands for a file there. */
static int is_luas_temporary(const char *path) {
    const struct mount *row;
    if (strncmp(path, "/tmp/lua_", 9) || strlen(path) != strlen("/tmp/lua_XXXXXX") || strchr(path + 9, '/')) return 0;
    if (shim_level() < SINCE_JUDGED_MODES_AND_NAMES || find_mount(path, strlen(path), &row) || row) return 0;
    return SYS(access, path, F_OK) != 0;
}

/* Unless the program `is_using` the path, the proxy hears nothing of it, and nothing is remembered. */
static int walk_path(int at, const char *path, enum use use, int reads, int is_using, char *out, long room) {
    if (!has_mounts() || !path || !*path) return 0;
    start_at_descriptor(&at, &path);
    const char *given = path;
    path += shim_copies_prefix(path, strnlen(path, room));
    long length = strnlen(path, room);
    if (length + 4 > room) return -ENAMETOOLONG;
    if (is_luas_temporary(path) && length + (long)sizeof ROOT_PATH "/scratch" < room) {
        strcpy(stpcpy(out, ROOT_PATH "/scratch"), path + strlen("/tmp"));
        return IN_MOUNT | REWRITTEN | RESOLVED;
    }
    char shown[room], rest[room];
    struct walk walk = {.shown = shown, .rest = rest + room - length - 2, .rest_start = rest, .out = out, .room = room};
    walk.reads = reads;
    walk.differs = path != given;
    walk.may_ask = is_using && (path != given || shim_asks_about_all_paths());
    *walk.rest = '/';
    memcpy(walk.rest + 1, path, length + 1);
    shim_enter(); /* what the kernel reports holds only on this node */
    uint64_t key = is_using ? key_of_unmapped(at, given, use, reads) : 0;
    struct stat start;
    if (*path != '/' && !SYS(newfstatat, at, "", &start, AT_EMPTY_PATH)) walk.start = &start;
    int result = needs_no_walk(walk.start, path, use) ? IN_MOUNT : map(&walk, at, path, use);
    if (result == RESOLVED && !walk.may_change && key == key_of_unmapped(at, given, use, reads)) remember(key);
    shim_leave();
    return result;
}

int map_path_for(int at, const char *path, enum use use, int reads, char *out, long room) {
    return walk_path(at, path, use, reads, 1, out, room);
}

int leads_into_mount(const char *path, char *out, long room) {
    int mapped = walk_path(AT_FDCWD, path, LOOKS, 0, 0, out, room);
    return mapped > 0 && mapped & IN_MOUNT;
}

const char *link_on_disk(const char *text, char room[PATH_MAX]) {
    static const char copy[] = "/submitter";
    if (!has_mounts() || *text != '/' || !starts_in_copy(text)) return text;
    if (strlen(file_table->root) + sizeof copy + strlen(text) > PATH_MAX) return text;
    stpcpy(stpcpy(stpcpy(room, file_table->root), copy), text);
    return room;
}
