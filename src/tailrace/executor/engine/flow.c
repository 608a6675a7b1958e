/* Hands values on among the tasks of one step, and does the tasks that need no turn in Python. See `flow.py`.
 *
 * It keeps no state of its own. Every table that it reads is made by `flow.py`, and none comes from a link. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

/* The beginnings of NumPy's structures, and places in its table of functions. All are part of its stable ABI. */
typedef struct {
    PyObject_HEAD
    PyObject *scalar_type;
    char kind, letter, byte_order;
} Dtype;

typedef struct {
    PyObject_HEAD
    char *data;
    int ndim;
    Py_ssize_t *shape, *strides;
    PyObject *base;
    Dtype *dtype;
    int flags;
} Array;

enum { ARRAY_TYPE = 2, NUMBER_TYPE = 10, NEW_COPY = 85, NEW_FROM_DTYPE = 94, SET_BASE = 282 };
enum { IS_CONTIGUOUS = 3, KEEP_ORDER = 2 };
typedef PyObject *NewArray(void *, PyObject *, int, const Py_ssize_t *, const Py_ssize_t *, void *, int, PyObject *);
static void **numpy;

#define MOST_LAYOUT_WORDS 2048
#define ITEM PyTuple_GetItem

typedef struct {
    const int32_t *links;
    int32_t *counts;
    PyObject *tasks, *rules, *values, *ready, *waiting, *numbers;
    Py_ssize_t slots;
} Flow;

static int hand_on(const Flow *flow, Py_ssize_t slot, PyObject *value);

static int is_array(PyObject *x) { return (void *)Py_TYPE(x) == numpy[ARRAY_TYPE]; }

/* A new array that has the same values. The order is 0 for C's and 1 for Fortran's. */
static PyObject *copy_of(PyObject *array, int order) { return ((PyObject * (*)(PyObject *, int)) numpy[NEW_COPY])(array, order); }

/* Describes a list's values. It returns the number of words, or -1 unless all are plain arrays or NumPy's numbers. */
static Py_ssize_t describe(PyObject *values, Py_ssize_t *words) {
    Py_ssize_t count = 0;
    for (Py_ssize_t n = 0, length = PyList_Size(values); n < length; n++) {
        PyObject *x = PyList_GetItem(values, n);
        const Array *array = is_array(x) ? (const Array *)x : NULL;
        if ((!array && !PyObject_TypeCheck(x, numpy[NUMBER_TYPE])) || count + 2 + 2 * (array ? array->ndim : 0) > MOST_LAYOUT_WORDS)
            return -1;
        words[count++] = (intptr_t)(array ? array->dtype->scalar_type : (PyObject *)Py_TYPE(x));
        words[count++] = array ? array->ndim << 8 | (array->dtype->byte_order == (PY_LITTLE_ENDIAN ? '>' : '<')) : -1;
        for (int axis = 0; array && axis < array->ndim; axis++)
            words[count++] = array->shape[axis], words[count++] = array->strides[axis];
    }
    return count;
}

static PyObject *inputs_of(const Flow *flow, Py_ssize_t slot) {
    const int32_t *first = flow->links + flow->links[2 * slot], *end = flow->links + flow->links[2 * slot + 1];
    PyObject *inputs = PyList_New(end - first);
    for (const int32_t *input = first; inputs && input < end; input++)
        PyList_SetItem(inputs, input - first, Py_NewRef(PyList_GetItem(flow->values, *input)));
    return inputs;
}

static void use_inputs(const Flow *flow, Py_ssize_t slot) {
    for (int32_t link = flow->links[2 * slot]; link < flow->links[2 * slot + 1]; link++)
        if (!--flow->counts[1 + flow->slots + flow->links[link]])
            PyList_SetItem(flow->values, flow->links[link], Py_NewRef(Py_None));
}

/* Takes over the reference to the value, which may be NULL after an error. */
static int finish(const Flow *flow, Py_ssize_t slot, PyObject *value) {
    if (!value)
        return -1;
    use_inputs(flow, slot);
    int failed = hand_on(flow, slot, value);
    Py_DECREF(value);
    return failed;
}

