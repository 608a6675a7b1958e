/* The kernel for the mean and the scatter matrix of float32 or float64 samples. `moments.h` has its loops.
 *
 * Products are taken about a shift, which follows the mean of the rows so far. So no row is read before its turn. */

/* Products are summed in their own type over one tile only. At 64 float32 features a tile fits the L1 cache. */
#define TILE_ROWS 128
#define PROBE_ROWS 8
/* The shift moves whenever the number of tiles has doubled, and after every so many. */
#define TILES_A_SHIFT 32
#define MOST_LANES 16
/* Lanes that are a distance apart meet in the product of two rotations: this one, and that by the distance more.
 * These choices need only the rotations by 1, 2, 5 and 8. */
static const int FIRST_ROTATION[] = {0, 0, 0, 2, 1, 0, 2, 1, 0};

/* An array of any strides, read as a matrix with a row for each sample. */
typedef struct {
    Kernel kernel;
    int64_t item_bytes, rows, features, axes;
    int64_t rank; /* Products are taken in float32 only if that resolves so many directions, and never if it is -1. */
    /* The length and the stride of each axis of samples, from the fastest on, and then each feature's offset in a row.
     * Zeros fill those up to a whole vector. */
    int64_t table[];
} Samples;

/* Where two streams of memory are being fetched, and by how many bytes each moves on for each row of a product. The
 * multiplications hide that. A burst would stall the loop. */
typedef struct {
    const char *own, *other;
    int64_t own_pace, other_pace;
} Streams;

typedef struct Scattering Scattering;
typedef void AddRows(const Samples *, Scattering *, int64_t end, Fetch fetch);

/* The sums are those of the scaled and shifted values. Each array has room for `pitch` features. */
struct Scattering {
    const char *first;
    AnyDouble *table;
    AddRows *add_rows;
    int64_t done, pitch;
    int is_single, panel_width;
    double scale; /* A power of two, or 0 for as long as all values are 0. */
    double *shift, *sums, *moves, *gram;
    double *squares; /* For each panel of features, the products of its lanes by their distance. */
    char *tile;
};

INLINE int64_t pitch_of(const Samples *samples) { return (samples->features + MOST_LANES - 1) & -MOST_LANES; }

static int64_t scatter_state_bytes(const Kernel *kernel) {
    int64_t pitch = pitch_of((const Samples *)kernel);
    return 2 * CACHE_LINE_BYTES + sizeof(Scattering) + pitch * (3 + pitch + MOST_LANES / 2 + 1 + TILE_ROWS + 1) * sizeof(double);
}

INLINE const int64_t *offsets_of(const Samples *samples) { return samples->table + 2 * samples->axes; }

INLINE const char *row_at(const Samples *samples, const char *first, int64_t row) {
    for (const int64_t *axis = samples->table; axis < offsets_of(samples); row /= *axis, axis += 2)
        first += row % axis[0] * axis[1];
    return first;
}

/* Finds the rows of the next tile, and returns how many there are. */
INLINE int locate_tile(const Samples *samples, const Scattering *state, const char **rows) {
    int64_t length = samples->table[0], stride = samples->table[1];
    int count = (int)Py_MIN(TILE_ROWS, samples->rows - state->done);
    for (int done = 0; done < count;) {
        const char *start = row_at(samples, state->first, state->done + done);
        int run = (int)Py_MIN(count - done, length - (state->done + done) % length);
        for (int i = 0; i < run; i++)
            rows[done + i] = start + i * stride;
        done += run;
    }
    return count;
}

INLINE double value_at(const char *place, int64_t bytes) {
    return bytes == sizeof(float) ? *(const float *)place : *(const double *)place;
}

INLINE double rounded(const Scattering *state, double value) { return state->is_single ? (float)value : value; }

/* Takes the scale from the first values that are not 0. The first tile also gives the first shift, which is the median of
 * three means, so that a lone spike does not move it. */
