/* The copy inside put, which is nearly all of the simulation's stall.
 *
 * Unlike NumPy's, it can keep the GIL: whoever took it meanwhile could hold it for 5 ms.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/timerfd.h>

#define STREAM_BYTES (256 << 10) /* Less may well fit in the cache, and stay there until it is sent. */
#define SHORT_RUN_BYTES 64 /* Shorter runs are collected in the cache first. */
#define STAGED_BYTES 512
#define AHEAD_BYTES 2048

typedef struct {
    Py_ssize_t count, stride;
} Axis;

typedef void *Move(void *to, const void *from, size_t size);

#ifdef __SSE2__
#include <emmintrin.h>

static void stream_word(char *to, const char *from) {
    int word;
    memcpy(&word, from, 4);
    _mm_stream_si32((int *)to, word);
}

/* Writes whole 4-byte words past the cache. An ordinary store first reads its line from memory, which
 * takes a third of the bandwidth that the ranks of a node compete for. */
static void *stream(void *into, const void *source, size_t size) {
    char *to = into, *end = to + size;
    const char *from = source;
    for (; (uintptr_t)to % 16 && to < end; to += 4, from += 4) stream_word(to, from);
    for (; end - to >= 64; to += 64, from += 64) {
        __builtin_prefetch(from + AHEAD_BYTES);
        for (int i = 0; i < 64; i += 16)
            _mm_stream_si128((__m128i *)(to + i), _mm_loadu_si128((const __m128i *)(from + i)));
    }
    for (; end - to >= 16; to += 16, from += 16)
        _mm_stream_si128((__m128i *)to, _mm_loadu_si128((const __m128i *)from));
    for (; to < end; to += 4, from += 4) stream_word(to, from);
    return into;
}
#else
#define stream memcpy
#define _mm_sfence()
#endif

#define PICK(size) \
    for (Py_ssize_t i = 0; i < count; i++) memcpy(to + i * (size), from + i * stride, size)

static void pick(char *to, const char *from, Py_ssize_t count, Py_ssize_t stride, Py_ssize_t run) {
    if (run == 4 && stride == 8) PICK(4); /* With the stride known, the compiler makes vectors of it. */
    else if (run == 4) PICK(4);
    else if (run == 8) PICK(8);
    else if (run == 16) PICK(16);
    else PICK(run);
}

/* Copies runs of `run` bytes along the axes, the slowest first. Returns the end of what it wrote. */
static char *walk(char *to, const char *from, const Axis *axes, int depth, Py_ssize_t run, Move *move) {
    if (depth == 0) {
        move(to, from, run);
        return to + run;
    }
    Axis axis = axes[0];
    if (depth == 1 && run < SHORT_RUN_BYTES) {
        char staged[STAGED_BYTES];
        for (Py_ssize_t left = axis.count, count; left; left -= count) {
            count = Py_MIN(left, STAGED_BYTES / run);
            pick(staged, from, count, axis.stride, run);
            move(to, staged, count * run);
            to += count * run, from += count * axis.stride;
        }
        return to;
    }
    for (Py_ssize_t i = 0; i < axis.count; i++)
        to = walk(to, from + i * axis.stride, axes + 1, depth - 1, run, move);
    return to;
}

/* Returns whether it wrote in Fortran order. It keeps the array's own, so that it never transposes. */
static int copy(char *to, const Py_buffer *source) {
    Axis found[PyBUF_MAX_NDIM], axes[PyBUF_MAX_NDIM];
    int count = 0, depth = 0;
    for (int i = 0; i < source->ndim; i++)
        if (source->shape[i] > 1) found[count++] = (Axis){source->shape[i], source->strides[i]};
    int fortran = count > 1 && llabs(found[0].stride) < llabs(found[count - 1].stride);
    for (int i = 0; i < count; i++) {
        Axis axis = found[fortran ? count - 1 - i : i];
        if (depth && axes[depth - 1].stride == axis.count * axis.stride) axis.count *= axes[--depth].count;
        axes[depth++] = axis;
    }
    Py_ssize_t run = source->itemsize;
    if (depth && axes[depth - 1].stride == run) run *= axes[--depth].count;
    if (to == source->buf && depth == 0) return fortran; /* The simulation computed it in its place. */
    int streams = source->len >= STREAM_BYTES && !(((uintptr_t)to | run) % 4);
    walk(to, source->buf, axes, depth, run, streams ? stream : memcpy);
    _mm_sfence(); /* Another thread sends the piece. */
    return fortran;
}

static PyObject *gather(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *array, *result = NULL;
    Py_buffer source, piece;
    Py_ssize_t gap, offset;
    int hold_gil;
    if (!PyArg_ParseTuple(arguments, "Ow*nnp", &array, &piece, &gap, &offset, &hold_gil)) return NULL;
    if (PyObject_GetBuffer(array, &source, PyBUF_STRIDES) == 0) {
        if (gap < 0 || gap > offset || offset > piece.len - source.len) {
            PyErr_SetString(PyExc_ValueError, "the array does not fit in the piece");
        } else {
            PyThreadState *thread = hold_gil ? NULL : PyEval_SaveThread();
            memset((char *)piece.buf + gap, 0, offset - gap); /* The buffer may have held anything before. */
            int fortran = source.len && copy((char *)piece.buf + offset, &source);
            if (thread) PyEval_RestoreThread(thread);
            result = PyBool_FromLong(fortran);
        }
        PyBuffer_Release(&source);
    }
    PyBuffer_Release(&piece);
    return result;
}

static PyObject *timer(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    int fd = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK);
    return fd < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(fd);
}

static PyObject *arm(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int fd;
    double delay_s;
    if (!PyArg_ParseTuple(arguments, "id", &fd, &delay_s)) return NULL;
    long long delay_ns = 1 + (long long)(delay_s * 1e9);
    struct itimerspec when = {.it_value = {delay_ns / 1000000000, delay_ns % 1000000000}};
    if (timerfd_settime(fd, 0, &when, NULL) < 0) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"gather", gather, METH_VARARGS,
     "gather(source, piece, gap, offset, hold_gil): packs the array at `offset`, and clears the bytes from "
     "`gap` up to it. Returns whether the order is Fortran's."},
    {"timer", timer, METH_NOARGS, "A descriptor that becomes readable when its time has come."},
    {"arm", arm, METH_VARARGS, "arm(timer, delay_s): sets it, without waking anybody now."},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_copy", .m_methods = methods};

PyMODINIT_FUNC PyInit__copy(void) {
    return PyModuleDef_Init(&module);
}
