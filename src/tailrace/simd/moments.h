/* The mean and the scatter matrix of float32 or float64 samples, in one pass over memory.
 *
 * Each tile of rows is shifted and scaled into panels of WIDTH features. The lower triangle of its
 * Gram matrix is summed in registers, in the type REAL, and then added to the totals in float64.
 *
 * The multiplications take most of the time, so a panel's product with itself avoids computing each pair twice:
 * the panel is multiplied lane by lane with its rotations, of which little more than half are needed. */

#define WIDTH (Py_ssize_t)(LANES * sizeof(float) / sizeof(REAL))
#define DEPTH Py_MIN(BAND, WIDTH)
#define Vector TYPED(Vector)
#define Floats TYPED(Floats)
typedef REAL Vector __attribute__((vector_size(WIDTH * sizeof(REAL)), aligned(4), may_alias));
typedef float Floats __attribute__((vector_size(WIDTH * sizeof(float)), aligned(4), may_alias));

/* One more than a tile's rows, so that the panels do not compete for the same cache sets. */
#define PANEL (TILE_ROWS + 1)
/* Two lanes of a panel are from 0 to WIDTH / 2 apart, the shorter way round. */
#define DISTANCES (WIDTH / 2 + 1)

TARGET INLINE void TYPED(add_to)(double *totals, Vector sum) {
    REAL lanes[WIDTH];
    memcpy(lanes, &sum, sizeof sum);
#pragma GCC unroll 1
    for (int lane = 0; lane < WIDTH; lane++)
        totals[lane] += lanes[lane];
}

TARGET INLINE Vector TYPED(load)(const char *first, Py_ssize_t bytes) {
    return bytes == sizeof(REAL) ? *(const Vector *)first : __builtin_convertvector(*(const Floats *)first, Vector);
}

TARGET INLINE Vector TYPED(gather)(const char *row, const Py_ssize_t *offsets, Py_ssize_t bytes) {
    Vector values;
    for (int lane = 0; lane < WIDTH; lane++)
        values[lane] = (REAL)value_at(row + offsets[lane], bytes);
    return values;
}

/* For WIDTH rows that lie side by side, as in Fortran order. Each perfect shuffle moves one bit of an
 * element's index from its feature to its row. */
TARGET INLINE void TYPED(transpose)(const char *first, const Py_ssize_t *offsets, Py_ssize_t bytes, Vector *out) {
    Vector block[WIDTH], shuffled[WIDTH];
    for (int lane = 0; lane < WIDTH; lane++) {
        block[lane] = TYPED(load)(first + offsets[lane], bytes);
        __builtin_prefetch(first + offsets[lane] + 2 * TILE_ROWS * bytes, 0, 2);
    }
#pragma GCC unroll 4
    for (int bit = 1; bit < WIDTH; bit *= 2) {
        const REAL *from = (const REAL *)block;
        REAL *to = (REAL *)shuffled;
        for (int i = 0; i < WIDTH * WIDTH / 2; i++)
            to[2 * i] = from[i], to[2 * i + 1] = from[WIDTH * WIDTH / 2 + i];
        memcpy(block, shuffled, sizeof block);
    }
    memcpy(out, block, sizeof block);
}

TARGET INLINE int TYPED(side_by_side)(const char **rows, Py_ssize_t bytes) {
    Py_ssize_t apart = 0;
    for (int r = 0; r < WIDTH; r++)
        apart |= rows[r] - rows[0] - r * bytes;
    return !apart;
}

/* Copies the `left` features at `offsets`, or the first WIDTH of them, into a panel as they are. */
TARGET INLINE void TYPED(collect)(const char **rows, int count, const Py_ssize_t *offsets, Py_ssize_t bytes,
                                  Py_ssize_t left, Vector *panel) {
    if (left <= WIDTH / 2)
        for (Py_ssize_t lane = 0; lane < left; lane++)
            for (Py_ssize_t r = 0; r < count; r++)
                panel[r][lane] = (REAL)value_at(rows[r] + offsets[lane], bytes);
    else
        for (Py_ssize_t r = 0; r < count; r += WIDTH)
            /* Narrower instruction sets gather faster than they shuffle. */
            if (LANES == 16 && r + WIDTH <= count && TYPED(side_by_side)(rows + r, bytes))
                TYPED(transpose)(rows[r], offsets, bytes, panel + r);
            else
                for (Py_ssize_t each = r; each < Py_MIN(count, r + WIDTH); each++)
                    panel[each] = TYPED(gather)(rows[each], offsets, bytes);
}

