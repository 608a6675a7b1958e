/* The loops that read every byte of a field. `_native.pyi` describes them for callers. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <fenv.h>
#include <float.h>
#include <math.h>
#include <stdarg.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define CACHE_LINE_BYTES 64
#define INLINE static inline __attribute__((always_inline))
#define OUT_OF_LINE static __attribute__((noinline))

#include "kernel.h"
#include "walk.h"
#include "fold.h"
#include "histogram.h"
#include "samples.h"
#include "scatter.h"
#include "stack.h"
#include "fourier.h"
#include "eigen.h"

/* One of the interpreter's loops. */
typedef struct {
    const char *function, *dtype;
    void (*loop)(void);
} Named;

typedef struct {
    void (*survey32)(Survey *, const char *, Py_ssize_t, const Streaming *);
    void (*survey64)(Survey *, const char *, Py_ssize_t, const Streaming *);
    AddRows *add_rows32, *add_rows64;
    void (*project)(const Stack *, Py_ssize_t, Py_ssize_t, const double *, const double *, double *);
    void (*decode)(const Stack *, Py_ssize_t, Py_ssize_t, double *);
    void (*encode)(const Stack *, Py_ssize_t, Py_ssize_t, const double *, Py_ssize_t, double, const double *, float *);
    Narrow *to_half32, *to_half64, *to_single;
    void (*fold32)(const Fold *);
    void (*fold64)(const Fold *);
    PlaceOnAxis *place_on_axis;
    PlaceLabels *place_labels;
    int (*transform)(const Transform *);
    int (*leading)(double *, int, int, double *, double *);
    Pack *to_codes32, *to_codes64;
    Unpack *from_codes32, *from_codes64;
    const Named *const *instructions; /* A list for each type. All of these lists end with NULL. */
} Loops;

#include "outlines.h"
#include "gather.h"
#include "interpreter.h"
#include "compress.h"

/* Each loop is compiled once for each instruction set, and the processor picks at import. */
#ifdef __x86_64__
#define VARIANT(name) name##_avx512
#define TARGET __attribute__((target("avx512f,avx512dq,avx512vl,fma,f16c")))
#define LANES 16
#define BAND 8
#include "variant.h"

#define VARIANT(name) name##_avx2
#define TARGET __attribute__((target("avx2,fma,f16c")))
#define LANES 8
#define BAND 4
#include "variant.h"
#endif

#define VARIANT(name) name##_baseline
#define TARGET
#define LANES 4
#define BAND 4
#include "variant.h"

static const Loops *loops;

