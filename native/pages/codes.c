/* The short form of a record's code bytes (words.c). Over land and in smooth water a lane's codes repeat, and they
 * would otherwise be a tenth of what an ocean model stores.
 *
 * It is a bit for each code byte, set if that differs from the one two before, which is of the same lanes. The bytes
 * that differ follow. Two zeros are taken to come before the first. */
#include "pages.h"

enum { GROUP = 8, APART = 2 };

/* By the bits of eight codes: the shuffle that gathers those which differ, and the one that makes all eight from these
 * and, after them, the eight codes before. */
static uint8_t gather[256][GROUP], spread[256][GROUP], counts[256];

__attribute__((constructor)) static void make_tables(void) {
    for (int bits = 0; bits < 256; bits++) {
        for (int at = 0; at < GROUP; at++) {
            if (bits >> at & 1) {
                gather[bits][counts[bits]] = at;
                spread[bits][at] = counts[bits]++;
            } else {
                spread[bits][at] = at < APART ? 2 * GROUP - APART + at : spread[bits][at - APART];
            }
        }
    }
}

#define LOAD_GROUP(at) _mm_loadl_epi64((const __m128i *)(at))

AVX2 size_t shorten_codes(const uint8_t codes[CODE_BYTES], uint8_t out[CODE_MAP_BYTES + CODE_BYTES]) {
    uint8_t *next = out + CODE_MAP_BYTES;
    __m128i before = _mm_setzero_si128();
    for (int n = 0; n < CODE_MAP_BYTES; n++) {
        __m128i group = LOAD_GROUP(codes + n * GROUP);
        __m128i earlier = _mm_slli_epi64(group, 8 * APART) | _mm_srli_epi64(before, 8 * (GROUP - APART));
        uint8_t bits = ~_mm_movemask_epi8(_mm_cmpeq_epi8(group, earlier));
        _mm_storel_epi64((__m128i *)next, _mm_shuffle_epi8(group, LOAD_GROUP(gather[bits])));
        out[n] = bits;
        next += counts[bits];
        before = group;
    }
    return next - out;
}

AVX2 static size_t expand_with_avx2(const uint8_t *in, uint8_t *codes) {
    const uint8_t *next = in + CODE_MAP_BYTES;
    __m128i group = _mm_setzero_si128();
    for (int n = 0; n < CODE_MAP_BYTES; n++) {
        group = _mm_shuffle_epi8(_mm_unpacklo_epi64(LOAD_GROUP(next), group), LOAD_GROUP(spread[in[n]]));
        _mm_storel_epi64((__m128i *)(codes + n * GROUP), group);
        next += counts[in[n]];
    }
    return next - in;
}

size_t expand_codes(const uint8_t in[CODE_MAP_BYTES + CODE_BYTES], uint8_t codes[CODE_BYTES]) {
    if (instruction_set != WITH_SSE2) return expand_with_avx2(in, codes);
    const uint8_t *next = in + CODE_MAP_BYTES;
    for (int at = 0; at < CODE_BYTES; at++)
        codes[at] = in[at / GROUP] >> at % GROUP & 1 ? *next++ : at < APART ? 0 : codes[at - APART];
    return next - in;
}
