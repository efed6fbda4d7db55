/* The NH hash of UMAC, four times with the key shifted. Under a random key, any two different pages have the same
 * fingerprint with a chance of at most 2^-128. All three versions give the same result. */
#include "pages.h"

#define DEFINE_FINGERPRINT(name, instructions, bytes, vector, multiply_low_halves) \
    __attribute__((target(instructions))) static struct fingerprint name(const uint8_t *key, const uint8_t *page) { \
        typedef uint32_t halves __attribute__((vector_size(bytes), aligned(1), may_alias)); \
        typedef uint64_t words __attribute__((vector_size(bytes))); \
        words sums[4] = {0}; \
        for (int at = 0; at < PAGE_BYTES; at += bytes) { \
            for (int n = 0; n < 4; n++) { \
                words keyed = (words)(*(const halves *)(page + at) + *(const halves *)(key + at + 64 * n)); \
                sums[n] += (words)multiply_low_halves((vector)keyed, (vector)(keyed >> 32)); \
            } \
        } \
        struct fingerprint result = {0}; \
        for (int n = 0; n < 4; n++) \
            for (int lane = 0; lane < bytes / 8; lane++) result.sum[n] += sums[n][lane]; \
        return result; \
    }
DEFINE_FINGERPRINT(with_sse2, "sse2", 16, __m128i, _mm_mul_epu32)
DEFINE_FINGERPRINT(with_avx2, "avx2", 32, __m256i, _mm256_mul_epu32)
DEFINE_FINGERPRINT(with_avx512, "avx512f", 64, __m512i, _mm512_mul_epu32)

struct fingerprint fingerprint(const uint8_t *key, const uint8_t *page) {
    if (instruction_set == WITH_AVX512) return with_avx512(key, page);
    return instruction_set == WITH_AVX2 ? with_avx2(key, page) : with_sse2(key, page);
}