static const Loops *widest_loops(long lanes) {
#ifdef __x86_64__
    if (lanes >= 16 && __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl"))
        return &loops_avx512;
    if (lanes >= 8 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return &loops_avx2;
#endif
    return &loops_baseline;
}

static void choose_loops(long lanes) {
    loops = widest_loops(lanes);
    add_few_singles = widest_loops(Py_MIN(lanes, FEW_FEATURES))->add_rows32;
    add_singles = loops->add_rows32, add_doubles = loops->add_rows64;
    place_on_axis = loops->place_on_axis, place_labels = loops->place_labels;
}

static const struct {
    const char *name;
    Kernel functions;
    int64_t (*state_bytes)(const Kernel *);
} kinds[] = {
    {"walk", {begin_walk, add_to_walk, finish_walk}, walk_state_bytes},
    {"boxes", {begin_boxes, add_to_boxes, finish_boxes}, boxes_state_bytes},
    {"interpreted", {begin_interpreted, add_to_interpreted, finish_interpreted}, interpreted_state_bytes},
    {"variance", {begin_variance, add_to_variance, finish_variance}, variance_state_bytes},
    {"histogram", {begin_histogram, add_to_histogram, finish_histogram}, histogram_state_bytes},
    {"scatter", {begin_scatter, add_to_scatter, finish_scatter}, scatter_state_bytes},
    {NULL},
};

static PyObject *complete(PyObject *module, PyObject *args) {
    const char *name;
    Py_buffer plan;
    if (!PyArg_ParseTuple(args, "sw*", &name, &plan))
        return NULL;
    Kernel *kernel = plan.buf;
    int n = 0;
    while (kinds[n].name && strcmp(kinds[n].name, name))
        n++;
    int fits = kinds[n].name && plan.len > (Py_ssize_t)sizeof(Kernel) && kernel->arrays <= WALK_ARRAYS;
    if (fits) {
        memcpy(kernel, &kinds[n].functions, offsetof(Kernel, size));
        kernel->state_bytes = kinds[n].state_bytes(kernel);
    }
    PyBuffer_Release(&plan);
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "this is not the plan of a kernel");
}

static PyObject *run(PyObject *module, PyObject *args) {
    PyObject *arrays, *result = NULL;
    unsigned long long address;
    if (!PyArg_ParseTuple(args, "KO!", &address, &PyTuple_Type, &arrays))
        return NULL;
    const Kernel *kernel = (const Kernel *)(uintptr_t)address;
    if (PyTuple_Size(arrays) != kernel->arrays)
        return PyErr_Format(PyExc_ValueError, "this kernel takes %d arrays", (int)kernel->arrays);
    Py_buffer views[WALK_ARRAYS];
    char *firsts[WALK_ARRAYS];
    int held = 0, flags;
    for (; held < kernel->arrays; held++) {
        int is_last = held + 1 == kernel->arrays;
        if (PyObject_GetBuffer(PyTuple_GetItem(arrays, held), views + held, is_last ? PyBUF_STRIDED : PyBUF_STRIDED_RO))
            break;
        firsts[held] = views[held].buf;
    }
    void *state = held == kernel->arrays ? malloc(kernel->state_bytes) : NULL;
    if (state) {
        Py_BEGIN_ALLOW_THREADS
        kernel->begin(kernel, state, firsts);
        flags = kernel->finish(kernel, state);
        Py_END_ALLOW_THREADS
        result = PyLong_FromLong(flags);
    } else if (!PyErr_Occurred())
        PyErr_NoMemory();
    free(state);
    while (held)
        PyBuffer_Release(views + --held);
    return result;
}

static PyObject *instruction(PyObject *module, PyObject *args) {
    const char *function, *dtype;
    if (!PyArg_ParseTuple(args, "ss", &function, &dtype))
        return NULL;
    for (const Named *const *list = loops->instructions; *list; list++)
        for (const Named *named = *list; named->function; named++)
            if (!strcmp(named->function, function) && !strcmp(named->dtype, dtype))
                return PyLong_FromVoidPtr((void *)named->loop);
    return PyLong_FromLong(0);
}

/* Reads how a part is narrowed, packed or surveyed. Returns whether there are loops for that. */
static int read_reduction(PyObject *reduction, Move *move) {
    const char *levels;
    int is_packed, of_magnitudes, seeks[2];
    Py_ssize_t levels_bytes, item_bytes = move->source.itemsize;
    move->real_bytes = move->narrow_bytes = move->is_surveyed = 0;
    move->survey = NULL, move->packing = NULL;
    if (reduction == Py_None)
        return 1;
    if (!PyArg_ParseTuple(reduction, "iipy#ppp", &move->real_bytes, &move->narrow_bytes, &is_packed, &levels,
                          &levels_bytes, &of_magnitudes, seeks, seeks + 1))
        return 0;
    int real = move->real_bytes, narrow = move->narrow_bytes;
    if ((real != 4 && real != 8) || (narrow != 2 && narrow != 4 && narrow != real))
        return 0;
    if (is_packed && (levels_bytes || !(move->packing = PyMem_Malloc(sizeof(Packing)))))
        return 0;
    if (!(move->is_surveyed = levels_bytes > 0))
        return item_bytes == real || item_bytes == 2 * real;
    Survey *survey = move->survey = PyMem_Malloc(sizeof(Survey));
    if (!survey)
        return 0;
    survey->of_magnitudes = of_magnitudes, survey->seeks[0] = seeks[0], survey->seeks[1] = seeks[1];
    memcpy(survey->levels, levels, Py_MIN((size_t)levels_bytes, sizeof survey->levels));
    return levels_bytes == sizeof survey->levels && item_bytes == real && narrow > 2 && move->source.len;
}

/* The work of one `gather`, and the buffers that it holds. */
typedef struct {
    Py_buffer piece, aside;
    Move *moves;
    Py_ssize_t count;
} Gathering;

/* Returns whether the parts fit, and otherwise sets an error. Either way `end_gathering` has to follow. */
static int read_gathering(Gathering *work, PyObject *parts, Shifts shifts) {
    PyObject *array, *reduction;
    Py_ssize_t count = PyList_Size(parts);
    if (!(work->moves = PyMem_Malloc(count * (sizeof(Move) + sizeof(Move *)))))
        return PyErr_NoMemory(), 0;
    for (Move *move = work->moves; work->count < count; move++) {
        int is_aside = 0;
        move->is_fortran = OWN_ORDER;
        if (!PyArg_ParseTuple(PyList_GetItem(parts, work->count), "OnnO|pp", &array, &move->gap, &move->offset, &reduction,
                              &move->is_fortran, &is_aside) ||
            PyObject_GetBuffer(array, &move->source, PyBUF_STRIDES))
            return 0;
        work->count++;
        const Py_buffer *room = is_aside ? &work->aside : &work->piece;
        move->piece = room->buf;
        if (!read_reduction(reduction, move))
            return PyErr_SetString(PyExc_ValueError, "only float32 or float64 values can be narrowed or surveyed"), 0;
        if (move->gap < 0 || move->gap > move->offset || move->offset > room->len - part_bytes(move))
            return PyErr_SetString(PyExc_ValueError, "the array does not fit in the piece"), 0;
        if (!find_array(&move->source.buf, shifts))
            return 0;
    }
    return 1;
}

/* It needs no GIL. */
static void do_gathering(const Gathering *work) {
    gather_moves(loops, work->moves, (Move **)(work->moves + work->count), work->count);
}

static void end_gathering(Gathering *work) {
    for (Move *move = work->moves; work->count; move++, work->count--) {
        PyBuffer_Release(&move->source);
        PyMem_Free(move->survey);
        PyMem_Free(move->packing);
    }
    PyMem_Free(work->moves);
    work->moves = NULL;
    PyBuffer_Release(&work->piece);
    PyBuffer_Release(&work->aside);
}

#include "tasks.h"

static PyObject *gather(PyObject *module, PyObject *args) {
    PyObject *parts;
    Gathering work = {0};
    int holds_gil;
    Shifts shifts = {0};
    if (!PyArg_ParseTuple(args, "w*O!p|y#w*", &work.piece, &PyList_Type, &parts, &holds_gil, &shifts.bytes,
                          &shifts.size_bytes, &work.aside))
        return NULL;
    PyObject *orders = read_gathering(&work, parts, shifts) ? PyList_New(work.count) : NULL;
    if (orders) {
        if (holds_gil) {
            note_copying(true);
            do_gathering(&work);
            note_copying(false);
        } else {
            Py_BEGIN_ALLOW_THREADS
            do_gathering(&work);
            Py_END_ALLOW_THREADS
        }
        for (Py_ssize_t n = 0; n < work.count; n++)
            PyList_SetItem(orders, n, PyBool_FromLong(work.moves[n].is_fortran));
    }
    end_gathering(&work);
    return orders;
}

/* Unpacks the codes from `row` on, along this axis and the later ones. Returns where the next values go. */
static char *unpack_along(int axis, const Py_buffer *wanted, const char *row, const Py_buffer *whole, int is_single,
                          char *to) {
    Py_ssize_t left = wanted->shape[axis], stride = left > 1 ? wanted->strides[axis] : (Py_ssize_t)sizeof(int16_t);
    if (axis + 1 < wanted->ndim) {
        for (; left--; row += stride)
            to = unpack_along(axis + 1, wanted, row, whole, is_single, to);
        return to;
    }
    int16_t codes[GROUP_VALUES];
    double scale;
    const char *first = whole->buf, *scales = first + codes_bytes(whole->len / sizeof *codes);
    for (Py_ssize_t count; left; left -= count, row += count * stride) {
        Py_ssize_t group = (row - first) / sizeof codes;
        count = Py_MIN(left, 1 + (first + (group + 1) * sizeof codes - row - 1) / stride);
        if (stride == sizeof *codes)
            memcpy(codes, row, count * sizeof *codes);
        else
            pick((char *)codes, row, count, stride, sizeof *codes);
        memcpy(&scale, scales + group * sizeof scale, sizeof scale);
        (is_single ? loops->from_codes32 : loops->from_codes64)(to, codes, count, scale);
        to += count * (is_single ? sizeof(float) : sizeof(double));
    }
    return to;
}

/* Whether `whole` is the start of `part`, `wanted` an ascending slice of it, and `out` as large as that. */
static int can_unpack(const Py_buffer *part, const Py_buffer *whole, const Py_buffer *wanted, Py_ssize_t out_size) {
    const char *last = wanted->buf;
    int fits = whole->buf == part->buf && packed_bytes(whole->len / sizeof(int16_t)) <= part->len && out_size &&
               wanted->ndim && wanted->itemsize == sizeof(int16_t) && wanted->len == out_size * wanted->itemsize;
    for (int axis = 0; fits && axis < wanted->ndim; axis++)
        fits = wanted->strides[axis] > 0, last += (wanted->shape[axis] - 1) * wanted->strides[axis];
    return fits && wanted->buf >= whole->buf && last < (char *)whole->buf + whole->len;
}

static PyObject *unpack(PyObject *module, PyObject *args) {
    Py_buffer part, whole, wanted, out;
    PyObject *slice;
    int is_single;
    if (!PyArg_ParseTuple(args, "y*y*Ow*p", &part, &whole, &slice, &out, &is_single))
        return NULL;
    if (!PyObject_GetBuffer(slice, &wanted, PyBUF_STRIDES)) {
        if (can_unpack(&part, &whole, &wanted, out.len / (is_single ? sizeof(float) : sizeof(double)))) {
            Py_BEGIN_ALLOW_THREADS
            unpack_along(0, &wanted, wanted.buf, &whole, is_single, out.buf);
            Py_END_ALLOW_THREADS
        } else
            PyErr_SetString(PyExc_ValueError, "the codes do not fit the packed part or the output");
        PyBuffer_Release(&wanted);
    }
    PyBuffer_Release(&part);
    PyBuffer_Release(&whole);
    PyBuffer_Release(&out);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static int has_rows(const Py_buffer *view, const char *formats, Py_ssize_t features) {
    return strlen(view->format) == 1 && strchr(formats, *view->format) && view->shape[view->ndim - 1] == features;
}

/* Holds the buffers of a tuple of arrays, until `release`. Returns whether they are a stack with these features. */
static int hold(PyObject *arrays, int flags, Py_ssize_t first, Py_ssize_t features, Stack *stack) {
    Py_ssize_t count = PyTuple_Size(arrays);
    Py_buffer *views = PyMem_Calloc(count + 4, sizeof(Py_buffer));
    *stack = (Stack){views, views + 1, views + 2, views + 3, .field_rows = count - 3};
    int valid = views && count >= 3;
    for (Py_ssize_t n = 0; valid && n < count; n++) {
        int is_basis = n == 1 || n == 2;
        valid = !PyObject_GetBuffer(PyTuple_GetItem(arrays, n), views + n, flags | PyBUF_C_CONTIGUOUS | PyBUF_FORMAT) &&
                views[n].ndim == 1 + is_basis && has_rows(views + n, is_basis ? "hid" : n ? "fd" : "f", *views->shape);
    }
    if (valid)
        stack->features = *views->shape, stack->basis_rows = *views[1].shape + *views[2].shape;
    return valid && first >= 0 && features >= 0 && features <= stack->features - first;
}

/* Releases the stack's buffers and those that follow it, up to NULL. Returns None if the work was `done`. */
static PyObject *release(int done, Stack *stack, ...) {
    for (Py_buffer *view = stack->units; view && view->obj; view++)
        PyBuffer_Release(view);
    PyMem_Free(stack->units);
    va_list others;
    va_start(others, stack);
    for (Py_buffer *view; (view = va_arg(others, Py_buffer *));)
        PyBuffer_Release(view);
    va_end(others);
    if (done || PyErr_Occurred())
        return done ? Py_NewRef(Py_None) : NULL;
    return PyErr_Format(PyExc_ValueError, "a stack takes aligned rows of one length, and other arrays that fit it");
}

static Py_ssize_t doubles(const Py_buffer *view) { return view->len / sizeof(double); }

static PyObject *project(PyObject *module, PyObject *args) {
    PyObject *arrays;
    Py_ssize_t first, count;
    Py_buffer shares, weights, out;
    Stack stack;
    if (!PyArg_ParseTuple(args, "O!nny*y*w*", &PyTuple_Type, &arrays, &first, &count, &shares, &weights, &out))
        return NULL;
    int fits = hold(arrays, 0, first, count, &stack) && doubles(&shares) == stack.field_rows - 1 &&
               doubles(&out) == stack.basis_rows + stack.field_rows &&
               (!weights.len || doubles(&weights) == stack.features);
    Py_BEGIN_ALLOW_THREADS
    if (fits)
        loops->project(&stack, first, first + count, shares.buf, weights.len ? weights.buf : NULL, out.buf);
    Py_END_ALLOW_THREADS
    return release(fits, &stack, &shares, &weights, &out, NULL);
}

static PyObject *decode(PyObject *module, PyObject *args) {
    PyObject *arrays;
    Py_ssize_t first, count;
    Py_buffer out;
    Stack stack;
    if (!PyArg_ParseTuple(args, "O!nnw*", &PyTuple_Type, &arrays, &first, &count, &out))
        return NULL;
    int fits = hold(arrays, 0, first, count, &stack) && doubles(&out) == (stack.basis_rows + stack.field_rows) * count;
    Py_BEGIN_ALLOW_THREADS
    if (fits)
        loops->decode(&stack, first, count, out.buf);
    Py_END_ALLOW_THREADS
    return release(fits, &stack, &out, NULL);
}

static PyObject *encode(PyObject *module, PyObject *args) {
    PyObject *arrays;
    Py_ssize_t first, count;
    Py_buffer rows, weights, out;
    double fill;
    Stack stack;
    if (!PyArg_ParseTuple(args, "O!nny*dy*w*", &PyTuple_Type, &arrays, &first, &count, &rows, &fill, &weights, &out))
        return NULL;
    int fits = hold(arrays, PyBUF_WRITABLE, first, count, &stack) && doubles(&rows) == stack.basis_rows * count &&
               out.len == rows.len && (!weights.len || doubles(&weights) == stack.features);
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t done = 0; fits && done < count; done += TILE_FEATURES)
        loops->encode(&stack, first + done, Py_MIN(TILE_FEATURES, count - done), (double *)rows.buf + done, count, fill,
                      weights.len ? weights.buf : NULL, (float *)out.buf + done);
    Py_END_ALLOW_THREADS
    return release(fits, &stack, &rows, &weights, &out, NULL);
}

static int can_fold(const Py_buffer *values, const Py_buffer *scales, const Py_buffer *places, const Py_buffer *out) {
    int axes = values->ndim;
    int fits = values->len && axes >= 2 && axes <= FOLD_AXES && scales->ndim == axes &&
               (!strcmp(values->format, "f") || !strcmp(values->format, "d")) && !strcmp(scales->format, "d") &&
               places->len == 3 * axes * (Py_ssize_t)sizeof(int64_t) && doubles(out) == 2 * SIDE * SIDE;
    for (int n = 0; fits && n < axes; n++)
        fits = ((const uint64_t *)places->buf)[2 * axes + n] < (uint64_t)axes;
    return fits && !memcmp(values->shape, scales->shape, axes * sizeof(Py_ssize_t));
}

static PyObject *fold(PyObject *module, PyObject *args) {
    PyObject *array, *scale_array;
    Py_buffer values = {0}, scales = {0}, places, out;
    int transposed;
    if (!PyArg_ParseTuple(args, "OOy*pw*", &array, &scale_array, &places, &transposed, &out))
        return NULL;
    int fits = !PyObject_GetBuffer(array, &values, PyBUF_RECORDS_RO) &&
               !PyObject_GetBuffer(scale_array, &scales, PyBUF_RECORDS_RO) && can_fold(&values, &scales, &places, &out);
    const int64_t *rows = places.buf;
    Fold work = {&values, &scales, rows, rows + values.ndim, rows + 2 * values.ndim, transposed, out.buf};
    Py_BEGIN_ALLOW_THREADS
    if (fits)
        (values.itemsize == sizeof(float) ? loops->fold32 : loops->fold64)(&work);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&values), PyBuffer_Release(&scales), PyBuffer_Release(&places), PyBuffer_Release(&out);
    if (fits || PyErr_Occurred())
        return fits ? Py_NewRef(Py_None) : NULL;
    return PyErr_Format(PyExc_ValueError, "fold takes aligned floats with two axes or more, and arrays that fit them");
}

