/* A thread that writes queued buffers to sockets, and never takes the GIL.
 *
 * A solver may hold the GIL for a whole step, and a rank's pieces must go out meanwhile. One thread serves
 * all the queues of a process. It puts each buffer that it has written on a list, because giving a buffer back
 * needs the GIL. Python calls `release` when the peer confirms a piece, or when the thread signals an eventfd.
 *
 * The thread also computes the tag of each segment's body (segments.h), a stretch at a time as the body leaves.
 * It tags one body after another, so the link's tagger is never begun again in the middle of one.
 *
 * A borrowed buffer's pages go to the socket by way of a pipe, uncopied. pages.py has the rule for those.
 *
 * It also keeps the process's sockets out of forked children, which would otherwise hide its death from the
 * peers. That is done here because a C or Fortran host's `fork` runs none of Python's handlers.
 *
 * One mutex guards everything. It is never held during a write or a wait, so no caller waits for a socket.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include "segments.h"

#define NEVER INT64_MAX
#define NS_PER_S 1000000000
#define PARTS_PER_WRITE 96
#define STRETCH_BYTES (256 << 10) /* It stays in the core's cache. All of a user's pipes share 64 MiB by default. */
#define FIRST_SOCKET 2
#define CAPSULE_NAME "tailrace.net._sender.Queue"

/* One segment. */
typedef struct Item {
    struct Item *next;
    Header header;
    Py_buffer body;
    unsigned char tag[TAG_BYTES];
    Py_ssize_t tagged_bytes;  /* Of the body. */
    Py_ssize_t written_bytes; /* Of the whole segment. */
    int64_t due_ns;           /* The earliest time at which it may be written. */
    bool borrowed, has_tag;
} Item;

typedef struct Queue {
    struct Queue *next_active;
    Item *first, *last;
    Tagger bodies;
    int fd;         /* The queue's own duplicate of the socket, or -1 before `attach` and after `close`. */
    int error;      /* The errno of the write that failed, or 0. */
    int pipe[2];    /* For borrowed buffers, or -1 until the first of them. */
    Py_ssize_t piped_bytes; /* Of the first item: those that lie in the pipe. */
    bool active;    /* The queue is on the thread's list, and so only the thread may close or free it. */
    bool writing;   /* The thread is reading the first items without the mutex. */
    bool closed;
    bool abandoned; /* Python no longer refers to the queue. */
} Queue;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static Queue *active;
static Item *finished;
static bool release_due; /* Python has asked for the buffers that the thread was writing at the time. */
static int alarm_fd = -1, nudge_fd = -1, finished_fd = -1;
static int64_t alarm_ns = NEVER;
static ino_t *owned; /* By descriptor: the inode of the socket that it was when it was last marked as ours. */
static int owned_count;
static unsigned long fork_count;

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * NS_PER_S + now.tv_nsec;
}

/* The timer ends a delay, so that a send with one wakes nobody while `put` is running. */
static void set_alarm(int64_t at_ns) {
    struct itimerspec when = {0};
    if (at_ns != NEVER) when.it_value = (struct timespec){at_ns / NS_PER_S, at_ns % NS_PER_S};
    if (at_ns != alarm_ns) timerfd_settime(alarm_fd, TFD_TIMER_ABSTIME, &when, NULL);
    alarm_ns = at_ns;
}

static void finish_first(Queue *queue) {
    Item *item = queue->first;
    queue->first = item->next;
    item->next = finished;
    finished = item;
}

static bool is_over(const Queue *queue) {
    return queue->closed || queue->error;
}

/* Gives up whatever the queue no longer needs. It may free the queue. */
static void tidy(Queue *queue) {
    while (is_over(queue) && !queue->writing && queue->first) finish_first(queue);
    if (queue->active) return;
    if (queue->closed && queue->fd >= 0) {
        close(queue->fd);
        if (queue->pipe[0] >= 0) close(queue->pipe[0]), close(queue->pipe[1]);
        queue->fd = -1;
    }
    if (queue->abandoned) close_tagger(&queue->bodies);
    if (queue->abandoned) free(queue);
}

/* Has the thread look at the queue when its first item is due. Returns whether that takes a `nudge`. */
static bool activate(Queue *queue) {
    if (queue->active || queue->fd < 0 || !queue->first) return false;
    queue->active = true;
    queue->next_active = active;
    active = queue;
    if (queue->first->due_ns <= now_ns()) return true;
    set_alarm(Py_MIN(alarm_ns, queue->first->due_ns));
    return false;
}

