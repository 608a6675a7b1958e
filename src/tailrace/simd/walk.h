/* The kernels of programs. `binding.py` lays out their structures, and `loops.py` writes the loops that they call. */

/* The thread's floating-point state is set aside while a kernel runs: a solver may trap, or flush subnormals. */
#ifdef __x86_64__
#include <immintrin.h>
typedef unsigned int Modes;

INLINE Modes default_modes(void) {
    Modes old = _mm_getcsr();
    _mm_setcsr(_MM_MASK_MASK);
    return old;
}

/* Returns the kernel's flags for what has happened since `default_modes`. */
INLINE int restore_modes(Modes old) {
    unsigned int raised = _mm_getcsr();
    _mm_setcsr(old);
    return (raised & _MM_EXCEPT_OVERFLOW ? KERNEL_OVERFLOWED : 0) | (raised & _MM_EXCEPT_UNDERFLOW ? KERNEL_UNDERFLOWED : 0);
}
#else
typedef fenv_t Modes;

INLINE Modes default_modes(void) {
    Modes old;
    fegetenv(&old), fesetenv(FE_DFL_ENV);
    return old;
}

INLINE int restore_modes(Modes old) {
    int raised = fetestexcept(FE_OVERFLOW | FE_UNDERFLOW);
    fesetenv(&old);
    return (raised & FE_OVERFLOW ? KERNEL_OVERFLOWED : 0) | (raised & FE_UNDERFLOW ? KERNEL_UNDERFLOWED : 0);
}
#endif

/* A state may lie anywhere, so each has a cache line to spare. */
INLINE void *aligned(void *state) { return (char *)state + -(uintptr_t)state % CACHE_LINE_BYTES; }

#define WALK_ARRAYS 136
#define WALK_AXES (PyBUF_MAX_NDIM + 2)
#define RUNNING_BYTES (3 * 8 * 16)

/* What a box ends: nothing, a block of a line, the last of several blocks, or a line that is one block. */
enum { ENDS_NOTHING, ENDS_BLOCK, ENDS_LAST_BLOCK, ENDS_WHOLE_LINE };

typedef void Loop(char *const *arrays, const int64_t *counts, const int64_t *strides, void *running, int64_t lane,
                  int64_t begins_block, int64_t ends);

typedef struct {
    Kernel kernel;
    Loop *loop;
    int64_t outputs, axes, depth; /* The loop covers the fastest `depth` axes. */
    int64_t line, block; /* The elements of a line, or 0 if the fastest axis is kept, and those of its blocks. */
    int64_t most_rows;
    /* Each axis' length, from the fastest on. Then, for each array, how far ahead it is fetched, and its stride along each
     * axis. Then each output's bytes, and the eight that they are filled with at first. */
    int64_t table[];
} Walk;

typedef struct {
    int64_t done;
    int flags;
    char *arrays[WALK_ARRAYS];
    _Alignas(CACHE_LINE_BYTES) char running[];
} Walking;

static int64_t walk_state_bytes(const Kernel *kernel) {
    return CACHE_LINE_BYTES + sizeof(Walking) + ((const Walk *)kernel)->outputs * RUNNING_BYTES;
}

static void fill_output(char *output, int64_t bytes, int64_t pattern) {
    int64_t filled = 0;
    for (; filled + 8 <= bytes; filled += 8)
        memcpy(output + filled, &pattern, 8);
    if (filled < bytes)
        memcpy(output + filled, &pattern, bytes - filled);
}

static void begin_walk(const Kernel *kernel, void *state, char *const *arrays) {
    const Walk *walk = (const Walk *)kernel;
    Walking *walking = aligned(state);
    walking->done = walking->flags = 0;
    memcpy(walking->arrays, arrays, kernel->arrays * sizeof *arrays);
    memset(walking->running, 0, walk->outputs * RUNNING_BYTES);
    const int64_t *fill = walk->table + walk->axes + (1 + walk->axes) * kernel->arrays;
    for (int64_t n = kernel->arrays - walk->outputs; n < kernel->arrays; n++, fill += 2)
        fill_output(arrays[n], fill[0], fill[1]);
}

