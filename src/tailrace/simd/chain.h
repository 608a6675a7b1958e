/* A chain of elementwise arithmetic in one pass over memory, rounded as NumPy rounds each operation.
 *
 * All steps run on one stretch of the walk before the next is begun, so their results stay in the L1 cache. A stretch
 * may span many rows. Where it ends depends on the shape alone, so a sum has the same bits whatever the strides. */

#define LENGTH (Py_ssize_t)(CHAIN_STRETCH_BYTES / sizeof(REAL))

#define EACH(value)                                                                                                    \
    _Pragma("GCC unroll 4") for (Py_ssize_t i = 0; i < count; i++) result[i] = (value);                                \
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
    case MINIMUM: EACH((a[i] < b[i]) | (a[i] != a[i]) ? a[i] : b[i]);
    case MAXIMUM: EACH((a[i] > b[i]) | (a[i] != a[i]) ? a[i] : b[i]);
    case ROOT: EACH(sizeof(REAL) == sizeof(float) ? sqrtf(a[i]) : sqrt(a[i]));
    }
}

#undef EACH

/* Fills `to` in whole vectors. The last one overlaps the one before, which is quicker than a loop over the rest. */
#define FILL(value)                                                                                                    \
    for (Py_ssize_t next = 0; next < count; next += LANES) {                                                           \
        Py_ssize_t first = Py_MIN(next, count - LANES);                                                                \
        REAL vector[LANES];                                                                                            \
        for (Py_ssize_t lane = 0; lane < LANES; lane++)                                                                \
            vector[lane] = (value);                                                                                    \
        memcpy(to + first, vector, sizeof vector);                                                                     \
    }

/* Copies `count` elements of the cursor's row, in the chain's type. */
TARGET INLINE void TYPED(load_row)(const Cursor *cursor, REAL *restrict to, Py_ssize_t count) {
    const char *from = cursor->at;
    Py_ssize_t stride = cursor->axis->stride;
    if (count >= LANES && !stride) {
        REAL number = cursor->is_single ? *(const float *)from : *(const double *)from;
        FILL(number)
    } else if (count >= LANES && cursor->is_single && stride == sizeof(float)) {
        prefetch_ahead(from, count * stride);
        FILL(((const float *)from)[first + lane])
    } else if (count >= LANES && !cursor->is_single && stride == sizeof(double)) {
        prefetch_ahead(from, count * stride);
        FILL(((const double *)from)[first + lane])
    } else
        for (Py_ssize_t i = 0; i < count; i++, from += stride)
            to[i] = cursor->is_single ? *(const float *)from : *(const double *)from;
}

#undef FILL

/* Returns an operand's next stretch: where it lies if it can be used as it is, and otherwise as a copy in `room`. */
TARGET INLINE const REAL *TYPED(load_stretch)(Cursor *cursor, REAL *room, Py_ssize_t count) {
    int has_type = cursor->is_single == (sizeof(REAL) == sizeof(float));
    if (has_type && cursor->axis->stride == sizeof(REAL) && cursor->axis->left >= count) {
        const REAL *values = (const REAL *)cursor->at;
        move_on(cursor, count);
        return values;
    }
    for (Py_ssize_t done = 0, part; done < count; done += part) {
        part = Py_MIN(count - done, cursor->axis->left);
        TYPED(load_row)(cursor, room + done, part);
        move_on(cursor, part);
    }
    return room;
}

TARGET INLINE double TYPED(sum_of)(const REAL *values, Py_ssize_t count) {
    typedef double Sums __attribute__((vector_size(LANES / 2 * sizeof(double))));
    typedef REAL Terms __attribute__((vector_size(LANES / 2 * sizeof(REAL)), aligned(sizeof(REAL)), may_alias));
    Sums even = {0}, odd = {0};
    Py_ssize_t i = 0;
    for (; i + LANES <= count; i += LANES) {
        even += __builtin_convertvector(*(const Terms *)(values + i), Sums);
        odd += __builtin_convertvector(*(const Terms *)(values + i + LANES / 2), Sums);
    }
    double rest = 0, total = 0;
    for (; i < count; i++)
        rest += values[i];
    even += odd;
    for (int lane = 0; lane < LANES / 2; lane += 2)
        total += even[lane] + even[lane + 1];
    return total + rest;
}

