/* One pass over a process's memory, in the proxy: fingerprints each page, and encodes it if it has changed.
 * pilot/image/codec.py mirrors these structures and describes the stored format. */
#ifndef TOWLINE_PAGES_H
#define TOWLINE_PAGES_H
#include <immintrin.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define EXPORT __attribute__((visibility("default")))
#define INLINE static inline __attribute__((always_inline))

enum { PAGE_BYTES = 4096, CODE_BYTES = 256, KEY_BYTES = PAGE_BYTES + 3 * 64 };
/* The codec reads and writes 16 bytes at a time, and a damaged record may claim the most for each code. */
enum { RECORD_ROOM_BYTES = CODE_BYTES + PAGE_BYTES + 16 };
enum kind { ZERO, RAW, DOUBLES, FLOATS, SMOOTH_DOUBLES, KINDS };
enum { WITH_SSE2, WITH_AVX2, WITH_AVX512 };

struct fingerprint {
    uint64_t sum[4];
};

extern int instruction_set;

/* fingerprint.c */
struct fingerprint fingerprint(const uint8_t *key, const uint8_t *page);

/* words.c */
struct guess {
    int kind, hits, misses;
}; /* what the last pages were like */
/* Returns the record's size, and leaves its kind in `guess`. For RAW it writes nothing of use. */
size_t encode_words(const uint8_t *page, uint8_t record[RECORD_ROOM_BYTES], struct guess *guess);
/* Returns the bytes that it used. */
size_t decode_words(const uint8_t record[RECORD_ROOM_BYTES], int kind, uint8_t *page);

#endif
