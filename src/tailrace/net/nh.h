/* NH, the keyed hash of UMAC (RFC 4418) and Adiantum. It shortens a block of 1,024 bytes to a digest of 32.
 *
 * Each of four passes adds the key's words to the block's, multiplies the two words of each pair, and sums the
 * products. A pass begins four words further into the key than the one before. Whoever does not know the key finds
 * two blocks with the same digest with a chance of 2^-128, as long as the digests stay secret too.
 */
#pragma once
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define NH_PASSES 4
#define NH_BLOCK_BYTES 1024
#define NH_SHIFT_BYTES 16
#define NH_KEY_BYTES (NH_BLOCK_BYTES + (NH_PASSES - 1) * NH_SHIFT_BYTES)
#define NH_AHEAD_BYTES 2048 /* A sender's blocks are in no cache, and are asked for this far ahead. */

typedef struct {
    uint64_t sums[NH_PASSES];
} Digest;

/* `products` takes a vector of words, and returns one with the product of each of its pairs. */
#define DEFINE_NH(name, vector_bytes, products)                                                             \
    static void name(const unsigned char *key, const unsigned char *block, size_t count, Digest *digests) { \
        typedef uint32_t Words __attribute__((vector_size(vector_bytes), aligned(1), may_alias));           \
        typedef uint64_t Sums __attribute__((vector_size(vector_bytes)));                                   \
        for (; count--; block += NH_BLOCK_BYTES, digests++) {                                               \
            Sums sums[NH_PASSES] = {{0}};                                                                   \
            _Pragma("GCC unroll 4") for (size_t at = 0; at < NH_BLOCK_BYTES; at += vector_bytes) {          \
                __builtin_prefetch((void *)((uintptr_t)block + at + NH_AHEAD_BYTES));                       \
                _Pragma("GCC unroll 4") for (int pass = 0; pass < NH_PASSES; pass++) {                      \
                    Words words = *(Words *)(block + at) + *(Words *)(key + at + pass * NH_SHIFT_BYTES);    \
                    sums[pass] += (Sums)products(words);                                                    \
                }                                                                                           \
            }                                                                                               \
            _Pragma("GCC unroll 4") for (int pass = 0; pass < NH_PASSES; pass++) {                          \
                uint64_t sum = 0;                                                                           \
                _Pragma("GCC unroll 8") for (int lane = 0; lane < vector_bytes / 8; lane++)                 \
                    sum += sums[pass][lane];                                                                \
                digests->sums[pass] = sum;                                                                  \
            }                                                                                               \
        }                                                                                                   \
    }

#if defined(__x86_64__)
#include <immintrin.h>
#define PRODUCTS_128(words) _mm_mul_epu32((__m128i)words, (__m128i)((Sums)words >> 32))
#define PRODUCTS_256(words) _mm256_mul_epu32((__m256i)words, (__m256i)((Sums)words >> 32))
#define PRODUCTS_512(words) _mm512_mul_epu32((__m512i)words, (__m512i)((Sums)words >> 32))
__attribute__((target("avx2"))) DEFINE_NH(nh_256, 32, PRODUCTS_256)
__attribute__((target("avx512f"))) DEFINE_NH(nh_512, 64, PRODUCTS_512)
#elif defined(__aarch64__)
#include <arm_neon.h>
#define PRODUCTS_128(words) vmull_u32(vmovn_u64((uint64x2_t)words), vshrn_n_u64((uint64x2_t)words, 32))
#else
#define PRODUCTS_128(words) (((Sums)words & UINT32_MAX) * ((Sums)words >> 32))
#endif
DEFINE_NH(nh_128, 16, PRODUCTS_128)

/* Writes the digests of `count` blocks. Every processor gives the same. */
static inline void nh(const unsigned char *key, const unsigned char *blocks, size_t count, Digest *digests) {
#if defined(__x86_64__)
    if (__builtin_cpu_supports("avx512f")) return nh_512(key, blocks, count, digests);
    if (__builtin_cpu_supports("avx2")) return nh_256(key, blocks, count, digests);
#endif
    nh_128(key, blocks, count, digests);
}