TARGET INLINE REAL TYPED(extreme_of)(int ending, const REAL *values, Py_ssize_t count) {
    const KEY __attribute__((may_alias)) *bits = (const void *)values;
    KEY least = KEY_MAX, most = -KEY_MAX - 1;
    for (Py_ssize_t i = 0; i < count; i++) {
        KEY key = KEY_OF(bits[i]);
        least = Py_MIN(least, key), most = Py_MAX(most, key);
    }
    union { KEY bits; REAL value; } low = {KEY_OF(least)}, high = {KEY_OF(most)};
    return isnan(low.value) || isnan(high.value) ? NAN : ending == MINIMUM ? low.value : high.value;
}

#define EACH(type, value)                                                                                              \
    for (Py_ssize_t i = 0; i < count; i++) {                                                                           \
        type *place = (type *)out + i;                                                                                 \
        *place = (value);                                                                                              \
    }

/* Takes each value into an element of its own in the result. */
TARGET INLINE void TYPED(end_each)(const Chain *chain, const REAL *restrict values, Py_ssize_t count) {
    char *out = chain->out.at;
    if (chain->ending == ADD)
        EACH(double, *place + values[i])
    else if (chain->ending == MINIMUM)
        EACH(REAL, (*place < values[i]) | (*place != *place) ? *place : values[i])
    else if (chain->ending == MAXIMUM)
        EACH(REAL, (*place > values[i]) | (*place != *place) ? *place : values[i])
    else if (chain->out.is_single)
        EACH(float, values[i])
    else
        EACH(double, values[i])
}

#undef EACH

/* Stores or reduces a stretch. Along a reduced axis, the result's cursor stays in one place. */
TARGET INLINE void TYPED(end_stretch)(Chain *chain, const REAL *values, Py_ssize_t count) {
    Cursor *out = &chain->out;
    for (Py_ssize_t part; count; count -= part, values += part) {
        part = Py_MIN(count, out->axis->left);
        if (out->axis->stride || chain->ending == STORE)
            TYPED(end_each)(chain, values, part);
        else if (chain->ending == ADD) {
            chain->subtotal += TYPED(sum_of)(values, part);
            if (part == out->axis->left || ++chain->subtotal_stretches == SUBTOTAL_STRETCHES) {
                *(double *)out->at += chain->subtotal;
                chain->subtotal = chain->subtotal_stretches = 0;
            }
        } else {
            /* The compiler unrolls the loop whose length it knows. */
            REAL extreme = part == LENGTH ? TYPED(extreme_of)(chain->ending, values, LENGTH)
                                          : TYPED(extreme_of)(chain->ending, values, part);
            TYPED(end_each)(chain, &extreme, 1);
        }
        move_on(out, part);
    }
}

TARGET INLINE void TYPED(run_stretch)(Chain *chain, Py_ssize_t count, const REAL **slots, REAL (*scratch)[LENGTH]) {
    const char *in_place[CHAIN_SLOTS];
    int streams = 0, end = chain->operands + chain->steps;
    for (int slot = 0; slot < chain->operands; slot++) {
        Cursor *cursor = chain->cursors + slot;
        int is_number = cursor->axes <= 1 && !cursor->axis->stride;
        if (!is_number || !slots[slot])
            slots[slot] = TYPED(load_stretch)(cursor, scratch[slot], count);
        if (slots[slot] != scratch[slot])
            in_place[streams++] = (const char *)slots[slot];
    }
    /* Each step, and the ending, prefetches a share of what is read in place. In one burst, the prefetches would
     * wait for each other, and the memory would then idle during the arithmetic. */
    const unsigned char *step = chain->code;
    for (int slot = chain->operands, fetched = 0;; slot++, step += STEP_BYTES, fetched += chain->share_bytes) {
        for (int stream = 0; stream < streams && fetched < CHAIN_STRETCH_BYTES; stream++)
            prefetch_ahead(in_place[stream] + fetched, chain->share_bytes);
        if (slot == end)
            break;
        TYPED(operate)(step[0], slots[step[1]], slots[step[2]], scratch[slot], count);
        slots[slot] = scratch[slot];
    }
    TYPED(end_stretch)(chain, slots[end - 1], count);
}

TARGET static void TYPED(chain)(Chain *chain) {
    _Alignas(CACHE_LINE_BYTES) REAL scratch[CHAIN_SLOTS][LENGTH];
    const REAL *slots[CHAIN_SLOTS] = {0};
    int lines = CHAIN_STRETCH_BYTES / CACHE_LINE_BYTES;
    chain->share_bytes = (lines + chain->steps) / (chain->steps + 1) * CACHE_LINE_BYTES;
    Py_ssize_t left = chain->size;
    for (; left >= LENGTH; left -= LENGTH)
        TYPED(run_stretch)(chain, LENGTH, slots, scratch);
    if (left)
        TYPED(run_stretch)(chain, left, slots, scratch);
}

#undef LENGTH
