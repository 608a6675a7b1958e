/* The public functions. Each shields the host from Python, and forwards to embedded.py. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fenv.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "interpreter.h"

static struct tailrace_calls calls;
static pthread_once_t started = PTHREAD_ONCE_INIT;
static _Atomic pid_t owner;
static atomic_int calls_under_way;
static _Thread_local char error[2048];

/* Python and NumPy expect no traps, rounding to nearest and no flushing to zero. Threads that start
 * meanwhile inherit that, and the host gets back its own modes and flags. */
#define SHIELDED(statement)                                                                            \
    do {                                                                                               \
        fenv_t host;                                                                                   \
        fegetenv(&host);                                                                               \
        fesetenv(FE_DFL_ENV);                                                                          \
        calls_under_way++;                                                                             \
        statement;                                                                                     \
        calls_under_way--;                                                                             \
        fesetenv(&host);                                                                               \
    } while (0)

#define FORWARD(function, bridge, ...)                                                                 \
    do {                                                                                               \
        int result = TAILRACE_ERROR;                                                                   \
        if (is_forked()) return result;                                                                \
        if (bridge && calls.function)                                                                  \
            SHIELDED(result = calls.function(bridge, __VA_ARGS__));                                    \
        else if (!error[0]) /* A failed open has already said more. */                                 \
            report("the bridge is not open");                                                          \
        return result;                                                                                 \
    } while (0)

/* A mistake in the time loop is printed once, not on every step. */
static void report(const char *message) {
    if (strncmp(error, message, sizeof error - 1) == 0) return;
    snprintf(error, sizeof error, "%s", message);
    fprintf(stderr, "tailrace: %s\n", error);
}

/* A forked child has no sending thread, and the GIL may be held by that thread for ever. */
static int is_forked(void) {
    if (!owner || owner == getpid()) return 0;
    report("a process that was forked after tailrace_open cannot use Tailrace");
    return 1;
}

/* As exit flushes files. A signal handler may exit in the middle of a call, which then holds locks. */
static void close_at_exit(int status, void *unused) {
    (void)unused;
    if (owner == getpid() && !calls_under_way && tailrace_interpreter_runs())
        SHIELDED(calls.close_all(status & 0xff));
}

#ifdef __GLIBC__
static void register_exit(void) {
    /* If this code lies in a plugin, the plugin must stay loaded until the handler has run. */
    Dl_info object;
    if (dladdr(&calls, &object)) dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
    on_exit(close_at_exit, NULL);
}
#else /* Other C libraries do not tell a handler the exit status. */
static void close_without_status(void) { close_at_exit(0, NULL); }
static void register_exit(void) { atexit(close_without_status); }
#endif

static void start(void) {
    owner = getpid();
    tailrace_start_interpreter(&calls, report);
    if (calls.close_all) register_exit();
}

tailrace_bridge *tailrace_open(const char *address, int rank, int size, const tailrace_block *blocks,
                               int count, const tailrace_options *options) {
    return tailrace_open_named(address, rank, size, blocks, count, options, NULL);
}

tailrace_bridge *tailrace_open_named(const char *address, int rank, int size, const tailrace_block *blocks,
                                     int count, const tailrace_options *options, const tailrace_names *names) {
    if (is_forked()) return NULL;

    /* Signals wait until the host has its SIGINT handler back, and the bridge's thread starts with
     * them blocked. */
    sigset_t blocked, host_mask;
    sigfillset(&blocked);
    const int faults[] = {SIGBUS, SIGFPE, SIGILL, SIGSEGV};
    for (size_t i = 0; i < sizeof faults / sizeof *faults; i++) sigdelset(&blocked, faults[i]);
    pthread_sigmask(SIG_BLOCK, &blocked, &host_mask);

    intptr_t handle = TAILRACE_ERROR;
    SHIELDED(pthread_once(&started, start));
    if (calls.open)
        SHIELDED(handle = calls.open(address, rank, size, blocks, count, options, names));
    else if (!error[0])
        report("Python failed to start in an earlier tailrace_open");

    pthread_sigmask(SIG_SETMASK, &host_mask, NULL);
    /* A number and not an address, so that use after tailrace_close is an error and not a crash. */
    return handle > 0 ? (tailrace_bridge *)handle : NULL;
}

int tailrace_id(tailrace_bridge *bridge, char id[TAILRACE_ID_SIZE]) {
    strcpy(id, "not-yet-in-a-run"); /* With an empty id, a restart would go on from whichever run fits. */
    FORWARD(id, bridge, id);
}

int tailrace_wait_for_analysis(tailrace_bridge *bridge, double timeout_s) {
    FORWARD(wait_for_analysis, bridge, timeout_s);
}

int tailrace_wants(tailrace_bridge *bridge, const char *name) {
    if (!bridge) return 0; /* A caller would take an error for a yes, and then write to a NULL buffer. */
    FORWARD(wants, bridge, name);
}

int tailrace_shift(tailrace_bridge *bridge, const char *axis, double distance) {
    FORWARD(shift, bridge, axis, distance);
}

static int lend(tailrace_bridge *bridge, const char *name, const int *number, void **data) {
    FORWARD(buffer, bridge, name, number, data);
}

void *tailrace_buffer(tailrace_bridge *bridge, const char *name) {
    void *data = NULL;
    lend(bridge, name, NULL, &data);
    return data;
}

void *tailrace_block_buffer(tailrace_bridge *bridge, const char *name, int number) {
    void *data = NULL;
    lend(bridge, name, &number, &data);
    return data;
}

int tailrace_step(tailrace_bridge *bridge, int64_t step) { FORWARD(step, bridge, step); }

int tailrace_put(tailrace_bridge *bridge, double time, const tailrace_array *arrays, int count, int wait,
                 tailrace_receipt *receipt) {
    if (receipt) *receipt = (tailrace_receipt){.step = -1, .status = TAILRACE_ERROR};
    FORWARD(put, bridge, time, arrays, count, wait, receipt);
}

int tailrace_stage(tailrace_bridge *bridge, const tailrace_array *array) { FORWARD(stage, bridge, array); }

int tailrace_redistribute(tailrace_bridge *bridge, const tailrace_block *blocks, int count) {
    FORWARD(redistribute, bridge, blocks, count);
}

int tailrace_wait_for_receipt(tailrace_bridge *bridge, tailrace_receipt *receipt, double timeout_s) {
    FORWARD(wait_for_receipt, bridge, receipt, timeout_s);
}

int tailrace_steering(tailrace_bridge *bridge, const char *name, double *values, int count) {
    FORWARD(steering, bridge, name, values, count);
}

int tailrace_fail(tailrace_bridge *bridge, const char *reason) { FORWARD(fail, bridge, reason); }

int tailrace_statistics(tailrace_bridge *bridge, tailrace_totals *totals) {
    if (totals) *totals = (tailrace_totals){0};
    FORWARD(statistics, bridge, totals);
}

int tailrace_close(tailrace_bridge *bridge, double timeout_s, tailrace_totals *totals) {
    if (totals) *totals = (tailrace_totals){0};
    FORWARD(close, bridge, timeout_s, totals);
}

int tailrace_engine(const char *message) {
    int result = TAILRACE_ERROR;
    if (is_forked()) return result;
    SHIELDED(pthread_once(&started, start));
    if (!calls.engine) return result;
    /* A host in Python may close its engines after it has finalized Python, and with it our bridges. */
    if (!tailrace_interpreter_runs()) return 0;
    SHIELDED(result = calls.engine(message));
    return result;
}

const char *tailrace_error(void) { return error; }
