/* The pass that a truncated PCA makes on every step: the overlaps of its stored rows with a new sample.
 *
 * The rows are stored in few bits, but the sums need float64. BLAS would need a float64 copy of each row. */

/* The sum of (row - origin) * other. `origin` may be NULL. Many partial sums let it be vectorised. */
TARGET INLINE double VARIANT(dot)(const void *row, char format, const double *origin, const double *other,
                                  Py_ssize_t count) {
    double sums[2 * LANES] = {0}, sum = 0;
    Py_ssize_t i = 0;
    for (; i + 2 * LANES <= count; i += 2 * LANES)
#pragma GCC unroll 1
        for (int lane = 0; lane < 2 * LANES; lane++)
            sums[lane] += (entry(row, format, i + lane) - (origin ? origin[i + lane] : 0)) * other[i + lane];
    for (; i < count; i++)
        sum += (entry(row, format, i) - (origin ? origin[i] : 0)) * other[i];
    for (int lane = 0; lane < 2 * LANES; lane++)
        sum += sums[lane];
    return sum;
}

TARGET static void VARIANT(project)(const Projection *work, double *out) {
    const Py_buffer *fields = work->rows + work->basis_rows;
    double *field_overlaps = out + work->basis_rows;
    memset(out, 0, (work->basis_rows + work->fields + 1) * sizeof(double));
    for (Py_ssize_t first = 0; first < work->features; first += TILE_FEATURES) {
        Py_ssize_t count = Py_MIN(TILE_FEATURES, work->features - first);
        _Alignas(CACHE_LINE_BYTES) double sample[TILE_FEATURES], offset[TILE_FEATURES];
        const void *row = tile_of(work->sample, first);
        char format = *work->sample->format;
        for (Py_ssize_t i = 0; i < count; i++)
            sample[i] = format == 'f' ? entry(row, 'f', i) : entry(row, 'd', i), offset[i] = 0;
        for (Py_ssize_t r = 0; r < work->fields; r++) {
            double share = work->shares[r];
            row = tile_of(fields + r, first), format = *fields[r].format;
            for (Py_ssize_t i = 0; i < count; i++)
                offset[i] += share * (sample[i] - (format == 'f' ? entry(row, 'f', i) : entry(row, 'd', i)));
        }
        if (work->weights) {
            _Alignas(CACHE_LINE_BYTES) double plain[TILE_FEATURES];
            for (Py_ssize_t i = 0; i < count; i++)
                plain[i] = offset[i], offset[i] *= work->weights[first + i];
            field_overlaps[work->fields] += VARIANT(dot)(plain, 'd', NULL, offset, count);
        } else {
            field_overlaps[work->fields] += VARIANT(dot)(offset, 'd', NULL, offset, count);
        }
        for (Py_ssize_t r = 0; r < work->fields; r++) {
            row = tile_of(fields + r, first);
            field_overlaps[r] += *fields[r].format == 'f' ? VARIANT(dot)(row, 'f', sample, offset, count)
                                                          : VARIANT(dot)(row, 'd', sample, offset, count);
        }
        const float *units = tile_of(work->units, first);
        for (Py_ssize_t i = 0; i < count; i++)
            offset[i] *= units[i];
        for (Py_ssize_t r = 0; r < work->basis_rows; r++) {
            row = tile_of(work->rows + r, first), format = *work->rows[r].format;
            out[r] += format == 'h'   ? VARIANT(dot)(row, 'h', NULL, offset, count)
                      : format == 'i' ? VARIANT(dot)(row, 'i', NULL, offset, count)
                                      : VARIANT(dot)(row, 'd', NULL, offset, count);
        }
    }
}
