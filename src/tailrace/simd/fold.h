/* The fold of a sketched POD: it adds each element of a field to one of SIDE x SIDE buckets. A bucket has two
 * sums, to which the element goes with independent signs.
 *
 * The field is cut into patches of SIDE x SIDE elements, in the planes of its first and its last axis. A patch
 * has a cyclic shift along each of the two, and signs for its rows and columns. So a run of elements along
 * either axis goes to a run of buckets, which suits both C and Fortran order.
 *
 * The signs come from hashes of the patch's number. SIDE patches in a row, which lie behind each other, share a
 * random shift, and each adds its own point of a lattice. So the cells of a small block seldom share a bucket.
 *
 * Saved states depend on the hashes, SIDE, SIGN_STARTS and the lattice. */

#ifndef SIDE
#define SIDE 192
#define SIGN_STARTS 4096
#define FOLD_AXES 64
/* This many rows of a patch are folded together. They share its hashes, and their loops have the same length. */
#define BLOCK_ROWS 16

/* The output function of SplitMix64, for the state that the generator has after `number` + 1 draws. */
INLINE uint64_t scramble(uint64_t number) {
    uint64_t bits = (number + 1) * 0x9E3779B97F4A7C15u;
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9u;
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EBu;
    return bits ^ bits >> 31;
}

/* A patch's rows and columns each take a stretch of these for each of the two sums. */
static float signs[SIGN_STARTS + SIDE];

static void draw_signs(void) {
    for (int n = 0; n < SIGN_STARTS + SIDE; n++)
        signs[n] = scramble(~(uint64_t)n) >> 63 ? -1 : 1;
}

/* One call's work. `_native.pyi` describes the fields. */
typedef struct {
    const Py_buffer *values, *scales;
    const int64_t *starts, *patch_steps, *order;
    int transposed;
    double *buckets;
} Fold;

/* Where the elements along one axis of a patch go, from some index on. */
typedef struct {
    Py_ssize_t first; /* The row or column of buckets at which they start. They wrap around at SIDE. */
    const float *signs[2];
    float flips[2]; /* A further sign for the whole patch. */
} Target;

/* The lattice's step along the field's first and last axis. Any two of its points are 13 apart along one of them. */
static const int lattice[] = {35, 91};

/* A hash's lower half gives the shift. Each sum takes 16 more bits: 12 choose its signs, and the last flips them. */
INLINE Target aim(uint64_t patch, int is_last_axis, uint64_t index) {
    uint64_t hash = scramble(2 * patch + is_last_axis), depth = patch % SIDE;
    uint32_t shift = scramble(2 * (patch - depth) + is_last_axis);
    Target to = {(shift + depth * lattice[is_last_axis] + index) % SIDE};
    for (int sum = 0; sum < 2; sum++) {
        uint16_t bits = hash >> (32 + 16 * sum);
        to.signs[sum] = signs + bits % SIGN_STARTS + index % SIDE, to.flips[sum] = 1 - 2 * (bits >> 15);
    }
    return to;
}

/* Some rows of one patch. */
typedef struct {
    const char *values, *scales;
    uint64_t patch, row, column;
    Py_ssize_t rows, columns;
} Block;

/* How many elements a block has along an axis, if it starts at this index of the values. */
INLINE Py_ssize_t block_length(const Fold *fold, int axis, Py_ssize_t index) {
    Py_ssize_t most = !axis ? BLOCK_ROWS : axis == fold->values->ndim - 1 ? SIDE : 1;
    return Py_MIN(Py_MIN(most, fold->values->shape[axis] - index), SIDE - (fold->starts[axis] + index) % SIDE);
}

INLINE Block block_at(const Fold *fold, const Py_ssize_t *index) {
    int last = fold->values->ndim - 1;
    Block block = {fold->values->buf, fold->scales->buf, 0, fold->starts[0] + index[0], fold->starts[last] + index[last],
                   block_length(fold, 0, index[0]), block_length(fold, last, index[last])};
    for (int axis = 0; axis <= last; axis++) {
        uint64_t place = fold->starts[axis] + index[axis];
        block.patch += (axis && axis < last ? place : place / SIDE) * fold->patch_steps[axis];
        block.values += index[axis] * fold->values->strides[axis];
        block.scales += index[axis] * fold->scales->strides[axis];
    }
    return block;
}

