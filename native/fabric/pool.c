/* Memory for operations, and for messages that arrive before their receives. */
#include "fabric.h"
#include <sys/mman.h>

/* Blocks come in powers of two, and are kept for reuse: fresh pages cost far more than copying a message. */
enum { SHIFTS = 64, SMALLEST_SHIFT = 7, SLAB_BYTES = 64 << 10, KEPT_LARGE_BYTES = 32 << 20 };
static struct block { struct block *next; } * free_blocks[SHIFTS];
static size_t kept_large_bytes;

static int shift_for(size_t size) {
    return size <= 1 << SMALLEST_SHIFT ? SMALLEST_SHIFT : 64 - __builtin_clzl(size - 1);
}

static void keep(void *block, int shift) {
    ((struct block *)block)->next = free_blocks[shift];
    free_blocks[shift] = block;
}

void *fresh_pages(size_t size) {
    long start = SYS(mmap, 0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start < 0) die("out of memory for messages");
    return (void *)start;
}

void pages_free(void *start, size_t size) { SYS(munmap, start, size); }

void *pool_alloc(size_t size) {
    int shift = shift_for(size);
    size_t each = 1UL << shift;
    struct block *block = free_blocks[shift];
    if (block) {
        free_blocks[shift] = block->next;
        if (each >= SLAB_BYTES) kept_large_bytes -= each;
        return block;
    }
    char *slab = fresh_pages(MAX(each, SLAB_BYTES));
    for (size_t at = each; at < SLAB_BYTES; at += each) keep(slab + at, shift);
    return slab;
}

/* The size that was freed last is the likeliest to be needed next, so blocks of that size are given back last. */
static void give_back_excess(int newest_shift) {
    for (int turn = 1; turn <= SHIFTS; turn++) {
        int shift = (newest_shift + turn) % SHIFTS;
        while (kept_large_bytes > KEPT_LARGE_BYTES && 1UL << shift >= SLAB_BYTES && free_blocks[shift])
            pages_free(pool_alloc(1UL << shift), 1UL << shift);
    }
}

void pool_free(void *block, size_t size) {
    int shift = shift_for(size);
    size_t each = 1UL << shift;
    if (each > KEPT_LARGE_BYTES) {
        pages_free(block, each);
        return;
    }
    keep(block, shift);
    if (each >= SLAB_BYTES) kept_large_bytes += each;
    if (kept_large_bytes > KEPT_LARGE_BYTES) give_back_excess(shift);
}
