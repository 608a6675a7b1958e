/* What a chain works on: arrays of any strides, which are broadcast to one shape and walked in one order. */

/* Slots number a chain's operands and then its steps' results. A step is an operation and two slots. */
enum { ADD, SUBTRACT, MULTIPLY, DIVIDE, SQUARE, NEGATE, ABSOLUTE, MINIMUM, MAXIMUM, ROOT, OPERATIONS };
/* A chain ends by reducing its values with ADD, MINIMUM or MAXIMUM, or by storing them. */
#define STORE (-1)
#define STEP_BYTES 3
#define CHAIN_SLOTS 40
#define CHAIN_STRETCH_BYTES 1024
/* A long sum is added up from subtotals of this many stretches, so that its rounding errors grow slowly. */
#define SUBTOTAL_STRETCHES 128

/* A place in an array. Axes that continue each other in memory count as one, and the fastest comes first.
 * A row is a line along that axis. */
typedef struct {
    char *at;
    int is_single, axes;
    struct {
        Py_ssize_t left, stride, length;
    } axis[PyBUF_MAX_NDIM];
} Cursor;

typedef struct {
    const unsigned char *code;
    Py_ssize_t steps, operands, size;
    int share_bytes; /* How much of an operand each step prefetches. */
    int ending, subtotal_stretches;
    double subtotal;
    Cursor out, cursors[CHAIN_SLOTS];
} Chain;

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
 * Returns whether the array holds aligned floats and can be broadcast to those lengths. */
static int start_cursor(Cursor *cursor, const Py_buffer *view, const int64_t (*walk)[2], int axes) {
    cursor->at = view->buf, cursor->is_single = !strcmp(view->format, "f"), cursor->axes = 0;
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
    return view->ndim <= axes && (cursor->is_single || !strcmp(view->format, "d"));
}