/* For a `PassRule`. It returns 1 if the task now waits for a scan, 0 if its inputs do not fit, and -1 after an error. */
static int queue_pass(const Flow *flow, PyObject *task, PyObject *rule, PyObject *sources) {
    PyObject *layouts = ITEM(rule, 0), *key = ITEM(rule, 1), *partition = ITEM(rule, 3);
    Py_ssize_t words[MOST_LAYOUT_WORDS], bytes = describe(sources, words) * (Py_ssize_t)sizeof *words;
    if (bytes != PyBytes_Size(layouts) || memcmp(words, PyBytes_AsString(layouts), bytes))
        return 0;
    PyObject *numbers = Py_XNewRef(PyDict_GetItem(flow->numbers, key));
    if (!numbers && (numbers = PyObject_CallFunctionObjArgs(ITEM(rule, 2), sources, NULL)) && PyDict_SetItem(flow->numbers, key, numbers))
        Py_CLEAR(numbers);
    int fits = !numbers ? -1 : numbers == Py_None ? 0 : PyList_SetSlice(sources, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, numbers) ? -1 : 1;
    Py_XDECREF(numbers);
    if (fits < 1)
        return fits;
    PyObject *passes = Py_XNewRef(PyDict_GetItem(flow->waiting, partition)), *pass = PyTuple_Pack(3, task, ITEM(rule, 4), sources);
    if (pass && !passes && (passes = PyList_New(0)) && PyDict_SetItem(flow->waiting, partition, passes))
        Py_CLEAR(passes);
    fits = pass && passes && !PyList_Append(passes, pass) ? 1 : -1;
    Py_XDECREF(pass), Py_XDECREF(passes);
    return fits;
}

/* One more of the things that the task waits for has come. After the last, its rule says what becomes of it. */
static int count_down(const Flow *flow, Py_ssize_t slot) {
    if (--flow->counts[1 + slot])
        return 0;
    PyObject *task = PyList_GetItem(flow->tasks, slot), *rule = PyList_GetItem(flow->rules, slot);
    if (!task || !rule)
        return -1;
    if (is_array(rule))
        return finish(flow, slot, copy_of(rule, KEEP_ORDER));
    if (rule == Py_True) {
        PyObject *input = PyList_GetItem(flow->values, flow->links[flow->links[2 * slot]]);
        if (is_array(input) && ((Array *)input)->flags & IS_CONTIGUOUS)
            return finish(flow, slot, Py_NewRef(input));
    } else if (rule != Py_None) {
        PyObject *sources = inputs_of(flow, slot);
        int waits = sources ? queue_pass(flow, task, rule, sources) : -1;
        Py_XDECREF(sources);
        if (waits)
            return Py_MIN(waits, 0);
    }
    return PyList_Append(flow->ready, task);
}

static int hand_on(const Flow *flow, Py_ssize_t slot, PyObject *value) {
    int32_t first = flow->links[2 * slot + 1], end = flow->links[2 * slot + 2];
    flow->counts[0] -= slot < PyList_Size(flow->tasks);
    if (first < end)
        PyList_SetItem(flow->values, slot, Py_NewRef(value));
    for (int32_t link = first; link < end; link++)
        if (count_down(flow, flow->links[link]))
            return -1;
    return 0;
}

/* For a `ViewRule`. The array is read-only, and keeps the payload alive. */
static PyObject *view_of(PyObject *rule, PyObject *payloads) {
    const Py_ssize_t *words = (const Py_ssize_t *)PyBytes_AsString(ITEM(rule, 2));
    PyObject *payload = words ? PyList_GetItem(payloads, words[0]) : NULL, *view = NULL;
    Py_buffer buffer;
    if (!payload || PyObject_GetBuffer(payload, &buffer, PyBUF_SIMPLE))
        return NULL;
    Py_ssize_t start = words[1], end = words[2], order = words[3], ndim = words[4];
    if (end > buffer.len)
        PyErr_SetString(PyExc_ValueError, "a tile is shorter than its parts");
    else
        view = ((NewArray *)numpy[NEW_FROM_DTYPE])(numpy[ARRAY_TYPE], Py_NewRef(ITEM(rule, 1)), (int)ndim, words + 5,
                                                   words + 5 + ndim, (char *)buffer.buf + start, 0, NULL);
    PyBuffer_Release(&buffer);
    if (view && ((int (*)(PyObject *, PyObject *))numpy[SET_BASE])(view, Py_NewRef(payload)))
        Py_CLEAR(view);
    if (!view || order < 0)
        return view;
    PyObject *copy = copy_of(view, (int)order);
    Py_DECREF(view);
    return copy;
}

