/* The pass that put makes over a rank's arrays, which is nearly all of the simulation's stall.
 *
 * It fills a piece with several parts. Each is made from one strided array, which is copied, narrowed, packed
 * or surveyed. The parts take turns, one short stretch at a time, and the one that is furthest behind in memory goes
 * next. So elements that several parts need come from memory once, and after that from the cache. Only a batch of
 * neighbouring parts takes turns at a time, which keeps the work linear in their number.
 *
 * A worker makes the same pass over elements that came without their summary. */

#define STREAM_BYTES (256 << 10) /* Less may well fit in the cache, and stay there until it is sent. */
#define SHORT_COPY_BYTES 128 /* Shorter runs are collected in the cache before they are copied. */
#define SHORT_RUN_BYTES 512 /* The same, before they are narrowed or surveyed. */
#define SHORT_JOINT_BYTES 1024 /* The same, before one loop both surveys and copies them. */
#define AHEAD_BYTES 2048
#define BATCH_PARTS 16
#define OWN_ORDER (-1)
#define BAND_WIDTH_BYTES 128 /* A band takes this much from each place in memory that it visits. */
#define BAND_BYTES (4 << 20)
#define CACHED_BYTES (256 << 10) /* The lines of a row stay in any core's cache if they take no more of it than this. */
#define BAND_RUNS 16 /* So many lines fit in the second cache even if they all fall into one set. */
#define SQUARE_BYTES 16 /* The side of the squares that are transposed in registers. */

typedef struct {
    Py_ssize_t count, stride, index;
} Axis;

/* Some rows of a transposed array, copied out together. Each cache line of such an array has a run of each of
 * several rows, so a walk of one row at a time would fetch every line several times. Rows that are too long
 * for the band's memory pass through it in several strips, side by side. */
typedef struct {
    Axis *across; /* The axis that leads from row to row, or NULL if the array needs no band. */
    char *memory;
    Py_ssize_t row_bytes, most_rows, most_width_bytes, pitch_bytes;
    Py_ssize_t first_row, rows, start_bytes, width_bytes; /* The strip that it holds. Rows count from the walk's start. */
    Py_ssize_t row, done_bytes; /* How much of that strip has been taken. */
} Band;

/* One part: how it is made, and how far that has come. Its array is walked as runs of neighbouring bytes. */
typedef struct Move {
    struct Move *follower; /* Another part of the very same array, which is given the stretches of this walk. */
    struct Move *copy; /* For a survey: the follower whose plain copy is made in the survey's own loop. */
    Py_buffer source;
    char *piece; /* The buffer that it goes into. */
    Py_ssize_t gap, offset;
    int real_bytes, narrow_bytes; /* The widths of a float before and after narrowing, or 0 for a plain copy. */
    int is_surveyed, is_fortran, is_streamed, depth;
    int is_prefetched; /* By a plain copy in this walk, which does so line by line, and so better than a burst. */
    const char *from; /* The next byte to be read. */
    char *to, *part; /* The next byte to be written, and the first. */
    Py_ssize_t run_bytes, run_done_bytes, left_bytes;
    Survey *survey; /* It is large, so only a surveyed part has one. */
    Packing *packing; /* Likewise for a packed part. */
    Band band;
    Axis *axes; /* Those that lead from run to run, the slowest first. */
} Move;

#ifdef __SSE2__
#include <emmintrin.h>

INLINE void stream_word(char *to, const char *from) {
    int word;
    memcpy(&word, from, 4);
    _mm_stream_si32((int *)to, word);
}

/* Writes whole 4-byte words past the cache. An ordinary store first reads its line from memory, which
 * takes a third of the bandwidth that the ranks of a node compete for. */
INLINE void stream(char *to, const char *from, size_t size) {
    char *end = to + size;
    for (; (uintptr_t)to % 16 && to < end; to += 4, from += 4) stream_word(to, from);
    for (; end - to >= 64; to += 64, from += 64) {
        __builtin_prefetch(from + AHEAD_BYTES);
        for (int i = 0; i < 64; i += 16)
            _mm_stream_si128((__m128i *)(to + i), _mm_loadu_si128((const __m128i *)(from + i)));
    }
    for (; end - to >= 16; to += 16, from += 16)
        _mm_stream_si128((__m128i *)to, _mm_loadu_si128((const __m128i *)from));
    for (; to < end; to += 4, from += 4) stream_word(to, from);
}
#else
#define stream memcpy
#define _mm_sfence()
#endif