/* Calls the loop for the largest box that starts at the walk's place and has at most `room` elements. */
INLINE void walk_box(const Walk *walk, Walking *walking, int64_t room) {
    const int64_t *lengths = walk->table, *strides = lengths + walk->axes, count = walk->kernel.arrays;
    int64_t in_line = walk->line ? walking->done % walk->line : 0, in_block = in_line % walk->block;
    if (walk->line > walk->block)
        room = Py_MIN(room, Py_MIN(walk->block - in_block, walk->line - in_line));
    char *places[WALK_ARRAYS];
    int64_t counts[WALK_AXES], size = 1, left = walking->done;
    for (int64_t n = 0; n < count; n++)
        places[n] = walking->arrays[n];
    for (int64_t axis = 0, is_whole = 1; axis < walk->depth || left; axis++) {
        int64_t index = left % lengths[axis], most = axis == 1 ? walk->most_rows : lengths[axis];
        left /= lengths[axis];
        for (int64_t n = 0; index && n < count; n++)
            places[n] += index * strides[(1 + axis) * count + n];
        counts[axis] = is_whole && axis < walk->depth ? Py_MIN(Py_MIN(lengths[axis] - index, most), room / size) : 1;
        counts[axis] = Py_MAX(counts[axis], 1);
        is_whole &= counts[axis] == lengths[axis];
        size *= counts[axis];
    }
    walking->done += size;
    int ends = in_block + size == walk->block ? ENDS_BLOCK : ENDS_NOTHING;
    if (in_line + size >= walk->line)
        ends = walk->line > walk->block ? ENDS_LAST_BLOCK : ENDS_WHOLE_LINE;
    walk->loop(places, counts, strides, walking->running, in_line % 16, !in_block, ends);
}

static void add_to_walk(const Kernel *kernel, void *state, int64_t end, const Fetch *fetch) {
    Walking *walking = aligned(state);
    Modes modes = default_modes();
    for (end = Py_MIN(end, kernel->size); walking->done < end;)
        walk_box((const Walk *)kernel, walking, end - walking->done);
    walking->flags |= restore_modes(modes);
}

static int finish_walk(const Kernel *kernel, void *state) {
    add_to_walk(kernel, state, kernel->size, NULL);
    return ((Walking *)aligned(state))->flags;
}

/* Several walks that each take a box of the same output. They go on by turns, so that a stencil's rims are done while the
 * rows beside them are in the cache. The turns end at fixed places. It cannot tell which elements have arrived. */
typedef struct {
    Kernel kernel;
    int64_t filled_bytes, pattern, turns, count;
    int64_t table[]; /* For each box: its walk, and for each array of that, which of the kernel's it lies in and where. */
} Boxes;

typedef struct {
    int64_t turns;
    char walks[];
} Boxing;

INLINE const Kernel *walk_of(const int64_t *box) { return (const Kernel *)(intptr_t)*box; }

INLINE const int64_t *next_box(const int64_t *box) { return box + 1 + 2 * walk_of(box)->arrays; }

/* Each walk has one output, so their states are of one size. */
INLINE void *state_of_box(const Boxes *boxes, Boxing *boxing, int64_t number) {
    return boxing->walks + number * walk_of(boxes->table)->state_bytes;
}

static int64_t boxes_state_bytes(const Kernel *kernel) {
    const Boxes *boxes = (const Boxes *)kernel;
    return CACHE_LINE_BYTES + sizeof(Boxing) + boxes->count * walk_of(boxes->table)->state_bytes;
}

static void begin_boxes(const Kernel *kernel, void *state, char *const *arrays) {
    const Boxes *boxes = (const Boxes *)kernel;
    const int64_t *box = boxes->table;
    Boxing *boxing = aligned(state);
    boxing->turns = 0;
    fill_output(arrays[kernel->arrays - 1], boxes->filled_bytes, boxes->pattern);
    for (int64_t number = 0; number < boxes->count; number++, box = next_box(box)) {
        char *own[WALK_ARRAYS];
        for (int64_t n = 0; n < walk_of(box)->arrays; n++)
            own[n] = arrays[box[1 + 2 * n]] + box[2 + 2 * n];
        begin_walk(walk_of(box), state_of_box(boxes, boxing, number), own);
    }
}

static void add_to_boxes(const Kernel *kernel, void *state, int64_t end, const Fetch *fetch) {
    const Boxes *boxes = (const Boxes *)kernel;
    Boxing *boxing = aligned(state);
    while (boxing->turns < boxes->turns && (boxing->turns + 1) * kernel->size / boxes->turns <= end) {
        const int64_t *box = boxes->table;
        boxing->turns++;
        for (int64_t number = 0; number < boxes->count; number++, box = next_box(box)) {
            int64_t size = walk_of(box)->size, row = ((const Walk *)walk_of(box))->table[0];
            add_to_walk(walk_of(box), state_of_box(boxes, boxing, number), size / row * boxing->turns / boxes->turns * row, NULL);
        }
    }
}

