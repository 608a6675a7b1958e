/* The receiving side of a link: the check of its segments, and the pump, whose threads receive large bodies.
 *
 * The event loop hands `parse` what it has read. At a large body, Python chooses a buffer and a place in the order,
 * and gives the link to the pump as a job. The pump's threads never take the GIL. They always read the first job
 * that has bytes, and tag each stretch while it is in the cache. Python then collects the finished jobs together.
 *
 * A pump's mutex guards its lists, and is never held during a read or a wait.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include "incoming.h"
#include "system/cores.h"

#define STRETCH_BYTES (256 << 10) /* The most that one read takes, so that it is tagged in the core's own cache. */
#define TURN_STRETCHES 4          /* After these, a thread looks whether an earlier job has bytes. */
#define BATCH_BYTES (2 << 20)     /* A finished job waits for others while the pump reads this much more at most. */
#define SHARED_BYTES (4 << 20)    /* A further thread is woken only for a job that lacks this much. */
#define TAIL_BYTES 1024           /* Room behind a body: for its tag, and mostly for the next message and header. */
#define THREADS 2
#define EVENTS 64
#define STREAM_NAME "tailrace.net._receiver.Stream"
#define TAGGER_NAME "tailrace.net._receiver.Tagger"
#define PUMP_NAME "tailrace.net._receiver.Pump"

typedef struct {
    Incoming incoming;
    struct Job *job; /* While there is one, only the pump reads the link. */
} Stream;

typedef struct Job {
    struct Job *next;
    Stream *stream;
    PyObject *owner; /* The stream's capsule, which the job keeps alive. */
    Py_buffer body;  /* What was missing when the job began. */
    Py_buffer progress;
    int64_t progress_bytes;
    long long priority, step;
    int fd;           /* A duplicate, since the event loop may close its own descriptor at any time. */
    int error;        /* The errno of the read that failed, or 0. */
    bool is_readable; /* It has not been found dry since bytes last came. */
    bool is_busy;     /* A thread is reading it. */
    size_t filled_bytes, tail_bytes;
    unsigned char tail[TAIL_BYTES];
} Job;

typedef struct {
    pthread_mutex_t mutex;
    pthread_cond_t has_work, turn_ended;
    pthread_t threads[THREADS];
    int thread_count, busy_count;
    Job *jobs; /* In the order in which they are served. */
    Job *finished;
    bool owes_signal;
    size_t unsignalled_bytes; /* What has been read since then. */
    bool is_polling, is_stopping;
    int epoll_fd, stop_fd, finished_fd;
    double working_s, working_since;
} Pump;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static bool unlink_job(Job **place, const Job *job) {
    while (*place && *place != job) place = &(*place)->next;
    if (!*place) return false;
    *place = job->next;
    return true;
}

static Job *first_readable(Job *job) {
    while (job && (job->is_busy || !job->is_readable)) job = job->next;
    return job;
}

static void publish(Job *job, size_t count) {
    job->progress_bytes += count;
    if (job->progress.buf) __atomic_store_n((int64_t *)job->progress.buf, job->progress_bytes, __ATOMIC_RELEASE);
}

typedef enum { READABLE, DRY, FINISHED } Outcome;

/* A job is finished once the body's tag has come, or the stream has ended. */
static Outcome take_turn(Job *job) {
    for (int stretches = 0; stretches < TURN_STRETCHES; stretches++) {
        size_t missing_bytes = job->body.len - job->filled_bytes;
        struct iovec parts[] = {{(char *)job->body.buf + job->filled_bytes, Py_MIN(missing_bytes, STRETCH_BYTES)},
                                {job->tail + job->tail_bytes, TAIL_BYTES - job->tail_bytes}};
        struct msghdr message = {.msg_iov = parts, .msg_iovlen = missing_bytes > STRETCH_BYTES ? 1 : 2};
        ssize_t count = recvmsg(job->fd, &message, MSG_DONTWAIT);
        if (count < 0 && errno == EAGAIN) return DRY;
        if (count <= 0) {
            job->error = count < 0 ? errno : 0;
            return FINISHED;
        }
        size_t body_bytes = Py_MIN((size_t)count, parts[0].iov_len);
        read_body(&job->stream->incoming, parts[0].iov_base, body_bytes);
        publish(job, body_bytes);
        job->filled_bytes += body_bytes;
        job->tail_bytes += count - body_bytes;
        if (job->tail_bytes >= TAG_BYTES) return FINISHED;
    }
    return READABLE;
}

