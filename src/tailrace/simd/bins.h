/* Finds the bins of a batch of samples along one axis of a histogram. The compiler vectorises these loops. */

/* Finds the last bin whose lower edge is not above each value. The searches advance together, so that none waits
   for its own loads. */
TARGET static void VARIANT(search_bins)(const Bins *axis, const double *values, int count, int *restrict bins) {
    const double *edges = axis->edges;
    memset(bins, 0, count * sizeof(int));
    for (int left = axis->bins, half; (half = left / 2); left -= half)
        for (int n = 0; n < count; n++)
            bins[n] += half & -(edges[bins[n] + half] <= values[n]);
}

/* Finds the bins of evenly spaced edges by arithmetic. Near an edge, the edge itself decides, as it does in NumPy. */
TARGET static void VARIANT(compute_bins)(const Bins *axis, const double *values, int count, int *restrict bins) {
    double low = *axis->edges, scale = axis->scale, last = axis->bins - 1, margin = axis->margin;
    int any_near = 0;
    for (int n = 0; n < count; n++) {
        double place = (values[n] - low) * scale, capped = place < last ? place : last;
        bins[n] = capped > -last ? capped : -last;
        any_near |= fabs(fabs(place - bins[n] - 0.5) - 0.5) <= margin;
    }
    for (int n = 0; any_near && n < count; n++) {
        int bin = Py_MAX(bins[n], 0);
        bins[n] += ((values[n] >= axis->edges[bin + 1]) & (bin < axis->bins - 1)) - (values[n] < axis->edges[bin]);
    }
}

/* Takes one more axis into each sample's place among the totals. A sample outside the edges gets the place -1. */
TARGET static void VARIANT(place_on_axis)(const Bins *axis, const double *values, int count, int *restrict places) {
    double low = *axis->edges, high = axis->edges[axis->bins];
    int bins[HISTOGRAM_BATCH], length = axis->bins;
    (axis->margin < EVEN_MARGIN ? VARIANT(compute_bins) : VARIANT(search_bins))(axis, values, count, bins);
    for (int n = 0; n < count; n++)
        places[n] = (places[n] * length + bins[n]) | (((values[n] >= low) & (values[n] <= high) & (places[n] >= 0)) - 1);
}

/* Labels are their own places. Returns whether they are all below `groups`. */
TARGET static int VARIANT(place_labels)(const int64_t *labels, int count, int64_t groups, int *restrict places) {
    int64_t highest = -1;
    for (int n = 0; n < count; n++)
        places[n] = (uint64_t)labels[n] < (uint64_t)groups ? labels[n] : -1, highest = Py_MAX(highest, labels[n]);
    return highest < groups;
}