/* Wakes the thread now, which costs less than a timer. It is called without the mutex. */
static void nudge(void) {
    eventfd_write(nudge_fd, 1);
}

static Py_ssize_t size_of(const Item *item) {
    return sizeof item->header + item->body.len + TAG_BYTES;
}

/* Tags the next stretch of the body, unless an earlier one is still unwritten. */
static void tag_ahead(Tagger *tagger, Item *item) {
    Py_ssize_t written_bytes = Py_MAX(0, item->written_bytes - (Py_ssize_t)sizeof item->header);
    if (item->has_tag || item->tagged_bytes > written_bytes) return;
    if (!item->tagged_bytes) begin_tag(tagger, item->header.serial, "body");
    Py_ssize_t size_bytes = Py_MIN(STRETCH_BYTES, item->body.len - item->tagged_bytes);
    add_to_tag(tagger, (char *)item->body.buf + item->tagged_bytes, size_bytes);
    item->tagged_bytes += size_bytes;
    if ((item->has_tag = item->tagged_bytes == item->body.len)) finish_tag(tagger, item->tag);
}

enum { HEADER, BODY, TAG, PARTS };

/* Sets what may be written now of each of the item's parts. */
static void find_parts(Item *item, struct iovec *parts) {
    parts[HEADER] = (struct iovec){&item->header, sizeof item->header};
    parts[BODY] = (struct iovec){item->body.buf, item->tagged_bytes};
    parts[TAG] = (struct iovec){item->tag, item->has_tag ? TAG_BYTES : 0};
    for (size_t part = 0, left = item->written_bytes, passed; left; part++, left -= passed) {
        passed = Py_MIN(left, parts[part].iov_len);
        parts[part] = (struct iovec){(char *)parts[part].iov_base + passed, parts[part].iov_len - passed};
    }
}

/* Puts the pages into the pipe, unless it still has some. Returns whether that worked. */
static bool fill_pipe(Queue *queue, const struct iovec *pages) {
    if (queue->piped_bytes) return true;
    if (queue->pipe[0] < 0) {
        if (pipe2(queue->pipe, O_CLOEXEC | O_NONBLOCK) < 0) return false;
        fcntl(queue->pipe[0], F_SETPIPE_SZ, STRETCH_BYTES);
    }
    ssize_t count = vmsplice(queue->pipe[1], pages, 1, SPLICE_F_NONBLOCK);
    queue->piped_bytes = Py_MAX(0, count);
    return count > 0;
}

static ssize_t drain_pipe(Queue *queue) {
    ssize_t count = splice(queue->pipe[0], NULL, queue->fd, NULL, queue->piped_bytes, SPLICE_F_NONBLOCK | SPLICE_F_MORE);
    if (count > 0) queue->piped_bytes -= count;
    return count;
}

/* Writes about a stretch of the items, or less if the socket is full. It needs no mutex. */
static ssize_t write_items(Queue *queue, Item **items, size_t count) {
    struct iovec parts[PARTS_PER_WRITE], *own = parts;
    int flags = MSG_DONTWAIT | MSG_NOSIGNAL;
    for (size_t i = 0, size_bytes = 0; i < count && size_bytes < STRETCH_BYTES; i++) {
        tag_ahead(&queue->bodies, items[i]);
        find_parts(items[i], own);
        if (items[i]->borrowed && own[HEADER].iov_len) {
            own++, flags |= MSG_MORE;
            break;
        }
        /* Some containers forbid vmsplice. The bytes are then copied like any others. */
        if (items[i]->borrowed && own[BODY].iov_len && fill_pipe(queue, &own[BODY])) return drain_pipe(queue);
        size_bytes += own[BODY].iov_len;
        own += PARTS;
        if (!items[i]->has_tag) {
            flags |= MSG_MORE;
            break;
        }
    }
    return sendmsg(queue->fd, &(struct msghdr){.msg_iov = parts, .msg_iovlen = own - parts}, flags);
}