TARGET INLINE Vector TYPED(rotate)(Vector values, int by) {
#if LANES == 8
    /* The compiler's general shuffle takes AVX2 processors longer than these two. No rotation needs 12 bytes. */
    __m256i same = (__m256i)values, swapped = _mm256_permute2x128_si256(same, same, 1);
    int bytes = by % WIDTH * sizeof(REAL);
    __m256i low = bytes < 16 ? same : swapped, high = bytes < 16 ? swapped : same;
    if (bytes % 16 == 4)
        return (Vector)_mm256_alignr_epi8(high, low, 4);
    return (Vector)(bytes % 16 == 8 ? _mm256_alignr_epi8(high, low, 8) : low);
#else
    Vector rotated;
#pragma GCC unroll 16
    for (int lane = 0; lane < WIDTH; lane++)
        rotated[lane] = values[(lane + by) % WIDTH];
    return rotated;
#endif
}

/* Fills a panel with shifted and scaled values. Adds them to `sums`, and their products to `squares`, which has a
 * row of WIDTH for each distance. */
TARGET INLINE void TYPED(pack)(const char **rows, int count, const Py_ssize_t *offsets, Py_ssize_t bytes,
                               Py_ssize_t left, REAL scale, Vector shift, Vector *panel, double *sums,
                               double *squares) {
    int adjacent = 1;
    for (int lane = 1; lane < WIDTH; lane++)
        adjacent &= offsets[lane] == offsets[0] + lane * bytes;
    if (!adjacent)
        TYPED(collect)(rows, count, offsets, bytes, left, panel);
    Vector sum = {0}, products[DISTANCES] = {{0}};
    for (Py_ssize_t r = 0, first = offsets[0]; r < count; r++) {
        Vector values = (adjacent ? TYPED(load)(rows[r] + first, bytes) : panel[r]) * scale - shift;
        sum += panel[r] = values;
#pragma GCC unroll 9
        for (int distance = 0; distance < DISTANCES; distance++)
            products[distance] += TYPED(rotate)(values, FIRST_ROTATION[distance]) *
                                  TYPED(rotate)(values, FIRST_ROTATION[distance] + distance);
    }
    TYPED(add_to)(sums, sum);
#pragma GCC unroll 9
    for (int distance = 0; distance < DISTANCES; distance++)
        TYPED(add_to)(squares + distance * WIDTH, products[distance]);
}

/* Puts one panel's `squares` into its block on the diagonal of the Gram matrix. */
TARGET INLINE void TYPED(place_squares)(const double *squares, double *block, Py_ssize_t pitch) {
    for (int distance = 0; distance < DISTANCES; distance++)
        for (int lane = 0; lane < WIDTH; lane++) {
            Py_ssize_t i = (lane + FIRST_ROTATION[distance]) % WIDTH, j = (i + distance) % WIDTH;
            block[Py_MAX(i, j) * pitch + Py_MIN(i, j)] = squares[distance * WIDTH + lane];
        }
}

/* Multiplies DEPTH features by `across` panels. Meanwhile it fetches from `ahead` on, `pace` bytes for each row. */
TARGET INLINE void TYPED(multiply)(const REAL *band, const Vector *panels, int across, int count,
                                   double *totals, Py_ssize_t pitch, const char *ahead, Py_ssize_t pace) {
    Vector sums[DEPTH][3] = {{{0}}};
    for (Py_ssize_t r = 0; r < count; r++) {
        __builtin_prefetch(ahead + r * pace, 0, 2);
#pragma GCC unroll 8
        for (Py_ssize_t i = 0; i < DEPTH; i++)
#pragma GCC unroll 3
            for (Py_ssize_t j = 0; j < across; j++)
                sums[i][j] += band[r * WIDTH + i] * panels[j * PANEL + r];
    }
#pragma GCC unroll 8
    for (Py_ssize_t i = 0; i < DEPTH; i++)
#pragma GCC unroll 3
        for (Py_ssize_t j = 0; j < across; j++)
            TYPED(add_to)(totals + i * pitch + j * WIDTH, sums[i][j]);
}

/* How fast `multiply` fetches the next tile, so that it is done a little early. A burst would stall the loop. */
static Py_ssize_t TYPED(fetching_pace)(const Samples *samples) {
    Py_ssize_t calls = 0, row_bytes = samples->view->strides[samples->axes - 1];
    for (Py_ssize_t f = WIDTH; f < samples->features; f += DEPTH)
        calls += (f / WIDTH + 2) / 3;
    Py_ssize_t pace = 1 + row_bytes * 9 / 8 / Py_MAX(1, calls);
    return Py_MAX(-CACHE_LINE_BYTES, Py_MIN(CACHE_LINE_BYTES, pace));
}

