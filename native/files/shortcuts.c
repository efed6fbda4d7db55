#include "shortcuts.h"
#include "mounts.h"

enum { NO_MOUNT = -1, DIRECTORY_BYTES = 512 };

/* Each thread has its own, since a child of vfork shares the memory of one thread but not the current directory. */
struct current_directory {
    uint64_t stamp; /* the rest holds while `directory_changes` and `directory_moves` add up to this */
    int depth; /* below its mount, or NO_MOUNT */
    uint64_t hash; /* of its path; 0 if that is unknown */
};
static __thread __attribute__((tls_model("initial-exec"))) struct current_directory known;
static _Atomic uint64_t directory_changes;

void forget_current_directory(void) { directory_changes++; }

__attribute__((noinline)) static void find_current_directory(struct current_directory *found) {
    char path[DIRECTORY_BYTES];
    long real_length = SYS(getcwd, path, sizeof path) - 1;
    if (real_length <= 0 || *path != '/') return;
    found->hash = hash_bytes(0, path, real_length);
    if (strncmp(path, file_table->root, strlen(file_table->root))) return;
    long length = show_path(path, real_length, path, sizeof path);
    const struct mount *own_row, *mount = length < DIRECTORY_BYTES ? find_mount(path, length, &own_row) : 0;
    if (!mount) return;
    found->depth = 0;
    for (long at = mount->shown_bytes; at < length; at++) found->depth += path[at] == '/';
}

/* Nothing is known where a process may have changed its directory without this library. */
static struct current_directory current_directory(void) {
    struct current_directory found = {directory_changes + file_table->directory_moves, NO_MOUNT};
    if (file_table->unwatched || file_table->has_raw_chdir) return found;
    if (known.stamp == found.stamp) return known;
    shim_enter();
    find_current_directory(&found);
    if (has_own_memory()) {
        known = (struct current_directory){0, found.depth, found.hash};
        atomic_signal_fence(memory_order_seq_cst); /* a handler must not find half of it valid */
        known.stamp = found.stamp;
    }
    shim_leave();
    return found;
}

int stays_in_mount(const char *path, enum use use, int depth) {
    for (const char *name = path, *end; *name && depth >= 0; name = end + strspn(end, "/")) {
        end = strchrnul(name, '/');
        if (*name == '.' && end - name <= 2 && end[-1] == '.')
            depth -= end - name == 2;
        else if ((*end || (use != NAMES && use != LOOKS)) && *link_name_flag(file_table, name, end - name))
            return 0;
        else
            depth++;
    }
    return depth >= 0;
}

int stays_in_mount_from_here(const char *path, enum use use) {
    return *path && *path != '/' && stays_in_mount(path, use, current_directory().depth);
}

static __thread __attribute__((tls_model("initial-exec"))) struct {
    _Atomic int is_in_use; /* a signal handler that finds this set does without the cache */
    int fd;
    uint64_t generation;
    dev_t device;
    ino_t inode;
    long length;
    char path[OUTSIDE_DIRECTORY_BYTES];
} outside;

void keep_outside_directory(int fd, const struct stat *status, const char *path, long length) {
    if (length > OUTSIDE_DIRECTORY_BYTES || atomic_exchange(&outside.is_in_use, 1)) return;
    outside.fd = fd;
    outside.generation = descriptor_generation();
    outside.device = status->st_dev;
    outside.inode = status->st_ino;
    outside.length = length;
    memcpy(outside.path, path, length);
    outside.is_in_use = 0;
}

int was_outside_directory(int fd) { return outside.fd == fd && outside.generation == descriptor_generation(); }

long recall_outside_directory(int fd, const struct stat *status, char out[OUTSIDE_DIRECTORY_BYTES]) {
    if (atomic_exchange(&outside.is_in_use, 1)) return 0;
    int is_same = was_outside_directory(fd) && outside.device == status->st_dev && outside.inode == status->st_ino;
    long length = is_same ? outside.length : 0;
    memcpy(out, outside.path, length);
    outside.is_in_use = 0;
    return length;
}

uint64_t key_of_unmapped(int at, const char *path, enum use use, int reads) {
    uint64_t start = *path == '/' ? 1 : at == AT_FDCWD ? current_directory().hash : 0;
    /* The job's own programs are shown more of the submitter's files than a site's are. */
    uint64_t question = use << 2 | (reads != 0) << 1 | (*shim_program() != 0);
    return start ? hash_bytes(start ^ question << 8, path, strlen(path)) : 0;
}

uint64_t key_of_no_link(const char *shown, long length) { return hash_bytes(2, shown, length); }

int is_remembered(uint64_t key) { return key && file_table->path_facts[key % PATH_FACTS] == key; }

void remember(uint64_t key) {
    if (key) file_table->path_facts[key % PATH_FACTS] = key;
}

int is_changeable(const char *shown, long length) {
    for (const char *top = file_table->changeable; *top; top += strlen(top) + 1) {
        long bytes = strlen(top) - 1; /* without its last slash */
        if (length >= bytes && !memcmp(shown, top, bytes) && (length == bytes || shown[bytes] == '/')) return 1;
    }
    return 0;
}
