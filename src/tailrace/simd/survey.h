/* Counts the values outside [low, high] and finds both extremes, in one pass over memory.
 *
 * Floats are compared through integer keys of the same order. Those put NaN beyond infinity, so it
 * needs no test of its own, and compilers vectorise an integer maximum where they may not a float one.
 * The pass only notes which stretch holds each extreme; that stretch alone is read again. */

TARGET static Survey TYPED(survey)(const void *data, Py_ssize_t size, double low, double high) {
    const REAL *values = data, floor = (REAL)low, ceiling = (REAL)high;
    const KEY __attribute__((may_alias)) *bits = data;
    KEY best[2] = {KEY_MAX, -KEY_MAX - 1};
    Py_ssize_t count = 0, where[2] = {0, 0};
    int tied[2] = {0, 0};
    for (Py_ssize_t start = 0; start < size; start += STRETCH) {
        Py_ssize_t end = Py_MIN(size, start + STRETCH);
        KEY least = KEY_MAX, most = -KEY_MAX - 1, inside = 0;
        prefetch_ahead(values + start, STRETCH_BYTES);
        for (Py_ssize_t i = start; i < end; i++) {
            KEY key = KEY_OF(bits[i]);
            least = key < least ? key : least;
            most = key > most ? key : most;
            inside += (values[i] >= floor) & (values[i] <= ceiling);
        }
        count += end - start - inside;
        for (int side = 0; side < 2; side++) {
            KEY key = side ? most : least;
            if (side ? key > best[side] : key < best[side])
                best[side] = key, where[side] = start, tied[side] = 0;
            else
                tied[side] |= key == best[side];
        }
    }
    for (int side = 0; side < 2; side++) {
        int matches = 0;
        Py_ssize_t start = where[side];
        for (Py_ssize_t i = Py_MIN(size, start + STRETCH) - 1; i >= start; i--)
            if (KEY_OF(bits[i]) == best[side])
                where[side] = i, matches++;
        tied[side] |= matches > 1;
    }
    return (Survey){count, {where[0], where[1]}, {tied[0], tied[1]}};
}
