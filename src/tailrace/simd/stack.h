/* One chunk of a truncated PCA's basis, with a step's rows stacked below it. `basis.py` has the layout. */

/* A stack of 28 rows of this length fits the L1 cache in float64. */
#define TILE_FEATURES 128
/* The stack is padded with zeros to whole bands of rows, each of which is multiplied at once. */
#define STACK_BAND 4

typedef struct {
    Py_ssize_t leading_rows, leading_bytes, spare_rows, spare_bytes; /* Bytes of one entry. */
    const char *tiles;
    const double *offsets;
    Py_ssize_t offset_rows, features;
} Stack;

INLINE Py_ssize_t basis_rows(const Stack *stack) { return stack->leading_rows + stack->spare_rows; }

INLINE Py_ssize_t stack_rows(const Stack *stack) { return basis_rows(stack) + stack->offset_rows; }

INLINE Py_ssize_t whole_bands(Py_ssize_t rows) { return (rows + STACK_BAND - 1) / STACK_BAND * STACK_BAND; }

INLINE Py_ssize_t count_tiles(const Stack *stack) { return (stack->features + TILE_FEATURES - 1) / TILE_FEATURES; }

INLINE Py_ssize_t entry_bytes(const Stack *stack, Py_ssize_t row) {
    return row < stack->leading_rows ? stack->leading_bytes : stack->spare_bytes;
}

/* Where a row's entries start in a tile: after every row's unit, and the earlier rows' entries. */
INLINE Py_ssize_t row_start(const Stack *stack, Py_ssize_t row) {
    Py_ssize_t leading = Py_MIN(row, stack->leading_rows);
    return basis_rows(stack) * sizeof(double) +
           (leading * stack->leading_bytes + (row - leading) * stack->spare_bytes) * TILE_FEATURES;
}

INLINE Py_ssize_t tile_bytes(const Stack *stack) { return row_start(stack, basis_rows(stack)); }

INLINE void decode_row(const void *entries, Py_ssize_t bytes, double unit, double *restrict row) {
    for (Py_ssize_t i = 0; i < TILE_FEATURES; i++)
        row[i] = unit * (bytes == 2   ? ((const int16_t *)entries)[i]
                         : bytes == 4 ? ((const int32_t *)entries)[i]
                                      : ((const double *)entries)[i]);
}

/* Returns the unit, which makes the largest magnitude the share `fill` of the largest entry there can be. */
INLINE double encode_row(const double *restrict row, Py_ssize_t bytes, double fill, void *entries) {
    const int64_t __attribute__((may_alias)) *bits = (const void *)row;
    union { int64_t bits; double value; } peak = {0};
    for (Py_ssize_t i = 0; i < TILE_FEATURES; i++)
        peak.bits = Py_MAX(peak.bits, bits[i] & INT64_MAX);
    double unit = peak.value / (fill * (bytes == 2 ? INT16_MAX : bytes == 4 ? INT32_MAX : 1));
    double factor = isnormal(unit) ? 1 / unit : 0;
    if (bytes == 2)
        for (Py_ssize_t i = 0; i < TILE_FEATURES; i++)
            ((int16_t *)entries)[i] = (int16_t)(int32_t)(row[i] * factor + copysign(0.5, row[i]));
    else if (bytes == 4)
        for (Py_ssize_t i = 0; i < TILE_FEATURES; i++)
            ((int32_t *)entries)[i] = (int32_t)(row[i] * factor + copysign(0.5, row[i]));
    else
        for (Py_ssize_t i = 0; i < TILE_FEATURES; i++)
            ((double *)entries)[i] = row[i] * factor;
    return unit;
}

/* Fills `rows` with one tile of the whole stack. */
INLINE void decode_tile(const Stack *stack, Py_ssize_t number, double *rows) {
    const char *tile = stack->tiles + number * tile_bytes(stack);
    for (Py_ssize_t r = 0; r < basis_rows(stack); r++, rows += TILE_FEATURES)
        decode_row(tile + row_start(stack, r), entry_bytes(stack, r), ((const double *)tile)[r], rows);
    Py_ssize_t first = number * TILE_FEATURES, count = Py_MIN(TILE_FEATURES, stack->features - first);
    for (Py_ssize_t r = 0; r < stack->offset_rows; r++, rows += TILE_FEATURES) {
        memcpy(rows, stack->offsets + r * stack->features + first, count * sizeof(double));
        memset(rows + count, 0, (TILE_FEATURES - count) * sizeof(double));
    }
}
