/* What the loops of all instruction sets share: their types, and the walk over a strided array. */

/* What a survey finds, as it travels. Each pair has the lowest value's first, and then the highest's. */
typedef struct {
    int64_t outside, places[2];
    double extremes[2];
} Summary;

#define STRETCH_BYTES 2048
#define STRETCH_FLOATS (STRETCH_BYTES / 4)

/* A survey that is under way, one stretch at a time.
 *
 * To find the first of equal values in C order, it sees a Fortran array as sheets of rows. A row is as many of the
 * first axes as fit in a stretch, and a sheet is those and one more. Within a sheet, the C order goes by the position
 * in the row, and then from row to row. A C array is one sheet, with rows of one element. */
typedef struct {
    double levels[2];
    int of_magnitudes, seeks[2];
    uint64_t floor, quiet_keys; /* The first key within the levels, and how many there are. */
    const Py_buffer *fortran; /* The array, if it is walked in Fortran order. */
    Py_ssize_t size, row, sheet, seen;
    Py_ssize_t position; /* Where the next stretch lies in the walk. A band's stretches come out of order. */
    int64_t keys[2], bars[2]; /* The extremes so far, and what a key must reach to tie with them. */
    Summary summary;
    int32_t ranks[2 * STRETCH_FLOATS]; /* Each position's C order in its row, times STRETCH_FLOATS, row after row. */
} Survey;

/* Whole cache lines that are to be written past the cache. As many are fetched meanwhile, from `ahead` on. */
typedef struct {
    char *to;
    const char *from, *ahead;
    Py_ssize_t size_bytes;
} Streaming;

typedef void Narrow(char *to, const char *stretch, Py_ssize_t size);

/* A packed part has a 16-bit code for each value, padding up to a multiple of 8 bytes, and then a double for each
 * group of values: the magnitude that LARGEST_CODE stands for. */
#define GROUP_VALUES 256
enum { LARGEST_CODE = INT16_MAX - 1, INFINITY_CODE = INT16_MAX, NAN_CODE = INT16_MIN };

typedef double Pack(int16_t *codes, const char *group, Py_ssize_t size);
typedef void Unpack(char *group, const int16_t *codes, Py_ssize_t size, double scale);

/* A packing that is under way. It collects the groups that do not lie within one stretch. */
typedef struct {
    char *next_scale;
    Py_ssize_t left_bytes, collected_bytes;
    char group[GROUP_VALUES * sizeof(double)];
} Packing;

static Py_ssize_t codes_bytes(Py_ssize_t values) {
    return (values * sizeof(int16_t) + sizeof(double) - 1) / sizeof(double) * sizeof(double);
}

static Py_ssize_t packed_bytes(Py_ssize_t values) {
    return codes_bytes(values) + (values + GROUP_VALUES - 1) / GROUP_VALUES * sizeof(double);
}

/* Turns a position in the survey's walk into a flat index in C order. */
static int64_t place_in_c_order(const Survey *survey, Py_ssize_t position) {
    if (!survey->fortran) return position;
    int64_t place = 0;
    for (int axis = 0; axis < survey->fortran->ndim; axis++) {
        Py_ssize_t length = survey->fortran->shape[axis];
        place = place * length + position % length, position /= length;
    }
    return place;
}

static void begin_survey(Survey *survey, const Py_buffer *source, int is_fortran) {
    Py_ssize_t size = source->len / source->itemsize, row = 1, sheet = is_fortran ? 1 : size;
    for (int axis = 0; is_fortran && axis < source->ndim && sheet <= STRETCH_FLOATS; axis++)
        row = sheet, sheet *= source->shape[axis];
    survey->fortran = is_fortran ? source : NULL, survey->size = size, survey->row = row, survey->sheet = sheet;
    survey->seen = survey->position = survey->summary.outside = 0;
    for (Py_ssize_t i = 0; i < row; i++)
        survey->ranks[i] = place_in_c_order(survey, i) / (size / row) * STRETCH_FLOATS;
    for (Py_ssize_t i = row; i < Py_MIN(size, row + STRETCH_FLOATS); i++)
        survey->ranks[i] = survey->ranks[i - row];
}

/* Turns a float's bits into an integer of the same order, and back. NaN lies beyond infinity. */
#define KEY_OF(bits) FLIPPED(bits, KEY_MAX)
/* Flips these bits of a negative float. Flipping its sign alone gives the key of its magnitude. */
#define FLIPPED(bits, flip) ((bits) ^ (((bits) >> (8 * sizeof(KEY) - 1)) & (flip)))

