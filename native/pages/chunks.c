/* Pages into chunks, and back. */
#include "pages.h"
#include <errno.h>
#include <unistd.h>

enum { MAX_SLOTS = 4096, KIND_SHIFT = 13, BATCH_PAGES = 32 };
_Static_assert(KINDS + WITH_SHORT_CODES == 1 << (16 - KIND_SHIFT), "every kind that an entry can name is known");
enum { NOT_STORED = -1, LEFT_OUT = -2 }; /* in place of a chunk's number; a page of zeros is left out */

struct page {
    struct fingerprint print; /* of what its place in a chunk holds */
    uint64_t address;
    int32_t chunk;
    uint16_t slot, size_bytes;
    uint32_t source; /* its number in the file that it is read from */
    uint32_t keeps_zeros; /* it hides a page of a file, so it is stored even if it is zero */
};

struct open_chunk {
    uint8_t *data;
    int64_t room_bytes, used_bytes, number, slots;
    uint16_t table[MAX_SLOTS];
};

int instruction_set;

EXPORT void use_at_most(int most) {
    __builtin_cpu_init();
    int best = !__builtin_cpu_supports("avx2")     ? WITH_SSE2
               : __builtin_cpu_supports("avx512f") ? WITH_AVX512
                                                   : WITH_AVX2;
    instruction_set = best < most ? best : most;
}

__attribute__((constructor)) static void use_the_best(void) { use_at_most(WITH_AVX512); }

static int is_same(const struct fingerprint *one, const struct fingerprint *other) {
    return !memcmp(one, other, sizeof *one);
}

/* `bytes` lies in the chunk, at or after the place where its record goes. */
static void add_record(struct open_chunk *chunk, struct page *page, const uint8_t *bytes, int is_zero,
                       struct guess *guess) {
    uint8_t record[RECORD_ROOM_BYTES];
    int kind = ZERO;
    size_t size = is_zero ? 0 : encode_words(bytes, record, &kind, guess);
    uint8_t *out = chunk->data + chunk->used_bytes;
    if (kind != RAW)
        memcpy(out, record, size);
    else if (out != bytes)
        memmove(out, bytes, size);
    page->chunk = chunk->number;
    page->slot = chunk->slots;
    page->size_bytes = size;
    chunk->table[chunk->slots++] = kind << KIND_SHIFT | size;
    chunk->used_bytes += size;
}

/* How many of the pages can be read at once into the rest of the chunk, leaving room for its table. */
static long next_batch(const struct open_chunk *chunk, const struct page *pages, long count) {
    long room_bytes = chunk->room_bytes - chunk->used_bytes - 2 * (chunk->slots + 1);
    long batch = 0;
    while (batch < count && batch < BATCH_PAGES && batch < room_bytes / (PAGE_BYTES + 2) &&
           chunk->slots + batch < MAX_SLOTS && pages[batch].source == pages[0].source + batch)
        batch++;
    return batch;
}

/* Goes through the pages until the chunk is full, and returns how many it did, or minus an errno. A page that still has
 * its fingerprint keeps its place. Each is read once, straight into the chunk, so what is encoded is what was
 * hashed. */
EXPORT long encode_pages(const uint8_t *key, long fd, struct page *pages, long count, struct open_chunk *chunk) {
    static const uint8_t zeros[PAGE_BYTES];
    struct fingerprint of_zeros = fingerprint(key, zeros);
    struct guess guess = {RAW, 0, 0};
    long done = 0;
    for (long batch; (batch = next_batch(chunk, pages + done, count - done));) {
        uint8_t *bytes = chunk->data + chunk->used_bytes;
        ssize_t got = pread(fd, bytes, batch * PAGE_BYTES, (off_t)pages[done].source * PAGE_BYTES);
        if (got != batch * PAGE_BYTES) return got < 0 ? -errno : -EIO;
        for (long end = done + batch; done < end; done++, bytes += PAGE_BYTES) {
            struct page *page = &pages[done];
            struct fingerprint now = fingerprint(key, bytes);
            int is_zero = is_same(&now, &of_zeros);
            if (is_zero && !page->keeps_zeros)
                page->chunk = LEFT_OUT;
            else if (page->chunk < 0 || !is_same(&now, &page->print))
                add_record(chunk, page, bytes, is_zero, &guess);
            page->print = now;
        }
    }
    return done;
}

/* Appends the table and its length, and returns the chunk's size. */
EXPORT long close_chunk(struct open_chunk *chunk) {
    uint8_t *out = mempcpy(chunk->data + chunk->used_bytes, chunk->table, 2 * chunk->slots);
    memcpy(out, &(uint16_t){chunk->slots}, 2);
    return out + 2 - chunk->data;
}

static int decode_record(const uint8_t *record, long size, long readable_bytes, int kind, uint8_t *page) {
    uint8_t padded[RECORD_ROOM_BYTES];
    if (kind == ZERO && size == 0) return !!memset(page, 0, PAGE_BYTES);
    if (kind == RAW && size == PAGE_BYTES) return !!memcpy(page, record, PAGE_BYTES);
    if (kind < DOUBLES || size > PAGE_BYTES) return 0;
    if (readable_bytes < RECORD_ROOM_BYTES) record = memcpy(memset(padded, 0, sizeof padded), record, size);
    return (long)decode_words(record, kind, page) == size;
}

/* Decodes the pages in the given slots, which rise, end to end into `out`. False if the chunk is malformed. */
EXPORT long decode_pages(const uint8_t *key, const uint8_t *chunk, long chunk_bytes, const uint16_t *slots, long count,
                         uint8_t *out, struct fingerprint *prints) {
    uint16_t slot_count = 0;
    if (chunk_bytes >= 2) memcpy(&slot_count, chunk + chunk_bytes - 2, 2);
    long table_at = chunk_bytes - 2 - 2L * slot_count;
    long done = 0;
    for (long slot = 0, at = 0, size; slot < slot_count && done < count && at <= table_at; slot++, at += size) {
        uint16_t entry;
        memcpy(&entry, chunk + table_at + 2 * slot, 2);
        size = entry & ((1 << KIND_SHIFT) - 1);
        if (slot != slots[done]) continue;
        if (at + size > table_at || !decode_record(chunk + at, size, chunk_bytes - at, entry >> KIND_SHIFT, out)) break;
        prints[done++] = fingerprint(key, out);
        out += PAGE_BYTES;
    }
    return done == count;
}
