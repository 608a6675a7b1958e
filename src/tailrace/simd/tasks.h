/* The thread in which a rank makes its sums. It never takes the GIL, and nobody waits for it.
 *
 * A task is what one priority needs of one step after `put`: some parts to cut from the copy, and some kernels to run.
 * The thread works a stretch at a time, each on the earliest task of the highest priority. When a task is done, it opens
 * that task's gate, behind which the sender holds the tiles (net/stream/gates.py). Python then lets go of the task's memory. */

#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdbool.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#define TASK_NAME "tailrace.simd._native.Task"
#define STRETCH_ELEMENTS (1 << 15) /* The slowest sums take a third of a millisecond for so many. */
#define GIVE_WAY_US 500 /* The thread looks again after this long, so that `put` need not wake it. */

typedef struct {
    const Kernel *kernel;
    char *firsts[WALK_ARRAYS];
} Call;

typedef struct Task {
    struct Task *next;
    long priority;
    Gathering cutting;
    bool is_cut;
    Call *calls;
    Py_ssize_t call_count, done_calls;
    int64_t walked; /* How far the present call has come. */
    void *state;
    Py_buffer gate;
    PyObject *given; /* It keeps the kernels and their arrays alive. */
    bool is_taken;   /* It has been started or run. */
    bool is_in_use;  /* The thread has it, or has given it back and `reap` has yet to see that. */
    bool is_dropped; /* Python no longer refers to it, so nothing needs its sums. */
} Task;

static Task *started_tasks, *ended_tasks; /* Each has the latest first. Only atomic operations touch them. */
static int task_alarm_fd = -1, task_news_fd = -1, gate_keeper_fd;
static int copying_core = -1; /* The core on which a `put` is copying, if one is. */

/* `put` calls it before and after its copy. On a core that the two share, the thread would double the stall. */
static void note_copying(bool is_copying) {
    if (task_news_fd >= 0) __atomic_store_n(&copying_core, is_copying ? sched_getcpu() : -1, __ATOMIC_RELAXED);
}

static bool is_in_the_way(void) {
    int core = __atomic_load_n(&copying_core, __ATOMIC_RELAXED);
    return core >= 0 && core == sched_getcpu();
}

/* Returns whether the stack was empty. */
static bool push_task(Task **stack, Task *task) {
    Task *before = __atomic_load_n(stack, __ATOMIC_RELAXED);
    do task->next = before;
    while (!__atomic_compare_exchange_n(stack, &before, task, true, __ATOMIC_RELEASE, __ATOMIC_RELAXED));
    return !before;
}

/* Does the next stretch of the task. Returns whether any is left. */
static bool work_on(Task *task) {
    if (!task->is_cut) {
        do_gathering(&task->cutting);
        task->is_cut = true;
    } else {
        const Call *call = task->calls + task->done_calls;
        const Kernel *kernel = call->kernel;
        if (!task->walked) kernel->begin(kernel, task->state, call->firsts);
        if ((task->walked += STRETCH_ELEMENTS) < kernel->size) kernel->add(kernel, task->state, task->walked, NULL);
        else kernel->finish(kernel, task->state), task->done_calls++, task->walked = 0;
    }
    if (task->done_calls < task->call_count) return true;
    __atomic_store_n((char *)task->gate.buf, 1, __ATOMIC_RELEASE);
    return false;
}

/* Adds the tasks that have been started to the line, each behind those of its own priority. */
static void line_up(Task **line) {
    Task *in_order = NULL, *next;
    for (Task *task = __atomic_exchange_n(&started_tasks, NULL, __ATOMIC_ACQUIRE); task; task = next)
        next = task->next, task->next = in_order, in_order = task;
    for (Task *task = in_order; task; task = next) {
        Task **place = line;
        while (*place && (*place)->priority >= task->priority) place = &(*place)->next;
        next = task->next, task->next = *place, *place = task;
    }
}

static void *work_on_tasks(void *Py_UNUSED(nothing)) {
    /* A batch thread does not preempt the rank when it wakes. Some sandboxes refuse this, which is harmless. */
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &(struct sched_param){0});
    pthread_setname_np(pthread_self(), "tailrace-sum");
    for (Task *line = NULL, *task;;) {
        line_up(&line);
        if (!(task = line)) {
            eventfd_read(task_alarm_fd, &(eventfd_t){0});
        } else if (is_in_the_way()) {
            usleep(GIVE_WAY_US);
        } else if (__atomic_load_n(&task->is_dropped, __ATOMIC_RELAXED) || !work_on(task)) {
            line = task->next;
            push_task(&ended_tasks, task);
            eventfd_write(gate_keeper_fd, 1);
            eventfd_write(task_news_fd, 1);
        }
    }
    return NULL;
}

/* A child has no thread, and must not set its parent's alarm. It starts afresh if it ever sums. */
static void forget_tasks_in_child(void) {
    close(task_alarm_fd), close(task_news_fd);
    task_alarm_fd = task_news_fd = copying_core = -1;
    started_tasks = ended_tasks = NULL;
}

/* The functions below are called with the GIL. `_native.pyi` says what they do. */