/* Takes in a `Tables`, which is each function's first argument. */
static int read_flow(PyObject *const *arguments, Py_ssize_t given, Py_ssize_t wanted, Flow *flow) {
    if (given != wanted || !PyTuple_Check(arguments[0]) || PyTuple_Size(arguments[0]) != 8)
        return PyErr_SetString(PyExc_TypeError, "these are not the arguments that _flow.pyi names"), -1;
    PyObject *tables = arguments[0];
    *flow = (Flow){(const int32_t *)PyBytes_AsString(ITEM(tables, 0)), (int32_t *)PyByteArray_AsString(ITEM(tables, 1)),
                   ITEM(tables, 2), ITEM(tables, 3), ITEM(tables, 4), ITEM(tables, 5), ITEM(tables, 6), ITEM(tables, 7),
                   PyList_Size(ITEM(tables, 4))};
    return PyErr_Occurred() ? -1 : 0;
}

static Py_ssize_t read_slot(const Flow *flow, PyObject *given) {
    Py_ssize_t slot = PyLong_AsSsize_t(given);
    if (slot < 0 || slot >= flow->slots)
        return PyErr_SetString(PyExc_IndexError, "a step has no such slot"), -1;
    return slot;
}

static PyObject *take_inputs(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    Flow flow;
    Py_ssize_t slot;
    if (read_flow(arguments, count, 2, &flow) || (slot = read_slot(&flow, arguments[1])) < 0)
        return NULL;
    PyObject *inputs = inputs_of(&flow, slot);
    use_inputs(&flow, slot);
    return inputs;
}

static PyObject *provide(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    Flow flow;
    Py_ssize_t slot;
    if (read_flow(arguments, count, 3, &flow) || (slot = read_slot(&flow, arguments[1])) < 0 || hand_on(&flow, slot, arguments[2]))
        return NULL;
    Py_RETURN_NONE;
}

static PyObject *supply(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    Flow flow;
    if (read_flow(arguments, count, 3, &flow))
        return NULL;
    for (Py_ssize_t n = 0, slot; n < PyList_Size(arguments[1]); n++) {
        PyObject *rule = PyList_GetItem(arguments[1], n), *first = ITEM(rule, 0);
        if (!first || (slot = read_slot(&flow, first)) < 0)
            return NULL;
        Py_ssize_t fields = PyTuple_Size(rule);
        if (fields == 1 ? count_down(&flow, slot) : finish(&flow, slot, fields == 2 ? Py_NewRef(ITEM(rule, 1)) : view_of(rule, arguments[2])))
            return NULL;
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *layouts_of(PyObject *module, PyObject *values) {
    Py_ssize_t words[MOST_LAYOUT_WORDS], count = describe(values, words);
    if (PyErr_Occurred())
        return NULL;
    return count < 0 ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize((const char *)words, count * sizeof *words);
}

static PyMethodDef METHODS[] = {{"take_inputs", (PyCFunction)(void *)take_inputs, METH_FASTCALL, NULL},
                                {"provide", (PyCFunction)(void *)provide, METH_FASTCALL, NULL},
                                {"supply", (PyCFunction)(void *)supply, METH_FASTCALL, NULL},
                                {"layouts_of", layouts_of, METH_O, NULL},
                                {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_flow", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__flow(void) {
    PyObject *core = PyImport_ImportModule("numpy._core._multiarray_umath");
    PyObject *table = core ? PyObject_GetAttrString(core, "_ARRAY_API") : NULL;
    numpy = table ? PyCapsule_GetPointer(table, NULL) : NULL;
    Py_XDECREF(core), Py_XDECREF(table);
    if (numpy && ((unsigned (*)(void))numpy[0])() >> 24 != 2)
        return PyErr_SetString(PyExc_ImportError, "Tailrace needs the ABI of NumPy 2"), NULL;
    return numpy ? PyModuleDef_Init(&MODULE) : NULL;
}
