/* A thread that speaks for an event loop, by datagrams. It needs neither the GIL nor that loop.
 *
 * It sends a pulse to a few addresses at every interval, until its process is paused or gone.
 * While the loop gets CPU time and yet falls behind with its ticks, it also sends an excuse to many addresses
 * for every few ticks that are missing.
 */

#define _GNU_SOURCE
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <errno.h>
#include <netdb.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { MOST_BYTES = 256, STACK_BYTES = 256 << 10, MOST_OWED_EXCUSES = 4 };

typedef struct {
    Py_ssize_t count;
    struct sockaddr_storage *addresses;
    size_t size;
    char datagram[MOST_BYTES];
} Audience;

typedef struct {
    Audience pulsed, excused;
    double interval_s, excuse_s, hung_s;
    clockid_t loop_clock;
    int fds[2];              /* For IPv4 and IPv6. Each is opened when it is first needed. */
    _Atomic double ticked_s; /* The time that the loop's ticks so far stand for. */
    atomic_bool is_over;     /* Python has let go, so the thread frees all this. */
} Pulse;

static double read_s(clockid_t clock) {
    struct timespec now = {0};
    clock_gettime(clock, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static void tell(Pulse *pulse, const Audience *audience) {
    for (Py_ssize_t i = 0; i < audience->count; i++) {
        const struct sockaddr *to = (const struct sockaddr *)&audience->addresses[i];
        int *fd = &pulse->fds[to->sa_family == AF_INET6];
        if (*fd < 0) *fd = socket(to->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
        if (sendto(*fd, audience->datagram, audience->size, 0, to, sizeof *audience->addresses) < 0 && errno == EAGAIN) {
            /* Datagrams for a machine that is gone wait for its hardware address, and have filled the buffer. */
            close(*fd);
            *fd = -1;
        }
    }
}

static void discard(Pulse *pulse) {
    for (int i = 0; i < 2; i++)
        if (pulse->fds[i] >= 0) close(pulse->fds[i]);
    free(pulse->pulsed.addresses);
    free(pulse->excused.addresses);
    free(pulse);
}

static void *run(void *argument) {
    Pulse *pulse = argument;
    /* It may have been started by a batch thread, which waits longer for a core after each sleep. */
    pthread_setschedparam(pthread_self(), SCHED_OTHER, &(struct sched_param){0});
    const time_t whole_s = (time_t)pulse->interval_s;
    const struct timespec interval = {whole_s, (long)(1e9 * (pulse->interval_s - whole_s))};
    double looked_at = read_s(CLOCK_MONOTONIC), ticked_at = looked_at, ticked_s = 0, behind_s = 0, used_s = 0;
    for (; !pulse->is_over; nanosleep(&interval, NULL)) {
        tell(pulse, &pulse->pulsed);
        double now = read_s(CLOCK_MONOTONIC), done_s = pulse->ticked_s - ticked_s;
        behind_s += now - looked_at - done_s;
        behind_s = Py_MAX(0, Py_MIN(behind_s, MOST_OWED_EXCUSES * pulse->excuse_s));
        looked_at = now, ticked_s += done_s;
        if (done_s > 1e-6) ticked_at = now;
        if (behind_s < pulse->excuse_s || now - ticked_at > pulse->hung_s || !pulse->excused.count) continue;
        double used_before_s = used_s;
        if ((used_s = read_s(pulse->loop_clock)) == used_before_s) continue; /* It is blocked, and not busy. */
        for (; behind_s >= pulse->excuse_s; behind_s -= pulse->excuse_s) tell(pulse, &pulse->excused);
    }
    discard(pulse);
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

/* A converter for `PyArg_ParseTuple`, from a datagram and a list of numeric hosts with their ports. */
static int to_audience(PyObject *given, void *into) {
    Audience *audience = into;
    PyObject *targets;
    const char *datagram, *host, *port;
    Py_ssize_t size;
    if (!PyArg_Parse(given, "(y#O!)", &datagram, &size, &PyList_Type, &targets)) return 0;
    if (size > MOST_BYTES) return PyErr_SetString(PyExc_ValueError, "the datagram is too long"), 0;
    memcpy(audience->datagram, datagram, audience->size = (size_t)size);
    audience->addresses = calloc(PyList_Size(targets) + 1, sizeof *audience->addresses);
    if (!audience->addresses) return PyErr_NoMemory(), 0;
    for (Py_ssize_t i = 0; i < PyList_Size(targets); i++) {
        struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM}, *found;
        if (!PyArg_Parse(PyList_GetItem(targets, i), "(ss)", &host, &port)) return 0;
        if (getaddrinfo(host, port, &numeric, &found)) continue;
        memcpy(&audience->addresses[audience->count++], found->ai_addr, found->ai_addrlen);
        freeaddrinfo(found);
    }
    return 1;
}

static void let_go(PyObject *handle) { ((Pulse *)PyCapsule_GetPointer(handle, "pulse"))->is_over = true; }

static PyObject *start(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Pulse *pulse = calloc(1, sizeof *pulse);
    if (!pulse) return PyErr_NoMemory();
    pulse->fds[0] = pulse->fds[1] = -1;
    PyObject *handle = NULL;
    if (PyArg_ParseTuple(arguments, "O&O&ddd", to_audience, &pulse->pulsed, to_audience, &pulse->excused,
                         &pulse->interval_s, &pulse->excuse_s, &pulse->hung_s) &&
        (handle = PyCapsule_New(pulse, "pulse", NULL))) {
        if (!(errno = pthread_getcpuclockid(pthread_self(), &pulse->loop_clock)) && !(errno = spawn(pulse))) {
            PyCapsule_SetDestructor(handle, let_go);
            return handle;
        }
        PyErr_SetFromErrno(PyExc_OSError);
    }
    Py_XDECREF(handle);
    discard(pulse);
    return NULL;
}

static PyObject *note_tick(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *handle;
    Pulse *pulse;
    double tick_s;
    if (!PyArg_ParseTuple(arguments, "Od", &handle, &tick_s) || !(pulse = PyCapsule_GetPointer(handle, "pulse"))) return NULL;
    pulse->ticked_s = pulse->ticked_s + tick_s;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"start", start, METH_VARARGS, NULL},
    {"note_tick", note_tick, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_pulse", .m_methods = methods};

PyMODINIT_FUNC PyInit__pulse(void) { return PyModuleDef_Init(&module); }
