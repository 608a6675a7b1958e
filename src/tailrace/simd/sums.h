/* The kernels that a gather runs beside its copies, to make sums in their place.
 *
 * They take turns with the copies and with each other, and whichever is furthest behind in memory goes next. So
 * elements that several need come from memory once. */

#define TURN_BYTES (192 << 10) /* A kernel gets this far ahead of the others, which any core's cache can hold. */
#define SUM_ARRAYS 96
enum { IN_PIECE = -1 };

/* One of a kernel's arrays: the number of the buffer that it lies in, and its offset there. An output lies in the
 * piece, after some padding that starts at `gap`. Only outputs have a size. */
typedef struct {
    int64_t buffer, offset, gap, size_bytes;
} Place;

/* Where a kernel finds its arrays. The walk goes through so many bytes of the operand with this number. */
typedef struct {
    int64_t walked, span_bytes;
    Place of[];
} Places;

typedef struct {
    const Kernel *kernel;
    void *state;
    uintptr_t start, span_bytes, reached; /* Addresses in the walked operand. It has reached UINTPTR_MAX at its end. */
} Sum;

typedef struct {
    Sum *first, *end; /* Those that are not done yet, in the order of their starts. */
} Sums;

static int by_start(const void *a, const void *b) {
    uintptr_t x = ((const Sum *)a)->start, y = ((const Sum *)b)->start;
    return (x > y) - (x < y);
}

/* Begins the kernel of one entry of `gather`. The entry keeps the arrays and the kernel alive.
 * Returns 0 with an error if it cannot. */
static int begin_sum(Sum *sum, PyObject *entry, const Py_buffer *piece, Shifts shifts) {
    unsigned long long address;
    PyObject *buffers, *owner;
    const Places *places;
    Py_ssize_t places_bytes;
    char *arrays[SUM_ARRAYS];
    if (!PyArg_Parse(entry, "(KO!y#O)", &address, &PyList_Type, &buffers, &places, &places_bytes, &owner)) return 0;
    const Kernel *kernel = sum->kernel = (const Kernel *)(uintptr_t)address;
    int fits = kernel->arrays <= SUM_ARRAYS && (size_t)places_bytes == sizeof(Places) + kernel->arrays * sizeof(Place) &&
               (uint64_t)places->walked < (uint64_t)kernel->arrays;
    for (int64_t n = 0; fits && n < kernel->arrays; n++) {
        Place place = places->of[n];
        if (place.buffer == IN_PIECE) {
            if ((fits = 0 <= place.gap && place.gap <= place.offset && place.offset + place.size_bytes <= piece->len))
                memset((char *)piece->buf + place.gap, 0, place.offset - place.gap);
            arrays[n] = (char *)piece->buf + place.offset;
            continue;
        }
        Py_buffer view;
        PyObject *array = PyList_GetItem(buffers, place.buffer);
        if (!array || PyObject_GetBuffer(array, &view, PyBUF_STRIDES)) return 0;
        void *start = view.buf;
        PyBuffer_Release(&view);
        if (!find_array(&start, shifts)) return 0;
        arrays[n] = (char *)start + place.offset;
    }
    if (!fits) return PyErr_SetString(PyExc_ValueError, "the sum does not fit in the piece"), 0;
    if (!(sum->state = PyMem_Malloc(kernel->state_bytes))) return PyErr_NoMemory(), 0;
    sum->reached = sum->start = (uintptr_t)arrays[places->walked], sum->span_bytes = places->span_bytes + 1;
    kernel->begin(kernel, sum->state, arrays);
    return 1;
}

/* Runs the kernels until all have passed this address. Returns how far the one that is then behind has come. */
static uintptr_t advance_sums(Sums *sums, uintptr_t address) {
    for (;;) {
        while (sums->first < sums->end && sums->first->reached == UINTPTR_MAX) sums->first++;
        if (sums->first == sums->end) return UINTPTR_MAX;
        Sum *last = sums->first;
        uintptr_t next = UINTPTR_MAX;
        for (Sum *sum = last + 1; sum < sums->end && sum->start < next; sum++) {
            next = Py_MIN(next, Py_MAX(sum->reached, last->reached));
            if (sum->reached < last->reached) last = sum;
        }
        if (last->reached > address) return last->reached;
        uintptr_t done_bytes = Py_MIN(address, next) - last->start;
        if (done_bytes >= last->span_bytes || (done_bytes += TURN_BYTES) >= last->span_bytes) {
            last->kernel->finish(last->kernel, last->state);
            last->reached = UINTPTR_MAX;
        } else {
            last->kernel->add(last->kernel, last->state, (double)done_bytes / last->span_bytes * last->kernel->size, NULL);
            last->reached = last->start + done_bytes;
        }
    }
}
