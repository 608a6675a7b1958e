/* `cores.h` for the threads of other processes. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include "cores.h"

static PyObject *wake_elsewhere(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int process, thread;
    PyObject *wake;
    Cores cores;
    if (!PyArg_ParseTuple(arguments, "iiO", &process, &thread, &wake)) return NULL;
    bool moves = process && thread && find_cores(process, &cores);
    if (moves) sched_setaffinity(thread, sizeof cores.others, &cores.others);
    PyObject *outcome = PyObject_CallNoArgs(wake);
    if (moves) sched_setaffinity(thread, sizeof cores.all, &cores.all);
    return outcome;
}

static PyMethodDef methods[] = {
    {"wake_elsewhere", wake_elsewhere, METH_VARARGS,
     "wake_elsewhere(process, thread, wake): keeps the thread off the caller's core while it calls `wake`. "
     "A number that is not known is 0."},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_cores", .m_methods = methods};

PyMODINIT_FUNC PyInit__cores(void) {
    return PyModuleDef_Init(&module);
}
