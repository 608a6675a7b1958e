/* A thread that writes queued segments to sockets (queue.h), runs a rank's links (channel.h), and never takes the GIL.
 *
 * A solver may hold the GIL for a whole step, and a rank's pieces must go out meanwhile. Waking Python also takes
 * far more of the solver's core than waking this thread does. One thread serves all the queues of a process.
 * It signals an eventfd when Python should call `news`.
 *
 * It also keeps the process's sockets out of forked children, which would otherwise hide its death from the
 * peers. That is done here because a C or Fortran host's `fork` runs none of Python's handlers.
 *
 * One mutex guards everything. It is never held during a wait or a large write, and `put` never takes it.
 */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include "channel.h"

#define READS_PER_TURN 16
#define QUEUE_NAME "tailrace.net._sender.Queue"
#define STEP_NAME "tailrace.net._sender.Step"

enum { NUDGE, ALARM, LAUNCH_ALARM, READABLE, WAKERS };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static Queue *active;
static Item *launched; /* The items that `launch` has left, the last first. Only atomic operations touch it. */
static bool nudge_due; /* A queue is due that the thread has yet to look at. */
static int wakers[WAKERS] = {-1, -1, -1, -1}, news_fd = -1;
static int64_t alarm_ns = NEVER;
static ino_t *owned; /* By descriptor: the inode of the socket that it was when it was last marked as ours. */
static int owned_count;
static unsigned long fork_count;

/* The timer ends a delay, so that a send with one wakes nobody while `put` is running. */
static void set_alarm(int64_t at_ns) {
    if (at_ns != alarm_ns) set_timer(wakers[ALARM], at_ns);
    alarm_ns = at_ns;
}

static bool has_work(const Queue *queue) {
    return !(queue->closed || queue->error || queue->writing) && queue->unwritten && !awaits_grant(queue);
}

/* Whether only confirmations are likely to come. Those are not worth a waking, and are read with the next heartbeat. */
static bool expects_nothing(const Channel *channel) {
    const Incoming *incoming = &channel->incoming;
    return channel->is_quiet && incoming->latest.granted == UINT64_MAX && !incoming->damaged && !incoming->latest.damaged;
}

/* Has the thread read a channel's socket, or leave it alone, as the channel now needs. */
static void choose_reading(Queue *queue) {
    Channel *channel = queue->channel;
    bool is_read = !queue->closed && channel->ending < 0 && channel->mail_bytes < MAIL_BYTES;
    struct epoll_event event = {.events = !is_read ? 0 : expects_nothing(channel) ? EPOLLRDHUP : EPOLLIN, .data.ptr = queue};
    if (queue->fd < 0 || event.events == channel->events) return;
    int change = !is_read ? EPOLL_CTL_DEL : channel->events ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
    if (epoll_ctl(wakers[READABLE], change, queue->fd, &event) < 0 && is_read) return end_channel(queue, errno);
    channel->events = event.events;
}

/* Reads what has come on the other channels of a rest, if the thread has not been waiting for that. */
static void read_others(const Rest *rest) {
    for (int i = 0; rest->terms && i < MOST_OTHERS && rest->others[i]; i++)
        if (rest->others[i]->channel->events == EPOLLRDHUP) read_some(rest->others[i]), choose_reading(rest->others[i]);
}

/* Gives up whatever the queue no longer needs. It may free the queue. */
static void tidy(Queue *queue) {
    Channel *channel = queue->channel;
    /* After an error, the socket may still hold the pages that a channel has lent it. */
    while ((queue->closed || (queue->error && !channel)) && !queue->writing && queue->first) finish_first(queue);
    if (channel && queue->closed) choose_reading(queue), forget_news(queue);
    if (queue->active || queue->writing) return;
    if (queue->closed && queue->fd >= 0) {
        close(queue->fd);
        if (queue->pipe[0] >= 0) close(queue->pipe[0]), close(queue->pipe[1]);
        queue->fd = -1;
    }
    if (!queue->abandoned) return;
    if (channel) close_tagger(&channel->headers), close_tagger(&channel->incoming.tagger), free(channel->mail);
    close_tagger(&queue->bodies);
    free(channel);
    free(queue);
}

/* Has the thread look at the queue when its next item is due. */
static void activate(Queue *queue) {
    if (queue->active || queue->fd < 0 || !has_work(queue)) return;
    queue->active = true;
    queue->next_active = active;
    active = queue;
    if (queue->unwritten->due_ns <= now_ns()) nudge_due = true;
    else set_alarm(Py_MIN(alarm_ns, queue->unwritten->due_ns));
}