static void choose_frame(const Samples *samples, Scattering *state, const char **rows, int count) {
    const char *probes[3][PROBE_ROWS];
    for (int n = 0; n < 3 * PROBE_ROWS; n++)
        probes[n % 3][n / 3] = rows[n * count / (3 * PROBE_ROWS)];
    double largest = 0;
    for (int64_t f = 0; !state->done && f < samples->features; f++) {
        double sums[3] = {0};
        for (int n = 0; n < PROBE_ROWS; n++)
            for (int group = 0; group < 3; group++) {
                double value = value_at(probes[group][n] + offsets_of(samples)[f], samples->item_bytes);
                sums[group] += value, largest = Py_MAX(fabs(value), largest);
            }
        state->shift[f] = Py_MAX(Py_MIN(sums[0], sums[1]), Py_MIN(Py_MAX(sums[0], sums[1]), sums[2])) / PROBE_ROWS;
    }
    for (int n = 0; !largest && n < count; n++)
        for (int64_t f = 0; f < samples->features; f++)
            largest = Py_MAX(fabs(value_at(rows[n] + offsets_of(samples)[f], samples->item_bytes)), largest);
    int exponent = 0;
    frexp(largest, &exponent);
    state->scale = largest ? ldexp(1, Py_MAX(-120, Py_MIN(120, 8 - exponent))) : 0;
    for (int64_t f = 0; f < samples->features; f++)
        state->shift[f] = rounded(state, state->shift[f] * state->scale);
}

/* Moves the shift near the mean so far, and makes the sums those about it. It goes to a multiple of a power of two that
 * is small beside the spread, so values with few digits, such as counts, keep exact products. */
INLINE void move_shift(const Samples *samples, Scattering *state) {
    double *restrict moves = state->moves, *restrict sums = state->sums;
    for (int64_t f = 0; f < samples->features; f++) {
        int64_t lane = f & (state->panel_width - 1);
        union { double value; uint64_t bits; } grid = {state->squares[(f - lane) * (state->panel_width / 2 + 1) + lane]};
        grid.value = sqrt(grid.value / state->done) / 16, grid.bits &= ~0ull << (DBL_MANT_DIG - 1);
        double mean = state->shift[f] + sums[f] / state->done;
        double shift = rounded(state, grid.value ? nearbyint(mean / grid.value) * grid.value : mean);
        moves[f] = shift - state->shift[f], state->shift[f] = shift;
    }
    for (int64_t i = 0; i < samples->features; i++) {
        double *restrict row = state->gram + i * state->pitch, left = fma(-state->done, moves[i], sums[i]);
        for (int64_t j = 0; j < ((i + MOST_LANES) & -MOST_LANES); j++)
            row[j] = fma(-left, moves[j], fma(-moves[i], sums[j], row[j]));
    }
    for (int64_t f = 0; f < samples->features; f++)
        sums[f] = fma(-state->done, moves[f], sums[f]);
}

/* Puts the mean and the scatter matrix into the table. Returns whether they can be trusted. */
static int conclude(const Samples *samples, Scattering *state) {
    int64_t features = samples->features, pitch = state->pitch, width = state->panel_width, distances = width / 2 + 1;
    double unit = state->scale ? 1 / state->scale : 1, trace = 0, shifted_trace = 0;
    for (int64_t first = 0; first < features; first += width)
        for (int distance = 0; distance < distances; distance++)
            for (int lane = 0; lane < (2 * distance == width ? distance : width); lane++) {
                int64_t i = (lane + FIRST_ROTATION[distance]) & (width - 1), j = (i + distance) & (width - 1);
                double sum = state->squares[first * distances + distance * width + lane];
                state->gram[(first + Py_MAX(i, j)) * pitch + first + Py_MIN(i, j)] += sum;
                shifted_trace += !distance && first + i < features ? sum : 0;
            }
    AnyDouble *scatter = state->table + features;
    for (int64_t i = 0; i < features; i++) {
        double excess = state->sums[i] / samples->rows, *row = state->gram + i * pitch;
        state->table[i] = (state->shift[i] + excess) * unit;
        for (int64_t j = 0; j <= i; j++)
            scatter[i * features + j] = scatter[j * features + i] = (row[j] - excess * state->sums[j]) * unit * unit;
        trace += row[i] - excess * state->sums[i];
    }
    /* Beside a large constant feature, the others' float32 products can underflow. */
    if (state->is_single && trace < 1e-20 * samples->rows)
        return 0;
    /* An outlier can leave the shift far from the mean, and the correction then cancels digits. */
    return isfinite(trace * unit * unit) && shifted_trace <= 2 * trace;
}

