/* The fold of a sketched POD: it adds each element of a field, with a sign, to one of SIDE x SIDE buckets. A
 * bucket has two sums, and the element goes to one of them.
 *
 * The field is cut into patches of SIDE x SIDE elements, in the planes of its first and its last axis. A patch
 * has a cyclic shift along each of the two, and signs for its rows and columns. So a run of elements along
 * either axis goes to a run of buckets, which suits both C and Fortran order. For each square of
 * BAND_WIDTH x BAND_WIDTH buckets, the patch chooses one of the two sums.
 *
 * The signs and those choices come from the hash of the patch's number. The shifts are only partly random, so that
 * the cells of a line up to SIDE x SIDE long never share a bucket, and those of a small block seldom do.
 *
 * Saved states depend on the hashes, SIDE, BAND_WIDTH, SIGN_STARTS and the shifts. */

#ifndef SIDE
#define SIDE 192
#define BAND_WIDTH 32
#define SIGN_STARTS 4096
#define FOLD_AXES 64
/* This many rows of a patch are folded together. They share its hashes, and their loops have the same length. */
#define BLOCK_ROWS 16
/* While one block is folded, the one that comes this many later is fetched from memory. */
#define BLOCKS_AHEAD 4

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
    const int64_t *starts, *patch_steps, *order;
    int transposed;
    double *buckets;
} Fold;

/* Some rows of one patch. */
typedef struct {
    const char *values, *scales;
    uint64_t patch, row, column;
    uint64_t depth; /* How many patches lie in front of it, along the middle axes. */
    Py_ssize_t rows, columns;
} Block;

/* Where the elements along one axis of a patch go, from some index on. */
typedef struct {
    size_t first; /* The row or column of buckets at which they start. They wrap around at SIDE. */
    unsigned sums; /* A bit for each band of buckets. Where the row's and the column's differ, the second sum is used. */
    const float *signs;
    float flip; /* A further sign for the whole patch. */
} Target;

/* The lattice's step along the field's first and last axis. Any two of its points are 13 apart along one of them. */
static const int lattice[] = {35, 91};
/* Of the steps that have no factor in common with SIDE, this keeps the cells of a thick line furthest apart. */
#define SIDESTEP 59

/* A patch's shift along one axis. `beside` counts the patches along the other, and `step` is that of their numbers.
 *
 * SIDE patches that lie behind each other form a layer, and take the lattice's points from a random one on. Each
 * further layer, and each further patch along the other axis, moves by SIDESTEP. After SIDE such moves the same
 * shifts would come again, so a new random one is drawn. */
INLINE size_t shift_of(Block block, int is_last_axis, uint64_t beside, uint64_t step) {
    uint64_t first_of_group = block.patch - block.depth % (SIDE * SIDE) - beside % SIDE * step;
    uint64_t drawn = (uint32_t)scramble(2 * first_of_group + is_last_axis), layer = block.depth / SIDE;
    uint64_t point = block.depth + (uint32_t)scramble(layer), moves = beside + is_last_axis * layer;
    return (drawn + point * lattice[is_last_axis] + moves * SIDESTEP) % SIDE;
}

/* Each axis takes half of the hash: 12 bits choose its signs, the next flips them, and the upper 16 choose sums. */
INLINE Target aim(const Fold *fold, Block block, int is_across) {
    int is_last_axis = is_across != fold->transposed;
    uint64_t index = is_across ? block.column : block.row, other = is_across ? block.row : block.column;
    uint32_t bits = scramble(block.patch) >> 32 * is_last_axis;
    size_t shift = shift_of(block, is_last_axis, other / SIDE, fold->patch_steps[is_across ? 0 : fold->values->ndim - 1]);
    return (Target){(shift + index) % SIDE, bits >> 16, signs + bits % SIGN_STARTS + index % SIDE,
                    1 - 2 * (int)(bits / SIGN_STARTS % 2)};
}

/* How many elements a block has along an axis, if it starts at this index of the values. */
INLINE Py_ssize_t block_length(const Fold *fold, int axis, Py_ssize_t index) {
    Py_ssize_t most = !axis ? BLOCK_ROWS : axis == fold->values->ndim - 1 ? SIDE : 1;
    return Py_MIN(Py_MIN(most, fold->values->shape[axis] - index), SIDE - (fold->starts[axis] + index) % SIDE);
}