static PyObject *start_thread(PyObject *Py_UNUSED(module), PyObject *args) {
    if (task_news_fd >= 0) return PyLong_FromLong(task_news_fd);
    if (!PyArg_ParseTuple(args, "i", &gate_keeper_fd)) return NULL;
    if (task_alarm_fd < 0 && (task_alarm_fd = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    if ((task_news_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0) return PyErr_SetFromErrno(PyExc_OSError);
    sigset_t all, before; /* Signals belong to the host program. */
    pthread_t thread;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, NULL, work_on_tasks, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (!error) return PyLong_FromLong(task_news_fd);
    close(task_news_fd);
    task_news_fd = -1, errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

/* Lets go of all that the task has read and written. */
static void empty_task(Task *task) {
    end_gathering(&task->cutting);
    PyMem_Free(task->calls), PyMem_Free(task->state);
    task->calls = task->state = NULL;
    PyBuffer_Release(&task->gate);
    Py_CLEAR(task->given);
}

static void drop_task(PyObject *capsule) {
    Task *task = PyCapsule_GetPointer(capsule, TASK_NAME);
    if (task->is_in_use) __atomic_store_n(&task->is_dropped, true, __ATOMIC_RELAXED);
    else empty_task(task), PyMem_Free(task);
}

/* Notes where a kernel's arrays begin. Returns false with an error set if they do not fit it. */
static bool read_call(PyObject *given, Call *call) {
    PyObject *arrays, *owner;
    unsigned long long address;
    if (!PyArg_Parse(given, "(KO!O)", &address, &PyTuple_Type, &arrays, &owner)) return false;
    call->kernel = (const Kernel *)(uintptr_t)address;
    if (PyTuple_Size(arrays) != call->kernel->arrays)
        return PyErr_Format(PyExc_ValueError, "this kernel takes %d arrays", (int)call->kernel->arrays), false;
    for (Py_ssize_t n = 0; n < call->kernel->arrays; n++) {
        Py_buffer view;
        if (PyObject_GetBuffer(PyTuple_GetItem(arrays, n), &view, PyBUF_STRIDED_RO)) return false;
        call->firsts[n] = view.buf;
        PyBuffer_Release(&view); /* The tuples keep the array alive. */
    }
    return true;
}

static bool read_task(Task *task, PyObject *args) {
    PyObject *parts, *calls;
    if (!PyArg_ParseTuple(args, "lw*O!O!w*", &task->priority, &task->cutting.piece, &PyList_Type, &parts, &PyTuple_Type,
                          &calls, &task->gate) ||
        !read_gathering(&task->cutting, parts, (Shifts){0}))
        return false;
    if (task->gate.len != 1) return PyErr_SetString(PyExc_ValueError, "a gate is one byte"), false;
    task->given = Py_NewRef(calls), task->call_count = PyTuple_Size(calls);
    if (!(task->calls = PyMem_Malloc(task->call_count * sizeof(Call)))) return PyErr_NoMemory(), false;
    int64_t state_bytes = 0;
    for (Py_ssize_t n = 0; n < task->call_count; n++) {
        if (!read_call(PyTuple_GetItem(calls, n), task->calls + n)) return false;
        state_bytes = Py_MAX(state_bytes, task->calls[n].kernel->state_bytes);
    }
    return (task->state = PyMem_Malloc(state_bytes)) || PyErr_NoMemory();
}

static PyObject *new_task(PyObject *Py_UNUSED(module), PyObject *args) {
    Task *task = PyMem_Calloc(1, sizeof *task);
    PyObject *capsule = task ? PyCapsule_New(task, TASK_NAME, drop_task) : PyErr_NoMemory();
    if (!capsule) PyMem_Free(task);
    else if (!read_task(task, args)) Py_CLEAR(capsule);
    return capsule;
}

static PyObject *start_tasks(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *tasks;
    double delay_s;
    if (!PyArg_ParseTuple(args, "O!d", &PyTuple_Type, &tasks, &delay_s)) return NULL;
    bool needs_alarm = false;
    for (Py_ssize_t n = 0; task_news_fd >= 0 && n < PyTuple_Size(tasks); n++) {
        Task *task = PyCapsule_GetPointer(PyTuple_GetItem(tasks, n), TASK_NAME);
        if (!task) break;
        if (task->is_taken) continue;
        task->is_taken = task->is_in_use = true;
        needs_alarm |= push_task(&started_tasks, task);
    }
    long long delay_ns = 1 + (long long)(delay_s * 1e9);
    struct itimerspec when = {.it_value = {delay_ns / 1000000000, delay_ns % 1000000000}};
    if (needs_alarm) timerfd_settime(task_alarm_fd, 0, &when, NULL);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *run_task(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Task *task = PyCapsule_GetPointer(capsule, TASK_NAME);
    if (!task) return NULL;
    if (task->is_taken) Py_RETURN_NONE;
    task->is_taken = true;
    Py_BEGIN_ALLOW_THREADS
    while (work_on(task)) {}
    Py_END_ALLOW_THREADS
    empty_task(task);
    Py_RETURN_NONE;
}

static PyObject *reap(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    eventfd_read(task_news_fd, &(eventfd_t){0});
    for (Task *task = __atomic_exchange_n(&ended_tasks, NULL, __ATOMIC_ACQUIRE), *next; task; task = next) {
        next = task->next;
        empty_task(task);
        task->is_in_use = false;
        if (task->is_dropped) PyMem_Free(task);
    }
    Py_RETURN_NONE;
}
