/* A chain of elementwise arithmetic in one pass over memory, rounded as NumPy rounds each operation.
 *
 * The values of one stretch of the walk are computed, and then stored or reduced while they are in the L1 cache. A
 * stretch may span many rows. Where it ends depends on the shape alone, so a sum has the same bits whatever the strides. */

#define LENGTH (Py_ssize_t)(CHAIN_STRETCH_BYTES / sizeof(REAL))
#define WIDTH (Py_ssize_t)(LANES * sizeof(float) / sizeof(REAL))

#include "evaluate.h"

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
    int item_bytes = cursor->item_bytes;
    if (count < LANES || (stride && stride != item_bytes)) {
        if (Py_ABS(stride) >= CACHE_LINE_BYTES)
            for (Py_ssize_t i = 0; i < count; i++, from += stride) {
                __builtin_prefetch(from + PREFETCH_STRIDES * stride);
                to[i] = element_at(from, item_bytes);
            }
        else if (item_bytes == 1)
            for (Py_ssize_t i = 0; i < count; i++, from += stride)
                to[i] = *from != 0;
        else
            for (Py_ssize_t i = 0; i < count; i++, from += stride)
                to[i] = item_bytes == sizeof(float) ? (REAL)*(const float *)from : (REAL)*(const double *)from;
        return;
    }
    prefetch_ahead(from, count * stride);
    if (!stride) {
        REAL number = element_at(from, item_bytes);
        FILL(number)
    } else if (item_bytes == sizeof(float))
        FILL(((const float *)from)[first + lane])
    else if (item_bytes == sizeof(double))
        FILL(((const double *)from)[first + lane])
    else
        for (Py_ssize_t i = 0; i < count; i++)
            to[i] = from[i] != 0;
}

#undef FILL

/* Copies an operand's next stretch. If that is less than a vector, its last element fills the rest. */
TARGET static void TYPED(copy_stretch)(Cursor *cursor, REAL *room, Py_ssize_t count) {
    for (Py_ssize_t done = 0, part; done < count; done += part) {
        part = Py_MIN(count - done, cursor->axis->left);
        TYPED(load_row)(cursor, room + done, part);
        move_on(cursor, part);
    }
    for (Py_ssize_t i = count; i < WIDTH; i++)
        room[i] = room[count - 1];
}

TARGET INLINE double TYPED(sum_of)(const REAL *values, Py_ssize_t count) {
    enum { TERMS = LANES / 2 };
    typedef double Sums __attribute__((vector_size(TERMS * sizeof(double))));
#define ADD_TO(sums, first)                                                                                            \
    do {                                                                                                               \
        Sums terms;                                                                                                    \
        for (int lane = 0; lane < TERMS; lane++)                                                                       \
            terms[lane] = (values + (first))[lane];                                                                    \
        sums += terms;                                                                                                 \
    } while (0)
    /* There are four sums, so that no addition waits for the one before it. */
    Sums a = {0}, b = {0}, c = {0}, d = {0};
    Py_ssize_t i = 0;
    for (; i + 4 * TERMS <= count; i += 4 * TERMS) {
        ADD_TO(a, i);
        ADD_TO(b, i + TERMS);
        ADD_TO(c, i + 2 * TERMS);
        ADD_TO(d, i + 3 * TERMS);
    }
    for (; i + TERMS <= count; i += TERMS)
        ADD_TO(a, i);
#undef ADD_TO
    double total = 0;
    for (; i < count; i++)
        total += values[i];
    a = (a + b) + (c + d);
    for (int lane = 0; count >= TERMS && lane < TERMS; lane += 2)
        total += a[lane] + a[lane + 1];
    return total;
}

TARGET INLINE REAL TYPED(extreme_of)(int ending, const REAL *values, Py_ssize_t count) {
    const KEY __attribute__((may_alias)) *bits = (const void *)values;
    KEY least = KEY_MAX, most = -KEY_MAX - 1;
#define COMPARE(first, end)                                                                                            \
    for (Py_ssize_t i = 0; i < (end); i++) {                                                                           \
        KEY key = KEY_OF((first)[i]);                                                                                  \
        least = Py_MIN(least, key), most = Py_MAX(most, key);                                                          \
    }
    if (count < WIDTH)
        COMPARE(bits, count)
    else { /* The last vector overlaps the one before. */
        COMPARE(bits, count & -WIDTH)
        _Pragma("GCC unroll 1") COMPARE(bits + count - WIDTH, WIDTH)
    }
#undef COMPARE
    union { KEY bits; REAL value; } low = {KEY_OF(least)}, high = {KEY_OF(most)};
    return isnan(low.value) || isnan(high.value) ? NAN : ending == MINIMUM ? low.value : high.value;
}

#define EACH(type, value)                                                                                              \
    for (Py_ssize_t i = 0; i < count; i++) {                                                                           \
        type *place = (type *)out + i;                                                                                 \
        *place = (value);                                                                                              \
    }