/* Whoever takes the mutex calls it, so that what has been launched goes ahead of whatever is added. */
static void take_launched(void) {
    Item *in_order = NULL;
    for (Item *item = __atomic_exchange_n(&launched, NULL, __ATOMIC_ACQUIRE), *next; item; item = next) {
        next = item->next;
        item->next = in_order;
        in_order = item;
    }
    pass_gates(in_order);
}

/* Lets go of the mutex, and only then wakes those who have work. */
static void unlock(void) {
    bool nudges = nudge_due, has_news = news_due;
    nudge_due = news_due = false;
    pthread_mutex_unlock(&mutex);
    if (nudges) eventfd_write(wakers[NUDGE], 1);
    if (has_news) eventfd_write(news_fd, 1);
}

/* Writes the next of what is due. The thread lets go of the mutex meanwhile. Returns whether any of it went. */
static bool write_some(Queue *queue, bool has_gil) {
    Item *items[ITEMS_PER_WRITE], *item = queue->unwritten;
    size_t item_count = 0, most = has_gil || is_outdated(queue->channel) ? 1 : ITEMS_PER_WRITE;
    for (int64_t now = now_ns(); item && item->due_ns <= now && item_count < most; item = item->next) {
        if (queue->channel && !item->try.header.serial) make_header(queue->channel, item);
        item->try.allowed_bytes = allowed_of_body(queue->channel, item);
        items[item_count++] = item;
    }
    if (!item_count) return false;
    queue->writing = true;
    if (!has_gil) nudge_due = false, unlock();
    ssize_t count = write_items(queue, items, item_count);
    int error = count < 0 ? errno : 0;
    if (!has_gil) pthread_mutex_lock(&mutex);
    queue->writing = false;
    if (error != EAGAIN && error != EINTR) queue->error = error;
    for (ssize_t left = count, part; left > 0; left -= part) {
        item = queue->unwritten;
        item->try.written_bytes += part = Py_MIN(left, size_of(item) - item->try.written_bytes);
        if (item->try.written_bytes < size_of(item)) continue;
        if (queue->channel) queue->unwritten = item->next;
        else finish_first(queue);
    }
    if (queue->channel) settle(queue);
    news_due |= queue->is_awaited;
    queue->is_awaited = false;
    return count > 0;
}

static void read_channels(void) {
    struct epoll_event events[READS_PER_TURN];
    for (int i = 0, count = epoll_wait(wakers[READABLE], events, READS_PER_TURN, 0); i < count; i++) {
        Queue *queue = events[i].data.ptr;
        read_some(queue);
        choose_reading(queue);
        read_others(&queue->channel->rest);
    }
}

/* What the thread waits for: the descriptors of `WAKERS`, and then the sockets that have something due. */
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
    waits->count = WAKERS;
    for (Queue **place = &active, *queue; (queue = *place);) {
        if (!has_work(queue)) {
            *place = queue->next_active;
            queue->active = false;
            tidy(queue);
            continue;
        }
        if (queue->unwritten->due_ns > now) next_ns = Py_MIN(next_ns, queue->unwritten->due_ns);
        else if (!add_wait(waits, queue->fd, POLLOUT, queue)) next_ns = now; /* Out of memory: try again. */
        place = &queue->next_active;
    }
    set_alarm(next_ns);
    nudge_due = false;
}

static void *run(void *argument) {
    Waits *waits = argument;
    /* A batch thread does not preempt the rank that wakes it. Some sandboxes refuse this, which is harmless. */
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &(struct sched_param){0});
    pthread_setname_np(pthread_self(), "tailrace-send");
    pthread_mutex_lock(&mutex);
    for (;;) {
        plan(waits);
        unlock();
        poll(waits->fds, waits->count, -1);
        if (waits->fds[NUDGE].revents) eventfd_read(wakers[NUDGE], &(eventfd_t){0});
        if (waits->fds[LAUNCH_ALARM].revents) eventfd_read(wakers[LAUNCH_ALARM], &(eventfd_t){0});
        pthread_mutex_lock(&mutex);
        take_launched();
        if (waits->fds[READABLE].revents) read_channels();
        for (size_t i = WAKERS; i < waits->count; i++)
            if (waits->fds[i].revents && has_work(waits->queues[i])) write_some(waits->queues[i], false);
    }
    return NULL;
}

