/* The file table's locks and table. Ranks and their proxy both run this code. */
#include "file_table.h"
#include "image/syscall.h"
#include <errno.h>
#include <string.h>

enum { PROBE_STEP = 648055 }; /* odd, and far from the runs of neighbouring inodes that file systems hand out */

char *put_number(char *out, uint64_t number, int base) {
    if (number >= (uint64_t)base) out = put_number(out, number / base, base);
    *out = "0123456789abcdef"[number % base];
    return out + 1;
}

int file_table_is_dead(int thread) { /* a zombie has no working directory */
    char path[32] = "/proc/", target[1];
    strcpy(put_number(path + strlen(path), thread, 10), "/cwd");
    return SYS(readlink, path, target, 1) == -ENOENT;
}

int file_table_try_lock(struct lock *lock, int thread, int check_owner) {
    int owner = lock->owner;
    if (owner && !(check_owner && file_table_is_dead(owner))) return 0;
    if (!atomic_compare_exchange_strong(&lock->owner, &owner, thread)) return 0;
    if (owner) lock->torn = 1;
    return 1;
}

int file_table_has_dead_writer(struct file_table *file_table) {
    int thread = file_table->names.owner;
    if (file_table->names.torn || (thread && file_table_is_dead(thread))) return 1;
    for (int i = 0; i < WRITE_INTENTS; i++)
        if ((thread = file_table->write_intents[i].thread) && file_table_is_dead(thread)) return 1;
    return 0;
}

void file_table_count_change(struct file_table *file_table) { file_table->changes++; }

static struct entry *probe(struct file_table *file_table, uint64_t inode, uint64_t step) {
    return &file_table->entries[(inode + step * PROBE_STEP) % SLOTS];
}

static struct entry *probe_more(uint64_t inode, uint64_t step) {
    return &more_files()->entries[(inode + step * PROBE_STEP) % MORE_SLOTS];
}

static struct entry *free_entry(struct file_table *file_table, uint64_t inode, uint64_t flags) {
    uint64_t step = 0;
    if (file_table->files >= FIRST_FILES && file_table->most_files > FIRST_FILES && !(flags & UNREAD) && more_files()) {
        while (probe_more(inode, step)->inode) step++;
        if (step >= file_table->more_probes) file_table->more_probes = step + 1;
        return probe_more(inode, step);
    }
    while (probe(file_table, inode, step)->inode) step++;
    if (step > file_table->probes) file_table->probes = step;
    return probe(file_table, inode, step);
}

struct entry *file_table_find(struct file_table *file_table, uint64_t device, uint64_t inode) {
    for (uint64_t step = 0; inode && step <= file_table->probes; step++) {
        struct entry *entry = probe(file_table, inode, step);
        if (entry->inode == inode && entry->device == device) return entry;
    }
    for (uint64_t step = 0; inode && step < file_table->more_probes && more_files(); step++) {
        struct entry *entry = probe_more(inode, step);
        if (entry->inode == inode && entry->device == device) return entry;
    }
    return 0;
}

struct entry *file_table_add(struct file_table *file_table, uint64_t device, uint64_t inode, uint64_t id,
                             uint64_t flags) {
    struct entry *entry =
        file_table_find(file_table, device, inode); /* a deleted outside file may have had this inode */
    if (entry) file_table_remove(file_table, entry);
    entry = free_entry(file_table, inode, flags);
    *entry =
        (struct entry){.device = device, .id = id, .flags = flags, .safe_cut = file_table->cut, .safe_to = INT64_MAX};
    file_table->files += !(flags & UNREAD);
    return entry;
}

void file_table_remove(struct file_table *file_table, struct entry *entry) {
    entry->inode = 0;
    file_table->files -= !(entry->flags & UNREAD);
}

static uint64_t mix(uint64_t hash, uint64_t word) {
    unsigned __int128 product = (unsigned __int128)(hash ^ word ^ 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
    return product ^ product >> 64;
}

uint64_t hash_bytes(uint64_t seed, const char *bytes, long length) {
    uint64_t hash = mix(seed, length << 32), word;
    for (; length >= 8; bytes += 8, length -= 8) {
        memcpy(&word, bytes, 8);
        hash = mix(hash, word);
    }
    for (word = 0; length; length--) word = word << 8 | (uint8_t)*bytes++;
    return mix(mix(hash, word), 0);
}

_Atomic uint8_t *link_name_flag(struct file_table *file_table, const char *name, long length) {
    return &file_table->link_names[hash_bytes(0, name, length) % LINK_NAMES];
}

void file_table_note_link(struct file_table *file_table, const char *name, const char *text) {
    *link_name_flag(file_table, name, strcspn(name, "/")) = 1;
    int is_absolute_outward = *text == '/' && strncmp(text, file_table->root, strlen(file_table->root));
    if (is_absolute_outward || strstr(text, "../../../..")) file_table->has_outward_links = 1;
}

uint64_t hash_name(uint64_t hash, const char *name) {
    do { /* a step of SplitMix64 for each byte */
        hash += (uint8_t)*name + 0x9e3779b97f4a7c15;
        hash = (hash ^ hash >> 30) * 0xbf58476d1ce4e5b9;
        hash = (hash ^ hash >> 27) * 0x94d049bb133111eb;
        hash ^= hash >> 31;
    } while (*name++);
    return hash;
}
