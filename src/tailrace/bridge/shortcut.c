/* A put that repeats the one before it, without a line of Python. shortcut.py says when that is possible.
 *
 * The solver has emptied the caches, so each call of a Python function would cost microseconds. Nothing here
 * lets go of the GIL or runs bytecode, so neither another thread nor a signal handler sees half of such a put.
 */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <string.h>
#include <structmember.h>
#include <time.h>
#include <unistd.h>

#include "../native/include/tailrace.h"

/* The start of a NumPy array, which is the same in all of NumPy's releases. */
typedef struct {
    PyObject_HEAD
    char *data;
    int ndim;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
} Array;

typedef struct {
    PyObject_HEAD
    PyObject *handoff, *postponed, *steps; /* _shortcut.pyi describes the members. */
    char is_open;
    double began_at, worst_stall_s, latest_time;
    pid_t pid;
} Shortcut;

/* The fields of `Ready` in shortcut.py, and of `HostPut` in native/calls.py. */
enum { STEP, OUTLINES, BLOCKS, PIECE, ASIDE, PARTS, FRAMES, SUMS, TIME, RESERVATION, ORDERS, RECEIPT, WAITS, QUEUE, PATIENCE };
enum { SHORTCUT, VIEWS, GIVEN, SOURCES, RECEIPTS };

static PyObject *array_type, *gather, *start_tasks, *launch, *due, *position_name, *append_name, *nbytes_name, *nothing;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

/* Whether the array has the outline's form. If so, it notes how far the two lie apart, and moves `shift` on. */
static bool fits(PyObject *given, PyObject *outline, int64_t **shift) {
    if (PyList_CheckExact(outline)) {
        Py_ssize_t count = PyList_Size(outline);
        if (!PyList_CheckExact(given) || PyList_Size(given) != count) return false;
        for (Py_ssize_t i = 0; i < count; i++)
            if (!fits(PyList_GetItem(given, i), PyList_GetItem(outline, i), shift)) return false;
        return true;
    }
    const Array *array = (Array *)given, *model = (Array *)outline;
    if ((PyObject *)Py_TYPE(given) != array_type || array->ndim != model->ndim) return false;
    for (int axis = 0; axis < array->ndim; axis++)
        if (array->shape[axis] != model->shape[axis] || array->strides[axis] != model->strides[axis]) return false;
    *(*shift)++ = (uintptr_t)array->data - (uintptr_t)model->data;
    return PyObject_RichCompareBool(array->dtype, model->dtype, Py_EQ) == 1;
}

static bool all_fit(PyObject *arrays, PyObject *outlines, int64_t *shifts) {
    if (!PyDict_CheckExact(arrays) || PyDict_Size(arrays) != PyDict_Size(outlines)) return false;
    PyObject *name, *given, *expected, *outline;
    for (Py_ssize_t at = 0, outline_at = 0; PyDict_Next(outlines, &outline_at, &expected, &outline);) {
        PyDict_Next(arrays, &at, &name, &given);
        if (name != expected && !(PyUnicode_CheckExact(name) && !PyUnicode_Compare(name, expected))) return false;
        if (!fits(given, outline, &shifts)) return false;
    }
    return true;
}

/* Returns what is ready for the next step, or NULL. `wait` is one of `enum tailrace_wait`. */
static PyObject *next_ready(Shortcut *self, int wait, double now) {
    /* Each step that has been put since the rest began is still in `postponed`. */
    Py_ssize_t number = self->is_open ? PyObject_Length(self->postponed) : -1;
    if (number < 0 || number >= PyTuple_Size(self->steps) || self->pid != getpid()) return NULL;
    PyObject *ready = PyTuple_GetItem(self->steps, number);
    if (wait != TAILRACE_NO_WAIT && (wait != TAILRACE_DEFAULT_WAIT || PyTuple_GetItem(ready, WAITS) == Py_True))
        return NULL;
    PyObject *position = PyObject_GetAttr(self->handoff, position_name);
    PyObject *due_at = position ? PyObject_CallFunctionObjArgs(due, PyTuple_GetItem(ready, QUEUE), NULL) : NULL;
    bool is_next = due_at && PyObject_RichCompareBool(position, PyTuple_GetItem(ready, STEP), Py_EQ) == 1 &&
                   now < PyFloat_AsDouble(due_at) + PyFloat_AsDouble(PyTuple_GetItem(ready, PATIENCE));
    Py_XDECREF(position);
    Py_XDECREF(due_at);
    return is_next ? ready : NULL;
}

