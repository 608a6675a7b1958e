/* One chunk of a truncated PCA's state, and a sample to project on it. `_native.pyi` describes the arrays. */

/* Two float64 rows of this length fit the L1 cache, and the fields' tiles fit the L2 cache. */
#define TILE_FEATURES 2048

typedef struct {
    const Py_buffer *sample, *units;
    const Py_buffer *rows; /* Those of the basis, and then the fields. */
    const double *shares, *weights;
    Py_ssize_t basis_rows, fields, features;
} Projection;

/* One entry of a row. The format is a constant wherever this is inlined, so the choice costs nothing. */
INLINE double entry(const void *row, char format, Py_ssize_t i) {
    return format == 'h'   ? ((const int16_t *)row)[i]
           : format == 'i' ? ((const int32_t *)row)[i]
           : format == 'f' ? ((const float *)row)[i]
                           : ((const double *)row)[i];
}

INLINE const void *tile_of(const Py_buffer *row, Py_ssize_t first) {
    return (const char *)row->buf + first * row->itemsize;
}