/* Takes each value into an element of its own in the result. */
TARGET INLINE void TYPED(end_each)(const Result *result, const REAL *restrict values, Py_ssize_t count) {
    char *out = result->out.at;
    if (result->ending == STORE)
        prefetch_ahead(out, count * result->out.item_bytes);
    if (result->ending == ADD)
        EACH(double, *place + values[i])
    else if (result->ending == MINIMUM)
        EACH(REAL, (*place < values[i]) | (*place != *place) ? *place : values[i])
    else if (result->ending == MAXIMUM)
        EACH(REAL, (*place > values[i]) | (*place != *place) ? *place : values[i])
    else if (result->out.axis->stride != result->out.item_bytes)
        for (Py_ssize_t i = 0; i < count; i++)
            set_element(out + i * result->out.axis->stride, result->out.item_bytes, values[i]);
    else if (result->out.item_bytes == 1)
        EACH(char, values[i] != 0)
    else if (result->out.item_bytes == sizeof(float))
        EACH(float, values[i])
    else
        EACH(double, values[i])
}

#undef EACH

/* Stores or reduces a stretch. Along a reduced axis, the result's cursor stays in one place. */
TARGET OUT_OF_LINE void TYPED(end_stretch)(Result *result, const REAL *values, Py_ssize_t count) {
    Cursor *out = &result->out;
    for (Py_ssize_t part; count; count -= part, values += part) {
        part = Py_MIN(count, out->axis->left);
        if (out->axis->stride || result->ending == STORE)
            TYPED(end_each)(result, values, part);
        else if (result->ending == ADD) {
            result->subtotal += TYPED(sum_of)(values, part);
            if (part == out->axis->left || ++result->subtotal_stretches == SUBTOTAL_STRETCHES) {
                *(double *)out->at += result->subtotal;
                result->subtotal = result->subtotal_stretches = 0;
            }
        } else {
            REAL extreme = TYPED(extreme_of)(result->ending, values, part);
            TYPED(end_each)(result, &extreme, 1);
        }
        move_on(out, part);
    }
}

/* Returns a stretch's values, which it computes into `values` in runs of one length. Each operand has a room for what
 * cannot be read in place. */
TARGET OUT_OF_LINE const REAL *TYPED(compute_stretch)(Chain *chain, REAL (*rooms)[LENGTH], REAL *values,
                                                      Py_ssize_t count, Py_ssize_t run) {
    const void *runs[CHAIN_OPERANDS];
    for (int slot = 0; slot < chain->operands; slot++)
        if (chain->is_copied[slot])
            TYPED(copy_stretch)(chain->cursors + slot, rooms[slot], count);
    for (Py_ssize_t done = 0; done < count; done += run) {
        for (int slot = 0; slot < chain->operands; slot++) {
            Cursor *cursor = chain->cursors + slot;
            if (chain->is_copied[slot]) {
                runs[slot] = rooms[slot] + done;
                continue;
            }
            runs[slot] = cursor->at;
            if (chain->sources[slot] == NUMBER)
                *rooms[slot] = element_at(cursor->at, cursor->item_bytes), runs[slot] = rooms[slot];
            move_on(cursor, run);
        }
        if (run == count && chain->operands == 1 && chain->length == 1 && *chain->sources == ROW) {
            /* The chain only loads its operand, as for a plain sum, so the values are there already. */
            prefetch_ahead(*runs, chain->stream_count * count * sizeof(REAL));
            return *runs;
        }
        TYPED(evaluate)(chain, runs, values + done, Py_MAX(run, WIDTH));
    }
    return values;
}

/* A layer is as many of the fastest axes as fit in a stretch, and a sheet is those and one more. Each sheet is cut into
 * stretches of whole layers, as evenly as can be. So an operand's row either divides a stretch or spans all of it. */
TARGET static void TYPED(chain)(Chain *chain) {
    _Alignas(CACHE_LINE_BYTES) REAL rooms[CHAIN_OPERANDS][LENGTH], computed[LENGTH], squares[LENGTH];
    Py_ssize_t run = choose_sources(chain, sizeof(REAL)), layer = 1, layers = 1;
    for (int n = 0; n < chain->axes && layer * layers <= LENGTH; n++)
        layer *= layers, layers = chain->walk[n][1];
    Py_ssize_t stretches = (layers - 1) / (LENGTH / layer) + 1, fewest = layers / stretches, longer = layers % stretches;
    for (Py_ssize_t done = 0; done < chain->size; done += layer * layers)
        for (Py_ssize_t n = 0; n < stretches; n++) {
            Py_ssize_t count = (fewest + (n < longer)) * layer;
            const REAL *values = TYPED(compute_stretch)(chain, rooms, computed, count, Py_MIN(run, count));
            TYPED(end_stretch)(&chain->of_values, values, count);
            if (chain->has_squares) {
                for (Py_ssize_t i = 0; i < count; i++)
                    squares[i] = values[i] * values[i];
                TYPED(end_stretch)(&chain->of_squares, squares, count);
            }
        }
}

#undef LENGTH
#undef WIDTH
