/* The passes of a truncated PCA over its stored rows, which have few bits while the sums need float64.
 *
 * Products of matrices are left to BLAS, between `decode` and `encode`. */

#define RUN (4 * LANES)

/* The sum of (row - origin) * other, where `origin` may be NULL. The partial sums let it be vectorised. */
TARGET INLINE double VARIANT(dot)(Row row, const double *origin, const double *other, Py_ssize_t count) {
    double sums[RUN] = {0}, sum = 0;
    Py_ssize_t i = 0;
    WITH_ENTRIES(row, {
        for (; i + RUN <= count; i += RUN) {
            fetch(entries + i + TILE_FEATURES, RUN * sizeof *entries);
            _Pragma("GCC unroll 4") for (int lane = 0; lane < RUN; lane++)
                sums[lane] += (entries[i + lane] - (origin ? origin[i + lane] : 0)) * other[i + lane];
        }
        for (; i < count; i++)
            sum += (entries[i] - (origin ? origin[i] : 0)) * other[i];
    })
    for (int width = RUN / 2; width; width /= 2)
        for (int lane = 0; lane < width; lane++)
            sums[lane] += sums[lane + width];
    return sum + sums[0];
}

TARGET static void VARIANT(project)(const Stack *stack, Py_ssize_t first, Py_ssize_t stop, const double *shares,
                                    const double *weights, double *out) {
    Py_ssize_t rows = stack->basis_rows + stack->field_rows - 1;
    memset(out, 0, (rows + 1) * sizeof(double));
    for (; first < stop; first += TILE_FEATURES) {
        Py_ssize_t count = Py_MIN(TILE_FEATURES, stop - first);
        _Alignas(CACHE_LINE_BYTES) double sample[TILE_FEATURES], offset[TILE_FEATURES], weighted[TILE_FEATURES];
        const float *units = (const float *)stack->units->buf + first;
        Row latest = row_of(stack, rows, first);
        WITH_ENTRIES(latest, for (Py_ssize_t i = 0; i < count; i++) sample[i] = entries[i], offset[i] = 0)
        for (Py_ssize_t r = stack->basis_rows; r < rows; r++) {
            double share = shares[r - stack->basis_rows];
            Row field = row_of(stack, r, first);
            WITH_ENTRIES(field, for (Py_ssize_t i = 0; i < count; i++) offset[i] += share * (sample[i] - entries[i]))
        }
        for (Py_ssize_t i = 0; i < count; i++)
            weighted[i] = weights ? offset[i] * weights[first + i] : offset[i];
        out[rows] += VARIANT(dot)((Row){(char *)offset, 'd', sizeof(double)}, NULL, weighted, count);
        for (Py_ssize_t r = stack->basis_rows; r < rows; r++)
            out[r] += VARIANT(dot)(row_of(stack, r, first), sample, weighted, count);
        for (Py_ssize_t i = 0; i < count; i++)
            weighted[i] *= units[i];
        for (Py_ssize_t r = 0; r < stack->basis_rows; r++)
            out[r] += VARIANT(dot)(row_of(stack, r, first), NULL, weighted, count);
    }
}

TARGET static void VARIANT(decode)(const Stack *stack, Py_ssize_t first, Py_ssize_t count, double *restrict out) {
    const float *units = (const float *)stack->units->buf + first;
    for (Py_ssize_t r = 0; r < stack->basis_rows + stack->field_rows; r++, out += count) {
        Row row = row_of(stack, r, first);
        int in_units = r < stack->basis_rows;
        WITH_ENTRIES(row, for (Py_ssize_t i = 0; i < count; i++) out[i] = entries[i] * (in_units ? units[i] : 1.0))
    }
}

TARGET static void VARIANT(encode)(const Stack *stack, Py_ssize_t first, Py_ssize_t count, const double *rows,
                                   Py_ssize_t stride, double fill, const double *weights, float *sums) {
    float *errors = sums + stack->basis_rows * stride;
    _Alignas(CACHE_LINE_BYTES) double inverses[TILE_FEATURES] = {0}, scales[TILE_FEATURES];
    float *units = (float *)stack->units->buf + first;
    for (Py_ssize_t r = 0; r < stack->basis_rows; r++)
        for (Py_ssize_t i = 0; i < count; i++)
            inverses[i] = Py_MAX(inverses[i], fabs(rows[r * stride + i]));
    for (Py_ssize_t i = 0; i < count; i++) {
        double unit = units[i] = Py_MAX(inverses[i] / fill, FLT_MIN);
        double scale = unit * unit * (weights ? weights[first + i] : 1);
        inverses[i] = 1 / unit;
        scales[i] = scale < 1e-24 ? 0 : scale; /* Subnormal products would be slow, and add nothing. */
    }
    for (Py_ssize_t r = 0; r < stack->basis_rows; r++, rows += stride, sums += stride, errors += stride) {
        Row row = row_of(stack, r, first);
        double range = row.format == 'h' ? INT16_MAX : row.format == 'i' ? INT32_MAX : 1, step = 1 / range;
        WITH_ENTRIES(row, for (Py_ssize_t i = 0; i < count; i++) {
            double exact = rows[i] * inverses[i], scaled = exact * range;
            double whole = sizeof *entries == sizeof(double) ? scaled : (int32_t)(scaled + copysign(0.5, scaled));
            entries[i] = sizeof *entries == sizeof(double) ? whole : (int32_t)whole;
            sums[i] = (whole * step + exact) * scales[i];
            errors[i] = (whole - scaled) * step;
        })
        fetch(row.entries + count * row.itemsize, count * row.itemsize);
    }
}

#undef RUN
