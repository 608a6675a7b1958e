/* The fold of a sketched POD: it adds each element of a field, with a sign, to one of SIDE x SIDE buckets.
 *
 * The field is cut into patches of SIDE x SIDE elements, in the planes of its first and its last axis. The
 * hash of a patch's number gives it a cyclic shift along each of the two, and signs for its rows and columns.
 * So a run of elements along either axis goes to a run of buckets, which suits both C and Fortran order.
 *
 * Saved states depend on every constant here. */

#ifndef SIDE
#define SIDE 256
#define SIGN_STARTS 4096
#define FOLD_AXES 64
#define SHORT_LINE 16

/* The output function of SplitMix64, for the state that the generator has after `number` + 1 draws. */
INLINE uint64_t scramble(uint64_t number) {
    uint64_t bits = (number + 1) * 0x9E3779B97F4A7C15u;
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9u;
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EBu;
    return bits ^ bits >> 31;
}

/* A patch's rows and columns each take a stretch of these. */
static float signs[SIGN_STARTS + SIDE];

static void draw_signs(void) {
    for (int n = 0; n < SIGN_STARTS + SIDE; n++)
        signs[n] = scramble(~(uint64_t)n) >> 63 ? -1 : 1;
}

/* One call's work. `_native.pyi` describes the fields. */
typedef struct {
    const Py_buffer *values, *scales;
    const int64_t *starts, *patch_steps;
    int transposed;
    double *buckets;
} Fold;

/* Where the part of a line that lies in one patch goes. */
typedef struct {
    double *buckets; /* The row of buckets, in which it starts at `first` and wraps around. */
    Py_ssize_t first;
    const float *signs;
    double factor;
} Target;

/* Each half of the patch's hash serves one axis: 8 bits of shift, then 12 that choose the signs. */
INLINE Target aim(const Fold *fold, uint64_t patch, uint64_t row, uint64_t column) {
    uint64_t hash = scramble(patch);
    uint32_t down = hash >> 32 * fold->transposed, across = hash >> 32 * !fold->transposed;
    return (Target){fold->buckets + (down + row) % SIDE * SIDE, (across + column) % SIDE,
                    signs + across / SIDE % SIGN_STARTS + column % SIDE,
                    signs[down / SIDE % SIGN_STARTS + row % SIDE] * (1 - 2 * (int)(hash >> 63))};
}

#else

/* `scales` may be NULL. Under a scale of 0 even NaN adds nothing. */
TARGET INLINE void TYPED(add_run)(double *restrict buckets, const float *restrict run_signs, double factor,
                                  const REAL *restrict values, Py_ssize_t stride, const double *restrict scales,
                                  Py_ssize_t scale_stride, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++) {
        double scale = scales ? scales[i * scale_stride] : 1, value = values[i * stride] * run_signs[i];
        buckets[i] += factor * scale * (scale != 0 ? value : 0);
    }
}

/* Picks a loop whose strides are constants, which the compiler can vectorise. */
TARGET INLINE void TYPED(add_any_run)(double *buckets, const float *run_signs, double factor, const REAL *values,
                                      Py_ssize_t stride, const double *scales, Py_ssize_t scale_stride,
                                      Py_ssize_t count) {
    if (!scale_stride && !*scales)
        return;
    if (!scale_stride && stride == 1)
        TYPED(add_run)(buckets, run_signs, factor * *scales, values, 1, NULL, 0, count);
    else if (!scale_stride && stride == 3)
        TYPED(add_run)(buckets, run_signs, factor * *scales, values, 3, NULL, 0, count);
    else if (!scale_stride)
        TYPED(add_run)(buckets, run_signs, factor * *scales, values, stride, NULL, 0, count);
    else if (scale_stride == 1 && stride == 1)
        TYPED(add_run)(buckets, run_signs, factor, values, 1, scales, 1, count);
    else
        TYPED(add_run)(buckets, run_signs, factor, values, stride, scales, scale_stride, count);
}

/* Folds one line along the last axis. `row` is its index on the first axis, and `patch` the part of its
 * patches' numbers that the last axis does not change. */
TARGET INLINE void TYPED(fold_line)(const Fold *fold, const REAL *values, const double *scales, int64_t row,
                                    uint64_t patch, Py_ssize_t ahead_bytes) {
    int last = fold->values->ndim - 1;
    Py_ssize_t stride = fold->values->strides[last] / (Py_ssize_t)sizeof(REAL);
    Py_ssize_t scale_stride = fold->scales->strides[last] / (Py_ssize_t)sizeof(double);
    for (uint64_t column = fold->starts[last], stop = column + fold->values->shape[last]; column < stop;) {
        Target to = aim(fold, patch + column / SIDE * fold->patch_steps[last], row, column);
        Py_ssize_t count = Py_MIN(SIDE - column % SIDE, stop - column), head = Py_MIN(count, SIDE - to.first);
        if (stride == 1)
            fetch((const char *)values + ahead_bytes, count * sizeof(REAL) + CACHE_LINE_BYTES - 1);
        TYPED(add_any_run)(to.buckets + to.first, to.signs, to.factor, values, stride, scales, scale_stride, head);
        if (head < count)
            TYPED(add_any_run)(to.buckets, to.signs + head, to.factor, values + head * stride, stride,
                               scales + head * scale_stride, scale_stride, count - head);
        column += count, values += count * stride, scales += count * scale_stride;
    }
}

