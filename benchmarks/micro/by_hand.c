/* The floors of `fusing.py`: each analysis as one loop over whole float32 fields x[a][b][c] and y[a][b][c].
 * They pay no heed to blocks, NaN or NumPy's rounding. `w` holds the weights that an analysis needs. */

#include <math.h>

#define ANALYSIS(name) void name(const float *x, const float *y, const double *w, double *out, long a, long b, long c)

ANALYSIS(mean) {
    for (long i = 0; i < a; i++, x += b * c) {
        double sum = 0;
#pragma omp simd reduction(+ : sum)
        for (long j = 0; j < b * c; j++)
            sum += x[j];
        out[i] = sum / (b * c);
    }
}

ANALYSIS(count) {
    int above = 0;
    for (long n = 0; n < a * b * c; n++)
        above += x[n] > 3;
    *out = above;
}

ANALYSIS(flux) {
    for (long i = 0, plane = b * c; i < a; i++, x += plane, y += plane) {
        double xs = 0, ys = 0, products = 0, origin = *y;
#pragma omp simd reduction(+ : xs, ys, products)
        for (long j = 0; j < plane; j++)
            xs += x[j], ys += y[j] - origin, products += (y[j] - origin) * x[j];
        out[i] = (products - xs * ys / plane) / plane;
    }
}

ANALYSIS(skewness) {
    for (long i = 0, plane = b * c; i < a; i++, x += plane) {
        double sum = 0, squares = 0, cubes = 0, origin = *x;
#pragma omp simd reduction(+ : sum, squares, cubes)
        for (long j = 0; j < plane; j++) {
            double value = x[j], offset = value - origin;
            sum += offset, squares += offset * offset, cubes += value * value * value;
        }
        out[i] = cubes / plane / pow(squares / plane - sum * sum / plane / plane, 1.5);
    }
}

/* `w` has the trapezoid rule's weights, and then their products with the velocities. */
ANALYSIS(moment) {
    for (long row = 0; row < a * b; row++, y += c) {
        double density = 0, flow = 0;
#pragma omp simd reduction(+ : density, flow) simdlen(8)
        for (long k = 0; k < c; k++)
            density += y[k] * w[k], flow += y[k] * w[c + k];
        out[row] = flow / density;
    }
}

/* `w` is the matrix that takes the slopes along the first axis. Each of its rows has three neighbouring entries. */
ANALYSIS(gradient) {
    for (long i = 0, plane = b * c; i < a; i++) {
        long first = i == 0 ? 0 : i == a - 1 ? a - 3 : i - 1;
        const float *low = y + first * plane;
        const double *own = w + i * a + first;
        double sum = 0;
#pragma omp simd reduction(+ : sum)
        for (long j = 0; j < plane; j++)
            sum += own[0] * low[j] + own[1] * low[plane + j] + own[2] * low[2 * plane + j];
        out[i] = -sum / plane;
    }
}

ANALYSIS(stencil) {
    float most = 0;
    for (long i = 0; i < a; i++)
        for (long j = 0; j < b; j++) {
            const float *row = x + (i * b + j) * c;
            const float *up = row + (i ? -1 : a - 1) * b * c, *down = row + (i < a - 1 ? 1 : 1 - a) * b * c;
            const float *west = row + (j ? -1 : b - 1) * c, *east = row + (j < b - 1 ? 1 : 1 - b) * c;
#define SIZE(k, left, right) fabsf(up[k] + west[k] + row[left] + down[k] + east[k] + row[right] - 6 * row[k])
            most = fmaxf(most, fmaxf(SIZE(0, c - 1, 1), SIZE(c - 1, c - 2, 0)));
            for (long k = 1; k < c - 1; k++)
                most = fmaxf(most, SIZE(k, k - 1, k + 1));
        }
    *out = most;
}

/* It has 40 bins from -4 to 4. One more bin takes the values outside. */
ANALYSIS(np_histogram) {
    enum { BINS = 40, BATCH = 256, COUNTERS = 8 };
    int counters[BINS + 1][COUNTERS] = {{0}}, bins[BATCH];
    for (long left = a * b * c; left > 0; left -= BATCH, x += BATCH) {
        int count = left < BATCH ? left : BATCH;
        for (int n = 0; n < count; n++)
            bins[n] = fabsf(x[n]) < 4 ? (int)((x[n] + 4.0) * 5) : BINS;
        for (int n = 0; n < count; n++)
            counters[bins[n]][n % COUNTERS]++;
    }
    for (int bin = 0; bin < BINS; bin++)
        for (int turn = 0; turn < COUNTERS; turn++)
            out[bin] += counters[bin][turn];
}
