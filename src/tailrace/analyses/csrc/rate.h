/* (now - before) / interval, rounded as NumPy rounds it. The division hides behind the wait for memory. */

TARGET static void TYPED(rate)(const void *now, const void *before, double interval, void *out,
                               Py_ssize_t size) {
    const REAL *later = now, *earlier = before, divisor = (REAL)interval;
    REAL *restrict rates = out;
    for (Py_ssize_t start = 0; start < size; start += STRETCH) {
        prefetch_stretch(later + start);
        prefetch_stretch(earlier + start);
        for (Py_ssize_t i = start, end = Py_MIN(size, start + STRETCH); i < end; i++)
            rates[i] = (later[i] - earlier[i]) / divisor;
    }
}