/* An array of any strides, read as a matrix. Its leading axes are rows, and the others features. */
typedef struct {
    const Py_buffer *view;
    int axes;
    Py_ssize_t rows, features;
} Samples;

/* The processor's own prefetcher stops at each page's end. */
#define PREFETCH_BYTES 4096

INLINE void prefetch_ahead(const void *current, int bytes) {
    for (int ahead = 0; ahead < bytes; ahead += CACHE_LINE_BYTES)
        __builtin_prefetch((const char *)current + PREFETCH_BYTES + ahead, 0, 3);
}

/* Products are summed in their own type over one tile only. At 64 float32 features a tile fits the L1 cache. */
#define TILE_ROWS 128
#define PROBE_ROWS 32
/* Lanes that are a distance apart meet in the product of two rotations: this one, and that by the distance more.
 * These choices need only the rotations by 1, 2, 5 and 8. */
static const int FIRST_ROTATION[] = {0, 0, 0, 2, 1, 0, 2, 1, 0};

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

INLINE double value_at(const char *place, Py_ssize_t bytes) {
    return bytes == sizeof(float) ? *(const float *)place : *(const double *)place;
}

/* Adds a row to `sums`, and returns its largest magnitude. */
INLINE double probe_row(const Samples *samples, Py_ssize_t row, const Py_ssize_t *offsets, double *sums) {
    const char *start = row_at(samples, row);
    double largest = 0;
    for (Py_ssize_t f = 0; f < samples->features; f++) {
        double value = value_at(start + offsets[f], samples->view->itemsize);
        sums[f] += value;
        largest = fabs(value) > largest ? fabs(value) : largest;
    }
    return largest;
}

/* Returns a power of two that brings the values near 2^16. `means` is zero, and becomes each feature's scaled,
 * approximate mean. The probed rows follow the golden ratio, which no period of the grid falls in step with. */
INLINE float choose_frame(const Samples *samples, const Py_ssize_t *offsets, double *means) {
    Py_ssize_t probes = Py_MIN(PROBE_ROWS, samples->rows);
    double largest = 0;
    for (Py_ssize_t i = 0; i < probes; i++) {
        double place = (uint32_t)(i * 2654435769u) * 0x1p-32;
        Py_ssize_t row = probes == samples->rows ? i : (Py_ssize_t)(place * samples->rows);
        largest = fmax(largest, probe_row(samples, row, offsets, means));
    }
    int sparse = largest == 0;
    for (Py_ssize_t row = 0; largest == 0 && row < samples->rows; row++)
        largest = probe_row(samples, row, offsets, means);
    int exponent = 0;
    frexp(largest, &exponent);
    float scale = ldexpf(1, Py_MAX(-120, Py_MIN(120, 16 - exponent)));
    for (Py_ssize_t f = 0; f < samples->features; f++)
        means[f] = sparse ? 0 : means[f] / probes * scale;
    return scale;
}

/* Float32 products leave noise of up to 1e-8 of the largest variance in every direction. */
#define WEAKEST_VARIANCE 1e-5

/* Whether a scatter matrix's first `rank` directions all stand clear of that noise, or -1 without memory.
 * The pivots of a Cholesky factorisation that takes the largest first follow the eigenvalues. */
static int resolves(const double *scatter, Py_ssize_t features, Py_ssize_t rank) {
    double *left = malloc((rank + 1) * features * sizeof(double)), floor = 0;
    if (!left)
        return -1;
    for (Py_ssize_t f = 0; f < features; f++) {
        left[f] = scatter[f * features + f];
        floor = fmax(floor, WEAKEST_VARIANCE * left[f]);
    }
    Py_ssize_t found = 0;
    for (; found < rank; found++) {
        Py_ssize_t pivot = 0;
        for (Py_ssize_t f = 0; f < features; f++)
            pivot = left[f] > left[pivot] ? f : pivot;
        if (left[pivot] < floor)
            break;
        double *restrict row = left + (found + 1) * features, scale = 1 / sqrt(left[pivot]);
        memcpy(row, scatter + pivot * features, features * sizeof(double));
        for (const double *earlier = left + features; earlier < row; earlier += features)
            for (Py_ssize_t f = 0; f < features; f++)
                row[f] -= earlier[pivot] * earlier[f];
        for (Py_ssize_t f = 0; f < features; f++) {
            row[f] *= scale;
            left[f] -= row[f] * row[f];
        }
    }
    free(left);
    return found == rank;
}
