/* The board's locks and table. Ranks and their proxy both run this code. */
#include "board.h"
#include "image/syscall.h"
#include <errno.h>
#include <string.h>

enum { PROBE_STEP = 648055 }; /* odd, and far from the runs of neighbouring inodes that file systems hand out */

char *put_number(char *out, uint64_t number, int base) {
    if (number >= (uint64_t)base) out = put_number(out, number / base, base);
    *out = "0123456789abcdef"[number % base];
    return out + 1;
}

static int is_dead(int thread) { /* a zombie has no working directory */
    char path[32] = "/proc/", target[1];
    strcpy(put_number(path + strlen(path), thread, 10), "/cwd");
    return SYS(readlink, path, target, 1) == -ENOENT;
}

int board_try_lock(struct lock *lock, int thread, int check_owner) {
    int owner = lock->owner;
    if (owner && !(check_owner && is_dead(owner))) return 0;
    if (!atomic_compare_exchange_strong(&lock->owner, &owner, thread)) return 0;
    if (owner) lock->torn = 1;
    return 1;
}

static struct entry *probe(struct board *board, uint64_t inode, uint64_t step) {
    return &board->entries[(inode + step * PROBE_STEP) % SLOTS];
}

struct entry *board_find(struct board *board, uint64_t device, uint64_t inode) {
    for (uint64_t step = 0; inode && step <= board->probes; step++) {
        struct entry *entry = probe(board, inode, step);
        if (entry->inode == inode && entry->device == device) return entry;
    }
    return 0;
}

struct entry *board_add(struct board *board, uint64_t device, uint64_t inode, uint64_t id, uint64_t flags) {
    struct entry *entry = board_find(board, device, inode); /* a deleted outside file may have had this inode */
    if (entry) board_remove(board, entry);
    uint64_t step = 0;
    while ((entry = probe(board, inode, step))->inode) step++;
    if (step > board->probes) board->probes = step;
    *entry = (struct entry){.device = device, .id = id, .flags = flags, .safe_cut = board->cut, .safe_to = INT64_MAX};
    board->files++;
    return entry;
}

void board_remove(struct board *board, struct entry *entry) {
    entry->inode = 0;
    board->files--;
}