/* Does what `Bridge._put` does for a step that it launches. Returns false with an error set. */
static bool copy_and_launch(Shortcut *self, PyObject *ready, PyObject *shifts, double time, double began) {
#define OF(field) PyTuple_GetItem(ready, field)
    PyObject *orders = PyObject_CallFunctionObjArgs(gather, OF(PIECE), OF(PARTS), Py_True, shifts, OF(ASIDE), NULL);
    if (!orders) return false;
    Py_DECREF(orders);
    if (OF(TIME) != Py_None) { /* MessagePack's floats are big-endian. */
        Py_buffer place;
        uint64_t bits = __builtin_bswap64((union { double time; uint64_t bits; }){time}.bits);
        if (PyObject_GetBuffer(OF(TIME), &place, PyBUF_WRITABLE)) return false;
        memcpy(place.buf, &bits, sizeof bits);
        PyBuffer_Release(&place);
    }
    double ended = now_s();
    PyObject *put = Py_BuildValue("OdOOOOOdd", OF(STEP), time, nothing, OF(RESERVATION), OF(ORDERS), Py_None, Py_None,
                                  began, ended);
    PyObject *position = put ? PyLong_FromLongLong(PyLong_AsLongLong(OF(STEP)) + 1) : NULL;
    PyObject *appended = position ? PyObject_CallMethodObjArgs(self->postponed, append_name, put, NULL) : NULL;
    PyObject *launched = appended && !PyObject_SetAttr(self->handoff, position_name, position)
                             ? PyObject_CallFunctionObjArgs(launch, OF(FRAMES), NULL)
                             : NULL;
    if (launched == Py_True && OF(SUMS) != Py_None) Py_XDECREF(PyObject_CallObject(start_tasks, OF(SUMS)));
    Py_XDECREF(put);
    Py_XDECREF(position);
    Py_XDECREF(appended);
    Py_XDECREF(launched);
    self->began_at = began, self->worst_stall_s = Py_MAX(self->worst_stall_s, ended - began);
    return launched;
}

/* Returns the borrowed receipt, or NULL. A host in C gives `moved`: how far each block lies from its view.
 * `time` is NULL if the put has none. */
static PyObject *take(Shortcut *self, PyObject *ready, PyObject *arrays, const int64_t *moved, const double *time,
                      double began) {
    bool is_on_clock = time && isfinite(*time) && OF(TIME) != Py_None;
    if (is_on_clock && *time < self->latest_time) return NULL;
    int was_collecting = PyGC_Disable();
    Py_ssize_t count = PyLong_AsSsize_t(OF(BLOCKS));
    PyObject *shifts = PyBytes_FromStringAndSize(NULL, count * sizeof(int64_t));
    int64_t *shift = shifts ? (int64_t *)PyBytes_AsString(shifts) : NULL;
    bool is_put = shift && all_fit(arrays, OF(OUTLINES), shift);
    for (Py_ssize_t i = 0; is_put && moved && i < count; i++) shift[i] += moved[i];
    is_put = is_put && copy_and_launch(self, ready, shifts, time ? *time : PyLong_AsDouble(OF(STEP)), began);
    if (is_put && is_on_clock) self->latest_time = *time;
    Py_XDECREF(shifts);
    if (was_collecting) PyGC_Enable();
    return is_put ? OF(RECEIPT) : NULL;
}