/* Marks the jobs whose sockets have news. An event for a descriptor's earlier job costs only a dry read. */
static void poll_sockets(Pump *pump, bool may_wait) {
    struct epoll_event events[EVENTS];
    pump->is_polling = true;
    pthread_mutex_unlock(&pump->mutex);
    int count = epoll_wait(pump->epoll_fd, events, EVENTS, may_wait ? -1 : 0);
    pthread_mutex_lock(&pump->mutex);
    pump->is_polling = false;
    for (Job *job = pump->jobs; job; job = job->next)
        for (int i = 0; i < count; i++) job->is_readable |= events[i].data.fd == job->fd;
}

static void signal_finished(Pump *pump) {
    pump->owes_signal = false;
    pthread_mutex_unlock(&pump->mutex);
    eventfd_write(pump->finished_fd, 1);
    pthread_mutex_lock(&pump->mutex);
}

static void serve(Pump *pump, Job *job) {
    size_t before_bytes = job->filled_bytes;
    job->is_busy = true;
    job->is_readable = false;
    if (!pump->busy_count++) pump->working_since = now_s();
    Job *next = first_readable(job->next);
    if (next && next->body.len - next->filled_bytes >= SHARED_BYTES) pthread_cond_signal(&pump->has_work);
    pthread_mutex_unlock(&pump->mutex);
    Outcome outcome = take_turn(job);
    pthread_mutex_lock(&pump->mutex);
    if (!--pump->busy_count) pump->working_s += now_s() - pump->working_since;
    job->is_busy = false;
    job->is_readable |= outcome == READABLE;
    pthread_cond_signal(&pump->turn_ended);
    if (!pump->owes_signal) pump->unsignalled_bytes = 0;
    pump->unsignalled_bytes += job->filled_bytes - before_bytes;
    if (outcome == FINISHED) {
        unlink_job(&pump->jobs, job);
        job->next = pump->finished;
        pump->finished = job;
        pump->owes_signal = true;
    }
    if (pump->owes_signal && pump->unsignalled_bytes >= BATCH_BYTES) signal_finished(pump);
}

/* One thread at a time polls the sockets. Another that finds nothing to read meanwhile waits to be woken. */
static void *run(void *argument) {
    Pump *pump = argument;
    pthread_setname_np(pthread_self(), "tailrace-pump");
    pthread_mutex_lock(&pump->mutex);
    while (!pump->is_stopping) {
        if (!pump->is_polling) poll_sockets(pump, !first_readable(pump->jobs) && !pump->owes_signal);
        Job *job = first_readable(pump->jobs);
        if (job) serve(pump, job);
        else if (pump->owes_signal) signal_finished(pump);
        else if ((pump->is_polling || pump->busy_count) && !pump->is_stopping)
            pthread_cond_wait(&pump->has_work, &pump->mutex);
    }
    pthread_mutex_unlock(&pump->mutex);
    return NULL;
}

/* The functions below are called with the GIL. */

static int as_stream(PyObject *capsule, Stream **stream) {
    return (*stream = PyCapsule_GetPointer(capsule, STREAM_NAME)) != NULL;
}

static int as_idle_stream(PyObject *capsule, Stream **stream) {
    if (!as_stream(capsule, stream)) return false;
    if ((*stream)->job) PyErr_SetString(PyExc_ValueError, "the pump is reading this stream");
    return !(*stream)->job;
}

static int as_pump(PyObject *capsule, Pump **pump) {
    return (*pump = PyCapsule_GetPointer(capsule, PUMP_NAME)) != NULL;
}

static void free_stream(PyObject *capsule) {
    Stream *stream = PyCapsule_GetPointer(capsule, STREAM_NAME);
    close_tagger(&stream->incoming.tagger);
    free(stream);
}

