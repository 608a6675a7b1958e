/* A chain of elementwise arithmetic in one pass over memory, rounded as NumPy rounds each operation.
 *
 * All steps run on one stretch before the next is begun, so their results stay in the L1 cache. */

#define EACH(value)                                                                                                    \
    for (Py_ssize_t i = 0; i < count; i++)                                                                             \
        result[i] = (value);                                                                                           \
    break

TARGET INLINE void TYPED(operate)(int operation, const REAL *a, const REAL *b, REAL *restrict result,
                                  Py_ssize_t count) {
    switch (operation) {
    case ADD: EACH(a[i] + b[i]);
    case SUBTRACT: EACH(a[i] - b[i]);
    case MULTIPLY: EACH(a[i] * b[i]);
    case DIVIDE: EACH(a[i] / b[i]);
    case SQUARE: EACH(a[i] * a[i]);
    case NEGATE: EACH(-a[i]);
    case ABSOLUTE: EACH(sizeof(REAL) == sizeof(float) ? fabsf(a[i]) : fabs(a[i]));
    }
}

#undef EACH

#define LENGTH (Py_ssize_t)(CHAIN_STRETCH_BYTES / sizeof(REAL))

/* `lows` and `highs` hold the extremes so far of each place in a stretch. */
TARGET INLINE void TYPED(run_stretch)(const Chain *chain, Py_ssize_t start, Py_ssize_t count, const REAL **slots,
                                      REAL (*scratch)[LENGTH], KEY *restrict lows, KEY *restrict highs) {
    Py_ssize_t last = chain->operands + chain->steps - 1;
    for (Py_ssize_t slot = 0; slot < chain->operands; slot++)
        if (chain->arrays[slot]) {
            slots[slot] = (const REAL *)chain->arrays[slot] + start;
            prefetch_ahead(slots[slot], CHAIN_STRETCH_BYTES);
        }
    const unsigned char *step = chain->code;
    for (Py_ssize_t slot = chain->operands; slot <= last; slot++, step += STEP_BYTES) {
        REAL *result = slot == last && chain->out ? (REAL *)chain->out + start : scratch[slot];
        TYPED(operate)(step[0], slots[step[1]], slots[step[2]], result, count);
    }
    const KEY __attribute__((may_alias)) *bits = (const void *)slots[last];
    if (!chain->out)
        for (Py_ssize_t i = 0; i < count; i++) {
            KEY key = KEY_OF(bits[i]);
            lows[i] = key < lows[i] ? key : lows[i];
            highs[i] = key > highs[i] ? key : highs[i];
        }
}

/* Fills `chain->out`, or without one `extremes`, with the lowest and the highest value. */
TARGET static void TYPED(chain)(const Chain *chain, double *extremes) {
    _Alignas(CACHE_LINE_BYTES) REAL scratch[CHAIN_SLOTS][LENGTH];
    _Alignas(CACHE_LINE_BYTES) KEY lows[LENGTH], highs[LENGTH];
    const REAL *slots[CHAIN_SLOTS];
    for (Py_ssize_t slot = 0; slot < CHAIN_SLOTS; slot++)
        slots[slot] = scratch[slot];
    for (Py_ssize_t i = 0; i < LENGTH; i++) {
        lows[i] = KEY_MAX, highs[i] = -KEY_MAX - 1;
        for (Py_ssize_t slot = 0; slot < chain->operands; slot++)
            scratch[slot][i] = (REAL)chain->numbers[slot];
    }
    Py_ssize_t start = 0;
    for (; start + LENGTH <= chain->size; start += LENGTH)
        TYPED(run_stretch)(chain, start, LENGTH, slots, scratch, lows, highs);
    TYPED(run_stretch)(chain, start, chain->size - start, slots, scratch, lows, highs);
    KEY least = lows[0], most = highs[0];
    for (Py_ssize_t i = 0; i < LENGTH; i++)
        least = Py_MIN(least, lows[i]), most = Py_MAX(most, highs[i]);
    union { KEY bits; REAL value; } low = {KEY_OF(least)}, high = {KEY_OF(most)};
    int unordered = isnan(low.value) || isnan(high.value);
    extremes[0] = unordered ? NAN : low.value;
    extremes[1] = unordered ? NAN : high.value;
}

#undef LENGTH