INLINE Block block_at(const Fold *fold, const Py_ssize_t *index) {
    int last = fold->values->ndim - 1;
    Block block = {.values = fold->values->buf,
                   .scales = fold->scales->buf,
                   .row = fold->starts[0] + index[0],
                   .column = fold->starts[last] + index[last],
                   .rows = block_length(fold, 0, index[0]),
                   .columns = block_length(fold, last, index[last])};
    for (int axis = 0; axis <= last; axis++) {
        if (axis && axis < last)
            block.depth += (fold->starts[axis] + index[axis]) * fold->patch_steps[axis];
        block.values += index[axis] * fold->values->strides[axis];
        block.scales += index[axis] * fold->scales->strides[axis];
    }
    block.patch = block.row / SIDE * fold->patch_steps[0] + block.column / SIDE * fold->patch_steps[last] + block.depth;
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
TARGET INLINE void TYPED(add_run)(double *restrict sums, const float *restrict run_signs, double factor,
                                  const REAL *restrict values, Py_ssize_t stride, const double *restrict scales,
                                  Py_ssize_t scale_stride, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++) {
        double scale = scales ? scales[i * scale_stride] : 1, value = values[i * stride] * run_signs[i];
        sums[i] += factor * scale * (scale != 0 ? value : 0);
    }
}

/* The strides are those along a row, in elements. Meanwhile it fetches the rows of a `later` block. */
TARGET INLINE void TYPED(fold_block)(const Fold *fold, Block block, Block later, Py_ssize_t stride,
                                     Py_ssize_t scale_stride) {
    Target down = aim(fold, block, 0), across = aim(fold, block, 1);
    for (Py_ssize_t row = 0; row < block.rows; row++) {
        const REAL *values = (const REAL *)(block.values + row * fold->values->strides[0]);
        const double *scales = (const double *)(block.scales + row * fold->scales->strides[0]);
        size_t own_row = (down.first + row) % SIDE;
        double factor = (scale_stride ? 1 : *scales) * down.signs[row] * down.flip * across.flip;
        unsigned choices = down.sums >> own_row / BAND_WIDTH & 1 ? ~across.sums : across.sums;
        if (stride == 1)
            fetch(later.values + row * fold->values->strides[0], later.columns * sizeof(REAL) + CACHE_LINE_BYTES - 1);
        if (factor == 0)
            continue;
        for (size_t done = 0, column = across.first, count; done < (size_t)block.columns; done += count) {
            double *sums = fold->buckets + (2 * own_row + (choices >> column / BAND_WIDTH & 1)) * SIDE + column;
            const double *own_scales = scale_stride ? scales + (Py_ssize_t)done * scale_stride : NULL;
            const REAL *own_values = values + (Py_ssize_t)done * stride;
            count = Py_MIN(BAND_WIDTH - column % BAND_WIDTH, block.columns - done);
            TYPED(add_run)(sums, across.signs + done, factor, own_values, stride, own_scales, scale_stride, count);
            column = column + count < SIDE ? column + count : 0;
        }
    }
}

/* Each branch has its own copy of the loops, which the compiler can vectorise if their strides are constants. */
TARGET static void TYPED(fold)(const Fold *fold) {
    int last = fold->values->ndim - 1;
    Py_ssize_t index[FOLD_AXES] = {0}, stride = fold->values->strides[last] / (Py_ssize_t)sizeof(REAL);
    Py_ssize_t scale_stride = fold->scales->strides[last] / (Py_ssize_t)sizeof(double);
    Block queue[BLOCKS_AHEAD + 1];
    int is_more = 1;
    for (size_t done = 0, queued = 0; is_more || done < queued; done++) {
        for (; is_more && queued <= done + BLOCKS_AHEAD; is_more = next_block(fold, index))
            queue[queued++ % (BLOCKS_AHEAD + 1)] = block_at(fold, index);
        Block block = queue[done % (BLOCKS_AHEAD + 1)], later = queue[(queued - 1) % (BLOCKS_AHEAD + 1)];
        if (!scale_stride && stride == 1)
            TYPED(fold_block)(fold, block, later, 1, 0);
        else if (!scale_stride && stride == 3)
            TYPED(fold_block)(fold, block, later, 3, 0);
        else if (!scale_stride)
            TYPED(fold_block)(fold, block, later, stride, 0);
        else if (scale_stride == 1 && stride == 1)
            TYPED(fold_block)(fold, block, later, 1, 1);
        else
            TYPED(fold_block)(fold, block, later, stride, scale_stride);
    }
}

#endif
