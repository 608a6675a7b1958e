/* What a gather can do to a stretch of floats besides copying it: survey it, or narrow it.
 *
 * A survey counts the values outside its levels, and finds both extremes with their first places in C order.
 * Floats are compared through integer keys of the same order. Those put NaN beyond infinity, so it
 * needs no test of its own, and compilers vectorise an integer maximum where they may not a float one. */

#define BITS TYPED(Bits)
typedef KEY __attribute__((may_alias, aligned(1))) BITS;

TARGET INLINE KEY TYPED(bits_of)(REAL value) { return (union { REAL value; KEY bits; }){value}.bits; }
TARGET INLINE REAL TYPED(real_of)(KEY bits) { return (union { KEY bits; REAL value; }){bits}.value; }

/* Gives the range of the keys that tie with this one. The two zeros tie, and so do all NaN of one sign. */
TARGET INLINE void TYPED(ties)(KEY key, KEY *low, KEY *high) {
    KEY infinity = TYPED(bits_of)(INFINITY);
    *low = *high = key;
    if (key > infinity) *low = infinity + 1, *high = KEY_MAX;
    if (key < ~infinity) *low = ~KEY_MAX, *high = ~infinity - 1;
    if (key == 0 || key == -1) *low = -1, *high = 0;
}

/* Returns the place of the stretch's first key from `low` to `high`, if that comes before `place` in C order. */
TARGET INLINE int64_t TYPED(find)(const Survey *survey, const BITS *bits, Py_ssize_t size, KEY flip, KEY low,
                                  KEY high, int64_t place) {
    if (!survey->fortran && place < survey->position) return place; /* It lies before the whole stretch. */
    for (Py_ssize_t start = 0, count; start < size && place; start += count) {
        Py_ssize_t position = survey->position + start;
        const int32_t *ranks = survey->ranks + position % survey->row;
        int32_t first = INT32_MAX;
        count = Py_MIN(size - start, survey->sheet - position % survey->sheet);
        for (int32_t i = 0; i < (int32_t)count; i++) {
            KEY key = FLIPPED(bits[start + i], flip);
            int32_t rank = (ranks[i] + i) | ((key < low) | (key > high) ? INT32_MAX : 0);
            first = rank < first ? rank : first;
        }
        if (first < INT32_MAX) {
            int64_t found = place_in_c_order(survey, position + first % STRETCH_FLOATS);
            place = Py_MIN(place, found);
        }
    }
    return place;
}

/* Takes in a stretch whose extreme on one side is at least as far out as any before. */
TARGET static void TYPED(record)(Survey *survey, int side, KEY key, const BITS *bits, Py_ssize_t size, KEY flip) {
    KEY low, high, best = survey->seen ? survey->keys[side] : key;
    int64_t *place = survey->summary.places + side;
    TYPED(ties)(key, &low, &high);
    if (!survey->seen || best < low || best > high) *place = survey->size;
    survey->bars[side] = side ? low : high;
    survey->keys[side] = best = side ? Py_MAX(best, key) : Py_MIN(best, key);
    survey->summary.extremes[side] = TYPED(real_of)(KEY_OF(best));
    if (survey->seeks[side] || !isfinite(survey->summary.extremes[side]))
        *place = TYPED(find)(survey, bits, size, flip, low, high, *place);
}

#if LANES == 16
#define STREAM_VECTOR(to, vector) _mm512_stream_si512((void *)(to), (__m512i)(vector))
#else
#define STREAM_VECTOR(to, vector) _mm256_stream_si256((void *)(to), (__m256i)(vector))
#endif

