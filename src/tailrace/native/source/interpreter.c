/* Starts the Python that `tailrace config` ran in.
 *
 * libpython is opened by its full path. Linking to it would need a run path, and in a conda
 * environment that also decides which libmpi, libstdc++ and libgfortran the host loads.
 *
 * TAILRACE_BUNDLE may name a folder with a copy of that Python, as bundle.py packs it.
 */
#include <Python.h>

#include <dlfcn.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "environment.h" /* Written by build.py. */
#include "interpreter.h"

#define PYTHON(function) ((__typeof__(&function))dlsym(library, #function))

/* Writes the path of something in the bundle, and returns whether it is there. */
static int find_in_bundle(char path[PATH_MAX], const char *name) {
    const char *bundle = getenv("TAILRACE_BUNDLE");
    return bundle && snprintf(path, PATH_MAX, "%s/%s", bundle, name) < PATH_MAX && !access(path, R_OK);
}

static const char *initialize(void *library, const char *bundled_home) {
    /* An isolated interpreter leaves the locale, the signals and C's streams alone, and is deaf to a
     * PYTHONHOME or PYTHONPATH that the batch job sets for some other Python. */
    PyPreConfig early;
    PYTHON(PyPreConfig_InitIsolatedConfig)(&early);
    early.utf8_mode = 1;
    PyStatus status = PYTHON(Py_PreInitialize)(&early);
    if (status.err_msg) return status.err_msg;

    PyConfig config;
    PYTHON(PyConfig_InitIsolatedConfig)(&config);
    status = PYTHON(PyConfig_SetBytesString)(&config, &config.program_name, TAILRACE_PYTHON);
    if (bundled_home && !status.err_msg) {
        config.site_import = 0; /* The bundle lists the folders that `site` would look for. */
        status = PYTHON(PyConfig_SetBytesString)(&config, &config.home, bundled_home);
    }
    if (!status.err_msg) status = PYTHON(Py_InitializeFromConfig)(&config);
    PYTHON(PyConfig_Clear)(&config);
    if (status.err_msg) return status.err_msg;

    PYTHON(PyEval_SaveThread)();
    return NULL;
}

int tailrace_interpreter_runs(void) {
    void *library = RTLD_DEFAULT;
    return PYTHON(Py_IsInitialized) && PYTHON(Py_IsInitialized)();
}

static const char *install(struct tailrace_calls *calls, void (*report)(const char *)) {
    /* A process has room for one Python, so a host that already runs one shares it. */
    void *library = RTLD_DEFAULT;
    int is_bundled = 0, is_own = !tailrace_interpreter_runs();
    if (is_own) {
        char home[PATH_MAX], libpython[PATH_MAX];
        is_bundled = find_in_bundle(home, TAILRACE_BUNDLED_HOME) &&
                     find_in_bundle(libpython, TAILRACE_BUNDLED_LIBPYTHON);
        library = dlopen(is_bundled ? libpython : TAILRACE_LIBPYTHON, RTLD_NOW | RTLD_GLOBAL);
        if (!library) return dlerror();
        const char *failure = initialize(library, is_bundled ? home : NULL);
        if (failure) return failure;
    }

    char script[sizeof TAILRACE_BOOTSTRAP + 128];
    snprintf(script, sizeof script, "exec(%s, {'calls': %zu, 'report': %zu, 'is_bundled': %d, 'is_own': %d})",
             TAILRACE_BOOTSTRAP, (size_t)calls, (size_t)report, is_bundled, is_own);
    PyGILState_STATE gil = PYTHON(PyGILState_Ensure)();
    int failed = PYTHON(PyRun_SimpleStringFlags)(script, NULL);
    PYTHON(PyGILState_Release)(gil);
    return failed ? "the traceback on stderr has the cause" : NULL;
}

void tailrace_start_interpreter(struct tailrace_calls *calls, void (*report)(const char *)) {
    /* Importing `signal`, as asyncio does, takes SIGINT even in an isolated interpreter. */
    struct sigaction interrupt;
    sigaction(SIGINT, NULL, &interrupt);
    const char *failure = install(calls, report);
    sigaction(SIGINT, &interrupt, NULL);

    if (failure) {
        char message[sizeof TAILRACE_PYTHON + 1024];
        snprintf(message, sizeof message,
                 "cannot load Tailrace from %s (%s). That environment must be visible on this machine; "
                 "if it has moved, link again with `tailrace config --libs`",
                 TAILRACE_PYTHON, failure);
        report(message);
    }
}
