/* Packs one group of floats into 16-bit codes, and back. `samples.h` describes the codes. */

/* Returns the group's largest finite magnitude, which is its scale. */
TARGET static double TYPED(to_codes)(int16_t *codes, const char *group, Py_ssize_t size) {
    typedef REAL __attribute__((may_alias, aligned(1))) Value;
    typedef KEY __attribute__((may_alias, aligned(1))) Bits;
    const Value *values = (const Value *)group;
    const Bits *bits = (const Bits *)group;
    /* Magnitudes have the order of their bits, and the compiler makes vectors only of the integers' maximum. */
    union { REAL value; KEY bits; } largest = {0}, infinity = {INFINITY};
    KEY most = 0;
    for (Py_ssize_t i = 0; i < size; i++) most = Py_MAX(most, bits[i] & KEY_MAX);
    largest.bits = most;
    REAL factor = LARGEST_CODE / largest.value;
    if (most < infinity.bits && (isfinite(factor) || !most)) {
        factor = most ? factor : 0;
        for (Py_ssize_t i = 0; i < size; i++) codes[i] = (int32_t)(values[i] * factor + (REAL)(bits[i] < 0 ? -0.5 : 0.5));
        return largest.value;
    }
    /* The group has a NaN or an infinity, or values so tiny that the factor overflows. */
    largest.value = 0;
    for (Py_ssize_t i = 0; i < size; i++)
        if (isfinite(values[i])) largest.bits = Py_MAX(largest.bits, bits[i] & KEY_MAX);
    for (Py_ssize_t i = 0; i < size; i++)
        if (isnan(values[i])) codes[i] = NAN_CODE;
        else if (isinf(values[i])) codes[i] = values[i] > 0 ? INFINITY_CODE : -INFINITY_CODE;
        else codes[i] = values[i] ? lround(values[i] / largest.value * LARGEST_CODE) : 0;
    return largest.value;
}

TARGET static void TYPED(from_codes)(char *group, const int16_t *codes, Py_ssize_t size, double scale) {
    REAL *values = (REAL *)group, largest = scale;
    int is_finite = 1;
    /* Dividing first gives the largest magnitude back exactly, and can neither overflow nor underflow. */
    for (Py_ssize_t i = 0; i < size; i++) {
        values[i] = (REAL)codes[i] / LARGEST_CODE * largest;
        is_finite &= abs(codes[i]) <= LARGEST_CODE;
    }
    for (Py_ssize_t i = 0; !is_finite && i < size; i++)
        if (abs(codes[i]) > LARGEST_CODE) values[i] = codes[i] == NAN_CODE ? NAN : codes[i] > 0 ? INFINITY : -INFINITY;
}
