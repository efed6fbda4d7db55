/* One pass over a process's memory, in the proxy: fingerprints each page, and encodes it if it has changed.
 * pilot/image/codec.py mirrors these structures and describes the stored format. */
#ifndef TOWLINE_PAGES_H
#define TOWLINE_PAGES_H
#include <immintrin.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define EXPORT __attribute__((visibility("default")))
#define AVX2 __attribute__((target("avx2")))
#define INLINE static inline __attribute__((always_inline))

enum { PAGE_BYTES = 4096, CODE_BYTES = 256, CODE_MAP_BYTES = CODE_BYTES / 8, KEY_BYTES = PAGE_BYTES + 3 * 64 };
/* The codec reads and writes 16 bytes at a time, and a damaged record may claim the most for each code. */
enum { RECORD_ROOM_BYTES = CODE_MAP_BYTES + CODE_BYTES + PAGE_BYTES + 16 };
enum kind { ZERO, RAW, DOUBLES, FLOATS, SMOOTH_DOUBLES, KINDS };
enum { WITH_SHORT_CODES = KINDS - DOUBLES }; /* added to one of the last three kinds */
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
/* Returns the record's size, and gives its kind. For RAW it writes nothing of use. */
size_t encode_words(const uint8_t *page, uint8_t record[RECORD_ROOM_BYTES], int *kind, struct guess *guess);
/* Returns the bytes that it used. */
size_t decode_words(const uint8_t record[RECORD_ROOM_BYTES], int kind, uint8_t *page);

/* codes.c */
/* Writes the short form, and returns its size. That may be more than the codes'. It needs AVX2. */
size_t shorten_codes(const uint8_t codes[CODE_BYTES], uint8_t out[CODE_MAP_BYTES + CODE_BYTES]);
/* Returns the size of the short form. */
size_t expand_codes(const uint8_t in[CODE_MAP_BYTES + CODE_BYTES], uint8_t codes[CODE_BYTES]);

#endif
