/* What the loops of all instruction sets share: the types of surveys and of packing. */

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

/* The processor's own prefetcher stops at each page's end. */
#define PREFETCH_BYTES 4096

INLINE void prefetch_ahead(const void *current, int bytes) {
    for (int ahead = 0; ahead < bytes; ahead += CACHE_LINE_BYTES)
        __builtin_prefetch((const char *)current + PREFETCH_BYTES + ahead, 0, 3);
}
