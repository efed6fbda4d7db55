/* Tells without the proxy whether a part of a STALE file is on this node. */
#include "call.h"
#include <sys/mman.h>

static struct present_blocks *table;

long map_present_blocks(int board) {
    long offset = sizeof(struct file_table) + sizeof(struct more_files);
    long at = SYS(mmap, table, sizeof *table, PROT_READ, MAP_SHARED | (table ? MAP_FIXED : 0), board, offset);
    if (at < 0) return at;
    if (!table) shim_exclude((void *)at, sizeof *table);
    table = (void *)at;
    return 0;
}

static uint64_t blocks_in(const struct entry *entry, int64_t version, uint64_t number) {
    struct stretch *stretch = &table->stretches[(entry->id * STRETCH_STEP + number) % STRETCHES];
    uint64_t changes = stretch->changes;
    int is_wanted = stretch->id == entry->id && stretch->version == version && stretch->number == number;
    uint64_t blocks = stretch->blocks;
    return is_wanted && changes % 2 == 0 && changes == stretch->changes ? blocks : 0;
}

int is_present(const struct entry *entry, int64_t from, int64_t to) {
    uint64_t present = entry->present;
    if (from >= (int64_t)(present >> 32) * BLOCK_BYTES && to < (int64_t)(uint32_t)present * BLOCK_BYTES) return 1;
    int64_t version = entry->version;
    uint64_t first = from / BLOCK_BYTES, last = (to > from ? to - 1 : from) / BLOCK_BYTES;
    for (uint64_t number = first / STRETCH_BLOCKS; number <= last / STRETCH_BLOCKS; number++) {
        uint64_t wanted = UINT64_MAX;
        if (number == first / STRETCH_BLOCKS) wanted &= UINT64_MAX << first % STRETCH_BLOCKS;
        if (number == last / STRETCH_BLOCKS) wanted &= UINT64_MAX >> (STRETCH_BLOCKS - 1 - last % STRETCH_BLOCKS);
        if (wanted & ~blocks_in(entry, version, number)) return 0;
    }
    return 1;
}
