/* The kernel that adds up samples in the bins of a histogram of any number of axes. A walk computes the samples. */

#define HISTOGRAM_AXES 66
#define HISTOGRAM_BATCH 512
#define EVEN_MARGIN 0.25
/* An addition to a bin waits for the one before it. So up to FEW_BINS bins have several counters each, which
 * neighbouring samples use in turn. */
#define FEW_BINS 1024
#define COUNTERS 8

typedef struct {
    const double *edges;
    int bins;
    double scale;  /* The bins in one unit of the values. */
    double margin; /* No edge is further than this share of a bin from where even spacing would put it. */
} Bins;

typedef void PlaceOnAxis(const Bins *, const double *, int, int *);
typedef int PlaceLabels(const int64_t *, int, int64_t, int *);

/* The loops for this processor. */
static PlaceOnAxis *place_on_axis;
static PlaceLabels *place_labels;

typedef struct {
    Kernel kernel;
    const Walk *walk; /* Its outputs are the variables, and then perhaps the weights. */
    int64_t all_bins, axes, bins[]; /* Without axes, the one variable holds the numbers of the bins as int64. */
} Histogram;

typedef union {
    int64_t count;
    double weight;
} Counter;

typedef struct {
    int64_t done;
    AnyDouble *totals;
    Bins axes[HISTOGRAM_AXES];
    /* A batch of each output of the walk, the counters, and the walk's state. The first counters take the samples that
     * lie outside the edges. */
    _Alignas(CACHE_LINE_BYTES) double batches[][HISTOGRAM_BATCH];
} Counting;

INLINE int has_weights(const Histogram *histogram) { return histogram->walk->outputs > Py_MAX(1, histogram->axes); }

INLINE int64_t counter_rows(const Histogram *histogram) {
    return histogram->all_bins <= FEW_BINS ? 1 + histogram->all_bins : 0;
}

INLINE Counter (*counters_of(const Histogram *histogram, Counting *counting))[COUNTERS] {
    return (void *)(counting->batches + histogram->walk->outputs);
}

static int64_t histogram_state_bytes(const Kernel *kernel) {
    const Histogram *histogram = (const Histogram *)kernel;
    return CACHE_LINE_BYTES + sizeof(Counting) + histogram->walk->outputs * HISTOGRAM_BATCH * sizeof(double) +
           counter_rows(histogram) * COUNTERS * sizeof(Counter) + histogram->walk->kernel.state_bytes;
}

static Bins bins_between(const double *edges, int bins) {
    double scale = bins / (edges[bins] - *edges), furthest = 0;
    for (int n = 0; n <= bins && furthest < EVEN_MARGIN; n++) {
        double distance = fabs((edges[n] - *edges) * scale - n);
        furthest = distance <= furthest ? furthest : distance; /* An infinite edge makes this NaN. */
    }
    return (Bins){edges, bins, scale, furthest + 8 * DBL_EPSILON * bins};
}

static void begin_histogram(const Kernel *kernel, void *state, char *const *arrays) {
    const Histogram *histogram = (const Histogram *)kernel;
    const Walk *walk = histogram->walk;
    Counting *counting = aligned(state);
    int64_t operands = walk->kernel.arrays - walk->outputs;
    counting->done = 0, counting->totals = (AnyDouble *)arrays[kernel->arrays - 1];
    Modes modes = default_modes();
    for (int axis = 0; axis < histogram->axes; axis++)
        counting->axes[axis] = bins_between((const double *)arrays[operands + axis], histogram->bins[axis]);
    restore_modes(modes);
    memset(counting->totals, 0, histogram->all_bins * sizeof(double));
    memset(counters_of(histogram, counting), 0, counter_rows(histogram) * COUNTERS * sizeof(Counter));
    char *own[WALK_ARRAYS] = {NULL};
    memcpy(own, arrays, operands * sizeof *own);
    begin_walk(&walk->kernel, counters_of(histogram, counting) + counter_rows(histogram), own);
}

/* Counts the next batch. Batches start at fixed places of the walk, so each sample has a fixed counter. */
static void count_batch(const Histogram *histogram, Counting *counting, Walking *walking, int count) {
    const Walk *walk = histogram->walk;
    for (int64_t n = 0; n < walk->outputs; n++)
        walking->arrays[walk->kernel.arrays - walk->outputs + n] =
            (char *)((uintptr_t)counting->batches[n] - counting->done * sizeof(double));
    Modes modes = default_modes();
    for (counting->done += count; walking->done < counting->done;)
        walk_box(walk, walking, counting->done - walking->done);
    walking->flags |= restore_modes(modes);
    int places[HISTOGRAM_BATCH] = {0};
    for (int axis = 0; axis < histogram->axes; axis++)
        place_on_axis(counting->axes + axis, counting->batches[axis], count, places);
    if (!histogram->axes && !place_labels((const int64_t *)counting->batches[0], count, histogram->all_bins, places))
        walking->flags |= KERNEL_GAVE_UP;
    for (int n = count; n % COUNTERS; n++)
        places[n] = -1;
    const double *weights = has_weights(histogram) ? counting->batches[walk->outputs - 1] : NULL;
    Counter(*counters)[COUNTERS] = counters_of(histogram, counting) + 1;
    if (!counter_rows(histogram)) {
        for (int n = 0; n < count; n++)
            if (places[n] >= 0)
                counting->totals[places[n]] += weights ? weights[n] : 1;
    } else if (weights)
        for (int n = 0; n < count; n += COUNTERS)
            for (int turn = 0; turn < COUNTERS; turn++)
                counters[places[n + turn]][turn].weight += weights[n + turn];
    else
        for (int n = 0; n < count; n += COUNTERS)
            for (int turn = 0; turn < COUNTERS; turn++)
                counters[places[n + turn]][turn].count++;
}

static void add_to_histogram(const Kernel *kernel, void *state, int64_t end, const Fetch *fetch) {
    const Histogram *histogram = (const Histogram *)kernel;
    Counting *counting = aligned(state);
    Walking *walking = aligned(counters_of(histogram, counting) + counter_rows(histogram));
    Modes modes = default_modes();
    for (int count; (count = Py_MIN(HISTOGRAM_BATCH, kernel->size - counting->done)) && counting->done + count <= end;)
        count_batch(histogram, counting, walking, count);
    restore_modes(modes);
}

static int finish_histogram(const Kernel *kernel, void *state) {
    const Histogram *histogram = (const Histogram *)kernel;
    Counting *counting = aligned(state);
    add_to_histogram(kernel, state, kernel->size, NULL);
    Counter(*counters)[COUNTERS] = counters_of(histogram, counting);
    Modes modes = default_modes();
    for (int64_t row = 1; row < counter_rows(histogram); row++)
        for (int turn = 0; turn < COUNTERS; turn++)
            counting->totals[row - 1] += has_weights(histogram) ? counters[row][turn].weight : counters[row][turn].count;
    restore_modes(modes);
    return ((Walking *)aligned(counters + counter_rows(histogram)))->flags;
}
