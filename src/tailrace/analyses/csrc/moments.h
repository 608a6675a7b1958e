/* The mean and the scatter matrix of float32 samples, in one pass over memory.
 *
 * Each tile of rows is shifted and scaled into panels of LANES features. The lower triangle of its
 * Gram matrix is summed in registers, in float32, and then added to the totals in float64. */

#define Vector VARIANT(Vector)
typedef float Vector __attribute__((vector_size(LANES * sizeof(float)), aligned(4), may_alias));

/* One more than a tile's rows, so that the panels do not compete for the same cache sets. */
#define PANEL (TILE_ROWS + 1)

TARGET INLINE void VARIANT(add_to)(double *totals, Vector sum) {
    float lanes[LANES];
    memcpy(lanes, &sum, sizeof sum);
#pragma GCC unroll 1
    for (int lane = 0; lane < LANES; lane++)
        totals[lane] += lanes[lane];
}

TARGET INLINE Vector VARIANT(gather)(const char *row, const Py_ssize_t *offsets) {
    Vector values;
    for (int lane = 0; lane < LANES; lane++)
        values[lane] = *(const float *)(row + offsets[lane]);
    return values;
}

TARGET INLINE void VARIANT(pack)(const char **rows, int count, const Py_ssize_t *offsets, Py_ssize_t left,
                                 float scale, Vector shift, Vector *panel, double *sums) {
    int adjacent = 1;
    for (int lane = 1; lane < LANES; lane++)
        adjacent &= offsets[lane] == offsets[0] + lane * (Py_ssize_t)sizeof(float);
    Vector sum = {0};
    if (adjacent)
        for (Py_ssize_t r = 0; r < count; r++)
            sum += panel[r] = *(const Vector *)(rows[r] + offsets[0]) * scale - shift;
    else if (left > LANES / 2)
        for (Py_ssize_t r = 0; r < count; r++)
            sum += panel[r] = VARIANT(gather)(rows[r], offsets) * scale - shift;
    else {
        for (Py_ssize_t lane = 0; lane < left; lane++)
            for (Py_ssize_t r = 0; r < count; r++)
                panel[r][lane] = *(const float *)(rows[r] + offsets[lane]) * scale - shift[lane];
        for (Py_ssize_t r = 0; r < count; r++)
            sum += panel[r];
    }
    VARIANT(add_to)(sums, sum);
}

/* Multiplies BAND features by `across` panels. Meanwhile one line of each row in `ahead` is fetched. */
TARGET INLINE void VARIANT(multiply)(const float *band, const Vector *panels, int across, int count,
                                     double *totals, Py_ssize_t pitch, const char **ahead, Py_ssize_t line) {
    Vector sums[BAND][3] = {{{0}}};
    for (Py_ssize_t r = 0; r < count; r++) {
        __builtin_prefetch(ahead[r] + line, 0, 2);
#pragma GCC unroll 8
        for (Py_ssize_t i = 0; i < BAND; i++)
#pragma GCC unroll 3
            for (Py_ssize_t j = 0; j < across; j++)
                sums[i][j] += band[r * LANES + i] * panels[j * PANEL + r];
    }
#pragma GCC unroll 8
    for (Py_ssize_t i = 0; i < BAND; i++)
#pragma GCC unroll 3
        for (Py_ssize_t j = 0; j < across; j++)
            VARIANT(add_to)(totals + i * pitch + j * LANES, sums[i][j]);
}

TARGET INLINE void VARIANT(add_gram)(const Vector *tile, int count, Py_ssize_t features, double *gram,
                                     const char **ahead, const Py_ssize_t *offsets) {
    Py_ssize_t pitch = (features + LANES - 1) / LANES * LANES, fetched = 0;
    for (Py_ssize_t f = 0; f < features; f += BAND) {
        const float *band = (const float *)(tile + f / LANES * PANEL) + f % LANES;
        for (Py_ssize_t p = 0, left = f / LANES + 1; left;) {
            /* Four panels go as two and two: one alone leaves the multipliers waiting. */
            int across = left == 4 ? 2 : (int)Py_MIN(left, 3);
            Py_ssize_t line = offsets[Py_MIN(features - 1, fetched)];
            double *totals = gram + f * pitch + p * LANES;
            if (across == 3)
                VARIANT(multiply)(band, tile + p * PANEL, 3, count, totals, pitch, ahead, line);
            else if (across == 2)
                VARIANT(multiply)(band, tile + p * PANEL, 2, count, totals, pitch, ahead, line);
            else
                VARIANT(multiply)(band, tile + p * PANEL, 1, count, totals, pitch, ahead, line);
            p += across, left -= across, fetched += CACHE_LINE_BYTES / sizeof(float) / 2;
        }
    }
}

/* Returns whether the result can be trusted, or -1 without memory. */
TARGET static int VARIANT(moments)(const Samples *samples, double *out) {
    Py_ssize_t features = samples->features, panels = (features + LANES - 1) / LANES, width = panels * LANES;
    size_t row_bytes = (PANEL + 1) * sizeof(float) + (width + 1) * sizeof(double) + sizeof(Py_ssize_t);
    char *memory = calloc(width * row_bytes + CACHE_LINE_BYTES, 1);
    if (!memory)
        return -1;
    Vector *tile = (Vector *)(memory + -(uintptr_t)memory % CACHE_LINE_BYTES), *shift = tile + panels * PANEL;
    double *gram = (double *)(shift + panels), *sums = gram + width * width;
    /* The lanes beyond the last feature keep offset 0, which is safe to read. Their sums are dropped. */
    Py_ssize_t *offsets = (Py_ssize_t *)(sums + width);
    for (Py_ssize_t f = 0; f < features; f++)
        offsets[f] = offset_bytes(samples->view, samples->axes, samples->view->ndim, f);
    float scale = choose_frame(samples, offsets, sums, (float *)shift);

    const char *rows[TILE_ROWS];
    int count = locate_tile(samples, 0, rows);
    for (Py_ssize_t done = 0; count;) {
        for (Py_ssize_t p = 0; p < panels; p++)
            VARIANT(pack)(rows, count, offsets + p * LANES, features - p * LANES, scale, shift[p],
                          tile + p * PANEL, sums + p * LANES);
        int packed = count;
        count = locate_tile(samples, done += packed, rows);
        VARIANT(add_gram)(tile, packed, features, gram, rows, offsets);
    }

    double unit = 1.0 / scale, trace = 0, shifted_trace = 0, *scatter = out + features;
    for (Py_ssize_t i = 0; i < features; i++) {
        double excess = sums[i] / samples->rows;
        out[i] = (((float *)shift)[i] + excess) * unit;
        for (Py_ssize_t j = 0; j <= i; j++)
            scatter[i * features + j] = scatter[j * features + i] =
                (gram[i * width + j] - excess * sums[j]) * unit * unit;
        trace += scatter[i * features + i];
        shifted_trace += gram[i * width + i] * unit * unit;
    }
    free(memory);
    /* A probe that hit an outlier leaves the shift far from the mean, and the correction cancels digits. */
    return isfinite(trace) && shifted_trace <= 2 * trace;
}

#undef Vector
