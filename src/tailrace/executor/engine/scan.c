/* Runs several kernels over the same piece by turns, so that each stretch is read from memory once.
 *
 * Each piece is one thread's work, and no kernel's result depends on where a stretch ends. So neither the company nor
 * the number of threads changes a bit. The threads last for one call, and so have the niceness of their caller. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "../../net/system/cores.h"
#include "../../simd/kernel.h"

/* A piece's operands together take about this much in one turn, which must stay in a core's own cache. */
#define STRETCH_BYTES (128 << 10)
#define LEADING_STATE_BYTES (16 << 10)
#define STACK_BYTES (1 << 20)
#define MOST_THREADS 8
#define MOST_STREAMS 16

typedef struct {
    const char *start;
    int64_t bytes;
} Stream;

typedef struct {
    const Kernel *kernel;
    char **arrays;
    void *state;
    /* A bit for each of its piece's streams that it reads, and one that it does not read, or NULL. */
    unsigned reads;
    const Stream *other;
    /* The part of its walk that is to be done. */
    int64_t start, stop;
    int finishes;
    int64_t flags, spent_ns;
} Pass;

typedef struct {
    Pass *passes;
    Py_ssize_t count;
    /* The pass that goes first. One with a large state computes long enough to hide its waits for memory. */
    Pass *lead;
    /* The large arrays that its passes read, each once. */
    Stream streams[MOST_STREAMS];
    int stream_count;
    int64_t bytes;
} Piece;

typedef struct {
    Piece *pieces;
    Py_ssize_t count;
    _Atomic Py_ssize_t next;
} Scan;

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

/* Where so many of the turns end, as a share of the pass' walk. */
static double share_after(const Pass *pass, int64_t turn, int64_t turns) {
    return (pass->start + (double)(pass->stop - pass->start) * turn / turns) / Py_MAX(1, pass->kernel->size);
}

static void scan_piece(Piece *piece) {
    double most = 0;
    for (const Pass *pass = piece->passes; piece->count > 1 && pass < piece->passes + piece->count; pass++)
        most = Py_MAX(most, share_after(pass, 1, 1) - share_after(pass, 0, 1));
    int64_t turns = (int64_t)(most * piece->bytes) / STRETCH_BYTES + 1, began_ns = now_ns();
    for (int64_t turn = 1; turn <= turns; turn++)
        for (Py_ssize_t n = 0; n < piece->count; n++) {
            Pass *pass = !n ? piece->lead : piece->passes + n - (piece->passes + n <= piece->lead);
            const Kernel *kernel = pass->kernel;
            if (turn == 1 && !pass->start)
                kernel->begin(kernel, pass->state, pass->arrays);
            int64_t end = pass->start + (int64_t)((double)(pass->stop - pass->start) * turn / turns);
            if (turn == turns && pass->finishes)
                pass->flags = kernel->finish(kernel, pass->state);
            else if (pass->other) {
                double share = share_after(pass, turn, turns), bytes = pass->other->bytes;
                Fetch next = {pass->other->start + (int64_t)(share * bytes), (int64_t)(most * bytes) / turns};
                kernel->add(kernel, pass->state, turn == turns ? pass->stop : end, &next);
            } else
                kernel->add(kernel, pass->state, turn == turns ? pass->stop : end, NULL);
            int64_t ended_ns = now_ns();
            pass->spent_ns += ended_ns - began_ns;
            began_ns = ended_ns;
        }
}

static void *scan_pieces(void *shared) {
    Scan *scan = shared;
    for (Py_ssize_t taken; (taken = atomic_fetch_add(&scan->next, 1)) < scan->count;)
        scan_piece(scan->pieces + taken);
    return NULL;
}

/* Whatever a thread that cannot start would have done is left to the others. */
static void scan_in_threads(Scan *scan, int threads) {
    pthread_t helpers[MOST_THREADS];
    pthread_attr_t attributes;
    int started = 0;
    if (threads > 1 && !pthread_attr_init(&attributes)) {
        pthread_attr_setstacksize(&attributes, STACK_BYTES);
        Cores cores;
        bool moves = find_cores(getpid(), &cores);
        if (moves)
            pthread_attr_setaffinity_np(&attributes, sizeof cores.others, &cores.others);
        while (started + 1 < Py_MIN(threads, MOST_THREADS) && !pthread_create(helpers + started, &attributes, scan_pieces, scan))
            started++;
        for (int n = 0; moves && n < started; n++)
            pthread_setaffinity_np(helpers[n], sizeof cores.all, &cores.all);
        pthread_attr_destroy(&attributes);
    }
    scan_pieces(scan);
    while (started)
        pthread_join(helpers[--started], NULL);
}

