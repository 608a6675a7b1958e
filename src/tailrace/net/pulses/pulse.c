/* A thread that sends one datagram on each of a few sockets, again and again.
 *
 * It needs neither the GIL nor the event loop, so it goes on however busy its process is.
 * It stops only when that process is paused or gone.
 */

#define _GNU_SOURCE
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { MOST_SOCKETS = 8, MOST_BYTES = 256, STACK_BYTES = 256 << 10 };

typedef struct {
    int stop_fd, interval_ms, count, fds[MOST_SOCKETS];
    size_t size;
    char datagram[MOST_BYTES];
} Pulse;

static void *run(void *argument) {
    Pulse *pulse = argument;
    /* It may have been started by a batch thread, which waits longer for a core after each sleep. */
    pthread_setschedparam(pthread_self(), SCHED_OTHER, &(struct sched_param){0});
    struct pollfd stop = {pulse->stop_fd, POLLIN, 0};
    do {
        for (int i = 0; i < pulse->count; i++) send(pulse->fds[i], pulse->datagram, pulse->size, MSG_DONTWAIT);
    } while (poll(&stop, 1, pulse->interval_ms) <= 0);
    for (int i = 0; i < pulse->count; i++) close(pulse->fds[i]);
    close(pulse->stop_fd);
    free(pulse);
    return NULL;
}

/* Returns 0 or an error's number. The thread takes no signal, since those belong to the event loop. */
static int spawn(Pulse *pulse) {
    pthread_t thread;
    pthread_attr_t attributes;
    sigset_t all, before;
    sigfillset(&all);
    pthread_attr_init(&attributes);
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    pthread_attr_setstacksize(&attributes, STACK_BYTES);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, &attributes, run, pulse);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    pthread_attr_destroy(&attributes);
    return error;
}

static PyObject *start(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Pulse given = {0};
    PyObject *fds;
    const char *datagram;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "O!y#ii", &PyList_Type, &fds, &datagram, &size, &given.interval_ms, &given.stop_fd))
        return NULL;
    if (PyList_Size(fds) > MOST_SOCKETS || size > MOST_BYTES || given.interval_ms <= 0) {
        PyErr_SetString(PyExc_ValueError, "a pulse needs a few sockets, a short datagram and a positive interval");
        return NULL;
    }
    for (; given.count < PyList_Size(fds); given.count++)
        if (!PyArg_Parse(PyList_GetItem(fds, given.count), "i", &given.fds[given.count])) return NULL;
    memcpy(given.datagram, datagram, given.size = (size_t)size);
    Pulse *pulse = malloc(sizeof given);
    if (!pulse) return PyErr_NoMemory();
    *pulse = given;
    if ((errno = spawn(pulse))) {
        PyErr_SetFromErrno(PyExc_OSError);
        free(pulse);
        return NULL;
    }
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"start", start, METH_VARARGS,
     "start(fds, datagram, interval_ms, stop_fd): sends on the connected sockets until `stop_fd` is readable. "
     "The thread then closes all those descriptors."},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_pulse", .m_methods = methods};

PyMODINIT_FUNC PyInit__pulse(void) { return PyModuleDef_Init(&module); }
