/* System calls that keep the GIL, since getting it back may mean waiting for another thread.
 *
 * Put sets a timer of the kernel, and so does not wake the background thread.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <sys/timerfd.h>
#include <unistd.h>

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

static PyObject *reread(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int fd;
    char text[128];
    if (!PyArg_ParseTuple(arguments, "i", &fd)) return NULL;
    ssize_t count = pread(fd, text, sizeof text, 0);
    return count < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyBytes_FromStringAndSize(text, count);
}

static PyMethodDef methods[] = {
    {"timer", timer, METH_NOARGS, "A descriptor that becomes readable when its time has come."},
    {"arm", arm, METH_VARARGS, "arm(timer, delay_s): sets it, without waking anybody now."},
    {"reread", reread, METH_VARARGS, "reread(fd): the first 128 bytes of an open file."},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_copy", .m_methods = methods};

PyMODINIT_FUNC PyInit__copy(void) {
    return PyModuleDef_Init(&module);
}