/* Folds a plane of the last two axes, whose lines have `count` adjacent elements, one scale and one patch each. */
TARGET INLINE void TYPED(fold_short_lines)(const Fold *fold, const char *values, const char *scales, uint64_t row,
                                           uint64_t patch, Py_ssize_t count) {
    int inner = fold->values->ndim - 2;
    uint64_t place = fold->starts[inner], stop = place + fold->values->shape[inner], column = fold->starts[inner + 1];
    Py_ssize_t stride = fold->values->strides[inner], scale_stride = fold->scales->strides[inner];
    patch += column / SIDE * fold->patch_steps[inner + 1];
    while (place < stop) {
        /* In a field of two axes, the lines of a patch follow each other. */
        Py_ssize_t lines = inner ? 1 : Py_MIN(SIDE - place % SIDE, stop - place);
        uint64_t own = patch + (inner ? place : place / SIDE) * fold->patch_steps[inner];
        for (; lines--; place++, values += stride, scales += scale_stride) {
            Target to = aim(fold, own, inner ? row : place, column);
            double scale = *(const double *)scales;
            fetch(values + PREFETCH_BYTES, 1);
            if (scale != 0 && to.first + count <= SIDE)
                TYPED(add_run)(to.buckets + to.first, to.signs, to.factor * scale, (const REAL *)values, 1, NULL, 0,
                               count);
            else if (scale != 0)
                for (Py_ssize_t i = 0; i < count; i++)
                    to.buckets[(to.first + i) % SIDE] += to.factor * scale * (((const REAL *)values)[i] * to.signs[i]);
        }
    }
}

/* Picks a loop whose count is a constant, for the usual numbers of a vector's components. */
TARGET static void TYPED(fold_any_short_lines)(const Fold *fold, const char *values, const char *scales, uint64_t row,
                                               uint64_t patch) {
    Py_ssize_t count = fold->values->shape[fold->values->ndim - 1];
    if (count == 2)
        TYPED(fold_short_lines)(fold, values, scales, row, patch, 2);
    else if (count == 3)
        TYPED(fold_short_lines)(fold, values, scales, row, patch, 3);
    else if (count == 4)
        TYPED(fold_short_lines)(fold, values, scales, row, patch, 4);
    else if (count == 8)
        TYPED(fold_short_lines)(fold, values, scales, row, patch, 8);
    else
        TYPED(fold_short_lines)(fold, values, scales, row, patch, count);
}

TARGET static void TYPED(fold)(const Fold *fold) {
    const Py_buffer *view = fold->values;
    Py_ssize_t index[FOLD_AXES] = {0};
    /* A tile may hold only a stretch of each line, so what comes soon after a short one is in a later line. */
    Py_ssize_t lines_ahead = 2 * PREFETCH_BYTES / (view->shape[view->ndim - 1] * sizeof(REAL));
    Py_ssize_t ahead_bytes = lines_ahead ? lines_ahead * view->strides[view->ndim - 2] : PREFETCH_BYTES;
    /* The lines follow each other along the axis `inner`, and `index` counts on the axes before it. */
    int inner = view->ndim - 2, last = inner + 1;
    int is_short = view->shape[last] <= Py_MIN(SHORT_LINE, SIDE - fold->starts[last] % SIDE) &&
                   view->strides[last] == sizeof(REAL) && !fold->scales->strides[last];
    for (int moved = 0; moved >= 0;) {
        const char *values = view->buf, *scales = fold->scales->buf;
        uint64_t patch = 0, stop = fold->starts[inner] + view->shape[inner];
        for (int axis = 0; axis < inner; axis++) {
            uint64_t place = fold->starts[axis] + index[axis];
            patch += (axis ? place : place / SIDE) * fold->patch_steps[axis];
            values += index[axis] * view->strides[axis], scales += index[axis] * fold->scales->strides[axis];
        }
        if (is_short)
            TYPED(fold_any_short_lines)(fold, values, scales, fold->starts[0] + index[0], patch);
        else
            for (uint64_t place = fold->starts[inner]; place < stop; place++) {
                TYPED(fold_line)(fold, (const REAL *)values, (const double *)scales,
                                 inner ? fold->starts[0] + index[0] : (int64_t)place,
                                 patch + (inner ? place : place / SIDE) * fold->patch_steps[inner], ahead_bytes);
                values += view->strides[inner], scales += fold->scales->strides[inner];
            }
        for (moved = inner - 1; moved >= 0 && ++index[moved] == view->shape[moved]; moved--)
            index[moved] = 0;
    }
}

#endif
