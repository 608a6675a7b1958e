/* One chunk of a truncated PCA's state. `_native.pyi` describes the arrays, and `basis.py` their meaning. */

/* Three float64 rows of this length fit the L1 cache. */
#define TILE_FEATURES 1024

typedef struct {
    Py_buffer *units, *leading, *spare, *fields;
    Py_ssize_t basis_rows, field_rows, features;
} Stack;

typedef struct {
    char *entries;
    char format;
    Py_ssize_t itemsize;
} Row;

/* A row from its feature `first` on. The rows of the basis count before the fields. */
INLINE Row row_of(const Stack *stack, Py_ssize_t number, Py_ssize_t first) {
    const Py_buffer *array = stack->leading;
    if (number >= stack->basis_rows)
        array = stack->fields + number - stack->basis_rows, number = 0;
    else if (number >= array->shape[0])
        number -= array->shape[0], array = stack->spare;
    char *entries = (char *)array->buf + (number * stack->features + first) * array->itemsize;
    return (Row){entries, *array->format, array->itemsize};
}

/* Runs the statements with `entries` pointing to the row's own type. */
#define WITH_ENTRIES(row, ...)                                                                               \
    switch ((row).format) {                                                                                  \
    case 'h': { int16_t *restrict entries = (void *)(row).entries; __VA_ARGS__; } break;                     \
    case 'i': { int32_t *restrict entries = (void *)(row).entries; __VA_ARGS__; } break;                     \
    case 'f': { float *restrict entries = (void *)(row).entries; __VA_ARGS__; } break;                       \
    default: { double *restrict entries = (void *)(row).entries; __VA_ARGS__; }                              \
    }

/* The processor does not follow dozens of rows at once, so each row's next tile is asked for. */
INLINE void fetch(const void *entries, Py_ssize_t bytes) {
    for (Py_ssize_t line = 0; line < bytes; line += CACHE_LINE_BYTES)
        __builtin_prefetch((const char *)entries + line, 0, 2);
}