static PyObject *open_stream(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *key, *mark;
    if (!PyArg_ParseTuple(arguments, "SS", &key, &mark)) return NULL;
    if (!openssl.finish || PyBytes_Size(key) != KEY_BYTES || PyBytes_Size(mark) != MARK_BYTES)
        return PyErr_Format(PyExc_ValueError, "a stream needs a key, a mark, and `use_openssl` first");
    Stream *stream = calloc(1, sizeof *stream);
    if (!stream) return PyErr_NoMemory();
    PyObject *capsule = PyCapsule_New(stream, STREAM_NAME, free_stream);
    if (!capsule) free(stream);
    else if (!open_incoming(&stream->incoming, PyBytes_AsString(key), PyBytes_AsString(mark))) {
        Py_DECREF(capsule);
        return PyErr_NoMemory();
    }
    return capsule;
}

static void free_tagger(PyObject *capsule) {
    Tagger *tagger = PyCapsule_GetPointer(capsule, TAGGER_NAME);
    close_tagger(tagger);
    free(tagger);
}

static PyObject *new_tagger(PyObject *Py_UNUSED(module), PyObject *key) {
    if (!openssl.finish || PyBytes_Size(key) != KEY_BYTES)
        return PyErr_Format(PyExc_ValueError, "a tagger needs a key, and `use_openssl` first");
    Tagger *tagger = calloc(1, sizeof *tagger);
    PyObject *capsule = tagger ? PyCapsule_New(tagger, TAGGER_NAME, free_tagger) : NULL;
    if (capsule && open_tagger(tagger, PyBytes_AsString(key))) return capsule;
    if (capsule) Py_DECREF(capsule);
    else free(tagger);
    return PyErr_NoMemory();
}

static PyObject *tag(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *capsule, *nonce;
    Py_buffer contents;
    uint64_t serial;
    unsigned char made[TAG_BYTES];
    if (!PyArg_ParseTuple(arguments, "OSy*", &capsule, &nonce, &contents)) return NULL;
    Tagger *tagger = PyCapsule_GetPointer(capsule, TAGGER_NAME);
    bool is_valid = tagger && PyBytes_Size(nonce) == NONCE_BYTES;
    if (is_valid) {
        memcpy(&serial, PyBytes_AsString(nonce), sizeof serial);
        begin_tag(tagger, serial, PyBytes_AsString(nonce) + sizeof serial);
        add_to_tag(tagger, contents.buf, contents.len);
        finish_tag(tagger, made);
    }
    PyBuffer_Release(&contents);
    if (!is_valid) return PyErr_Format(PyExc_ValueError, "a tag needs a tagger and a nonce");
    return PyBytes_FromStringAndSize((char *)made, TAG_BYTES);
}

static PyObject *segment(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *capsule, *fields, *body;
    Header header;
    if (!PyArg_ParseTuple(arguments, "OSS", &capsule, &fields, &body)) return NULL;
    Tagger *tagger = PyCapsule_GetPointer(capsule, TAGGER_NAME);
    if (!tagger || PyBytes_Size(fields) != sizeof header - TAG_BYTES)
        return PyErr_Format(PyExc_ValueError, "a segment needs a tagger and a header");
    size_t body_bytes = PyBytes_Size(body);
    PyObject *made = PyBytes_FromStringAndSize(NULL, sizeof header + body_bytes + TAG_BYTES);
    if (!made) return NULL;
    memcpy(&header, PyBytes_AsString(fields), sizeof header - TAG_BYTES);
    sign_header(tagger, &header);
    unsigned char *copy = mempcpy(PyBytes_AsString(made), &header, sizeof header);
    memcpy(copy, PyBytes_AsString(body), body_bytes);
    begin_tag(tagger, header.serial, "body");
    add_to_tag(tagger, copy, body_bytes);
    finish_tag(tagger, copy + body_bytes);
    return made;
}

/* Checks the bodies that have come whole, and moves the intact ones to the front. Returns how many bytes it has
 * used. It stops at any other body's beginning, and after the tag of one that was read by stretches. */