/* Writes the next of what is due. The mutex is let go of during the write. */
static void write_some(Queue *queue) {
    Item *items[PARTS_PER_WRITE / PARTS], *item = queue->first;
    size_t item_count = 0;
    int64_t now = now_ns();
    do items[item_count++] = item;
    while ((item = item->next) && item->due_ns <= now && item_count < PARTS_PER_WRITE / PARTS);
    queue->writing = true;
    pthread_mutex_unlock(&mutex);
    ssize_t count = write_items(queue, items, item_count);
    int error = count < 0 ? errno : 0;
    pthread_mutex_lock(&mutex);
    queue->writing = false;
    if (error != EAGAIN && error != EINTR) queue->error = error;
    while (count > 0) {
        item = queue->first;
        Py_ssize_t part = Py_MIN(count, size_of(item) - item->written_bytes);
        count -= part;
        item->written_bytes += part;
        if (item->written_bytes == size_of(item)) finish_first(queue);
    }
}

/* What the thread waits for: the nudge, the alarm, and then the sockets that have something due. */
typedef struct {
    struct pollfd *fds;
    Queue **queues;
    size_t count, capacity;
} Waits;

static bool add_wait(Waits *waits, int fd, short events, Queue *queue) {
    if (waits->count == waits->capacity) {
        size_t capacity = 2 * waits->capacity + 8;
        struct pollfd *fds = realloc(waits->fds, capacity * sizeof *fds);
        if (fds) waits->fds = fds;
        Queue **queues = realloc(waits->queues, capacity * sizeof *queues);
        if (queues) waits->queues = queues;
        if (!fds || !queues) return false;
        waits->capacity = capacity;
    }
    waits->fds[waits->count] = (struct pollfd){.fd = fd, .events = events};
    waits->queues[waits->count++] = queue;
    return true;
}

/* Takes idle queues off the list, adds those that are due to `waits`, and sets the alarm for the others. */
static void plan(Waits *waits) {
    int64_t now = now_ns(), next_ns = NEVER;
    waits->count = FIRST_SOCKET;
    for (Queue **place = &active, *queue; (queue = *place);) {
        if (is_over(queue) || !queue->first) {
            *place = queue->next_active;
            queue->active = false;
            tidy(queue);
            continue;
        }
        if (queue->first->due_ns > now) next_ns = Py_MIN(next_ns, queue->first->due_ns);
        else if (!add_wait(waits, queue->fd, POLLOUT, queue)) next_ns = now; /* Out of memory: try again. */
        place = &queue->next_active;
    }
    set_alarm(next_ns);
}

static void *run(void *argument) {
    Waits *waits = argument;
    /* A batch thread does not preempt the rank that wakes it. Some sandboxes refuse this, which is harmless. */
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &(struct sched_param){0});
    pthread_setname_np(pthread_self(), "tailrace-send");
    pthread_mutex_lock(&mutex);
    for (;;) {
        plan(waits);
        bool wake_python = release_due;
        release_due = false;
        pthread_mutex_unlock(&mutex);
        if (wake_python) eventfd_write(finished_fd, 1);
        poll(waits->fds, waits->count, -1);
        if (waits->fds[0].revents) eventfd_read(nudge_fd, &(eventfd_t){0});
        pthread_mutex_lock(&mutex);
        for (size_t i = FIRST_SOCKET; i < waits->count; i++)
            if (waits->fds[i].revents && !is_over(waits->queues[i])) write_some(waits->queues[i]);
    }
    return NULL;
}