static int can_transform(const Py_buffer *given, const Py_buffer *out, const Py_buffer *roots) {
    int last = given->ndim - 1, is_complex = *given->format == 'Z';
    const char *part = given->format + is_complex;
    if (last < 1 || out->ndim != given->ndim || !given->len || (strcmp(part, "f") && strcmp(part, "d")))
        return 0;
    Py_ssize_t length = given->shape[last];
    return *out->format == 'Z' && !strcmp(out->format + 1, part) && doubles(roots) == 2 * length &&
           !memcmp(given->shape, out->shape, last * sizeof length) &&
           (out->shape[last] == length || (!is_complex && out->shape[last] == length / 2 + 1));
}

static PyObject *transform(PyObject *module, PyObject *args) {
    PyObject *arrays[2], *result = NULL;
    Py_buffer given = {0}, out = {0}, roots;
    Transform work = {&given, &out};
    if (!PyArg_ParseTuple(args, "OOy*pd", arrays, arrays + 1, &roots, &work.is_inverse, &work.scale))
        return NULL;
    if (!PyObject_GetBuffer(arrays[0], &given, PyBUF_RECORDS_RO) && !PyObject_GetBuffer(arrays[1], &out, PyBUF_RECORDS)) {
        Py_ssize_t length = doubles(&roots) / 2;
        void *memory = NULL;
        if (!can_transform(&given, &out, &roots))
            PyErr_SetString(PyExc_ValueError, "transform takes lines of aligned floats, and arrays that fit them");
        else if (!(memory = malloc((4 * (length + 1) + 1) * CACHE_LINE_BYTES)))
            PyErr_NoMemory();
        else {
            int is_done;
            work.roots = roots.buf, work.room = aligned(memory);
            work.is_halved = length % 2 == 0 && out.shape[out.ndim - 1] < length;
            Py_BEGIN_ALLOW_THREADS
            Modes modes = default_modes();
            is_done = loops->transform(&work);
            is_done &= !(restore_modes(modes) & KERNEL_OVERFLOWED);
            Py_END_ALLOW_THREADS
            result = PyBool_FromLong(is_done);
        }
        free(memory);
    }
    PyBuffer_Release(&given), PyBuffer_Release(&out), PyBuffer_Release(&roots);
    return result;
}

