/* The loops of `scatter.h`.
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

TARGET INLINE Vector TYPED(gather)(const char *row, const int64_t *offsets, Py_ssize_t bytes) {
    Vector values;
    for (int lane = 0; lane < WIDTH; lane++)
        values[lane] = (REAL)value_at(row + offsets[lane], bytes);
    return values;
}

/* For WIDTH rows that lie side by side, as in Fortran order. Each perfect shuffle moves one bit of an
 * element's index from its feature to its row. */
TARGET INLINE void TYPED(transpose)(const char *first, const int64_t *offsets, Py_ssize_t bytes, Vector *out) {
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
TARGET INLINE void TYPED(collect)(const char **rows, int count, const int64_t *offsets, Py_ssize_t bytes,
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
 * row of WIDTH for each distance. Unless the features are `adjacent`, they have been collected in the panel. */
TARGET INLINE void TYPED(pack)(const char **rows, int count, const int64_t *offsets, Py_ssize_t bytes,
                               int adjacent, REAL scale, Vector shift, Vector *panel, double *sums,
                               double *squares) {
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

/* Multiplies DEPTH features by `across` panels. */
TARGET INLINE void TYPED(multiply)(const REAL *band, const Vector *panels, int across, int count,
                                   double *totals, Py_ssize_t pitch, Streams *streams, int fetches) {
    Vector sums[DEPTH][3] = {{{0}}};
    Streams ahead = *streams;
    for (Py_ssize_t r = 0; r < count; r++) {
        if (fetches) {
            __builtin_prefetch(ahead.own, 0, 2), ahead.own += ahead.own_pace;
            __builtin_prefetch(ahead.other, 0, 2), ahead.other += ahead.other_pace;
        }
#pragma GCC unroll 8
        for (Py_ssize_t i = 0; i < DEPTH; i++)
#pragma GCC unroll 3
            for (Py_ssize_t j = 0; j < across; j++)
                sums[i][j] += band[r * WIDTH + i] * panels[j * PANEL + r];
    }
    *streams = ahead;
#pragma GCC unroll 8
    for (Py_ssize_t i = 0; i < DEPTH; i++)
#pragma GCC unroll 3
        for (Py_ssize_t j = 0; j < across; j++)
            TYPED(add_to)(totals + i * pitch + j * WIDTH, sums[i][j]);
}

/* Adds the products between different panels. */
TARGET INLINE void TYPED(add_gram)(const Vector *tile, int count, Py_ssize_t features, double *gram, Py_ssize_t pitch,
                                   Streams *streams) {
    for (Py_ssize_t f = WIDTH; f < features; f += DEPTH) {
        const REAL *band = (const REAL *)(tile + f / WIDTH * PANEL) + f % WIDTH;
        for (Py_ssize_t p = 0, left = f / WIDTH; left;) {
            /* Four panels go as two and two: one alone leaves the multipliers waiting. */
            int across = left == 4 ? 2 : (int)Py_MIN(left, 3);
            double *totals = gram + f * pitch + p * WIDTH;
            if (across == 3)
                TYPED(multiply)(band, tile + p * PANEL, 3, count, totals, pitch, streams, 1);
            else if (across == 2)
                TYPED(multiply)(band, tile + p * PANEL, 2, count, totals, pitch, streams, 1);
            else if (features < 4 * WIDTH)
                TYPED(multiply)(band, tile + p * PANEL, 1, count, totals, pitch, streams, 1);
            else /* This loop has the most loads for each product, so it leaves the fetching to the others. */
                TYPED(multiply)(band, tile + p * PANEL, 1, count, totals, pitch, streams, 0);
            p += across, left -= across;
        }
    }
}

/* Adds the rows up to `end`, which is the end of a tile. */
TARGET static void TYPED(add_rows)(const Samples *samples, Scattering *state, int64_t end, Fetch fetch) {
    Py_ssize_t features = samples->features, products = 0;
    Py_ssize_t bytes = sizeof(REAL) == sizeof(float) ? (Py_ssize_t)sizeof(float) : samples->item_bytes;
    for (Py_ssize_t f = features < 4 * WIDTH ? WIDTH : 2 * WIDTH; f < features; f += DEPTH)
        products += (f / WIDTH + 2) / 3;
    /* The next tile is fetched a little early. */
    int64_t pace = 1 + samples->table[1] * 9 / 8 / Py_MAX(1, products), turns = Py_MAX(1, products) * (end - state->done);
    Streams streams = {NULL, fetch.bytes ? fetch.start : state->tile, Py_MAX(-CACHE_LINE_BYTES, Py_MIN(CACHE_LINE_BYTES, pace)),
                       Py_MIN(CACHE_LINE_BYTES, (fetch.bytes + turns - 1) / turns)};
    Vector *tile = (Vector *)state->tile;
    const char *rows[TILE_ROWS];
    for (state->panel_width = WIDTH; state->done < end;) {
        int count = locate_tile(samples, state, rows);
        int64_t tiles = state->done / TILE_ROWS;
        if (!state->scale)
            choose_frame(samples, state, rows, count);
        else if (!(tiles % TILES_A_SHIFT && tiles & (tiles - 1)))
            move_shift(samples, state);
        for (Py_ssize_t f = 0; f < features; f += WIDTH) {
            Vector shift, *panel = tile + f / WIDTH * PANEL;
            const int64_t *offsets = offsets_of(samples) + f;
            int64_t apart = 0;
            for (int lane = 0; lane < WIDTH; lane++)
                shift[lane] = (REAL)state->shift[f + lane], apart |= offsets[lane] - offsets[0] - lane * bytes;
            double *sums = state->sums + f, *squares = state->squares + f * DISTANCES;
            if (apart) {
                TYPED(collect)(rows, count, offsets, bytes, features - f, panel);
                TYPED(pack)(rows, count, offsets, bytes, 0, state->scale, shift, panel, sums, squares);
            } else
                TYPED(pack)(rows, count, offsets, bytes, 1, state->scale, shift, panel, sums, squares);
        }
        state->done += count;
        streams.own = row_at(samples, state->first, state->done);
        TYPED(add_gram)(tile, count, features, state->gram, state->pitch, &streams);
    }
}

#undef Vector
#undef Floats
#undef WIDTH
