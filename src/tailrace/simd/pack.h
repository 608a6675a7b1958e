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
    /* The group has a NaN or an infinity, or values so tiny that the factor overflows. These loops are vectors
     * too, since no value may make put slow. */
    union { KEY bits[GROUP_VALUES]; REAL values[GROUP_VALUES]; } finite;
    for (Py_ssize_t i = 0; i < size; i++) finite.bits[i] = (bits[i] & KEY_MAX) < infinity.bits ? bits[i] : 0;
    most = 0;
    for (Py_ssize_t i = 0; i < size; i++) most = Py_MAX(most, finite.bits[i] & KEY_MAX);
    largest.bits = most;
    const REAL boost = isfinite(LARGEST_CODE / largest.value) ? 1 : 0x1p80;
    factor = most ? LARGEST_CODE / (largest.value * boost) : 0;
    for (Py_ssize_t i = 0; i < size; i++)
        codes[i] = (int32_t)(finite.values[i] * boost * factor + (REAL)(finite.bits[i] < 0 ? -0.5 : 0.5));
    for (Py_ssize_t i = 0; i < size; i++) {
        KEY magnitude = bits[i] & KEY_MAX, sign = bits[i] >> (8 * sizeof(KEY) - 1);
        KEY is_nan = -(KEY)(magnitude > infinity.bits), is_infinite = -(KEY)(magnitude == infinity.bits);
        codes[i] |= (NAN_CODE & is_nan) | (((INFINITY_CODE ^ sign) - sign) & is_infinite);
    }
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