static PyObject *put(PyObject *self, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 4) return PyErr_Format(PyExc_TypeError, "put takes four arguments");
    PyObject *time = arguments[1], *wait = arguments[2], *step = arguments[3], *receipt = NULL;
    int waits = wait == Py_None ? TAILRACE_DEFAULT_WAIT : wait == Py_False ? TAILRACE_NO_WAIT : TAILRACE_WAIT;
    double began = now_s();
    PyObject *ready = next_ready((Shortcut *)self, waits, began);
    if (ready && (time == Py_None || PyFloat_Check(time) || PyLong_CheckExact(time)) &&
        (step == Py_None || (PyLong_CheckExact(step) && PyObject_RichCompareBool(step, OF(STEP), Py_EQ) == 1))) {
        double moment = time == Py_None ? 0 : PyFloat_AsDouble(time);
        if (!PyErr_Occurred())
            receipt = take((Shortcut *)self, ready, arguments[0], NULL, time == Py_None ? NULL : &moment, began);
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(receipt ? receipt : Py_None);
}

/* A program in C or Fortran calls `put_for_host` in the place of `Calls.put`, which gets whatever this leaves. */

static PyObject *hosts;
static int (*put_in_python)(tailrace_bridge *, double, const tailrace_array *, int, int, tailrace_receipt *);

/* `before` has the name, the bytes of the layout and the address of the array that had this place last time. */
static bool is_given_alike(const tailrace_array *array, PyObject *before) {
    if (!array->name || strcmp(array->name, PyBytes_AsString(PyTuple_GetItem(before, 0)))) return false;
    if (!array->data && PyLong_AsVoidPtr(PyTuple_GetItem(before, 2))) return false;
    PyObject *bytes = PyTuple_GetItem(before, 1);
    if (!array->layout || bytes == Py_None) return !array->layout && bytes == Py_None;
    const tailrace_layout *own = array->layout, *other = (const tailrace_layout *)PyBytes_AsString(bytes);
    size_t size_bytes = other->ndim * sizeof(int64_t);
    return own->dtype == other->dtype && own->ndim == other->ndim && !memcmp(own->shape, other->shape, size_bytes) &&
           !memcmp(own->strides_bytes, other->strides_bytes, size_bytes);
}

static bool repeat_for_host(PyObject *latest, double time, const tailrace_array *arrays, int count, int wait,
                            tailrace_receipt *out) {
    PyObject *given = PyTuple_GetItem(latest, GIVEN), *sources = PyTuple_GetItem(latest, SOURCES);
    Shortcut *self = (Shortcut *)PyTuple_GetItem(latest, SHORTCUT);
    double began = now_s();
    PyObject *ready = arrays && count == PyList_Size(given) ? next_ready(self, wait, began) : NULL;
    if (!ready) return false;
    for (int i = 0; i < count; i++)
        if (!is_given_alike(arrays + i, PyList_GetItem(given, i))) return false;
    int64_t *moved = PyMem_Malloc(PyList_Size(sources) * sizeof *moved);
    for (Py_ssize_t i = 0; moved && i < PyList_Size(sources); i++) {
        Py_ssize_t source = PyLong_AsSsize_t(PyList_GetItem(sources, i));
        void *before = PyLong_AsVoidPtr(PyTuple_GetItem(PyList_GetItem(given, source), 2));
        moved[i] = (uintptr_t)arrays[source].data - (uintptr_t)before;
    }
    PyObject *receipt = moved ? take(self, ready, PyTuple_GetItem(latest, VIEWS), moved, &time, began) : NULL;
    PyMem_Free(moved);
    if (!receipt) return false;
    PyObject *nbytes = PyObject_GetAttr(receipt, nbytes_name);
    if (out && nbytes) *out = (tailrace_receipt){PyLong_AsLongLong(OF(STEP)), PyLong_AsLongLong(nbytes), TAILRACE_PENDING};
    Py_XDECREF(nbytes);
    Py_XDECREF(PyObject_CallMethodObjArgs(PyTuple_GetItem(latest, RECEIPTS), append_name, receipt, NULL));
    return true;
}