#define EACH_RUN _Pragma("GCC unroll 4") for (Py_ssize_t i = 0; i < count; i++)
#define PICK(size) EACH_RUN memcpy(to + i * (size), from + i * stride, size)
/* Two copies of a known size, which may overlap, cover a run of up to twice that with no call of memcpy. */
#define PICK_ENDS(size) \
    EACH_RUN memcpy(to + i * run, from + i * stride, size), \
        memcpy(to + i * run + run - size, from + i * stride + run - size, size)

static void pick(char *to, const char *from, Py_ssize_t count, Py_ssize_t stride, Py_ssize_t run) {
    if (run == 4 && stride == 8) PICK(4); /* With the stride known, the compiler makes vectors of it. */
    else if (run == 4) PICK(4);
    else if (run == 8) PICK(8);
    else if (run == 1) PICK(1);
    else if (run == 2) PICK(2);
    else if (run < 8 || run > 128) PICK(run);
    else if (run <= 16) PICK_ENDS(8);
    else if (run <= 32) PICK_ENDS(16);
    else if (run <= 64) PICK_ENDS(32);
    else PICK_ENDS(64);
}

static Py_ssize_t part_bytes(const Move *move) {
    if (move->is_surveyed) return sizeof(Summary);
    if (move->packing) return packed_bytes(move->source.len / move->real_bytes);
    return move->real_bytes ? move->source.len / move->real_bytes * move->narrow_bytes : move->source.len;
}

INLINE char *band_row(const Band *band, Py_ssize_t row) {
    return band->memory + row * band->pitch_bytes;
}

/* Whether the lines of a row are still in the cache when the walk comes back to them for the next row. Lines whose
 * distances are multiples of a power of two fall into few sets, and so each takes that much of the cache. */
static int stays_cached(const Axis *across, const Axis *fastest) {
    Py_ssize_t lines = 1, strides = 0;
    for (const Axis *axis = fastest; axis > across; axis--) lines *= axis->count, strides |= axis->stride;
    return lines <= CACHED_BYTES / Py_MAX(CACHE_LINE_BYTES, strides & -strides);
}

/* Gives a large array a band if an axis other than the walk's fastest has its neighbours in one cache line,
 * and a plain walk would be slow. */
static void plan_band(Move *move) {
    Band *band = &move->band;
    *band = (Band){0};
    if (move->depth < 2 || move->source.len < STREAM_BYTES || move->run_bytes >= CACHE_LINE_BYTES) return;
    Axis *fastest = move->axes + move->depth - 1;
    if (llabs(fastest->stride) < CACHE_LINE_BYTES) return;
    Py_ssize_t row_bytes = move->run_bytes * fastest->count;
    for (Axis *axis = fastest; axis-- > move->axes; row_bytes *= axis->count)
        if (llabs(axis->stride) < CACHE_LINE_BYTES) {
            Py_ssize_t rows = Py_MIN(BAND_WIDTH_BYTES / move->run_bytes, axis->count), width = row_bytes;
            if (move->packing) { /* It needs its stretches in order, and so whole rows. */
                if ((rows = Py_MIN(rows, BAND_BYTES / row_bytes)) < 2) return;
            } else if (move->real_bytes) /* A plain copy's band is the piece. */
                width = Py_MIN(width, BAND_BYTES / BAND_WIDTH_BYTES * move->run_bytes);
            /* Runs of one or two bytes take too long one by one, even from the cache. */
            int needs_squares = move->run_bytes <= 2 && axis->stride == move->run_bytes &&
                                Py_MIN(axis->count, fastest->count) >= BAND_RUNS;
            if (needs_squares || !stays_cached(axis, fastest)) *band = (Band){axis, NULL, row_bytes, rows, width, width};
            return;
        }
}