static PyObject *leading(PyObject *module, PyObject *args) {
    Py_buffer matrix, values, vectors;
    if (!PyArg_ParseTuple(args, "w*w*w*", &matrix, &values, &vectors))
        return NULL;
    Py_ssize_t wanted = doubles(&values), size = doubles(&vectors) / Py_MAX(1, wanted);
    int is_found = 0, fits = wanted && wanted < size && size <= MOST_EIGEN && doubles(&matrix) == size * size;
    Py_BEGIN_ALLOW_THREADS
    if (fits)
        is_found = loops->leading(matrix.buf, size, wanted, values.buf, vectors.buf);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&matrix), PyBuffer_Release(&values), PyBuffer_Release(&vectors);
    return fits ? PyBool_FromLong(is_found) : PyErr_Format(PyExc_ValueError, "leading takes a small square matrix");
}

static PyObject *limit_lanes(PyObject *module, PyObject *args) {
    long lanes;
    if (!PyArg_ParseTuple(args, "l", &lanes))
        return NULL;
    choose_loops(lanes);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"complete", complete, METH_VARARGS, NULL},
    {"run", run, METH_VARARGS, NULL},
    {"new_task", new_task, METH_VARARGS, NULL},
    {"run_task", run_task, METH_O, NULL},
    {"start_thread", start_thread, METH_VARARGS, NULL},
    {"start_tasks", start_tasks, METH_VARARGS, NULL},
    {"reap", reap, METH_NOARGS, NULL},
    {"instruction", instruction, METH_VARARGS, NULL},
    {"gather", gather, METH_VARARGS, NULL},
    {"unpack", unpack, METH_VARARGS, NULL},
    {"compress", compress, METH_VARARGS, NULL},
    {"project", project, METH_VARARGS, NULL},
    {"decode", decode, METH_VARARGS, NULL},
    {"encode", encode, METH_VARARGS, NULL},
    {"transform", transform, METH_VARARGS, NULL},
    {"leading", leading, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {"limit_lanes", limit_lanes, METH_VARARGS, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
    choose_loops(LONG_MAX);
    draw_signs();
    pthread_atfork(NULL, NULL, forget_tasks_in_child);
    return PyModule_Create(&definition);
}