static int finish_boxes(const Kernel *kernel, void *state) {
    const Boxes *boxes = (const Boxes *)kernel;
    int flags = 0;
    add_to_boxes(kernel, state, kernel->size, NULL);
    for (int64_t number = 0; number < boxes->count; number++)
        flags |= ((Walking *)aligned(state_of_box(boxes, aligned(state), number)))->flags;
    return flags;
}

/* A variance sums the distances from a rough mean, and their squares. That is the mean of the first values along the
 * slowest reduced axis. The axes before that one cut the walk into spans, each with elements of its own in the output. */
typedef struct {
    Kernel kernel;
    const Kernel *rough, *exact;
    int64_t spans, cells, parts; /* A layer of the output has `cells` numbers, of one or two parts. */
    int64_t rough_count, count; /* The values behind a cell, in the two walks. */
} Variance;

typedef struct {
    int64_t spans; /* How many have their rough means. */
    char *layers;
    char walks[];
} Varying;

typedef double __attribute__((may_alias, aligned(1))) AnyDouble;

static int64_t variance_state_bytes(const Kernel *kernel) {
    const Variance *variance = (const Variance *)kernel;
    return CACHE_LINE_BYTES + sizeof(Varying) + variance->rough->state_bytes + variance->exact->state_bytes;
}

/* Until the end, the layers hold the sums of the distances, the rough means, and the sums of the squares. */
static void begin_variance(const Kernel *kernel, void *state, char *const *arrays) {
    const Variance *variance = (const Variance *)kernel;
    Varying *varying = aligned(state);
    int64_t operands = kernel->arrays - 1, layer_bytes = variance->cells * variance->parts * sizeof(double);
    char *own[WALK_ARRAYS], *layers = varying->layers = arrays[operands];
    memcpy(own, arrays, operands * sizeof *own);
    own[operands] = layers + layer_bytes, own[operands + 1] = layers, own[operands + 2] = layers + 2 * layer_bytes;
    varying->spans = 0;
    variance->rough->begin(variance->rough, varying->walks, own);
    variance->exact->begin(variance->exact, varying->walks + variance->rough->state_bytes, own);
}

static void add_to_variance(const Kernel *kernel, void *state, int64_t end, const Fetch *fetch) {
    const Variance *variance = (const Variance *)kernel;
    Varying *varying = aligned(state);
    if (!kernel->size)
        return;
    int64_t span = kernel->size / variance->spans, head = variance->rough->size / variance->spans;
    int64_t spans = (Py_MIN(end, kernel->size) + span - head) / span, numbers = variance->cells * variance->parts;
    variance->rough->add(variance->rough, varying->walks, spans * head, NULL);
    AnyDouble *means = (AnyDouble *)varying->layers + numbers;
    Modes modes = default_modes();
    for (int64_t each = numbers / variance->spans, n = varying->spans * each; n < spans * each; n++)
        means[n] /= variance->rough_count;
    restore_modes(modes);
    varying->spans = Py_MAX(spans, varying->spans);
    variance->exact->add(variance->exact, varying->walks + variance->rough->state_bytes, Py_MIN(end, spans * span), NULL);
}

static int finish_variance(const Kernel *kernel, void *state) {
    const Variance *variance = (const Variance *)kernel;
    Varying *varying = aligned(state);
    add_to_variance(kernel, state, kernel->size, NULL);
    int64_t parts = variance->parts, numbers = variance->cells * parts;
    AnyDouble *totals = (AnyDouble *)varying->layers, *means = totals + numbers, *squares = means + numbers;
    Modes modes = default_modes();
    for (int64_t cell = 0; cell < numbers; cell += parts) {
        double excess = 0;
        int is_finite = 1;
        for (int64_t n = cell; n < cell + parts; n++) {
            double shift = totals[n] / variance->count;
            excess = fma(totals[n], shift, excess), is_finite &= isfinite(totals[n]) != 0;
            means[n] += shift, totals[n] = n == cell ? variance->count : 0;
        }
        /* Finite values whose squares overflow have an infinite variance, and not a NaN. */
        if (!(isinf(squares[cell]) && is_finite))
            squares[cell] = squares[cell] < excess ? 0 : squares[cell] - excess;
    }
    restore_modes(modes);
    return variance->rough->finish(variance->rough, varying->walks) |
           variance->exact->finish(variance->exact, varying->walks + variance->rough->state_bytes);
}
