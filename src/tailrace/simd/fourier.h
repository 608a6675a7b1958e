/* Fourier transforms of many lines, by Stockham's method in float64. Each lane of a vector takes another line, so the
 * butterflies need no shuffles, and a line's bits do not depend on its neighbours or on the arrays' strides. */

#ifndef FOURIER_TYPES
#define FOURIER_TYPES

/* One call's work. `_native.pyi` describes it. */
typedef struct {
    const Py_buffer *given, *out;
    const double (*roots)[2];
    int is_inverse, is_halved; /* A real line of even length is transformed as a complex one of half that. */
    double scale;
    void *room;
} Transform;

/* Finds the next lines of the given array and of the output. After the last line it repeats that one. */
static void next_lines(const Transform *work, Py_ssize_t *index, int count, const char **given, char **out) {
    int last = work->given->ndim - 1;
    for (int lane = 0; lane < count; lane++) {
        if (index[0] == work->given->shape[0]) {
            given[lane] = given[lane - 1], out[lane] = out[lane - 1];
            continue;
        }
        given[lane] = work->given->buf, out[lane] = work->out->buf;
        for (int axis = 0; axis < last; axis++)
            given[lane] += index[axis] * work->given->strides[axis], out[lane] += index[axis] * work->out->strides[axis];
        for (int axis = last - 1; ++index[axis] == work->given->shape[axis] && axis; axis--)
            index[axis] = 0;
    }
}

#else

#define WIDTH (LANES / 2)
#define Vector VARIANT(Doubles)
#define Complex VARIANT(Complex)
typedef double Vector __attribute__((vector_size(WIDTH * sizeof(double))));
typedef struct {
    Vector re, im;
} Complex;

TARGET INLINE Complex VARIANT(turned)(Complex z, const double *root) {
    return (Complex){z.re * root[0] - z.im * root[1], z.re * root[1] + z.im * root[0]};
}

/* One stage, on `apart` interleaved sequences of `radix` * `rest` numbers. Their roots are `step` apart in the table. */
TARGET INLINE void VARIANT(stage)(int radix, Py_ssize_t rest, Py_ssize_t apart, const double (*roots)[2], Py_ssize_t step,
                                  const Complex *restrict from, Complex *restrict to) {
    for (Py_ssize_t p = 0; p < rest; p++)
        for (Py_ssize_t q = 0; q < apart; q++) {
            Complex a[7], b[7], sums[4], differences[4];
#pragma GCC unroll 7
            for (int j = 0; j < radix; j++)
                a[j] = from[q + apart * (p + j * rest)];
            Complex even = radix % 2 ? a[0] : (Complex){a[0].re + a[radix / 2].re, a[0].im + a[radix / 2].im};
            Complex odd = radix % 2 ? a[0] : (Complex){a[0].re - a[radix / 2].re, a[0].im - a[radix / 2].im};
            b[0] = even, b[1] = odd;
#pragma GCC unroll 3
            for (int j = 1; 2 * j < radix; j++) {
                sums[j] = (Complex){a[j].re + a[radix - j].re, a[j].im + a[radix - j].im};
                differences[j] = (Complex){a[j].re - a[radix - j].re, a[j].im - a[radix - j].im};
                b[0].re += sums[j].re, b[0].im += sums[j].im;
            }
            if (radix == 4) {
                b[1] = (Complex){odd.re + differences[1].im, odd.im - differences[1].re};
                b[2] = (Complex){even.re - sums[1].re, even.im - sums[1].im};
                b[3] = (Complex){odd.re - differences[1].im, odd.im + differences[1].re};
            }
#pragma GCC unroll 3
            for (int k = 1; k <= radix % 2 * (radix / 2); k++) {
                Complex cosines = a[0], sines = {{0}, {0}};
#pragma GCC unroll 3
                for (int j = 1; 2 * j < radix; j++) {
                    const double *root = roots[j * k % radix * rest * step];
                    cosines.re += sums[j].re * root[0], cosines.im += sums[j].im * root[0];
                    sines.re += differences[j].re * root[1], sines.im += differences[j].im * root[1];
                }
                b[k] = (Complex){cosines.re - sines.im, cosines.im + sines.re};
                b[radix - k] = (Complex){cosines.re + sines.im, cosines.im - sines.re};
            }
#pragma GCC unroll 7
            for (int k = 0; k < radix; k++)
                to[q + apart * (radix * p + k)] = k && p ? VARIANT(turned)(b[k], roots[p * k * step]) : b[k];
        }
}