static void note_stream(Piece *piece, Pass *pass, const Py_buffer *view) {
    int n = 0;
    while (n < piece->stream_count && piece->streams[n].start != view->buf)
        n++;
    if (n == MOST_STREAMS || view->len < STRETCH_BYTES || !PyBuffer_IsContiguous(view, 'A')) {
        piece->bytes = Py_MAX(piece->bytes, view->len);
        return;
    }
    if (n == piece->stream_count) {
        piece->streams[piece->stream_count++] = (Stream){view->buf, view->len};
        piece->bytes += view->len;
    }
    pass->reads |= 1u << n;
}

/* Takes in a pass as `run` is given it. The caller's references keep the arrays' memory. */
static int read_pass(PyObject *given, Piece *piece, Pass *pass) {
    unsigned long long address;
    const char *packed;
    Py_ssize_t packed_bytes;
    PyObject *sources, *state = NULL;
    long long start = 0, stop = -1;
    if (!PyArg_ParseTuple(given, "Ky#O!|YLL", &address, &packed, &packed_bytes, &PyList_Type, &sources, &state, &start, &stop))
        return -1;
    const Kernel *kernel = pass->kernel = (const Kernel *)(uintptr_t)address;
    int64_t place[2];
    if (packed_bytes != kernel->arrays * (Py_ssize_t)sizeof place)
        return PyErr_SetString(PyExc_ValueError, "a pass needs a place for each of its kernel's arrays"), -1;
    pass->start = start, pass->finishes = stop < 0, pass->stop = stop < 0 ? kernel->size : stop;
    if (start < 0 || start > pass->stop || pass->stop > kernel->size || (state && PyByteArray_Size(state) < kernel->state_bytes))
        return PyErr_SetString(PyExc_ValueError, "a pass must stay within its kernel's walk and state"), -1;
    if (!(pass->arrays = malloc(kernel->arrays * sizeof(char *) + kernel->state_bytes)))
        return PyErr_NoMemory(), -1;
    pass->state = state ? (void *)PyByteArray_AsString(state) : pass->arrays + kernel->arrays;
    for (int64_t n = 0; n < kernel->arrays; n++) {
        memcpy(place, packed + n * sizeof place, sizeof place);
        Py_buffer view;
        PyObject *source = PyList_GetItem(sources, place[0]);
        if (!source || PyObject_GetBuffer(source, &view, PyBUF_STRIDES))
            return -1;
        pass->arrays[n] = (char *)view.buf + place[1];
        note_stream(piece, pass, &view);
        PyBuffer_Release(&view);
    }
    return 0;
}

static int read_piece(PyObject *given, Piece *piece) {
    Py_ssize_t count = PyList_Size(given);
    if (count < 0)
        return -1;
    if (!(piece->passes = calloc(count + 1, sizeof(Pass))))
        return PyErr_NoMemory(), -1;
    piece->count = count;
    for (Py_ssize_t n = 0; n < count; n++)
        if (read_pass(PyList_GetItem(given, n), piece, piece->passes + n))
            return -1;
    for (Pass *pass = piece->passes; pass < piece->passes + count; pass++) {
        for (int n = 0; n < piece->stream_count; n++)
            if (!(pass->reads >> n & 1))
                pass->other = piece->streams + n;
        if (!piece->lead || pass->kernel->state_bytes > Py_MAX(piece->lead->kernel->state_bytes, LEADING_STATE_BYTES))
            piece->lead = pass;
    }
    return 0;
}

static PyObject *run(PyObject *module, PyObject *arguments) {
    PyObject *given;
    int threads;
    if (!PyArg_ParseTuple(arguments, "O!i", &PyList_Type, &given, &threads))
        return NULL;
    Scan scan = {calloc(PyList_Size(given) + 1, sizeof(Piece)), PyList_Size(given)};
    if (!scan.pieces)
        return PyErr_NoMemory();
    PyObject *outcomes = PyList_New(0);
    for (Py_ssize_t n = 0; outcomes && n < scan.count; n++)
        if (read_piece(PyList_GetItem(given, n), scan.pieces + n))
            Py_CLEAR(outcomes);
    if (outcomes) {
        Py_BEGIN_ALLOW_THREADS
        scan_in_threads(&scan, (int)Py_MIN(threads, scan.count));
        Py_END_ALLOW_THREADS
    }
    for (Piece *piece = scan.pieces; piece < scan.pieces + scan.count; piece++) {
        for (Pass *pass = piece->passes; pass < piece->passes + piece->count; pass++) {
            PyObject *outcome = outcomes ? Py_BuildValue("LL", (long long)pass->flags, (long long)pass->spent_ns) : NULL;
            if (!outcome || PyList_Append(outcomes, outcome))
                Py_CLEAR(outcomes);
            Py_XDECREF(outcome);
            free(pass->arrays);
        }
        free(piece->passes);
    }
    free(scan.pieces);
    return outcomes;
}

static PyMethodDef METHODS[] = {{"run", run, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_scan", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__scan(void) { return PyModuleDef_Init(&MODULE); }