static int new_waker(int waker) {
    if (waker == NUDGE) return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    return waker == READABLE ? epoll_create1(EPOLL_CLOEXEC) : timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK);
}

/* Returns 0 or an errno. The thread starts with all signals blocked, because they belong to the host program. */
static int start_thread(void) {
    static Waits waits;
    waits.count = 0;
    for (int waker = 0; waker < WAKERS; waker++) {
        if (wakers[waker] < 0 && (wakers[waker] = new_waker(waker)) < 0) return errno;
        if (!add_wait(&waits, wakers[waker], POLLIN, NULL)) return ENOMEM;
    }
    if ((news_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0) return errno;
    sigset_t all, before;
    pthread_t thread;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, NULL, run, &waits);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (error) {
        close(news_fd);
        news_fd = -1;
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

/* A child has no thread, and must not set its parent's alarms. It starts afresh if it ever sends. */
static void after_fork_in_child(void) {
    for (int waker = 0; waker < WAKERS; waker++) close(wakers[waker]), wakers[waker] = -1;
    close(news_fd);
    news_fd = -1;
    alarm_ns = NEVER;
    active = NULL;
    launched = held = NULL;
    while (with_news) forget_news(with_news);
    disown_sockets();
    pthread_mutex_unlock(&mutex);
}

/* The functions below are called with the GIL. */

/* The thread may have lost its core while it held the mutex, and `put` must not lack the GIL meanwhile. */
static void lock(void) {
    while (pthread_mutex_trylock(&mutex)) {
        Py_BEGIN_ALLOW_THREADS
        pthread_mutex_lock(&mutex);
        pthread_mutex_unlock(&mutex);
        Py_END_ALLOW_THREADS
    }
    take_launched();
}

static void release_items(Item *item) {
    for (Item *next; item; item = next) {
        next = item->next;
        PyBuffer_Release(&item->body);
        PyBuffer_Release(&item->gate);
        free(item);
    }
}

static void unlock_and_release(void) {
    Item *items = finished;
    finished = NULL;
    unlock();
    release_items(items);
}

static void set_quiet(const Rest *rest, bool is_quiet) {
    for (int i = 0; i < MOST_OTHERS && rest->others[i]; i++)
        rest->others[i]->channel->is_quiet = is_quiet, choose_reading(rest->others[i]);
}

/* Returns the terms of the rest, if there was one, for the caller to let go of without the mutex. */
static PyObject *end_rest(Channel *channel) {
    PyObject *terms = channel ? channel->rest.terms : NULL;
    if (!terms) return NULL;
    read_others(&channel->rest);
    set_quiet(&channel->rest, false);
    channel->rest.terms = NULL;
    return terms;
}

static void end(Queue *queue, bool abandoned) {
    lock();
    PyObject *terms = end_rest(queue->channel);
    queue->closed = true;
    pass_gates(NULL);
    queue->abandoned = abandoned;
    queue->is_awaited = queue->writing;
    nudge_due |= queue->active;
    tidy(queue);
    unlock_and_release();
    Py_XDECREF(terms);
}

static int as_queue(PyObject *capsule, Queue **queue) {
    return (*queue = PyCapsule_GetPointer(capsule, QUEUE_NAME)) != NULL;
}

static int as_channel(PyObject *capsule, Queue **queue) {
    if (!as_queue(capsule, queue)) return false;
    if (!(*queue)->channel) PyErr_SetString(PyExc_ValueError, "this queue is no channel");
    return (*queue)->channel != NULL;
}

static void abandon(PyObject *capsule) {
    end(PyCapsule_GetPointer(capsule, QUEUE_NAME), true);
}

static PyObject *start(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if (news_fd < 0 && (errno = start_thread())) return PyErr_SetFromErrno(PyExc_OSError);
    return PyLong_FromLong(news_fd);
}

static PyObject *gate_keeper(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if (news_fd < 0 && (errno = start_thread())) return PyErr_SetFromErrno(PyExc_OSError);
    return PyLong_FromLong(wakers[NUDGE]);
}

static PyObject *release(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_queue(capsule, &queue)) return NULL;
    lock();
    queue->is_awaited = queue->writing; /* The peer may confirm a piece before the write has returned. */
    unlock_and_release();
    Py_RETURN_NONE;
}

static PyObject *news(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    long names[READS_PER_TURN];
    int count = 0;
    eventfd_read(news_fd, &(eventfd_t){0});
    lock();
    for (; with_news && count < READS_PER_TURN; forget_news(with_news)) names[count++] = with_news->channel->name;
    news_due = with_news != NULL;
    unlock_and_release();
    return PyBytes_FromStringAndSize((char *)names, count * sizeof *names);
}

static PyObject *create(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *key, *peers_key = NULL, *mark = NULL;
    Py_ssize_t sizes[] = {0, KEY_BYTES, MARK_BYTES};
    long name = 0;
    unsigned long long granted = 0;
    if (!PyArg_ParseTuple(arguments, "y#|(y#y#lK)", &key, sizes, &peers_key, sizes + 1, &mark, sizes + 2, &name, &granted))
        return NULL;
    if (!openssl.finish || sizes[0] != KEY_BYTES || sizes[1] != KEY_BYTES || sizes[2] != MARK_BYTES)
        return PyErr_Format(PyExc_ValueError, "a key has %d bytes, and needs `use_openssl` first", KEY_BYTES);
    Queue *queue = calloc(1, sizeof *queue);
    if (!queue) return PyErr_NoMemory();
    queue->fd = queue->pipe[0] = -1;
    PyObject *capsule = PyCapsule_New(queue, QUEUE_NAME, abandon);
    if (!capsule) return free(queue), NULL;
    Channel *channel = queue->channel = mark ? calloc(1, sizeof *channel) : NULL;
    if (channel) channel->name = name, channel->ending = -1;
    if (open_tagger(&queue->bodies, key) &&
        (!mark || (channel && open_tagger(&channel->headers, key) && open_incoming(&channel->incoming, peers_key, mark)))) {
        if (channel) channel->incoming.latest.granted = granted;
        return capsule;
    }
    Py_DECREF(capsule);
    return PyErr_NoMemory();
}

static PyObject *attach(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Queue *queue;
    int socket_fd;
    const char *early = NULL;
    Py_ssize_t early_bytes = 0;
    if (!PyArg_ParseTuple(arguments, "O&i|y#", as_queue, &queue, &socket_fd, &early, &early_bytes)) return NULL;
    unsigned char inbox[sizeof(Header) + COPIED_BYTES];
    if (early_bytes > COPIED_BYTES) return PyErr_Format(PyExc_ValueError, "one read has %d bytes", COPIED_BYTES);
    lock();
    /* With a duplicate, the thread never writes to a number that has been closed and used again. */
    queue->fd = fcntl(socket_fd, F_DUPFD_CLOEXEC, 0);
    int error = queue->fd >= 0 && mark_owned(queue->fd) ? 0 : errno;
    if (queue->channel && early) take_bytes(queue, memcpy(inbox + sizeof(Header), early, early_bytes), early_bytes);
    if (queue->channel) choose_reading(queue);
    activate(queue);
    unlock();
    if ((errno = error)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *own(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int fd;
    if (!PyArg_ParseTuple(arguments, "i", &fd)) return NULL;
    lock();
    bool is_marked = fd < 0 || mark_owned(fd);
    unlock();
    if (!is_marked) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *forks(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    lock();
    unsigned long count = fork_count;
    unlock();
    return PyLong_FromUnsignedLong(count);
}

/* Makes the items of a list of (queue, header, body, is_borrowed, delay_s, and perhaps a gate), the last first.
 *
 * Returns false with a Python error set. Only a queue that is no channel needs the header.
 */
static bool make_items(PyObject *segments, int64_t from_ns, Item **items) {
    *items = NULL;
    for (Py_ssize_t i = 0; i < PyList_Size(segments); i++) {
        Item *item = new_item(0);
        if (!item) return release_items(*items), PyErr_NoMemory(), false;
        item->next = *items;
        *items = item;
        const char *header;
        Py_ssize_t header_bytes;
        int borrowed;
        double delay_s;
        if (!PyArg_ParseTuple(PyList_GetItem(segments, i), "O&y#y*pd|y*", as_queue, &item->queue, &header,
                              &header_bytes, &item->body, &borrowed, &delay_s, &item->gate))
            return release_items(*items), false;
        if (header_bytes != (item->queue->channel ? 0 : (Py_ssize_t)sizeof(Header)) || item->body.len > MAX_BODY_BYTES)
            return release_items(*items), PyErr_SetString(PyExc_ValueError, "this is no segment"), false;
        memcpy(&item->try.header, header, header_bytes);
        item->borrowed = borrowed;
        item->due_ns = from_ns + (int64_t)(delay_s * NS_PER_S);
    }
    return !PyErr_Occurred();
}

static PyObject *push(PyObject *Py_UNUSED(module), PyObject *segments) {
    Item *items, *in_order = NULL;
    if (!make_items(segments, now_ns(), &items)) return NULL;
    if (!items) Py_RETURN_NONE;
    Queue *queue = items->queue;
    for (Item *next; items; items = next) next = items->next, items->next = in_order, in_order = items;
    lock();
    if (in_order->gate.buf) pass_gates(in_order);
    else for (Item *next; in_order; in_order = next) next = in_order->next, append(queue, in_order);
    /* A message leaves at once, so that it is not lost if the link is closed next, and wakes no second thread. */
    while (queue->channel && queue->fd >= 0 && has_work(queue) && !queue->active &&
           queue->unwritten->body.len <= COPIED_BYTES && write_some(queue, true)) {}
    activate(queue);
    if (queue->error) tidy(queue);
    unlock_and_release();
    Py_RETURN_NONE;
}

static PyObject *hasten(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_queue(capsule, &queue)) return NULL;
    lock();
    end_delays(queue);
    nudge_due |= queue->active;
    unlock();
    Py_RETURN_NONE;
}

static PyObject *collect(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_channel(capsule, &queue)) return NULL;
    Channel *channel = queue->channel;
    lock();
    PyObject *mail = PyBytes_FromStringAndSize(channel->mail, channel->mail_bytes);
    if (mail && channel->mail_bytes) {
        memmove(channel->mail, channel->mail + channel->mail_bytes, channel->incoming.landed_bytes);
        channel->mail_bytes = 0;
        if (channel->mail_capacity > MAIL_BYTES && !channel->incoming.is_in_body)
            free(channel->mail), channel->mail = NULL, channel->mail_capacity = 0;
    }
    choose_reading(queue);
    int ending = channel->ending;
    unlock();
    return Py_BuildValue("Ni", mail, ending);
}

static PyObject *unconfirmed(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_channel(capsule, &queue)) return NULL;
    PyObject *bodies = PyList_New(0);
    lock();
    for (Item *item = queue->first; bodies && item; item = item->next)
        if (item->borrowed && PyList_Append(bodies, item->body.obj) < 0) break;
    unlock();
    if (PyErr_Occurred()) Py_CLEAR(bodies);
    return bodies;
}

static PyObject *state(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_queue(capsule, &queue)) return NULL;
    lock();
    int error = queue->error;
    const Incoming *incoming = queue->channel ? &queue->channel->incoming : NULL;
    unsigned long damaged = incoming ? (unsigned long)incoming->damaged + incoming->latest.damaged : 0;
    unlock();
    return Py_BuildValue("ik", error, damaged);
}

