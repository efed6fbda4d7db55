/* A codec for pages of floating-point numbers, pointers and zeros. Neighbours in a smooth field share their high bytes.
 *
 * A page is read as four lanes, its quarters, 8 bytes of each at a time. Each word, of 8 or of 4 bytes, is XORed with
 * the last nonzero word at its place in the lane, and loses its high zero bytes. A record is 256 code bytes, one for
 * each 16 bytes in that order of reading, and then the bytes that are left. Where it saves room, the code bytes are in
 * the short form of codes.c.
 *
 * SMOOTH_DOUBLES keeps, in place of the XOR, the difference from a straight line through the last two nonzero words,
 * taken as integers and with the sign in the lowest bit.
 *
 * A double's code has four bits: its count of bytes, 0 to 8, or 9 for a word that is zero. A float's has two: 0 for
 * zero, or 1 to 3 for 2 to 4 bytes. Encoding needs AVX2, and without it pages are stored raw. Decoding needs
 * nothing. */
#include "pages.h"

#define LOAD(at) _mm256_loadu_si256((const __m256i *)(at))
#define LOAD_HALF(at) _mm_loadu_si128((const __m128i *)(at))
#define IN_BOTH_HALVES(...) _mm256_setr_epi8(__VA_ARGS__, __VA_ARGS__)

enum { STEPS = 64, PROBE_STEPS = 16, LANE_BYTES = PAGE_BYTES / 4, WORTH_BYTES = PAGE_BYTES * 15 / 16 };
enum { SMOOTH_START_BYTES = 8 }; /* what a lane's second word costs more, which a short probe overrates */
enum { ZERO_BYTE = 0x80, BYTE_OF_ZERO_WORD = 0xff }; /* in a shuffle, both give a zero */

/* By code byte: the shuffles from 16 bytes to those that are kept and back, and how many are kept. */
static struct { uint8_t pack[256][16], unpack[256][16], size[256]; } tables[2] __attribute__((aligned(64)));

static void make_table(int floats, int code) {
    int word_bytes = floats ? 4 : 8;
    int bits = word_bytes / 2;
    int size = 0;
    for (int at = 0; at < 16; at++) {
        int own_code = code >> bits * (at / word_bytes) & ((1 << bits) - 1);
        int is_zero = floats ? !own_code : own_code > 8;
        int is_kept = !is_zero && at % word_bytes < own_code + floats;
        tables[floats].unpack[code][at] = is_kept ? size : is_zero ? BYTE_OF_ZERO_WORD : ZERO_BYTE;
        if (is_kept) tables[floats].pack[code][size++] = at;
    }
    tables[floats].size[code] = size;
}

__attribute__((constructor)) static void make_tables(void) {
    for (int code = 0; code < 256; code++) {
        make_table(0, code);
        make_table(1, code);
    }
}

/* Turns 8 pairs of masks, each with a bit for 32 bytes, into 16 code bytes. */
AVX2 INLINE __m128i codes_of(__m256i zero_in_rest, __m256i in_zero_word, int floats) {
    __m256i nibble = _mm256_set1_epi8(15);
    __m256i by_low = floats ? IN_BOTH_HALVES(3, 3, 3, 3, 3, 3, 3, 3, 2, 2, 2, 2, 1, 1, 1, 1)
                            : IN_BOTH_HALVES(4, 4, 4, 4, 4, 4, 4, 4, 3, 3, 3, 3, 2, 2, 1, 0);
    __m256i by_high =
        floats ? _mm256_slli_epi16(by_low, 2) : IN_BOTH_HALVES(8, 8, 8, 8, 8, 8, 8, 8, 7, 7, 7, 7, 6, 6, 5, 0);
    __m256i low = _mm256_shuffle_epi8(by_low, zero_in_rest & nibble);
    __m256i high = _mm256_shuffle_epi8(by_high, _mm256_srli_epi16(zero_in_rest, 4) & nibble);
    __m256i codes = floats ? _mm256_andnot_si256(_mm256_srli_epi16(in_zero_word, 2), low | high)
                           : _mm256_blendv_epi8(_mm256_max_epu8(low, high), _mm256_set1_epi8(9), in_zero_word);
    codes = _mm256_maddubs_epi16(codes, _mm256_set1_epi16(0x1001));
    return _mm_packus_epi16(_mm256_castsi256_si128(codes), _mm256_extracti128_si256(codes, 1));
}

