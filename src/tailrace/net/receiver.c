/* Receives a large payload and computes its checksum in one loop, without the GIL.
 *
 * Each read is short enough to stay in the core's own cache, so hashing it costs no second pass over memory.
 * The same loop in Python lost that gain again, in calls and in turns of the GIL.
 *
 * The hash functions are those of the xxhash package, whose addresses stream/checksums.py passes in.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <endian.h>
#include <errno.h>
#include <poll.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/socket.h>
#include <time.h>

#define READ_BYTES (256 << 10)
#define CAPSULE_NAME "tailrace.net._receiver.RunningChecksum"

static struct {
    void *(*create)(void);
    int (*free)(void *state);
    int (*reset)(void *state);
    int (*update)(void *state, const void *bytes, size_t size);
    uint64_t (*digest)(const void *state);
} xxh3;

static int64_t now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* Returns whether the socket has this many bytes, or has ended, within the time. */
static bool await_bytes(int fd, int size_bytes, int timeout_ms) {
    setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &size_bytes, sizeof size_bytes);
    int ready = poll(&(struct pollfd){.fd = fd, .events = POLLIN}, 1, timeout_ms);
    setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &(int){1}, sizeof(int));
    return ready > 0;
}

/* Returns how many bytes have come, and sets `error` if the socket has one. */
static Py_ssize_t fill(int fd, const Py_buffer *buffer, void *state, int wake_bytes, int limit_ms, int *error) {
    int64_t deadline_ms = now_ms() + limit_ms;
    Py_ssize_t filled = 0;
    for (;;) {
        char *place = (char *)buffer->buf + filled;
        Py_ssize_t wanted = Py_MIN(READ_BYTES, buffer->len - filled);
        ssize_t count = recv(fd, place, wanted, MSG_DONTWAIT);
        if (count < 0 && errno != EAGAIN && errno != EINTR) *error = errno;
        if (count == 0 || *error) break;
        if (count > 0) {
            if (state) xxh3.update(state, place, count);
            filled += count;
        }
        if (filled == buffer->len || (filled >= wake_bytes && now_ms() >= deadline_ms)) break;
        if (count == wanted) continue;
        int left_ms = deadline_ms - now_ms();
        if (left_ms <= 0 || !await_bytes(fd, Py_MIN(wake_bytes, buffer->len - filled), left_ms)) break;
    }
    return filled;
}

/* The functions below are called with the GIL. */

static int as_state(PyObject *capsule, void **state) {
    return (*state = PyCapsule_GetPointer(capsule, CAPSULE_NAME)) != NULL;
}

static int as_optional_state(PyObject *capsule, void **state) {
    *state = NULL;
    return capsule == Py_None || as_state(capsule, state);
}

static int as_function(PyObject *address, void **function) {
    return (*function = PyLong_AsVoidPtr(address)) != NULL;
}

static PyObject *use_xxh3(PyObject *Py_UNUSED(module), PyObject *arguments) {
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&O&", as_function, &xxh3.create, as_function, &xxh3.free, as_function,
                          &xxh3.reset, as_function, &xxh3.update, as_function, &xxh3.digest))
        return NULL;
    Py_RETURN_NONE;
}

static void free_checksum(PyObject *capsule) {
    xxh3.free(PyCapsule_GetPointer(capsule, CAPSULE_NAME));
}

static PyObject *begin_checksum(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    void *state = xxh3.create();
    if (!state) return PyErr_NoMemory();
    xxh3.reset(state);
    PyObject *capsule = PyCapsule_New(state, CAPSULE_NAME, free_checksum);
    if (!capsule) xxh3.free(state);
    return capsule;
}

static PyObject *update(PyObject *Py_UNUSED(module), PyObject *arguments) {
    void *state;
    Py_buffer bytes;
    if (!PyArg_ParseTuple(arguments, "O&y*", as_state, &state, &bytes)) return NULL;
    xxh3.update(state, bytes.buf, bytes.len);
    PyBuffer_Release(&bytes);
    Py_RETURN_NONE;
}

static PyObject *digest(PyObject *Py_UNUSED(module), PyObject *capsule) {
    void *state;
    if (!as_state(capsule, &state)) return NULL;
    uint64_t checksum = htobe64(xxh3.digest(state));
    return PyBytes_FromStringAndSize((const char *)&checksum, sizeof checksum);
}

static PyObject *receive(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int fd, wake_bytes, limit_ms, error = 0;
    Py_buffer buffer;
    void *state;
    if (!PyArg_ParseTuple(arguments, "iw*O&ii", &fd, &buffer, as_optional_state, &state, &wake_bytes, &limit_ms))
        return NULL;
    PyThreadState *thread = PyEval_SaveThread();
    Py_ssize_t filled = fill(fd, &buffer, state, wake_bytes, limit_ms, &error);
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&buffer);
    return Py_BuildValue("ni", filled, error);
}

static PyMethodDef methods[] = {
    {"use_xxh3", use_xxh3, METH_VARARGS,
     "use_xxh3(create, free, reset, update, digest): takes the addresses of those functions. It comes first."},
    {"begin_checksum", begin_checksum, METH_NOARGS, "A running checksum of no bytes so far."},
    {"update", update, METH_VARARGS, "update(running_checksum, bytes): adds the bytes to it."},
    {"digest", digest, METH_O, "digest(running_checksum): the checksum of the bytes so far."},
    {"receive", receive, METH_VARARGS,
     "receive(fd, buffer, running_checksum, wake_bytes, limit_ms): fills the buffer until that time is up, and "
     "hashes what comes unless the checksum is None. It sleeps until `wake_bytes` are there. Returns the number "
     "of bytes, and the socket's errno or 0."},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_receiver", .m_methods = methods};

PyMODINIT_FUNC PyInit__receiver(void) {
    return PyModuleDef_Init(&module);
}