static int put_for_host(tailrace_bridge *bridge, double time, const tailrace_array *arrays, int count, int wait,
                        tailrace_receipt *receipt) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyObject *handle = PyLong_FromVoidPtr(bridge), *latest = handle ? PyDict_GetItem(hosts, handle) : NULL;
    bool is_put = latest && repeat_for_host(latest, time, arrays, count, wait, receipt);
    Py_XDECREF(handle);
    PyErr_Clear();
    int status = is_put ? TAILRACE_PENDING : put_in_python(bridge, time, arrays, count, wait, receipt);
    PyGILState_Release(state);
    return status;
}

static PyObject *in_front_of(PyObject *Py_UNUSED(module), PyObject *address) {
    put_in_python = PyLong_AsVoidPtr(address);
    return PyErr_Occurred() ? NULL : PyLong_FromVoidPtr(put_for_host);
}

static PyObject *create(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *handoff, *postponed;
    Shortcut *self = PyArg_ParseTuple(arguments, "OO", &handoff, &postponed) ? (Shortcut *)PyType_GenericAlloc(type, 0) : NULL;
    if (!self) return NULL;
    self->handoff = Py_NewRef(handoff), self->postponed = Py_NewRef(postponed), self->steps = Py_NewRef(nothing);
    self->pid = getpid(), self->began_at = self->latest_time = -INFINITY;
    return (PyObject *)self;
}

static int visit_members(Shortcut *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->handoff);
    Py_VISIT(self->postponed);
    Py_VISIT(self->steps);
    return 0;
}

static void destroy(Shortcut *self) {
    PyObject *type = (PyObject *)Py_TYPE((PyObject *)self);
    PyObject_GC_UnTrack(self);
    Py_XDECREF(self->handoff);
    Py_XDECREF(self->postponed);
    Py_XDECREF(self->steps);
    PyObject_GC_Del(self);
    Py_DECREF(type);
}

static PyMemberDef members[] = {
    {"steps", T_OBJECT_EX, offsetof(Shortcut, steps), 0, NULL},
    {"is_open", T_BOOL, offsetof(Shortcut, is_open), 0, NULL},
    {"began_at", T_DOUBLE, offsetof(Shortcut, began_at), READONLY, NULL},
    {"worst_stall_s", T_DOUBLE, offsetof(Shortcut, worst_stall_s), 0, NULL},
    {"latest_time", T_DOUBLE, offsetof(Shortcut, latest_time), 0, NULL},
    {NULL},
};
static PyMethodDef type_methods[] = {{"put", (PyCFunction)(void (*)(void))put, METH_FASTCALL, NULL}, {NULL}};
static PyType_Slot slots[] = {{Py_tp_new, create},      {Py_tp_dealloc, destroy},      {Py_tp_traverse, visit_members},
                              {Py_tp_members, members}, {Py_tp_methods, type_methods}, {0, NULL}};
static PyType_Spec spec = {"tailrace.bridge._shortcut.Shortcut", sizeof(Shortcut), 0,
                           Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC, slots};

static PyMethodDef methods[] = {{"in_front_of", in_front_of, METH_O, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_shortcut", .m_size = -1, .m_methods = methods};

static PyObject *imported(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name), *found = module ? PyObject_GetAttrString(module, name) : NULL;
    Py_XDECREF(module);
    return found;
}

PyMODINIT_FUNC PyInit__shortcut(void) {
    PyObject *module = NULL, *type = NULL;
    if ((array_type = imported("numpy", "ndarray")) && (gather = imported("tailrace.simd._native", "gather")) &&
        (start_tasks = imported("tailrace.simd._native", "start_tasks")) &&
        (launch = imported("tailrace.net._sender", "launch")) && (due = imported("tailrace.net._sender", "due")) &&
        (position_name = PyUnicode_InternFromString("position")) && (append_name = PyUnicode_InternFromString("append")) &&
        (nbytes_name = PyUnicode_InternFromString("nbytes")) && (nothing = PyTuple_New(0)) && (hosts = PyDict_New()) &&
        (type = PyType_FromSpec(&spec)) && (module = PyModule_Create(&definition)) &&
        !PyModule_AddObjectRef(module, "Shortcut", type) && !PyModule_AddObjectRef(module, "hosts", hosts))
        return module;
    Py_XDECREF(module);
    return NULL;
}
