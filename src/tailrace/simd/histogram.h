/* Adds up samples in the bins of a histogram of any number of axes, in one pass over their memory. */

#define HISTOGRAM_AXES 32
#define HISTOGRAM_BATCH 512
#define MOST_BINS (1 << 29) /* In all axes together. Places then fit an int. */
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

typedef struct {
    const Py_buffer *values, *edges; /* For each axis: float32 or float64 samples, and ascending float64 edges. */
    int axes;
    const Py_buffer *weights; /* NULL if each sample counts once. */
    double *totals;
} Histogram;

/* Returns a batch of the samples as float64. They are converted into `room` if they are float32. */
static const double *as_doubles(const Py_buffer *view, Py_ssize_t first, int count, double *room) {
    if (view->itemsize == sizeof(double))
        return (const double *)view->buf + first;
    for (int n = 0; n < count; n++)
        room[n] = ((const float *)view->buf)[first + n];
    return room;
}

static Bins bins_between(const Py_buffer *view) {
    const double *edges = view->buf;
    int bins = *view->shape - 1;
    double scale = bins / (edges[bins] - *edges), furthest = 0;
    for (int n = 0; n <= bins && furthest < EVEN_MARGIN; n++) {
        double distance = fabs((edges[n] - *edges) * scale - n);
        furthest = distance <= furthest ? furthest : distance; /* An infinite edge makes this NaN. */
    }
    return (Bins){edges, bins, scale, furthest + 8 * DBL_EPSILON * bins};
}

static void fill_histogram(PlaceOnAxis *place_on_axis, const Histogram *work) {
    Bins axes[HISTOGRAM_AXES];
    int bins = 1;
    for (int axis = 0; axis < work->axes; axis++) {
        axes[axis] = bins_between(work->edges + axis);
        bins *= axes[axis].bins;
    }
    /* The first row counts the samples outside the edges. */
    int64_t counters[1 + FEW_BINS][COUNTERS];
    int counted_bins = !work->weights && bins <= FEW_BINS ? bins : 0;
    memset(counters, 0, (1 + counted_bins) * sizeof *counters);
    double room[HISTOGRAM_BATCH];
    Py_ssize_t samples = *work->values->shape;
    for (Py_ssize_t first = 0; first < samples; first += HISTOGRAM_BATCH) {
        int count = Py_MIN(HISTOGRAM_BATCH, samples - first);
        int places[HISTOGRAM_BATCH] = {0};
        for (int axis = 0; axis < work->axes; axis++)
            place_on_axis(axes + axis, as_doubles(work->values + axis, first, count, room), count, places);
        if (counted_bins && count == HISTOGRAM_BATCH) {
            for (const int *place = places; place < places + HISTOGRAM_BATCH; place += COUNTERS)
                for (int turn = 0; turn < COUNTERS; turn++)
                    (counters + 1)[place[turn]][turn]++;
            continue;
        }
        const double *weights = work->weights ? as_doubles(work->weights, first, count, room) : NULL;
        for (int n = 0; n < count; n++)
            if (places[n] >= 0)
                work->totals[places[n]] += weights ? weights[n] : 1;
    }
    for (int bin = 0; bin < counted_bins; bin++)
        for (int turn = 0; turn < COUNTERS; turn++)
            work->totals[bin] += counters[1 + bin][turn];
}