/* Plans the walk. Unless it is given an order, it keeps the array's own if that is C's or Fortran's. */
static void begin_move(Move *move, Axis *axes) {
    char *piece = move->piece;
    const Py_buffer *source = &move->source;
    Axis found[PyBUF_MAX_NDIM];
    int count = 0, depth = 0;
    for (int i = 0; i < source->ndim; i++)
        if (source->shape[i] > 1) found[count++] = (Axis){source->shape[i], source->strides[i]};
    if (move->is_fortran == OWN_ORDER) move->is_fortran = count > 1 && llabs(found[0].stride) < llabs(found[count - 1].stride);
    for (int i = 0; i < count; i++) {
        Axis axis = found[move->is_fortran ? count - 1 - i : i];
        if (depth && axes[depth - 1].stride == axis.count * axis.stride) axis.count *= axes[--depth].count;
        axes[depth++] = axis;
    }
    move->run_bytes = source->itemsize;
    if (depth && axes[depth - 1].stride == source->itemsize) move->run_bytes *= axes[--depth].count;
    move->depth = depth, move->from = source->buf, move->to = move->part = piece + move->offset, move->run_done_bytes = 0;
    move->axes = axes;
    plan_band(move);
    int is_in_place = move->to == move->from && !depth && !move->real_bytes; /* The simulation computed it there. */
    move->left_bytes = is_in_place ? 0 : source->len;
    move->follower = move->copy = NULL, move->is_prefetched = !move->real_bytes, move->is_streamed = part_bytes(move) >= STREAM_BYTES;
    if (move->is_surveyed) begin_survey(move->survey, source, move->is_fortran);
    if (move->packing) {
        move->packing->next_scale = move->part + codes_bytes(source->len / move->real_bytes);
        move->packing->left_bytes = source->len, move->packing->collected_bytes = 0;
    }
    memset(piece + move->gap, 0, move->offset - move->gap); /* The buffer may have held anything before. */
}

/* Goes on by some places along an axis, which are no more than it has left. */
INLINE void skip_along(Move *move, Axis *along, Py_ssize_t count) {
    for (Axis *axis = along + 1; axis-- > move->axes; count = 1) {
        move->from += count * axis->stride;
        if ((axis->index += count) < axis->count) return;
        move->from -= axis->count * axis->stride, axis->index = 0;
    }
}

INLINE void skip_runs(Move *move, Py_ssize_t count) {
    if (move->depth) skip_along(move, move->axes + move->depth - 1, count);
}