static size_t check_segments(Incoming *incoming, unsigned char *bytes, size_t count, size_t *checked_bytes) {
    for (size_t used_bytes = 0, step_bytes;; used_bytes += step_bytes) {
        const unsigned char *ready = bytes + used_bytes;
        if (!incoming->is_in_body) {
            if (!(step_bytes = read_header(incoming, ready, count - used_bytes))) return used_bytes;
            continue;
        }
        size_t body_bytes = bytes_to_come(incoming);
        bool lies_elsewhere = incoming->landed_bytes;
        if ((step_bytes = body_bytes + TAG_BYTES) > count - used_bytes || (lies_elsewhere && body_bytes))
            return used_bytes;
        read_body(incoming, ready, body_bytes);
        if (read_tag(incoming, ready + body_bytes)) {
            memmove(bytes + *checked_bytes, ready, body_bytes);
            *checked_bytes += body_bytes;
        }
        if (lies_elsewhere) return used_bytes + step_bytes;
    }
}

static PyObject *parse(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Stream *stream;
    Py_buffer ready;
    if (!PyArg_ParseTuple(arguments, "O&w*", as_idle_stream, &stream, &ready)) return NULL;
    Incoming *incoming = &stream->incoming;
    size_t checked_bytes = 0, used_bytes = check_segments(incoming, ready.buf, ready.len, &checked_bytes);
    PyBuffer_Release(&ready);
    Header *latest = &incoming->latest;
    unsigned int coming_bytes = incoming->is_in_body || incoming->is_oversized ? latest->size_bytes : 0;
    return Py_BuildValue("nnIKKIIKI", used_bytes, checked_bytes, coming_bytes, incoming->received,
                         incoming->received_bytes, incoming->damaged, incoming->failed_tries, latest->received,
                         latest->damaged);
}

static PyObject *add(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Stream *stream;
    Py_buffer stretch;
    if (!PyArg_ParseTuple(arguments, "O&y*", as_idle_stream, &stream, &stretch)) return NULL;
    bool fits = (size_t)stretch.len <= bytes_to_come(&stream->incoming);
    if (fits) read_body(&stream->incoming, stretch.buf, stretch.len);
    PyBuffer_Release(&stretch);
    if (!fits) return PyErr_Format(PyExc_ValueError, "the stretch is longer than the rest of the body");
    Py_RETURN_NONE;
}

static PyObject *landed(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Stream *stream;
    if (!as_stream(capsule, &stream)) return NULL;
    return PyLong_FromUnsignedLong(__atomic_load_n(&stream->incoming.landed_bytes, __ATOMIC_RELAXED));
}

static PyObject *granted(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Stream *stream;
    if (!as_stream(capsule, &stream)) return NULL;
    return PyLong_FromUnsignedLongLong(stream->incoming.latest.serial ? stream->incoming.latest.granted : 0);
}

/* No thread may know of the job any more. */
static void free_job(Pump *pump, Job *job) {
    if (job->fd >= 0) {
        epoll_ctl(pump->epoll_fd, EPOLL_CTL_DEL, job->fd, NULL); /* A close would leave the socket in the set. */
        close(job->fd);
    }
    job->stream->job = NULL;
    PyBuffer_Release(&job->body);
    PyBuffer_Release(&job->progress);
    Py_DECREF(job->owner);
    free(job);
}

static void free_pump(PyObject *capsule) {
    Pump *pump = PyCapsule_GetPointer(capsule, PUMP_NAME);
    pthread_mutex_lock(&pump->mutex);
    pump->is_stopping = true;
    pthread_cond_broadcast(&pump->has_work);
    pthread_mutex_unlock(&pump->mutex);
    eventfd_write(pump->stop_fd, 1);
    while (pump->thread_count) pthread_join(pump->threads[--pump->thread_count], NULL);
    for (Job *job; (job = pump->jobs);) pump->jobs = job->next, free_job(pump, job);
    for (Job *job; (job = pump->finished);) pump->finished = job->next, free_job(pump, job);
    close(pump->epoll_fd);
    close(pump->stop_fd);
    close(pump->finished_fd);
    free(pump);
}