/* Encodes the first 16 * `steps` bytes of each lane. */
AVX2 INLINE size_t pack(const uint8_t *page, uint8_t *record, int kind, int steps) {
    const int floats = kind == FLOATS;
    const __m256i none = _mm256_setzero_si256();
    __m256i last = none;
    __m256i before_last = none;
    __m256i rests[2 * STEPS];
    uint32_t zero_in_rest[2 * STEPS], in_zero_word[2 * STEPS];
    uint8_t codes[CODE_BYTES];
    for (int step = 0; step < steps; step++) {
        const __m128i *at = (const __m128i *)page + step;
        __m256i even_lanes = _mm256_loadu2_m128i(at + 2 * STEPS, at);
        __m256i odd_lanes = _mm256_loadu2_m128i(at + 3 * STEPS, at + STEPS);
        for (int n = 0; n < 2; n++) {
            __m256i word =
                n ? _mm256_unpackhi_epi64(even_lanes, odd_lanes) : _mm256_unpacklo_epi64(even_lanes, odd_lanes);
            __m256i is_zero = floats ? _mm256_cmpeq_epi32(word, none) : _mm256_cmpeq_epi64(word, none);
            __m256i rest = word ^ last;
            if (kind == SMOOTH_DOUBLES) {
                __m256i difference = word - (last + last - before_last);
                rest = (difference + difference) ^ _mm256_cmpgt_epi64(none, difference);
                before_last = _mm256_blendv_epi8(last, before_last, is_zero);
            }
            last = word | (is_zero & last);
            rests[2 * step + n] = rest;
            zero_in_rest[2 * step + n] = _mm256_movemask_epi8(_mm256_cmpeq_epi8(rest, none));
            in_zero_word[2 * step + n] = _mm256_movemask_epi8(is_zero);
        }
    }
    for (int i = 0; i < 2 * steps; i += 8)
        _mm_storeu_si128((__m128i *)(codes + 2 * i), codes_of(LOAD(zero_in_rest + i), LOAD(in_zero_word + i), floats));
    memcpy(record, codes, 4 * steps);
    uint8_t *out = record + 4 * steps;
#pragma GCC unroll 4
    for (int i = 0; i < 4 * steps; i++) {
        __m128i kept = _mm_shuffle_epi8(LOAD_HALF((uint8_t *)rests + 16 * i), LOAD_HALF(tables[floats].pack[codes[i]]));
        _mm_storeu_si128((__m128i *)out, kept);
        out += tables[floats].size[codes[i]];
    }
    return out - record;
}

/* A probe of a quarter of the page chooses the kind, which then serves for 16 pages or until it fails to pay. After
 * pages that would not shrink, only one in eight is probed. */
AVX2 static size_t encode_with_avx2(const uint8_t *page, uint8_t *record, struct guess *guess) {
    if (guess->kind == RAW ? guess->misses < 3 || guess->misses % 8 == 0 : ++guess->hits % 16 == 0) {
        long sizes[KINDS] = {[RAW] = WORTH_BYTES / (STEPS / PROBE_STEPS)};
        sizes[DOUBLES] = pack(page, record, DOUBLES, PROBE_STEPS);
        sizes[FLOATS] = pack(page, record, FLOATS, PROBE_STEPS);
        sizes[SMOOTH_DOUBLES] = pack(page, record, SMOOTH_DOUBLES, PROBE_STEPS) - SMOOTH_START_BYTES;
        if (guess->kind != RAW) sizes[guess->kind] -= 16; /* zeros suit all, and should not change the choice */
        for (int kind = DOUBLES; kind < KINDS; kind++)
            if (sizes[kind] < sizes[guess->kind]) guess->kind = kind;
    }
    if (guess->kind == DOUBLES) return pack(page, record, DOUBLES, STEPS);
    if (guess->kind == FLOATS) return pack(page, record, FLOATS, STEPS);
    return guess->kind == RAW ? PAGE_BYTES : pack(page, record, SMOOTH_DOUBLES, STEPS);
}

/* Returns the bytes that it has saved. */
static size_t shorten_record(uint8_t *record, size_t size) {
    uint8_t short_form[CODE_MAP_BYTES + CODE_BYTES];
    size_t short_bytes = shorten_codes(record, short_form);
    if (short_bytes >= CODE_BYTES) return 0;
    memcpy(record, short_form, CODE_BYTES);
    memmove(record + short_bytes, record + CODE_BYTES, size - CODE_BYTES);
    return CODE_BYTES - short_bytes;
}