/* Moves `index` to the next block in the order of memory. After the last block it returns 0. */
INLINE int next_block(const Fold *fold, Py_ssize_t *index) {
    for (int n = 0; n < fold->values->ndim; n++) {
        int axis = fold->order[n];
        if ((index[axis] += block_length(fold, axis, index[axis])) < fold->values->shape[axis])
            return 1;
        index[axis] = 0;
    }
    return 0;
}

#else

/* `scales` may be NULL. Under a scale of 0 even NaN adds nothing. */
TARGET INLINE void TYPED(add_run)(double *restrict sums, const float *restrict first_signs,
                                  const float *restrict second_signs, double first_factor, double second_factor,
                                  const REAL *restrict values, Py_ssize_t stride, const double *restrict scales,
                                  Py_ssize_t scale_stride, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++) {
        double scale = scales ? scales[i * scale_stride] : 1, value = values[i * stride];
        value = scale * (scale != 0 ? value : 0);
        sums[i] += first_factor * first_signs[i] * value;
        sums[SIDE + i] += second_factor * second_signs[i] * value;
    }
}

/* The strides are those along a row, in elements. Meanwhile it fetches the rows of the `next` block. */
TARGET INLINE void TYPED(fold_block)(const Fold *fold, Block block, Block next, Py_ssize_t stride,
                                     Py_ssize_t scale_stride) {
    Target down = aim(block.patch, fold->transposed, block.row);
    Target across = aim(block.patch, !fold->transposed, block.column);
    Py_ssize_t head = Py_MIN(block.columns, SIDE - across.first);
    for (Py_ssize_t row = 0; row < block.rows; row++) {
        const REAL *values = (const REAL *)(block.values + row * fold->values->strides[0]);
        const double *scales = (const double *)(block.scales + row * fold->scales->strides[0]);
        double *sums = fold->buckets + (down.first + row) % SIDE * 2 * SIDE, scale = scale_stride ? 1 : *scales;
        double first = scale * down.signs[0][row] * down.flips[0] * across.flips[0];
        double second = scale * down.signs[1][row] * down.flips[1] * across.flips[1];
        if (stride == 1)
            fetch(next.values + row * fold->values->strides[0], next.columns * sizeof(REAL) + CACHE_LINE_BYTES - 1);
        if (scale == 0)
            continue;
        TYPED(add_run)(sums + across.first, across.signs[0], across.signs[1], first, second, values, stride,
                       scale_stride ? scales : NULL, scale_stride, head);
        TYPED(add_run)(sums, across.signs[0] + head, across.signs[1] + head, first, second, values + head * stride,
                       stride, scale_stride ? scales + head * scale_stride : NULL, scale_stride, block.columns - head);
    }
}

/* Each branch has its own copy of the loops, which the compiler can vectorise if their strides are constants. */
TARGET static void TYPED(fold)(const Fold *fold) {
    int last = fold->values->ndim - 1;
    Py_ssize_t index[FOLD_AXES] = {0}, stride = fold->values->strides[last] / (Py_ssize_t)sizeof(REAL);
    Py_ssize_t scale_stride = fold->scales->strides[last] / (Py_ssize_t)sizeof(double);
    Block next = block_at(fold, index);
    for (int is_more = 1; is_more;) {
        Block block = next;
        is_more = next_block(fold, index), next = block_at(fold, index);
        if (!scale_stride && stride == 1)
            TYPED(fold_block)(fold, block, next, 1, 0);
        else if (!scale_stride && stride == 3)
            TYPED(fold_block)(fold, block, next, 3, 0);
        else if (!scale_stride)
            TYPED(fold_block)(fold, block, next, stride, 0);
        else if (scale_stride == 1 && stride == 1)
            TYPED(fold_block)(fold, block, next, 1, 1);
        else
            TYPED(fold_block)(fold, block, next, stride, scale_stride);
    }
}

#endif