/* Returns 0 or an errno. The threads start with all signals blocked, which are for the event loop. */
static int start_threads(Pump *pump) {
    if ((pump->epoll_fd = epoll_create1(EPOLL_CLOEXEC)) < 0 || (pump->stop_fd = eventfd(0, EFD_CLOEXEC)) < 0 ||
        (pump->finished_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0 ||
        epoll_ctl(pump->epoll_fd, EPOLL_CTL_ADD, pump->stop_fd, &(struct epoll_event){EPOLLIN, {.fd = -1}}) < 0)
        return errno;
    sigset_t all, before;
    int error = 0;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    while (pump->thread_count < THREADS && !(error = pthread_create(&pump->threads[pump->thread_count], NULL, run, pump)))
        pump->thread_count++;
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return pump->thread_count ? 0 : error;
}

static PyObject *start(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    Pump *pump = malloc(sizeof *pump);
    if (!pump) return PyErr_NoMemory();
    *pump = (Pump){PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, PTHREAD_COND_INITIALIZER, .epoll_fd = -1,
                   .stop_fd = -1, .finished_fd = -1};
    PyObject *capsule = PyCapsule_New(pump, PUMP_NAME, free_pump);
    if (!capsule) {
        free(pump);
        return NULL;
    }
    int error = start_threads(pump);
    if (!error) return Py_BuildValue("Ni", capsule, pump->finished_fd);
    Py_DECREF(capsule);
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static bool goes_before(const Job *job, const Job *other) {
    return job->priority != other->priority ? job->priority > other->priority : job->step < other->step;
}

/* Returns whether the job's buffers are as its thread will assume. Otherwise it sets a Python error. */
static bool take_buffers(Job *job, PyObject *body, PyObject *progress) {
    if (PyObject_GetBuffer(body, &job->body, PyBUF_WRITABLE) < 0) return false;
    if (progress != Py_None && PyObject_GetBuffer(progress, &job->progress, PyBUF_WRITABLE) < 0) return false;
    bool is_word = job->progress.len == sizeof(int64_t) && (uintptr_t)job->progress.buf % sizeof(int64_t) == 0;
    if (job->body.len && (size_t)job->body.len == bytes_to_come(&job->stream->incoming) && (is_word || progress == Py_None))
        return true;
    PyErr_SetString(PyExc_ValueError, "a job needs a buffer for the rest of the body, and an aligned word or None");
    return false;
}

static void confine(Pump *pump, const cpu_set_t *cores) {
    for (int i = 0; i < pump->thread_count; i++) pthread_setaffinity_np(pump->threads[i], sizeof *cores, cores);
}

static PyObject *fill(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Pump *pump;
    Stream *stream;
    PyObject *owner, *body, *progress;
    long long priority, step, progress_bytes;
    int fd;
    if (!PyArg_ParseTuple(arguments, "O&OiOLLOL", as_pump, &pump, &owner, &fd, &body, &priority, &step, &progress,
                          &progress_bytes) || !as_idle_stream(owner, &stream))
        return NULL;
    Job *job = stream->job = malloc(sizeof *job);
    if (!job) return PyErr_NoMemory();
    *job = (Job){.stream = stream, .owner = Py_NewRef(owner), .priority = priority, .step = step, .fd = -1};
    if (!take_buffers(job, body, progress)) {
        free_job(pump, job);
        return NULL;
    }
    publish(job, progress_bytes);
    job->fd = fcntl(fd, F_DUPFD_CLOEXEC, 0);
    Cores cores; /* The event loop has further links to hand over, so a resting pump should wake beside it. */
    bool moves = !__atomic_load_n(&pump->busy_count, __ATOMIC_RELAXED) && find_cores(getpid(), &cores);
    if (moves) confine(pump, &cores.others);
    pthread_mutex_lock(&pump->mutex); /* The thread that gets the first event must find the job in the list. */
    struct epoll_event event = {EPOLLIN | EPOLLET, {.fd = job->fd}};
    int error = job->fd < 0 || epoll_ctl(pump->epoll_fd, EPOLL_CTL_ADD, job->fd, &event) < 0 ? errno : 0;
    Job **place = &pump->jobs;
    while (*place && !goes_before(job, *place)) place = &(*place)->next;
    if (!error) job->next = *place, *place = job;
    pthread_mutex_unlock(&pump->mutex);
    if (moves) confine(pump, &cores.all);
    if (!error) Py_RETURN_NONE;
    free_job(pump, job);
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *finished(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Pump *pump;
    PyObject *streams = as_pump(capsule, &pump) ? PyList_New(0) : NULL;
    if (!streams) return NULL;
    eventfd_read(pump->finished_fd, &(eventfd_t){0});
    pthread_mutex_lock(&pump->mutex);
    Job *job = pump->finished; /* The threads only add to the front of this list. */
    pump->owes_signal = false;
    pthread_mutex_unlock(&pump->mutex);
    for (; job && streams; job = job->next)
        if (PyList_Insert(streams, 0, job->owner) < 0) Py_CLEAR(streams);
    return streams;
}

static PyObject *end(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Pump *pump;
    Stream *stream;
    if (!PyArg_ParseTuple(arguments, "O&O&", as_pump, &pump, as_stream, &stream)) return NULL;
    Job *job = stream->job;
    pthread_mutex_lock(&pump->mutex);
    bool is_own = unlink_job(&pump->finished, job) || unlink_job(&pump->jobs, job);
    while (is_own && job->is_busy) {
        pthread_cond_wait(&pump->turn_ended, &pump->mutex);
        unlink_job(&pump->finished, job); /* That turn may have been its last. */
    }
    pthread_mutex_unlock(&pump->mutex);
    if (!is_own) return PyErr_Format(PyExc_ValueError, "this pump is not reading the stream");
    PyObject *tail = PyByteArray_FromStringAndSize((char *)job->tail, job->tail_bytes);
    PyObject *outcome = Py_BuildValue("nNi", job->filled_bytes, tail, job->error);
    free_job(pump, job);
    return outcome;
}

static PyObject *is_backed_up(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Pump *pump;
    Stream *stream;
    if (!PyArg_ParseTuple(arguments, "O&O&", as_pump, &pump, as_stream, &stream)) return NULL;
    pthread_mutex_lock(&pump->mutex);
    bool has_bytes = stream->job && (stream->job->is_readable || stream->job->is_busy);
    pthread_mutex_unlock(&pump->mutex);
    return PyBool_FromLong(has_bytes);
}

static PyObject *working_s(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Pump *pump;
    if (!as_pump(capsule, &pump)) return NULL;
    pthread_mutex_lock(&pump->mutex);
    double total_s = pump->working_s + (pump->busy_count ? now_s() - pump->working_since : 0);
    pthread_mutex_unlock(&pump->mutex);
    return PyFloat_FromDouble(total_s);
}

static PyMethodDef methods[] = {
    {"use_openssl", use_openssl, METH_O, "use_openssl(table): takes the functions that compute tags."},
    {"open_stream", open_stream, METH_VARARGS, "open_stream(key, mark): the incoming direction of a new link."},
    {"new_tagger", new_tagger, METH_O, "new_tagger(key): what makes the tags of a link's outgoing direction."},
    {"tag", tag, METH_VARARGS, "tag(tagger, nonce, contents): their tag."},
    {"segment", segment, METH_VARARGS, "segment(tagger, header, body): the two in one string, each with its tag."},
    {"parse", parse, METH_VARARGS,
     "parse(stream, ready): checks segments. Returns the bytes used, those of the intact bodies that it has moved to "
     "the front, the size of the body that is coming, "
     "the counts of received segments, of their bytes, of damaged segments and of failed tries, and "
     "the peer's counts of received and damaged segments."},
    {"add", add, METH_VARARGS, "add(stream, stretch): tags the next stretch of a large body."},
    {"landed", landed, METH_O, "landed(stream): how many bytes of the large body have come."},
    {"granted", granted, METH_O, "granted(stream): the grant in the peer's latest header, or 0 before the first."},
    {"start", start, METH_NOARGS,
     "Returns a new pump, and a descriptor that is readable when a job is finished. Both end with the last reference."},
    {"fill", fill, METH_VARARGS,
     "fill(pump, stream, fd, buffer, priority, step, progress, progress_bytes): has the pump receive the rest of the "
     "large body. If there is a word for the progress, it counts on from `progress_bytes`."},
    {"finished", finished, METH_O, "finished(pump): the streams whose jobs are finished, and have yet to be ended."},
    {"end", end, METH_VARARGS,
     "end(pump, stream): ends its job, finished or not. Returns the bytes filled, those behind them, and an errno or 0."},
    {"is_backed_up", is_backed_up, METH_VARARGS, "is_backed_up(pump, stream): whether its bytes wait for the pump."},
    {"working_s", working_s, METH_O, "working_s(pump): for how long some thread has been reading, in all."},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_receiver", .m_methods = methods};

PyMODINIT_FUNC PyInit__receiver(void) {
    return PyModuleDef_Init(&module);
}