static PyObject *close_queue(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_queue(capsule, &queue)) return NULL;
    end(queue, false);
    Py_RETURN_NONE;
}

static PyObject *rest(PyObject *Py_UNUSED(module), PyObject *terms) {
    Queue *queue;
    PyObject *others;
    Rest own = {.mail_ns = NEVER};
    double patience_s, alarm_s;
    if (!PyArg_ParseTuple(terms, "O&O!y#y#y#ilidd", as_channel, &queue, &PyTuple_Type, &others, &own.heartbeat,
                          &own.heartbeat_bytes, &own.answer, &own.answer_bytes, &own.proceed, &own.proceed_bytes,
                          &own.period, &own.count, &own.alarm_fd, &patience_s, &alarm_s))
        return NULL;
    if (PyTuple_Size(others) > MOST_OTHERS || own.period < 1 || queue->channel->rest.terms)
        return PyErr_Format(PyExc_ValueError, "these are no terms for a rest");
    for (Py_ssize_t i = 0; i < PyTuple_Size(others); i++)
        if (!as_channel(PyTuple_GetItem(others, i), &own.others[i])) return NULL;
    /* The channel's own capsule is left out, or that would never be freed. */
    if (!(own.terms = PyTuple_GetSlice(terms, 1, PyTuple_Size(terms)))) return NULL;
    own.patience_ns = patience_s * NS_PER_S, own.alarm_ns = alarm_s * NS_PER_S;
    lock();
    if (queue->channel->mail_bytes) own.mail_ns = now_ns();
    queue->channel->rest = own;
    set_quiet(&own, true);
    unlock_and_release();
    Py_RETURN_NONE;
}