/* Adds the products between different panels. */
TARGET INLINE void TYPED(add_gram)(const Vector *tile, int count, Py_ssize_t features, double *gram,
                                   const char *ahead, Py_ssize_t pace) {
    Py_ssize_t pitch = (features + WIDTH - 1) / WIDTH * WIDTH;
    for (Py_ssize_t f = WIDTH; f < features; f += DEPTH) {
        const REAL *band = (const REAL *)(tile + f / WIDTH * PANEL) + f % WIDTH;
        for (Py_ssize_t p = 0, left = f / WIDTH; left;) {
            /* Four panels go as two and two: one alone leaves the multipliers waiting. */
            int across = left == 4 ? 2 : (int)Py_MIN(left, 3);
            double *totals = gram + f * pitch + p * WIDTH;
            if (across == 3)
                TYPED(multiply)(band, tile + p * PANEL, 3, count, totals, pitch, ahead, pace);
            else if (across == 2)
                TYPED(multiply)(band, tile + p * PANEL, 2, count, totals, pitch, ahead, pace);
            else
                TYPED(multiply)(band, tile + p * PANEL, 1, count, totals, pitch, ahead, pace);
            p += across, left -= across, ahead += count * pace;
        }
    }
}

/* Returns whether the result can be trusted, or -1 without memory. */
TARGET static int TYPED(moments)(const Samples *samples, double *out) {
    Py_ssize_t features = samples->features, panels = (features + WIDTH - 1) / WIDTH, width = panels * WIDTH;
    size_t row_bytes = (PANEL + 1) * sizeof(REAL) + (width + 1 + DISTANCES) * sizeof(double) + sizeof(Py_ssize_t);
    char *memory = calloc(width * row_bytes + CACHE_LINE_BYTES, 1);
    if (!memory)
        return -1;
    Vector *tile = (Vector *)(memory + -(uintptr_t)memory % CACHE_LINE_BYTES), *shift = tile + panels * PANEL;
    double *gram = (double *)(shift + panels), *squares = gram + width * width;
    double *sums = squares + width * DISTANCES;
    /* The lanes beyond the last feature keep offset 0, which is safe to read. Their sums are dropped. */
    Py_ssize_t *offsets = (Py_ssize_t *)(sums + width);
    for (Py_ssize_t f = 0; f < features; f++)
        offsets[f] = offset_bytes(samples->view, samples->axes, samples->view->ndim, f);
    REAL scale = choose_frame(samples, offsets, sums);
    for (Py_ssize_t f = 0; f < features; f++)
        ((REAL *)shift)[f] = (REAL)sums[f], sums[f] = 0;
    Py_ssize_t bytes = sizeof(REAL) == sizeof(float) ? (Py_ssize_t)sizeof(float) : samples->view->itemsize;

    const char *rows[TILE_ROWS];
    for (Py_ssize_t done = 0, pace = TYPED(fetching_pace)(samples); done < samples->rows;) {
        int count = locate_tile(samples, done, rows);
        for (Py_ssize_t p = 0; p < panels; p++)
            TYPED(pack)(rows, count, offsets + p * WIDTH, bytes, features - p * WIDTH, scale, shift[p],
                        tile + p * PANEL, sums + p * WIDTH, squares + p * WIDTH * DISTANCES);
        done += count;
        TYPED(add_gram)(tile, count, features, gram, row_at(samples, done), pace);
    }

    for (Py_ssize_t f = 0; f < width; f += WIDTH)
        TYPED(place_squares)(squares + f * DISTANCES, gram + f * width + f, width);
    double unit = 1.0 / scale, trace = 0, shifted_trace = 0, *scatter = out + features;
    for (Py_ssize_t i = 0; i < features; i++) {
        double excess = sums[i] / samples->rows;
        out[i] = (((REAL *)shift)[i] + excess) * unit;
        for (Py_ssize_t j = 0; j <= i; j++)
            scatter[i * features + j] = scatter[j * features + i] =
                (gram[i * width + j] - excess * sums[j]) * unit * unit;
        trace += scatter[i * features + i];
        shifted_trace += gram[i * width + i] * unit * unit;
    }
    free(memory);
    /* Beside a large constant feature, the others' float32 products can underflow. */
    if (sizeof(REAL) == sizeof(float) && trace * scale * scale < 1e-20 * samples->rows)
        return 0;
    /* A probe that hit an outlier leaves the shift far from the mean, and the correction cancels digits. */
    return isfinite(trace) && shifted_trace <= 2 * trace;
}

#undef Vector
#undef Floats
#undef WIDTH