/* Float32 products leave noise of up to 1e-8 of the largest variance in every direction. */
#define WEAKEST_VARIANCE 1e-5

/* Whether a scatter matrix's first `rank` directions stand clear of that noise. `left` has room for `rank` + 1 rows.
 * The pivots of a Cholesky factorisation that takes the largest first follow the eigenvalues. */
static int resolves(const AnyDouble *scatter, Py_ssize_t features, Py_ssize_t rank, double *left) {
    double floor = 0;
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
    return found == rank;
}

/* The loops for this processor: in float32 for few features and for many, and in float64. With few features, most lanes
 * of the widest vectors would be empty. */
#define FEW_FEATURES 8
static AddRows *add_few_singles, *add_singles, *add_doubles;

static void start_scattering(const Samples *samples, Scattering *state, int is_single) {
    int64_t pitch = state->pitch = pitch_of(samples);
    state->done = 0, state->scale = 0, state->is_single = is_single;
    state->add_rows = !is_single ? add_doubles : samples->features <= FEW_FEATURES ? add_few_singles : add_singles;
    state->shift = aligned(state + 1), state->sums = state->shift + pitch, state->moves = state->sums + pitch;
    state->gram = state->moves + pitch, state->squares = state->gram + pitch * pitch;
    state->tile = (char *)(state->squares + pitch * (MOST_LANES / 2 + 1));
    memset(state->shift, 0, state->tile - (char *)state->shift + pitch * (TILE_ROWS + 1) * (is_single ? 4 : 8));
}

static void begin_scatter(const Kernel *kernel, void *memory, char *const *arrays) {
    const Samples *samples = (const Samples *)kernel;
    Scattering *state = aligned(memory);
    state->first = arrays[0], state->table = (AnyDouble *)arrays[1];
    start_scattering(samples, state, samples->item_bytes == sizeof(float) && samples->rank >= 0);
}

static void add_to_scatter(const Kernel *kernel, void *memory, int64_t end, const Fetch *fetch) {
    const Samples *samples = (const Samples *)kernel;
    Scattering *state = aligned(memory);
    Modes modes = default_modes();
#ifdef __x86_64__
    /* A subnormal product, as in the tail of a Maxwellian, costs a hundred cycles and adds nothing. */
    _mm_setcsr(_MM_MASK_MASK | _MM_FLUSH_ZERO_ON);
#endif
    int64_t rows = end >= kernel->size ? samples->rows : end / samples->features / TILE_ROWS * TILE_ROWS;
    if (rows > state->done)
        state->add_rows(samples, state, rows, fetch ? *fetch : (Fetch){NULL, 0});
    restore_modes(modes);
}

static int finish_scatter(const Kernel *kernel, void *memory) {
    const Samples *samples = (const Samples *)kernel;
    Scattering *state = aligned(memory);
    add_to_scatter(kernel, memory, kernel->size, NULL);
    Modes modes = default_modes();
    int is_trusted = conclude(samples, state);
    if (is_trusted && state->is_single) /* The Gram matrix has served, and so have the moves before it. */
        is_trusted = resolves(state->table + samples->features, samples->features, Py_MIN(samples->rank, samples->features), state->moves);
    restore_modes(modes);
    if (is_trusted || !state->is_single)
        return is_trusted ? 0 : KERNEL_GAVE_UP;
    start_scattering(samples, state, 0);
    return finish_scatter(kernel, memory);
}