/* Transposes a square of runs of 1, 2, 4 or 8 bytes, by interleaving its upper rows with its lower ones. */
INLINE void transpose_square(char *to, Py_ssize_t pitch, const char *from, Py_ssize_t stride, const int run) {
    const int side = SQUARE_BYTES / run;
#ifdef __SSE2__
#define UNPACK(half, a, b) \
    (run == 1 ? _mm_unpack##half##_epi8(a, b) : run == 2 ? _mm_unpack##half##_epi16(a, b) : \
     run == 4 ? _mm_unpack##half##_epi32(a, b) : _mm_unpack##half##_epi64(a, b))
    __m128i rows[SQUARE_BYTES], mixed[SQUARE_BYTES];
    for (int i = 0; i < side; i++) rows[i] = _mm_loadu_si128((const __m128i *)(from + i * stride));
    for (int width = 1; width < side; width *= 2) {
        for (int i = 0; i < side / 2; i++) {
            mixed[2 * i] = UNPACK(lo, rows[i], rows[i + side / 2]);
            mixed[2 * i + 1] = UNPACK(hi, rows[i], rows[i + side / 2]);
        }
        for (int i = 0; i < side; i++) rows[i] = mixed[i];
    }
    for (int i = 0; i < side; i++) _mm_storeu_si128((__m128i *)(to + i * pitch), rows[i]);
#else
    for (int i = 0; i < side; i++)
        for (int j = 0; j < side; j++) memcpy(to + i * pitch + j * run, from + j * stride + i * run, run);
#endif
}

/* Copies `BAND_RUNS` runs to each of the rows that make up whole squares, and returns how many rows those are. */
INLINE Py_ssize_t transpose_rows(char *to, Py_ssize_t pitch, const char *from, Py_ssize_t stride, Py_ssize_t rows,
                                 const int run) {
    const int side = SQUARE_BYTES / run;
    Py_ssize_t row = 0;
    for (; row + side <= rows; row += side)
        for (int n = 0; n < BAND_RUNS; n += side)
            transpose_square(to + row * pitch + n * run, pitch, from + row * run + n * stride, stride, run);
    return row;
}

/* Copies out the next strip: that to the right of the last one, or else the first of the next rows. */
static void fill_band(Move *move) {
    Band band = move->band;
    if ((band.start_bytes += band.width_bytes) == band.row_bytes) band.first_row += band.rows, band.start_bytes = 0;
    band.width_bytes = Py_MIN(band.most_width_bytes, band.row_bytes - band.start_bytes);
    const Axis *fastest = move->axes + move->depth - 1;
    Py_ssize_t count = Py_MIN(band.most_rows, band.across->count - band.across->index), run = move->run_bytes;
    for (Py_ssize_t done = 0, runs; done < band.width_bytes; done += runs * run, skip_runs(move, runs)) {
        runs = Py_MIN(BAND_RUNS, fastest->count - fastest->index);
        if (done + runs * run > band.width_bytes) runs = (band.width_bytes - done) / run;
        for (Py_ssize_t n = BAND_RUNS; n < 2 * BAND_RUNS; n++) __builtin_prefetch(move->from + n * fastest->stride, 0, 2);
        Py_ssize_t row = 0;
#define TRANSPOSE(size) transpose_rows(band.memory + done, band.pitch_bytes, move->from, fastest->stride, count, size)
        if (runs == BAND_RUNS && band.across->stride == run)
            row = run == 1 ? TRANSPOSE(1) : run == 2 ? TRANSPOSE(2) : run == 4 ? TRANSPOSE(4) : run == 8 ? TRANSPOSE(8) : 0;
        for (; row < count; row++)
            pick(band_row(&band, row) + done, move->from + row * band.across->stride, runs, fastest->stride, run);
    }
    if (band.start_bytes + band.width_bytes == band.row_bytes)
        skip_along(move, band.across, count - 1); /* The loop has passed the first row. */
    band.rows = count, band.row = 0;
    move->band = band;
}

/* Tells a part that its next stretch lies this far into the walk. */
INLINE void seek(Move *move, Py_ssize_t bytes) {
    if (move->is_surveyed) move->survey->position = bytes / move->real_bytes;
    else if (!move->packing) move->to = move->part + (move->real_bytes ? bytes / move->real_bytes * move->narrow_bytes : bytes);
}

INLINE const char *next_from_band(Move *move, Py_ssize_t *size_bytes) {
    Band *band = &move->band;
    if (band->row == band->rows) fill_band(move);
    const char *stretch = band_row(band, band->row) + band->done_bytes;
    for (Move *part = move; part; part = part->follower)
        seek(part, (band->first_row + band->row) * band->row_bytes + band->start_bytes + band->done_bytes);
    *size_bytes = Py_MIN(STRETCH_BYTES, band->width_bytes - band->done_bytes);
    if ((band->done_bytes += *size_bytes) == band->width_bytes) band->row++, band->done_bytes = 0;
    return stretch;
}

/* Returns the array's next stretch: in place if its runs are long, and otherwise collected in `staged`. */
INLINE const char *next_stretch(Move *move, char *staged, Py_ssize_t *size_bytes) {
    Py_ssize_t run = move->run_bytes, size = 0;
    Py_ssize_t short_bytes = move->copy ? SHORT_JOINT_BYTES : move->real_bytes ? SHORT_RUN_BYTES : SHORT_COPY_BYTES;
    const char *stretch = staged;
    if (move->band.memory) {
        stretch = next_from_band(move, &size);
    } else if (!move->depth || run >= short_bytes) {
        stretch = move->from, size = Py_MIN(STRETCH_BYTES, run - move->run_done_bytes);
        if (!move->is_prefetched) prefetch_ahead(stretch, size);
        move->from += size;
        if ((move->run_done_bytes += size) == run) {
            move->from -= run, move->run_done_bytes = 0;
            skip_runs(move, 1);
        }
    } else {
        const Axis *fastest = move->axes + move->depth - 1;
        /* A copy keeps memory busy by itself, unless over a fifth of that lies between the runs. */
        int needs_burst = (move->real_bytes && !move->copy) || 4 * fastest->stride > 5 * run;
        for (Py_ssize_t room = Py_MIN(STRETCH_BYTES, move->left_bytes) / run, count; room; room -= count) {
            count = Py_MIN(room, fastest->count - fastest->index);
            if (needs_burst && fastest->stride <= 2 * run) prefetch_ahead(move->from, count * fastest->stride);
            pick(staged + size, move->from, count, fastest->stride, run);
            size += count * run;
            skip_runs(move, count);
        }
    }
    move->left_bytes -= *size_bytes = size;
    return stretch;
}

INLINE void write_out(Move *move, const char *from, Py_ssize_t size) {
    if (move->is_streamed && !(((uintptr_t)move->to | size) % 4)) stream(move->to, from, size);
    else memcpy(move->to, from, size);
    move->to += size;
}

static void pack_group(const Loops *loops, Move *move, const char *group, Py_ssize_t size_bytes) {
    _Alignas(CACHE_LINE_BYTES) int16_t codes[GROUP_VALUES];
    Packing *packing = move->packing;
    Py_ssize_t size = size_bytes / move->real_bytes;
    double scale = (move->real_bytes == sizeof(float) ? loops->to_codes32 : loops->to_codes64)(codes, group, size);
    memset(codes + size, 0, codes_bytes(size) - size * sizeof *codes);
    write_out(move, (char *)codes, codes_bytes(size));
    memcpy(packing->next_scale, &scale, sizeof scale);
    packing->next_scale += sizeof scale, packing->left_bytes -= size_bytes, packing->collected_bytes = 0;
}

static void pack_stretch(const Loops *loops, Move *move, const char *stretch, Py_ssize_t size) {
    Packing *packing = move->packing;
    for (Py_ssize_t taken; size; stretch += taken, size -= taken) {
        Py_ssize_t group_bytes = Py_MIN(GROUP_VALUES * move->real_bytes, packing->left_bytes);
        taken = Py_MIN(size, group_bytes - packing->collected_bytes);
        if (taken == group_bytes) {
            pack_group(loops, move, stretch, group_bytes);
            continue;
        }
        memcpy(packing->group + packing->collected_bytes, stretch, taken);
        if ((packing->collected_bytes += taken) == group_bytes) pack_group(loops, move, packing->group, group_bytes);
    }
}

INLINE void survey_stretch(const Loops *loops, Move *move, const char *stretch, Py_ssize_t size, const Streaming *copy) {
    if (move->narrow_bytes == sizeof(float)) loops->survey32(move->survey, stretch, size / sizeof(float), copy);
    else loops->survey64(move->survey, stretch, size / sizeof(double), copy);
    if (move->survey->seen == move->survey->size) memcpy(move->to, &move->survey->summary, sizeof(Summary));
}

/* Surveys a stretch and streams it to the survey's `copy` in the same loop. */
INLINE void survey_and_copy(const Loops *loops, Move *survey, const char *stretch, Py_ssize_t size, const char *ahead) {
    Move *copy = survey->copy;
    Py_ssize_t head = Py_MIN(size, (Py_ssize_t)(-(uintptr_t)copy->to % CACHE_LINE_BYTES));
    Streaming lines = {copy->to + head, stretch + head, ahead, (size - head) & -CACHE_LINE_BYTES};
    Py_ssize_t done = head + lines.size_bytes;
    stream(copy->to, stretch, head);
    survey_stretch(loops, survey, stretch, size, &lines);
    if (done < size) __builtin_prefetch(ahead + lines.size_bytes), stream(copy->to + done, stretch + done, size - done);
    copy->to += size;
}

/* Copies, narrows, packs or surveys one stretch. */
INLINE void take(const Loops *loops, Move *move, const char *stretch, Py_ssize_t size) {
    if (move->packing) {
        pack_stretch(loops, move, stretch, size);
        return;
    }
    _Alignas(CACHE_LINE_BYTES) char narrowed[STRETCH_BYTES / 2];
    if (move->narrow_bytes < move->real_bytes) {
        Narrow *to_half = move->real_bytes == sizeof(float) ? loops->to_half32 : loops->to_half64;
        size /= move->real_bytes;
        (move->narrow_bytes == sizeof(float) ? loops->to_single : to_half)(narrowed, stretch, size);
        stretch = narrowed, size *= move->narrow_bytes;
    }
    if (move->is_surveyed) survey_stretch(loops, move, stretch, size, NULL);
    else write_out(move, stretch, size);
}

/* Makes a plain copy band by band, straight into the piece, so that its rows may have any length. */
static void copy_in_bands(Move *move) {
    while (move->left_bytes) {
        move->band.memory = move->to;
        fill_band(move);
        Py_ssize_t size = move->band.rows * move->band.row_bytes;
        move->to += size, move->left_bytes -= size;
    }
}

/* Takes one stretch of the array, and more until it has passed `limit`. */
static void advance(const Loops *loops, Move *move, uintptr_t limit) {
    _Alignas(CACHE_LINE_BYTES) char staged[STRETCH_BYTES];
    Band *band = &move->band;
    if (band->across) { /* It keeps the turn, so that there is one band at a time. Without memory it is just slower. */
        band->pitch_bytes += CACHE_LINE_BYTES; /* Otherwise the rows could all fall into one set. */
        band->memory = malloc(band->most_rows * band->pitch_bytes);
        limit = UINTPTR_MAX;
    }
    do {
        Py_ssize_t size;
        const char *stretch = next_stretch(move, staged, &size);
        const char *ahead = (stretch == staged ? move->from : stretch) + PREFETCH_BYTES;
        if (move->copy) survey_and_copy(loops, move, stretch, size, ahead);
        for (Move *part = move->copy ? move->follower : move; part; part = part->follower)
            if (part != move->copy) take(loops, part, stretch, size);
    } while (move->left_bytes && (uintptr_t)move->from < limit);
    if (band->across) free(band->memory);
}

static int is_same_array(const Py_buffer *a, const Py_buffer *b) {
    size_t axes_bytes = a->ndim * sizeof(Py_ssize_t);
    return a->buf == b->buf && a->len == b->len && a->ndim == b->ndim && a->ndim &&
           !memcmp(a->shape, b->shape, axes_bytes) && !memcmp(a->strides, b->strides, axes_bytes);
}

/* Has the other parts of a survey's array follow it, so that short runs are collected only once. */
static void lead(Move *survey, Move **moves, Py_ssize_t count) {
    for (Py_ssize_t n = 0; n < count; n++) {
        Move *other = moves[n];
        if ((other->packing && survey->band.across) || other->is_fortran != survey->is_fortran) continue;
        if (other != survey && other->left_bytes && is_same_array(&other->source, &survey->source)) {
            other->left_bytes = 0, other->follower = survey->follower, survey->follower = other;
            if (other->real_bytes || !other->is_streamed) continue;
            survey->is_prefetched = 1;
            if (survey->narrow_bytes == survey->real_bytes && !((uintptr_t)other->to % 4)) survey->copy = other;
        }
    }
}

static void gather_batch(const Loops *loops, Move **moves, Py_ssize_t count) {
    Axis axes[BATCH_PARTS][PyBUF_MAX_NDIM];
    for (Py_ssize_t n = 0; n < count; n++) begin_move(moves[n], axes[n]);
    for (Py_ssize_t n = 0; n < count; n++)
        if (moves[n]->is_surveyed && moves[n]->left_bytes) lead(moves[n], moves, count);
    for (;;) {
        Move *last = NULL;
        uintptr_t limit = UINTPTR_MAX;
        for (Py_ssize_t n = 0; n < count; n++) {
            Move *move = moves[n], *ahead = move;
            if (!move->left_bytes) continue;
            if (!last || (uintptr_t)move->from < (uintptr_t)last->from) ahead = last, last = move;
            if (ahead) limit = Py_MIN(limit, (uintptr_t)ahead->from);
        }
        if (!last) break;
        if (last->band.across && !last->real_bytes) copy_in_bands(last);
        else advance(loops, last, limit);
    }
}

static int by_address(const void *a, const void *b) {
    uintptr_t x = (uintptr_t)(*(Move *const *)a)->source.buf, y = (uintptr_t)(*(Move *const *)b)->source.buf;
    return (x > y) - (x < y);
}

/* `order` has room for a pointer to each move. */
static void gather_moves(const Loops *loops, Move *moves, Move **order, Py_ssize_t count) {
    /* A solver may flush subnormal numbers to zero, round another way, or trap on NaN and overflow. */
    fenv_t solvers;
    int computes = 0;
    for (Py_ssize_t n = 0; n < count; n++) order[n] = moves + n, computes |= moves[n].real_bytes;
    if (count > BATCH_PARTS) qsort(order, count, sizeof *order, by_address);
    if (computes) fegetenv(&solvers), fesetenv(FE_DFL_ENV);
    for (Py_ssize_t first = 0; first < count; first += BATCH_PARTS)
        gather_batch(loops, order + first, Py_MIN(BATCH_PARTS, count - first));
    if (computes) fesetenv(&solvers);
    _mm_sfence(); /* Another thread sends the piece. */
}
