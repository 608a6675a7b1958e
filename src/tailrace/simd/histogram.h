/* Adds up samples in the bins of a histogram of any number of axes, in one pass over their memory. */

#define HISTOGRAM_AXES 32
#define HISTOGRAM_BATCH 512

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

/* Returns the last bin whose lower edge is not above the value. It has no branch that could be mispredicted. */
INLINE Py_ssize_t search_bins(const double *edges, Py_ssize_t bins, double value) {
    Py_ssize_t bin = 0;
    for (Py_ssize_t half; (half = bins / 2); bins -= half)
        bin = edges[bin + half] <= value ? bin + half : bin;
    return bin;
}

/* Takes one more axis into each sample's place among the totals. A sample outside the edges gets a negative place.

   The bin is guessed as if the edges were evenly spaced. The edges themselves then decide, as they do in NumPy. */
static void place_on_axis(const double *values, int count, const double *edges, Py_ssize_t bins, Py_ssize_t *places) {
    double low = edges[0], high = edges[bins], scale = bins / (high - low), last = bins - 1;
    for (int n = 0; n < count; n++) {
        double value = values[n], guess = (value - low) * scale;
        if (!(value >= low && value <= high)) {
            places[n] = -1;
            continue;
        }
        Py_ssize_t bin = guess < last ? guess : last;
        if (value < edges[bin] || value >= edges[bin + 1])
            bin = search_bins(edges, bins, value);
        places[n] = places[n] * bins + bin;
    }
}

static void fill_histogram(const Histogram *work) {
    double room[HISTOGRAM_BATCH];
    Py_ssize_t samples = *work->values->shape;
    for (Py_ssize_t first = 0; first < samples; first += HISTOGRAM_BATCH) {
        int count = Py_MIN(HISTOGRAM_BATCH, samples - first);
        Py_ssize_t places[HISTOGRAM_BATCH] = {0};
        for (int axis = 0; axis < work->axes; axis++)
            place_on_axis(as_doubles(work->values + axis, first, count, room), count, work->edges[axis].buf,
                          *work->edges[axis].shape - 1, places);
        const double *weights = work->weights ? as_doubles(work->weights, first, count, room) : NULL;
        for (int n = 0; n < count; n++)
            if (places[n] >= 0)
                work->totals[places[n]] += weights ? weights[n] : 1;
    }
}