size_t encode_words(const uint8_t *page, uint8_t record[RECORD_ROOM_BYTES], int *kind, struct guess *guess) {
    size_t size = instruction_set == WITH_SSE2 ? PAGE_BYTES : encode_with_avx2(page, record, guess);
    if (size < WORTH_BYTES) {
        size_t saved = shorten_record(record, size);
        *kind = guess->kind + (saved ? WITH_SHORT_CODES : 0);
        guess->misses = 0;
        return size - saved;
    }
    *kind = guess->kind = RAW;
    guess->misses++;
    return PAGE_BYTES;
}

/* These two return where the words end. */
AVX2 static const uint8_t *decode_with_avx2(const uint8_t *codes, const uint8_t *in, int kind, uint8_t *page) {
    const int floats = kind == FLOATS;
    __m256i last = _mm256_setzero_si256();
    __m256i before_last = last;
    __m256i words[2];
    for (int step = 0; step < STEPS; step++) {
        for (int n = 0; n < 2; n++, codes += 2) {
            const uint8_t *second = in + tables[floats].size[codes[0]];
            __m256i order = _mm256_set_m128i(LOAD_HALF(tables[floats].unpack[codes[1]]),
                                             LOAD_HALF(tables[floats].unpack[codes[0]]));
            __m256i rest = _mm256_shuffle_epi8(_mm256_set_m128i(LOAD_HALF(second), LOAD_HALF(in)), order);
            __m256i is_zero = _mm256_cmpeq_epi8(order, _mm256_set1_epi8(-1));
            if (kind == SMOOTH_DOUBLES) {
                __m256i word = last + last - before_last + (_mm256_srli_epi64(rest, 1) ^ -(rest & 1));
                before_last = _mm256_blendv_epi8(last, before_last, is_zero);
                last = _mm256_blendv_epi8(word, last, is_zero);
            } else {
                last ^= rest;
            }
            words[n] = _mm256_andnot_si256(is_zero, last);
            in = second + tables[floats].size[codes[1]];
        }
        __m128i *at = (__m128i *)page + step;
        _mm256_storeu2_m128i(at + 2 * STEPS, at, _mm256_unpacklo_epi64(words[0], words[1]));
        _mm256_storeu2_m128i(at + 3 * STEPS, at + STEPS, _mm256_unpackhi_epi64(words[0], words[1]));
    }
    return in;
}

static const uint8_t *decode_bytewise(const uint8_t *codes, const uint8_t *in, int kind, uint8_t *page) {
    const int floats = kind == FLOATS;
    uint64_t last[4] = {0}, before_last[4] = {0};
    for (int i = 0; i < 2 * CODE_BYTES; i++) { /* two words of 8 bytes for each code byte */
        const uint8_t *order = tables[floats].unpack[codes[i / 2]] + i % 2 * 8;
        int lane = i % 4;
        uint64_t rest = 0, nonzero = 0;
        for (int at = 0; at < 8; at++) {
            if (order[at] < ZERO_BYTE) rest |= (uint64_t)in[order[at]] << 8 * at;
            if (order[at] != BYTE_OF_ZERO_WORD) nonzero |= 0xffUL << 8 * at;
        }
        uint64_t word = last[lane] ^ rest;
        if (kind == SMOOTH_DOUBLES && nonzero) word = 2 * last[lane] - before_last[lane] + (rest >> 1 ^ -(rest & 1));
        if (nonzero) before_last[lane] = last[lane];
        last[lane] = word;
        memcpy(page + lane * LANE_BYTES + i / 4 * 8, &(uint64_t){word & nonzero}, 8);
        if (i % 2) in += tables[floats].size[codes[i / 2]];
    }
    return in;
}

size_t decode_words(const uint8_t record[RECORD_ROOM_BYTES], int kind, uint8_t *page) {
    uint8_t expanded[CODE_BYTES];
    int is_short = kind >= KINDS;
    const uint8_t *words = record + (is_short ? expand_codes(record, expanded) : CODE_BYTES);
    typeof(decode_bytewise) *decode = instruction_set == WITH_SSE2 ? decode_bytewise : decode_with_avx2;
    return decode(is_short ? expanded : record, words, is_short ? kind - WITH_SHORT_CODES : kind, page) - record;
}