static PyObject *wake(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_channel(capsule, &queue)) return NULL;
    lock();
    PyObject *terms = end_rest(queue->channel);
    Rest ended = queue->channel->rest;
    unlock_and_release();
    Py_XDECREF(terms);
    return Py_BuildValue("ld", ended.count, (double)ended.alarm_ns / NS_PER_S);
}

static PyObject *due(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Queue *queue;
    if (!as_channel(capsule, &queue)) return NULL;
    int64_t mail_ns = __atomic_load_n(&queue->channel->rest.mail_ns, __ATOMIC_RELAXED);
    int64_t rest_ns = __atomic_load_n(&queue->channel->rest.alarm_ns, __ATOMIC_RELAXED);
    return PyFloat_FromDouble((double)Py_MIN(mail_ns, rest_ns) / NS_PER_S);
}

/* The segments of a step that has yet to be put. Only threads with the GIL touch it. */
typedef struct {
    Item *items;      /* The last first, each with its delay in the place of its time. NULL once they have gone. */
    PyObject *queues; /* It keeps them alive. The first is the one on which Python rests. */
    Queue *primary;
    bool is_launched;
} Step;

static void free_step(PyObject *capsule) {
    Step *step = PyCapsule_GetPointer(capsule, STEP_NAME);
    release_items(step->items);
    Py_XDECREF(step->queues);
    free(step);
}

