/* What a chain works on: arrays of any strides, which are broadcast to one shape and walked in one order. */

/* The operations up to WHERE take a second argument. `chains.py` lists them in the same order. */
enum {
    LOAD, ADD, SUBTRACT, MULTIPLY, DIVIDE, MINIMUM, MAXIMUM,
    LESS, LESS_EQUAL, GREATER, GREATER_EQUAL, EQUAL, NOT_EQUAL, WHERE,
    SQUARE, NEGATE, ABSOLUTE, ROOT, NOT, IS_NAN, IS_FINITE, ROUND_TO_SINGLE, SAVE, OPERATIONS
};
/* Where that argument is: in a saved result, in one number, or in a row of the chain's type or of float32. */
enum { SAVED, NUMBER, ROW, ROW_OF_SINGLES, SOURCES };
/* A chain ends by reducing its values with ADD, MINIMUM or MAXIMUM, or by storing them. */
#define STORE (-1)
/* Slots number a chain's operands and then its steps' results. */
#define CHAIN_OPERANDS 40
#define CHAIN_SLOTS 128
#define CHAIN_INSTRUCTIONS (5 * CHAIN_SLOTS)
#define CHAIN_STRETCH_BYTES 4096
#define ACCUMULATOR_VECTORS 8
/* Rows of fewer elements than this are copied end to end, since they would leave most of the accumulator idle. */
#define SHORT_ROW 32
/* Elements that are a cache line or more apart are prefetched this many ahead. */
#define PREFETCH_STRIDES 48
/* A long sum is added up from subtotals of this many stretches, so that its rounding errors grow slowly. */
#define SUBTOTAL_STRETCHES 128

typedef struct {
    unsigned char code; /* It arrives as the operation, and becomes `operation * SOURCES + source` before the walk. */
    unsigned char slot;
    unsigned char condition; /* For WHERE: the slot in which its condition was saved. */
} Instruction;

/* A place in an array. Axes that continue each other in memory count as one, and the fastest comes first.
 * A row is a line along that axis. */
typedef struct {
    char *at;
    int item_bytes, axes; /* The elements are booleans, float32 or float64. */
    struct {
        Py_ssize_t left, stride, length;
    } axis[PyBUF_MAX_NDIM];
} Cursor;

typedef struct {
    Cursor out;
    int ending, subtotal_stretches;
    double subtotal;
} Result;

typedef struct {
    Instruction instructions[CHAIN_INSTRUCTIONS];
    Py_ssize_t length, operands, size;
    const int64_t (*walk)[2]; /* Each axis' number and length, the fastest axis first. */
    int axes;
    unsigned char sources[CHAIN_OPERANDS], is_copied[CHAIN_OPERANDS];
    unsigned char streams[CHAIN_OPERANDS]; /* The operands that are prefetched. */
    int stream_count, has_squares;
    Result of_values, of_squares; /* A variance wants the same ending for the squares of the values too. */
    Cursor cursors[CHAIN_OPERANDS];
} Chain;

INLINE double element_at(const char *place, int item_bytes) {
    return item_bytes == 1 ? *place != 0 : value_at(place, item_bytes);
}

INLINE void set_element(char *place, int item_bytes, double value) {
    if (item_bytes == 1)
        *place = value != 0;
    else if (item_bytes == sizeof(float))
        *(float *)place = value;
    else
        *(double *)place = value;
}

/* Moves on by `count` elements, which must lie within the row. */
INLINE void move_on(Cursor *cursor, Py_ssize_t count) {
    cursor->at += count * cursor->axis->stride;
    if (cursor->axis->left -= count)
        return;
    for (int n = 0; !cursor->axis[n].left && n + 1 < cursor->axes; n++) {
        cursor->axis[n].left = cursor->axis[n].length;
        cursor->at += cursor->axis[n + 1].stride - cursor->axis[n].length * cursor->axis[n].stride;
        cursor->axis[n + 1].left--;
    }
}

/* Puts the cursor on an array's first element. `walk` has each axis' number and length, the fastest axis first.
 * Returns whether the array holds booleans or aligned floats, and can be broadcast to those lengths. */
static int start_cursor(Cursor *cursor, const Py_buffer *view, const int64_t (*walk)[2], int axes) {
    cursor->at = view->buf, cursor->item_bytes = view->itemsize, cursor->axes = 0;
    cursor->axis->left = cursor->axis->length = 1, cursor->axis->stride = 0;
    for (int n = 0; n < axes; n++) {
        Py_ssize_t own = walk[n][0] - (axes - view->ndim), length = walk[n][1];
        if (own >= view->ndim || (own >= 0 && view->shape[own] != 1 && view->shape[own] != length))
            return 0;
        if (length == 1)
            continue;
        Py_ssize_t stride = own >= 0 && view->shape[own] > 1 ? view->strides[own] : 0;
        int last = cursor->axes - 1;
        if (last < 0 || stride != cursor->axis[last].stride * cursor->axis[last].length) {
            last = cursor->axes++;
            cursor->axis[last].stride = stride, cursor->axis[last].length = 1;
        }
        cursor->axis[last].left = cursor->axis[last].length *= length;
    }
    return view->ndim <= axes && strlen(view->format) == 1 && strchr("?fd", *view->format);
}

/* A stencil's operands are shifts of one array. The cache still has what the foremost has read this far back. */
#define TRAIL_BYTES (256 << 10)

/* Whether an operand needs prefetching. It does not if it repeats one row, or follows closely behind another. */
static int is_stream(const Chain *chain, int slot) {
    const Cursor *own = chain->cursors + slot;
    for (const Cursor *other = chain->cursors; other < chain->cursors + chain->operands; other++) {
        uintptr_t lead = (uintptr_t)other->at - (uintptr_t)own->at;
        if (lead && lead < TRAIL_BYTES && other->axes == own->axes &&
            !memcmp(other->axis, own->axis, own->axes * sizeof *own->axis))
            return 0;
    }
    return own->axis->stride && (own->axes < 2 || own->axis[1].stride);
}

/* Decides how each operand is read by a chain whose type has `real_bytes`, and completes the instructions.
 * Returns the longest run: how many values can be computed before an operand that is read in place ends its row. */
static Py_ssize_t choose_sources(Chain *chain, int real_bytes) {
    Py_ssize_t run = chain->size;
    chain->stream_count = 0;
    for (int slot = 0; slot < chain->operands; slot++) {
        const Cursor *cursor = chain->cursors + slot;
        Py_ssize_t stride = cursor->axis->stride, row = cursor->axis->length;
        int is_readable = stride == cursor->item_bytes && (stride == real_bytes || stride == sizeof(float));
        chain->is_copied[slot] = row < SHORT_ROW || (stride && !is_readable);
        chain->sources[slot] = chain->is_copied[slot] || stride == real_bytes ? ROW : stride ? ROW_OF_SINGLES : NUMBER;
        if (chain->is_copied[slot])
            continue;
        run = Py_MIN(run, row);
        if (is_stream(chain, slot))
            chain->streams[chain->stream_count++] = slot;
    }
    for (Instruction *next = chain->instructions; next < chain->instructions + chain->length; next++) {
        int reads_operand = next->code <= WHERE && next->slot < chain->operands;
        next->code = next->code * SOURCES + (reads_operand ? chain->sources[next->slot] : SAVED);
    }
    return run;
}