/* Given a `copy`, the same loop makes that too, and so its arithmetic is hidden behind the wait for memory. */
TARGET static void TYPED(survey)(Survey *survey, const char *stretch, Py_ssize_t size, const Streaming *copy) {
    const BITS *bits = (const BITS *)stretch;
    const KEY flip = survey->of_magnitudes ? ~KEY_MAX : KEY_MAX;
    KEY least = KEY_MAX, most = ~KEY_MAX, inside = 0;
    if (!survey->seen) {
        KEY floor, ceiling, unused;
        TYPED(ties)(KEY_OF(TYPED(bits_of)(survey->levels[0])), &floor, &unused);
        TYPED(ties)(KEY_OF(TYPED(bits_of)(survey->levels[1])), &unused, &ceiling);
        survey->floor = floor, survey->quiet_keys = floor > ceiling ? 0 : (UNSIGNED)ceiling - floor + 1;
        survey->bars[0] = KEY_MAX, survey->bars[1] = ~KEY_MAX;
    }
    const UNSIGNED floor = survey->floor, quiet_keys = survey->quiet_keys;
    Py_ssize_t done = 0;
#if LANES >= 8
    if (copy) {
        enum { WIDTH = LANES * sizeof(float) / sizeof(KEY) };
        typedef KEY Keys __attribute__((vector_size(WIDTH * sizeof(KEY)), may_alias, aligned(1)));
        typedef UNSIGNED Distances __attribute__((vector_size(sizeof(Keys))));
        const Streaming lines = *copy;
        Keys insides = {0}, leasts = insides + least, mosts = insides + most;
        for (Py_ssize_t line = 0; line < lines.size_bytes; line += CACHE_LINE_BYTES) {
            __builtin_prefetch(lines.ahead + line);
            for (Py_ssize_t part = 0, at = line; part < CACHE_LINE_BYTES; part += sizeof(Keys), at += sizeof(Keys)) {
                Keys keys = FLIPPED(*(const Keys *)(stretch + at), flip), lower, higher;
                STREAM_VECTOR(lines.to + at, *(const Keys *)(lines.from + at));
                for (int lane = 0; lane < WIDTH; lane++)
                    lower[lane] = Py_MIN(leasts[lane], keys[lane]), higher[lane] = Py_MAX(mosts[lane], keys[lane]);
                leasts = lower, mosts = higher, insides -= (Distances)keys - floor < quiet_keys;
            }
        }
        KEY lanes[3][WIDTH];
        *(Keys *)lanes[0] = leasts, *(Keys *)lanes[1] = mosts, *(Keys *)lanes[2] = insides;
        _Pragma("GCC unroll 1") for (int lane = 0; lane < WIDTH; lane++)
            least = Py_MIN(least, lanes[0][lane]), most = Py_MAX(most, lanes[1][lane]), inside += lanes[2][lane];
        done = lines.size_bytes / sizeof(KEY);
    }
#else
    if (copy) stream(copy->to, copy->from, copy->size_bytes);
#endif
    for (Py_ssize_t i = done; i < size; i++) {
        KEY key = FLIPPED(bits[i], flip);
        least = key < least ? key : least;
        most = key > most ? key : most;
        inside += key - floor < quiet_keys;
    }
    survey->summary.outside += size - inside;
    if (least <= survey->bars[0]) TYPED(record)(survey, 0, least, bits, size, flip);
    if (most >= survey->bars[1]) TYPED(record)(survey, 1, most, bits, size, flip);
    survey->seen += size, survey->position += size;
}

#if LANES >= 8
/* The processor's own conversion, which is several times faster, but may change the bits of a NaN. */
TARGET INLINE int TYPED(to_half_unless_nan)(char *to, const char *stretch, Py_ssize_t size) {
    typedef KEY Keys __attribute__((vector_size(8 * sizeof(KEY)), may_alias, aligned(1)));
    typedef REAL Reals __attribute__((vector_size(8 * sizeof(REAL))));
    /* The digits that float32 lacks are folded into its last one, so that a float64 is rounded only once. */
    const KEY lacking = sizeof(REAL) == sizeof(float) ? 0 : (1 << (DBL_MANT_DIG - FLT_MANT_DIG)) - 1;
    __m256 nans = _mm256_setzero_ps();
    for (Py_ssize_t i = 0; i < size / 8; i++) {
        Keys bits = ((const Keys *)stretch)[i];
        __m256 singles = __builtin_convertvector((Reals)((bits | ((bits & lacking) + lacking)) & ~lacking), __m256);
        nans = _mm256_or_ps(nans, _mm256_cmp_ps(singles, singles, _CMP_UNORD_Q));
        _mm_storeu_si128((__m128i *)to + i, _mm256_cvtps_ph(singles, _MM_FROUND_TO_NEAREST_INT));
    }
    return size % 8 == 0 && !_mm256_movemask_ps(nans);
}
#endif

/* Rounds to the nearest float16, with ties to even. As in NumPy, a NaN keeps the top of its payload. */
TARGET static void TYPED(to_half)(char *to, const char *stretch, Py_ssize_t size) {
#if LANES >= 8
    if (TYPED(to_half_unless_nan)(to, stretch, size)) return;
#endif
    const int fraction = sizeof(REAL) == sizeof(float) ? FLT_MANT_DIG - 1 : DBL_MANT_DIG - 1, dropped = fraction - 10;
    const KEY infinity = TYPED(bits_of)(INFINITY), least_normal = TYPED(bits_of)(0x1p-14);
    const REAL rounder = (REAL)((KEY)1 << fraction) * 0x1p-24; /* Its last digit is that of a subnormal float16. */
    for (Py_ssize_t i = 0; i < size; i++) {
        KEY bits = ((const BITS *)stretch)[i], magnitude = bits & KEY_MAX;
        KEY capped = Py_MIN(magnitude, TYPED(bits_of)(0x1p16)), payload = magnitude >> dropped & 0x3ff;
        KEY nudge = ((KEY)1 << (dropped - 1)) - 1 + (capped >> dropped & 1);
        KEY normal = ((capped - least_normal + nudge) >> dropped) + 0x400;
        KEY subnormal = TYPED(bits_of)(TYPED(real_of)(capped) + rounder) - TYPED(bits_of)(rounder);
        KEY is_small = -(KEY)(capped < least_normal), is_nan = -(KEY)(magnitude > infinity);
        KEY half = (subnormal & is_small) | (normal & ~is_small) | (Py_MAX(payload, 1) & is_nan);
        ((uint16_t *)to)[i] = half | (bits >> (8 * sizeof(KEY) - 16) & 0x8000);
    }
}

#undef BITS
#undef STREAM_VECTOR
