/* Samples one thread's Python stack by that thread's own CPU clock. It is for CPython 3.11, and for measuring only.
 *
 *     cc -O1 -shared -fPIC -I"$(python -c "import sysconfig; print(sysconfig.get_path('include'))")" stack-sampler.c
 *
 * Load it with `ctypes.PyDLL` from a `sitecustomize.py`. Call `start(flag)` in the thread, for instance at the top of
 * `_StoreShell.start` and `_TaskLoop.run`. `flag` is a byte of a mapped file, which the benchmark sets to 1 for its timed
 * steps. `dump()` returns a list of frames, innermost first, with an empty string after each sample of 250 µs.
 */
#define Py_BUILD_CORE
#include <Python.h>
#include <fcntl.h>
#include <internal/pycore_frame.h>
#include <linux/perf_event.h>
#include <setjmp.h>
#include <signal.h>
#include <stdbool.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#define MOST_FRAMES 1000000
#define MOST_DEPTH 100

static struct { PyCodeObject *code; long place; } *frames;
static volatile long count, count_before;
static PyThreadState *thread;
static volatile char *flag;
static volatile bool is_walking;
static sigjmp_buf way_out;

/* A signal may come while the interpreter is setting a frame up. That sample is dropped. */
static void on_fault(int number) {
    if (is_walking) siglongjmp(way_out, 1);
    signal(number, SIG_DFL);
}

static void on_sample(int number) {
    if (*flag != 1 || count > MOST_FRAMES - 2 * MOST_DEPTH) return;
    count_before = count;
    if (sigsetjmp(way_out, 0)) {
        count = count_before, is_walking = false;
        return;
    }
    is_walking = true;
    _PyInterpreterFrame *frame = thread->cframe->current_frame;
    for (int depth = 0; frame && depth < MOST_DEPTH && Py_TYPE(frame->f_code) == &PyCode_Type; depth++) {
        ((PyObject *)frame->f_code)->ob_refcnt += 1000; /* It must outlive `dump`, even if this races with a count. */
        frames[count].code = frame->f_code;
        frames[count++].place = 2 * _PyInterpreterFrame_LASTI(frame);
        frame = frame->previous;
    }
    frames[count++].code = NULL;
    is_walking = false;
}

int start(char *given) {
    flag = given, thread = PyThreadState_Get(), count = 0;
    frames = mmap(NULL, MOST_FRAMES * sizeof *frames, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    sigaction(SIGPROF, &(struct sigaction){.sa_handler = on_sample, .sa_flags = SA_RESTART}, NULL);
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = on_fault, .sa_flags = SA_NODEFER}, NULL);
    sigaction(SIGBUS, &(struct sigaction){.sa_handler = on_fault, .sa_flags = SA_NODEFER}, NULL);
    struct perf_event_attr clock = {
        .type = PERF_TYPE_SOFTWARE, .size = sizeof clock, .config = PERF_COUNT_SW_TASK_CLOCK, .sample_period = 250000};
    int fd = syscall(SYS_perf_event_open, &clock, 0, -1, -1, 0);
    if (fd < 0) return -errno;
    fcntl(fd, F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, syscall(SYS_gettid)});
    fcntl(fd, F_SETSIG, SIGPROF);
    fcntl(fd, F_SETFL, O_ASYNC);
    return fd;
}

PyObject *dump(void) {
    PyObject *list = PyList_New(count);
    for (long n = 0; n < count; n++) {
        PyCodeObject *code = frames[n].code;
        PyList_SET_ITEM(list, n, !code ? PyUnicode_FromString("") : PyUnicode_FromFormat("%U (%U:%d)", code->co_qualname,
                                                  code->co_filename, PyCode_Addr2Line(code, frames[n].place)));
    }
    return list;
}