/* Reads the lines' numbers, which have so many `parts` of so many bytes, into vectors that lie `spacing` apart. */
TARGET INLINE void VARIANT(read_lines)(const Py_buffer *view, const char **lines, int bytes, int parts, int spacing, Vector *to) {
    Py_ssize_t length = view->shape[view->ndim - 1], stride = view->strides[view->ndim - 1], apart = 0;
    for (int lane = 0; lane < WIDTH; lane++)
        apart |= lines[lane] - lines[0] - lane * parts * bytes;
#define READ(place)                                                                                                    \
    for (Py_ssize_t n = 0; n < length; n++) {                                                                          \
        __builtin_prefetch(apart ? lines[n % WIDTH] + (WIDTH * length + n) * stride : lines[0] + n * stride + 256);    \
        for (int part = 0; part < parts; part++) {                                                                     \
            Vector vector;                                                                                             \
            _Pragma("GCC unroll 8") for (int lane = 0; lane < WIDTH; lane++)                                           \
                vector[lane] = value_at((place) + n * stride + part * bytes, bytes);                                   \
            to[n * spacing + part] = vector;                                                                           \
        }                                                                                                              \
    }
    if (apart)
        READ(lines[lane])
    else
        READ(lines[0] + lane * parts * bytes)
#undef READ
}

TARGET INLINE void VARIANT(write_lines)(const Py_buffer *view, char **lines, int bytes, const Complex *from) {
    Py_ssize_t length = view->shape[view->ndim - 1], stride = view->strides[view->ndim - 1], apart = 0;
    for (int lane = 0; lane < WIDTH; lane++)
        apart |= lines[lane] - lines[0] - lane * 2 * bytes;
#define WRITE(type, place)                                                                                             \
    for (Py_ssize_t n = 0; n < length; n++) {                                                                          \
        Complex z = from[n];                                                                                           \
        if (!apart)                                                                                                    \
            __builtin_prefetch(lines[0] + n * stride + 256, 1), __builtin_prefetch(lines[0] + n * stride + 320, 1);    \
        _Pragma("GCC unroll 8") for (int lane = 0; lane < WIDTH; lane++)                                               \
            ((type *)((place) + n * stride))[0] = z.re[lane], ((type *)((place) + n * stride))[1] = z.im[lane];        \
    }
    char *first = lines[0];
    if (bytes == sizeof(float) && apart)
        WRITE(float, lines[lane])
    else if (bytes == sizeof(float))
        WRITE(float, first + lane * 2 * bytes)
    else if (apart)
        WRITE(double, lines[lane])
    else
        WRITE(double, first + lane * 2 * bytes)
#undef WRITE
}

/* Returns whether all the given numbers are finite. */
TARGET static int VARIANT(transform)(const Transform *work) {
    const Py_buffer *given = work->given, *out = work->out;
    Py_ssize_t index[PyBUF_MAX_NDIM] = {0}, wanted = out->shape[out->ndim - 1];
    Py_ssize_t length = given->shape[given->ndim - 1] >> work->is_halved;
    int is_complex = *given->format == 'Z', bytes = given->itemsize >> is_complex;
    Vector spoilt = {0};
    while (index[0] < given->shape[0]) {
        const char *lines[WIDTH];
        char *out_lines[WIDTH];
        Complex *from = work->room, *to = from + length + 1, *spare;
        next_lines(work, index, WIDTH, lines, out_lines);
        if (!is_complex && !work->is_halved)
            memset(from, 0, length * sizeof *from);
        if (bytes == sizeof(float) && is_complex)
            VARIANT(read_lines)(given, lines, sizeof(float), 2, 2, &from->re);
        else if (bytes == sizeof(float))
            VARIANT(read_lines)(given, lines, sizeof(float), 1, 2 - work->is_halved, &from->re);
        else if (is_complex)
            VARIANT(read_lines)(given, lines, sizeof(double), 2, 2, &from->re);
        else
            VARIANT(read_lines)(given, lines, sizeof(double), 1, 2 - work->is_halved, &from->re);
        for (Py_ssize_t rest = length, apart = 1; rest > 1; spare = from, from = to, to = spare) {
#define STAGE(radix)                                                                                                   \
    if (rest % radix == 0) {                                                                                           \
        VARIANT(stage)(radix, rest /= radix, apart, work->roots, apart << work->is_halved, from, to);                  \
        apart *= radix;                                                                                                \
        continue;                                                                                                      \
    }
            STAGE(4) STAGE(2) STAGE(3) STAGE(5) STAGE(7)
#undef STAGE
            return 0;
        }
        spoilt += (from->re - from->re) + (from->im - from->im); /* The first number is the sum of the line. */
        from[length] = from[0];
        for (Py_ssize_t k = 0; k < wanted; k++) {
            Complex z = from[work->is_inverse ? length - k : k];
            if (work->is_halved) { /* The transforms of the even and of the odd elements are taken apart. */
                Complex mirror = from[length - k];
                Complex odd = VARIANT(turned)((Complex){z.im + mirror.im, mirror.re - z.re}, work->roots[k]);
                z = (Complex){(z.re + mirror.re + odd.re) * 0.5, (z.im - mirror.im + odd.im) * 0.5};
            }
            to[k] = (Complex){z.re * work->scale + 0.0, z.im * work->scale + 0.0};
        }
        if (bytes == sizeof(float))
            VARIANT(write_lines)(out, out_lines, sizeof(float), to);
        else
            VARIANT(write_lines)(out, out_lines, sizeof(double), to);
    }
    for (int lane = 0; lane < WIDTH; lane++)
        if (spoilt[lane] != 0)
            return 0;
    return 1;
}

#undef WIDTH
#undef Vector
#undef Complex
#endif