/* Returns 0 or an errno. The thread starts with all signals blocked, because they belong to the host program. */
static int start_thread(void) {
    static Waits waits;
    if (alarm_fd < 0 && (alarm_fd = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) < 0) return errno;
    if (nudge_fd < 0 && (nudge_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0) return errno;
    waits.count = 0;
    if (!add_wait(&waits, nudge_fd, POLLIN, NULL) || !add_wait(&waits, alarm_fd, POLLIN, NULL)) return ENOMEM;
    if ((finished_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0) return errno;
    sigset_t all, before;
    pthread_t thread;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, NULL, run, &waits);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (error) {
        close(finished_fd);
        finished_fd = -1;
    }
    return error;
}

/* Returns the inode of a socket, or 0 if the descriptor is anything else. */
static ino_t socket_inode(int fd) {
    struct stat status;
    return fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

/* Has forked children let go of the socket. It needs the mutex, and returns false if memory runs out. */
static bool mark_owned(int fd) {
    if (fd >= owned_count) {
        ino_t *grown = realloc(owned, 2 * (fd + 1) * sizeof *grown);
        if (!grown) return false;
        for (owned = grown; owned_count < 2 * (fd + 1); owned_count++) owned[owned_count] = 0;
    }
    owned[fd] = socket_inode(fd);
    return true;
}

/* Puts /dev/null in the place of each of our sockets, since Python's objects still hold their numbers.
 * A number that has been closed and used again has another inode, and is left alone. */
static void disown_sockets(void) {
    int nothing = open("/dev/null", O_RDONLY | O_CLOEXEC);
    for (int fd = 0; fd < owned_count; fd++)
        if (owned[fd] && owned[fd] == socket_inode(fd)) dup3(nothing, fd, O_CLOEXEC);
    close(nothing);
}

static void before_fork(void) {
    pthread_mutex_lock(&mutex);
    fork_count++;
}

static void after_fork_in_parent(void) {
    pthread_mutex_unlock(&mutex);
}

/* A child has no thread, and must not set its parent's alarm. It starts afresh if it ever sends. */
static void after_fork_in_child(void) {
    close(alarm_fd);
    close(nudge_fd);
    close(finished_fd);
    alarm_fd = nudge_fd = finished_fd = -1;
    alarm_ns = NEVER;
    active = NULL;
    disown_sockets();
    pthread_mutex_unlock(&mutex);
}

/* The functions below are called with the GIL. */

static void release_items(Item *item) {
    for (Item *next; item; item = next) {
        next = item->next;
        PyBuffer_Release(&item->body);
        free(item);
    }
}

static void release_finished(void) {
    pthread_mutex_lock(&mutex);
    Item *items = finished;
    finished = NULL;
    pthread_mutex_unlock(&mutex);
    release_items(items);
}

static void end(Queue *queue, bool abandoned) {
    pthread_mutex_lock(&mutex);
    queue->closed = true;
    queue->abandoned = abandoned;
    release_due |= queue->writing;
    bool was_active = queue->active;
    tidy(queue);
    pthread_mutex_unlock(&mutex);
    if (was_active) nudge();
    release_finished();
}

static int as_queue(PyObject *capsule, Queue **queue) {
    return (*queue = PyCapsule_GetPointer(capsule, CAPSULE_NAME)) != NULL;
}

static void abandon(PyObject *capsule) {
    end(PyCapsule_GetPointer(capsule, CAPSULE_NAME), true);
}

static PyObject *start(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if (finished_fd < 0 && (errno = start_thread())) return PyErr_SetFromErrno(PyExc_OSError);
    return PyLong_FromLong(finished_fd);
}

static PyObject *release(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Queue *queue = NULL;
    if (!PyArg_ParseTuple(arguments, "|O&", as_queue, &queue)) return NULL;
    if (queue) {
        pthread_mutex_lock(&mutex);
        release_due |= queue->writing; /* The peer may confirm a piece before the write has returned. */
        pthread_mutex_unlock(&mutex);
    } else {
        eventfd_read(finished_fd, &(eventfd_t){0});
    }
    release_finished();
    Py_RETURN_NONE;
}

static PyObject *create(PyObject *Py_UNUSED(module), PyObject *key) {
    if (!openssl.finish || PyBytes_Size(key) != KEY_BYTES)
        return PyErr_Format(PyExc_ValueError, "a key has %d bytes, and needs `use_openssl` first", KEY_BYTES);
    Queue *queue = calloc(1, sizeof *queue);
    if (!queue) return PyErr_NoMemory();
    queue->fd = queue->pipe[0] = -1;
    PyObject *capsule = PyCapsule_New(queue, CAPSULE_NAME, abandon);
    if (!capsule) free(queue);
    else if (!open_tagger(&queue->bodies, PyBytes_AsString(key))) {
        Py_DECREF(capsule);
        return PyErr_NoMemory();
    }
    return capsule;
}

static PyObject *attach(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Queue *queue;
    int socket_fd;
    if (!PyArg_ParseTuple(arguments, "O&i", as_queue, &queue, &socket_fd)) return NULL;
    pthread_mutex_lock(&mutex);
    /* With a duplicate, the thread never writes to a number that has been closed and used again. */
    queue->fd = fcntl(socket_fd, F_DUPFD_CLOEXEC, 0);
    int error = queue->fd >= 0 && mark_owned(queue->fd) ? 0 : errno;
    bool is_due = activate(queue);
    pthread_mutex_unlock(&mutex);
    if (is_due) nudge();
    if ((errno = error)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *own(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int fd;
    if (!PyArg_ParseTuple(arguments, "i", &fd)) return NULL;
    pthread_mutex_lock(&mutex);
    bool is_marked = fd < 0 || mark_owned(fd);
    pthread_mutex_unlock(&mutex);
    if (!is_marked) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *forks(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    pthread_mutex_lock(&mutex);
    unsigned long count = fork_count;
    pthread_mutex_unlock(&mutex);
    return PyLong_FromUnsignedLong(count);
}

/* Makes the item for a (header, body, is_borrowed). Returns NULL with a Python error set. */
static Item *make_item(PyObject *segment) {
    Item *item = calloc(1, sizeof *item);
    if (!item) return (Item *)PyErr_NoMemory();
    PyObject *header;
    int borrowed;
    if (PyArg_ParseTuple(segment, "Sy*p", &header, &item->body, &borrowed)) {
        item->borrowed = borrowed;
        if (PyBytes_Size(header) == sizeof item->header) {
            memcpy(&item->header, PyBytes_AsString(header), sizeof item->header);
            return item;
        }
        PyBuffer_Release(&item->body);
        PyErr_Format(PyExc_ValueError, "a header has %zu bytes", sizeof item->header);
    }
    free(item);
    return NULL;
}

static PyObject *push(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Queue *queue;
    PyObject *segments;
    double delay_s;
    if (!PyArg_ParseTuple(arguments, "O&O!d", as_queue, &queue, &PyList_Type, &segments, &delay_s)) return NULL;
    int64_t due_ns = now_ns() + (int64_t)(delay_s * NS_PER_S);
    Item *first = NULL, *last = NULL;
    Py_ssize_t size_bytes = 0;
    for (Py_ssize_t i = 0; i < PyList_Size(segments); i++) {
        Item *item = make_item(PyList_GetItem(segments, i));
        if (!item) {
            release_items(first);
            return NULL;
        }
        item->due_ns = due_ns;
        size_bytes += size_of(item);
        if (last) last = last->next = item;
        else first = last = item;
    }
    bool is_due = false;
    pthread_mutex_lock(&mutex);
    if (first && !is_over(queue)) {
        *(queue->first ? &queue->last->next : &queue->first) = first;
        queue->last = last;
        first = NULL;
        is_due = activate(queue);
    }
    pthread_mutex_unlock(&mutex);
    if (is_due) nudge();
    release_items(first);
    return PyLong_FromSsize_t(size_bytes);
}

static PyObject *error(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_queue(capsule, &queue)) return NULL;
    pthread_mutex_lock(&mutex);
    int number = queue->error;
    pthread_mutex_unlock(&mutex);
    return PyLong_FromLong(number);
}

static PyObject *close_queue(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_queue(capsule, &queue)) return NULL;
    end(queue, false);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"use_openssl", use_openssl, METH_O, "use_openssl(table): takes the functions that compute tags. Returns whether they work."},
    {"start", start, METH_NOARGS,
     "Starts the thread if need be. Returns a descriptor that is readable when `release` has work."},
    {"release", release, METH_VARARGS,
     "release([queue]): lets go of the buffers that have been written or dropped. If the queue is being written, "
     "the descriptor becomes readable afterwards."},
    {"create", create, METH_O, "create(key): a new queue, which has no socket yet."},
    {"attach", attach, METH_VARARGS, "attach(queue, fd): gives an open queue its socket, once."},
    {"own", own, METH_VARARGS, "own(fd): keeps a socket out of the children that are forked from now on."},
    {"forks", forks, METH_NOARGS, "How many times this process has forked."},
    {"push", push, METH_VARARGS,
     "push(queue, segments, delay_s): adds a list of (header, body, is_borrowed) to the queue, to be written no "
     "sooner than the delay. Each body is followed by its tag. Returns the number of bytes."},
    {"error", error, METH_O, "error(queue): the errno of the write that failed, or 0."},
    {"close", close_queue, METH_O, "close(queue): drops whatever is unwritten, without waiting."},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_sender", .m_methods = methods};

PyMODINIT_FUNC PyInit__sender(void) {
    static bool registered;
    if (!registered) pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
    registered = true;
    return PyModuleDef_Init(&module);
}
