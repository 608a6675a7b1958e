/* What the loops of all instruction sets share: their types, and the walk over a strided array. */

typedef struct {
    Py_ssize_t count, where[2]; /* The lowest value's, then the highest's. */
    int tied[2];
} Survey;

/* An array of any strides, read as a matrix. Its leading axes are rows, and the others features. */
typedef struct {
    const Py_buffer *view;
    int axes;
    Py_ssize_t rows, features;
} Samples;

/* The processor's own prefetcher stops at each page's end. */
#define STRETCH_BYTES 2048
#define STRETCH (STRETCH_BYTES / (Py_ssize_t)sizeof(REAL))
#define PREFETCH_BYTES 8192

INLINE void prefetch_stretch(const void *current) {
    for (int ahead = 0; ahead < STRETCH_BYTES; ahead += CACHE_LINE_BYTES)
        __builtin_prefetch((const char *)current + PREFETCH_BYTES + ahead, 0, 2);
}

/* Products are summed in float32 over one tile only. At 64 features a tile fits the L1 cache. */
#define TILE_ROWS 128
#define PROBE_ROWS 32

static Py_ssize_t extent(const Py_buffer *view, int first_axis, int end_axis) {
    Py_ssize_t size = 1;
    for (int axis = first_axis; axis < end_axis; axis++)
        size *= view->shape[axis];
    return size;
}

static Py_ssize_t offset_bytes(const Py_buffer *view, int first_axis, int end_axis, Py_ssize_t index) {
    Py_ssize_t offset = 0;
    for (int axis = end_axis - 1; axis >= first_axis; axis--) {
        offset += index % view->shape[axis] * view->strides[axis];
        index /= view->shape[axis];
    }
    return offset;
}

INLINE const char *row_at(const Samples *samples, Py_ssize_t row) {
    return (const char *)samples->view->buf + offset_bytes(samples->view, 0, samples->axes, row);
}

/* Finds the rows of the tile that starts at `first`, and returns how many there are. */
INLINE int locate_tile(const Samples *samples, Py_ssize_t first, const char **rows) {
    Py_ssize_t length = samples->view->shape[samples->axes - 1];
    Py_ssize_t stride = samples->view->strides[samples->axes - 1];
    int count = (int)Py_MIN(TILE_ROWS, samples->rows - first);
    for (int done = 0; done < count;) {
        const char *start = row_at(samples, first + done);
        int run = (int)Py_MIN(count - done, length - (first + done) % length);
        for (int i = 0; i < run; i++)
            rows[done++] = start + i * stride;
    }
    return count;
}

/* Adds a row to `sums`, and returns its largest magnitude. */
INLINE float probe_row(const char *row, const Py_ssize_t *offsets, Py_ssize_t features, double *sums) {
    float largest = 0;
    for (Py_ssize_t f = 0; f < features; f++) {
        float value = *(const float *)(row + offsets[f]);
        sums[f] += value;
        largest = fabsf(value) > largest ? fabsf(value) : largest;
    }
    return largest;
}

/* Picks a power of two that brings the values near 2^16, and each feature's scaled, approximate mean.
 * The probed rows follow the golden ratio, which no period of the grid can fall in step with. */
INLINE float choose_frame(const Samples *samples, const Py_ssize_t *offsets, double *sums, float *shift) {
    Py_ssize_t probes = Py_MIN(PROBE_ROWS, samples->rows);
    float largest = 0;
    for (Py_ssize_t i = 0; i < probes; i++) {
        double place = (uint32_t)(i * 2654435769u) * 0x1p-32;
        Py_ssize_t row = probes == samples->rows ? i : (Py_ssize_t)(place * samples->rows);
        largest = fmaxf(largest, probe_row(row_at(samples, row), offsets, samples->features, sums));
    }
    int sparse = largest == 0;
    for (Py_ssize_t row = 0; largest == 0 && row < samples->rows; row++)
        largest = probe_row(row_at(samples, row), offsets, samples->features, sums);
    int exponent = 0;
    frexpf(largest, &exponent);
    float scale = ldexpf(1, Py_MAX(-120, Py_MIN(120, 16 - exponent)));
    for (Py_ssize_t f = 0; f < samples->features; f++) {
        shift[f] = sparse ? 0 : (float)(sums[f] / probes * scale);
        sums[f] = 0;
    }
    return scale;
}
