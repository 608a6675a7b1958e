/* The leading eigenpairs of a small scatter matrix, which take a fraction of LAPACK's time for all of them.
 *
 * Householder's reflections make it tridiagonal. Bisection finds the eigenvalues, and a twisted factorisation finds each
 * one's vector. Eigenvalues that nearly coincide would take more care, and are left to LAPACK. */

#ifndef MOST_EIGEN
#define MOST_EIGEN 256
#define BISECTIONS 62
/* Both are relative to the largest eigenvalue. */
#define LEAST_GAP 1e-9
#define MOST_RESIDUAL (64 * DBL_EPSILON)

typedef struct {
    int size;
    double diagonal[MOST_EIGEN], beside[MOST_EIGEN + 1]; /* `beside[i]` joins i and i - 1, and is 0 at both ends. */
    double factors[MOST_EIGEN]; /* Of the reflections, whose vectors take the place of the matrix's rows. */
} Tridiagonal;

INLINE double dot(const double *a, const double *b, int size) {
    double sums[8] = {0};
    int i = 0;
    for (; i + 8 <= size; i += 8)
        for (int lane = 0; lane < 8; lane++)
            sums[lane] += a[i + lane] * b[i + lane];
    for (; i < size; i++)
        sums[0] += a[i] * b[i];
    return ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]));
}

INLINE void add_multiple(double *restrict to, double factor, const double *restrict from, int size) {
    for (int i = 0; i < size; i++)
        to[i] += factor * from[i];
}

INLINE double not_zero(double pivot) { return fabs(pivot) < 1e-30 ? 1e-30 : pivot; }

/* The vector is not normalised. */
INLINE void twisted_vector(const Tridiagonal *t, double value, double *vector) {
    double down[MOST_EIGEN], up[MOST_EIGEN], above = 1, below = 1, least = INFINITY;
    int twist = 0;
    for (int i = 0, j = t->size - 1; j >= 0; i++, j--) {
        down[i] = above = not_zero(t->diagonal[i] - value - t->beside[i] * t->beside[i] / above);
        up[j] = below = not_zero(t->diagonal[j] - value - t->beside[j + 1] * t->beside[j + 1] / below);
    }
    for (int i = 0; i < t->size; i++) {
        double left = fabs(down[i] + up[i] - (t->diagonal[i] - value));
        twist = left < least ? i : twist, least = Py_MIN(left, least);
    }
    vector[twist] = 1;
    for (int i = twist - 1; i >= 0; i--)
        vector[i] = -t->beside[i + 1] / down[i] * vector[i + 1];
    for (int i = twist + 1; i < t->size; i++)
        vector[i] = -t->beside[i] / up[i] * vector[i - 1];
}

#else

TARGET INLINE void VARIANT(tridiagonalise)(double *matrix, Tridiagonal *t) {
    t->beside[0] = t->beside[t->size] = 0;
    for (int m = t->size - 1; m > 0; m--) {
        double *restrict v = matrix + m * t->size, last = v[m - 1], others = dot(v, v, m - 1), w[MOST_EIGEN];
        t->diagonal[m] = v[m], t->beside[m] = last, t->factors[m] = 0;
        if (others < 1e-200)
            continue;
        double length = sqrt(last * last + others), factor = t->factors[m] = 1 / (length * (length + fabs(last)));
        t->beside[m] = -copysign(length, last), v[m - 1] -= t->beside[m];
        for (int i = 0; i < m; i++)
            w[i] = factor * dot(matrix + i * t->size, v, m);
        add_multiple(w, -factor / 2 * dot(v, w, m), v, m);
        for (int i = 0; i < m; i++) {
            double *restrict row = matrix + i * t->size, own_v = v[i], own_w = w[i];
            for (int j = 0; j < m; j++)
                row[j] -= own_v * w[j] + own_w * v[j];
        }
    }
    t->diagonal[0] = matrix[0];
}

/* Finds 16 eigenvalues at once, from the one with this number on. None is above `most`. */
TARGET INLINE void VARIANT(bisect)(const Tridiagonal *t, int first, double most, double *values) {
    double lows[16], step = most + 1;
    for (int lane = 0; lane < 16; lane++)
        lows[lane] = -1;
    for (int turn = 0; turn < BISECTIONS; turn++) {
        double pivots[16], larger[16] = {0};
        step /= 2;
        for (int lane = 0; lane < 16; lane++)
            values[lane] = lows[lane] + step, pivots[lane] = 1;
        for (int i = 0; i < t->size; i++) {
            double square = t->beside[i] * t->beside[i] + 1e-300;
#pragma GCC unroll 1
            for (int lane = 0; lane < 16; lane++) {
                pivots[lane] = t->diagonal[i] - values[lane] - square / pivots[lane];
                larger[lane] += pivots[lane] >= 0 ? 1.0 : 0.0;
            }
        }
        for (int lane = 0; lane < 16; lane++)
            lows[lane] = larger[lane] > first + lane ? values[lane] : lows[lane];
    }
}

/* The matrix has a largest diagonal entry near 1, and is overwritten. Returns whether the pairs can be trusted. */
TARGET static int VARIANT(leading)(double *matrix, int size, int wanted, double *values, double *vectors) {
    Tridiagonal t = {size};
    double found[MOST_EIGEN + 16], trace = 0;
    VARIANT(tridiagonalise)(matrix, &t);
    for (int i = 0; i < size; i++)
        trace += t.diagonal[i];
    for (int first = 0; first <= wanted; first += 16)
        VARIANT(bisect)(&t, first, trace + 1, found + first);
    for (int k = 0; k < wanted; k++) {
        double *vector = vectors + k * size, value = values[k] = found[k];
        twisted_vector(&t, value, vector);
        for (const double *earlier = vectors; earlier < vector; earlier += size)
            add_multiple(vector, -dot(vector, earlier, size), earlier, size);
        double scale = 1 / sqrt(dot(vector, vector, size));
        int is_good = value - found[k + 1] > LEAST_GAP * found[0] && scale > 0;
        for (int i = 0; i < size; i++)
            vector[i] *= scale;
        for (int i = 0; i < size; i++) {
            double sides = t.beside[i] * vector[Py_MAX(i - 1, 0)] + t.beside[i + 1] * vector[Py_MIN(i + 1, size - 1)];
            is_good &= fabs((t.diagonal[i] - value) * vector[i] + sides) <= MOST_RESIDUAL * found[0];
        }
        if (!is_good)
            return 0;
    }
    for (int m = 1; m < size; m++)
        for (double *vector = vectors; vector < vectors + wanted * size; vector += size)
            add_multiple(vector, -t.factors[m] * dot(vector, matrix + m * size, m), matrix + m * size, m);
    return 1;
}

#endif
