/* The two passes of a truncated PCA over its basis: the stack's Gram matrix, and the next basis.
 *
 * Each tile is decoded to float64 in the L1 cache, and the next one is fetched while it is multiplied. */

#define Doubles VARIANT(Doubles)
typedef double Doubles __attribute__((vector_size(LANES * sizeof(float)), may_alias));

#define ROW_VECTORS (TILE_FEATURES / (LANES / 2))
#define ACROSS (BAND / 2)
/* Each round of an inner loop has STACK_BAND * ACROSS products, so this keeps pace with the arithmetic. */
#define FETCH_BYTES (LANES * ACROSS / 2)

TARGET INLINE Doubles *VARIANT(zeros)(Py_ssize_t vectors) {
    Doubles *memory = aligned_alloc(sizeof(Doubles), vectors * sizeof(Doubles));
    return memory ? memset(memory, 0, vectors * sizeof(Doubles)) : NULL;
}

TARGET INLINE void VARIANT(add_products)(const Doubles *band, const Doubles *others, Doubles *totals,
                                         const char *ahead) {
    Doubles sums[STACK_BAND][ACROSS] = {{{0}}};
#pragma GCC unroll 1
    for (Py_ssize_t v = 0; v < ROW_VECTORS; v++) {
        __builtin_prefetch(ahead + v * FETCH_BYTES, 0, 2);
#pragma GCC unroll 4
        for (Py_ssize_t i = 0; i < STACK_BAND; i++)
#pragma GCC unroll 4
            for (Py_ssize_t j = 0; j < ACROSS; j++)
                sums[i][j] += band[i * ROW_VECTORS + v] * others[j * ROW_VECTORS + v];
    }
#pragma GCC unroll 4
    for (Py_ssize_t i = 0; i < STACK_BAND; i++)
#pragma GCC unroll 4
        for (Py_ssize_t j = 0; j < ACROSS; j++)
            totals[j * STACK_BAND + i] += sums[i][j];
}

/* Returns 0 without memory. */
TARGET static int VARIANT(overlaps)(const Stack *stack, double *gram) {
    Py_ssize_t height = stack_rows(stack), padded = whole_bands(height), size = tile_bytes(stack);
    Doubles *rows = VARIANT(zeros)(padded * ROW_VECTORS + padded * (padded + STACK_BAND) / 2);
    if (!rows)
        return 0;
    for (Py_ssize_t tile = 0; tile < count_tiles(stack); tile++) {
        decode_tile(stack, tile, (double *)rows);
        Doubles *totals = rows + padded * ROW_VECTORS;
        Py_ssize_t fetched = 0;
        for (Py_ssize_t i = 0; i < height; i += STACK_BAND)
            for (Py_ssize_t j = 0; j < i + STACK_BAND; j += ACROSS) {
                VARIANT(add_products)(rows + i * ROW_VECTORS, rows + j * ROW_VECTORS, totals,
                                      stack->tiles + (tile + 1) * size + Py_MIN(fetched, size));
                totals += STACK_BAND * ACROSS, fetched += ROW_VECTORS * FETCH_BYTES;
            }
    }
    const Doubles *totals = rows + padded * ROW_VECTORS;
    for (Py_ssize_t band = 0; band < height; band += STACK_BAND)
        for (Py_ssize_t j = 0; j < band + STACK_BAND; j++)
            for (Py_ssize_t i = band; i < band + STACK_BAND; i++, totals++) {
                double sum = 0;
                for (int lane = 0; lane < LANES / 2; lane++)
                    sum += (*totals)[lane];
                if (j <= i && i < height)
                    gram[i * height + j] = gram[j * height + i] = sum;
            }
    free(rows);
    return 1;
}

TARGET INLINE void VARIANT(mix_columns)(const double **weights, const Doubles *rows, Py_ssize_t height,
                                        Doubles *band, const char *ahead, char *behind) {
    Doubles sums[STACK_BAND][ACROSS] = {{{0}}};
    for (Py_ssize_t r = 0; r < height; r++) {
        __builtin_prefetch(ahead + r * (FETCH_BYTES / 2), 0, 2);
        __builtin_prefetch(behind + r * (FETCH_BYTES / 2), 1, 2);
#pragma GCC unroll 4
        for (Py_ssize_t i = 0; i < STACK_BAND; i++)
#pragma GCC unroll 4
            for (Py_ssize_t j = 0; j < ACROSS; j++)
                sums[i][j] += weights[i][r] * rows[r * ROW_VECTORS + j];
    }
#pragma GCC unroll 4
    for (Py_ssize_t i = 0; i < STACK_BAND; i++)
#pragma GCC unroll 4
        for (Py_ssize_t j = 0; j < ACROSS; j++)
            band[i * ROW_VECTORS + j] = sums[i][j];
}

/* Returns 0 without memory. */
TARGET static int VARIANT(turn)(const Stack *stack, const double *mix, double fill, char *out) {
    Py_ssize_t height = stack_rows(stack), kept = basis_rows(stack), size = tile_bytes(stack);
    Doubles *band = VARIANT(zeros)((STACK_BAND + height) * ROW_VECTORS);
    if (!band)
        return 0;
    Doubles *rows = band + STACK_BAND * ROW_VECTORS;
    for (Py_ssize_t tile = 0; tile < count_tiles(stack); tile++, out += size) {
        decode_tile(stack, tile, (double *)rows);
        for (Py_ssize_t first = 0, fetched = 0; first < kept; first += STACK_BAND) {
            const double *weights[STACK_BAND];
            for (Py_ssize_t i = 0; i < STACK_BAND; i++)
                weights[i] = mix + Py_MIN(first + i, kept - 1) * height;
            for (Py_ssize_t v = 0; v < ROW_VECTORS; v += ACROSS) {
                VARIANT(mix_columns)(weights, rows + v, height, band + v,
                                     stack->tiles + (tile + 1) * size + fetched, out + size + fetched);
                fetched = Py_MIN(size, fetched + height * (FETCH_BYTES / 2));
            }
            for (Py_ssize_t r = first; r < Py_MIN(first + STACK_BAND, kept); r++)
                ((double *)out)[r] = encode_row((double *)(band + (r - first) * ROW_VECTORS),
                                                entry_bytes(stack, r), fill, out + row_start(stack, r));
        }
    }
    free(band);
    return 1;
}

#undef Doubles