static PyObject *prepare(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Step made = {0};
    PyObject *segments;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyTuple_Type, &made.queues, &PyList_Type, &segments)) return NULL;
    PyObject *primary = PyTuple_GetItem(made.queues, 0);
    if (!primary || !as_channel(primary, &made.primary) || !make_items(segments, 0, &made.items)) return NULL;
    Step *step = malloc(sizeof *step);
    PyObject *capsule = step ? PyCapsule_New(step, STEP_NAME, free_step) : PyErr_NoMemory();
    if (!capsule) return release_items(made.items), free(step), NULL;
    Py_INCREF(made.queues);
    *step = made;
    return capsule;
}

static PyObject *launch(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Step *step = PyCapsule_GetPointer(capsule, STEP_NAME);
    if (!step) return NULL;
    if (!step->items || !step->primary->channel->rest.terms) Py_RETURN_FALSE;
    int64_t now = now_ns(), first_ns = NEVER;
    Item *first = NULL;
    for (Item *item = step->items; item; first = item, item = item->next)
        item->due_ns += now, first_ns = Py_MIN(first_ns, item->due_ns);
    Item *before = __atomic_load_n(&launched, __ATOMIC_RELAXED);
    do first->next = before;
    while (!__atomic_compare_exchange_n(&launched, &before, step->items, true, __ATOMIC_RELEASE, __ATOMIC_RELAXED));
    if (!before) set_timer(wakers[LAUNCH_ALARM], first_ns);
    step->items = NULL, step->is_launched = true;
    Py_RETURN_TRUE;
}

static PyObject *withdraw(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Step *step = PyCapsule_GetPointer(capsule, STEP_NAME);
    if (!step) return NULL;
    Item *items = step->items;
    step->items = NULL;
    release_items(items);
    return PyBool_FromLong(step->is_launched);
}

/* _sender.pyi says what each of them does. */
static PyMethodDef methods[] = {
    {"use_openssl", use_openssl, METH_O, NULL}, {"start", start, METH_NOARGS, NULL},
    {"news", news, METH_NOARGS, NULL},          {"release", release, METH_O, NULL},
    {"create", create, METH_VARARGS, NULL},     {"attach", attach, METH_VARARGS, NULL},
    {"own", own, METH_VARARGS, NULL},           {"forks", forks, METH_NOARGS, NULL},
    {"push", push, METH_O, NULL},               {"hasten", hasten, METH_O, NULL},
    {"collect", collect, METH_O, NULL},         {"unconfirmed", unconfirmed, METH_O, NULL},
    {"state", state, METH_O, NULL},             {"close", close_queue, METH_O, NULL},
    {"rest", rest, METH_VARARGS, NULL},         {"wake", wake, METH_O, NULL},
    {"due", due, METH_O, NULL},                 {"prepare", prepare, METH_VARARGS, NULL},
    {"launch", launch, METH_O, NULL},           {"withdraw", withdraw, METH_O, NULL},
    {"gate_keeper", gate_keeper, METH_NOARGS, NULL},
    {NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_sender", .m_methods = methods};

PyMODINIT_FUNC PyInit__sender(void) {
    static bool registered;
    if (!registered) pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
    registered = true;
    return PyModuleDef_Init(&module);
}
