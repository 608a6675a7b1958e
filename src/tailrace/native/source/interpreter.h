/* Between the C functions and the interpreter that runs the bridge. */
#ifndef TAILRACE_INTERPRETER_H
#define TAILRACE_INTERPRETER_H

#include "tailrace.h"

/* `install` in embedded.py fills these in, in this order. Each takes and releases the GIL itself. */
struct tailrace_calls {
    int (*open)(const char *, int, int, const tailrace_block *, int, const tailrace_options *,
                const tailrace_names *);
    int (*id)(tailrace_bridge *, char *);
    int (*wait_for_analysis)(tailrace_bridge *, double);
    int (*wants)(tailrace_bridge *, const char *);
    int (*shift)(tailrace_bridge *, const char *, double);
    int (*buffer)(tailrace_bridge *, const char *, const int *, void **);
    int (*step)(tailrace_bridge *, int64_t);
    int (*put)(tailrace_bridge *, double, const tailrace_array *, int, int, tailrace_receipt *);
    int (*stage)(tailrace_bridge *, const tailrace_array *);
    int (*redistribute)(tailrace_bridge *, const tailrace_block *, int);
    int (*wait_for_receipt)(tailrace_bridge *, tailrace_receipt *, double);
    int (*steering)(tailrace_bridge *, const char *, double *, int);
    int (*statistics)(tailrace_bridge *, tailrace_totals *);
    int (*fail)(tailrace_bridge *, const char *);
    int (*close)(tailrace_bridge *, double, tailrace_totals *);
    int (*engine)(const char *);
    int (*close_all)(int);
};

/* For the ADIOS2 plugin: hands over one of the messages of engine/messages.py. Fails as the others do. */
int tailrace_engine(const char *message);

/* Leaves `calls` as it is on failure, and passes the cause to `report`. */
void tailrace_start_interpreter(struct tailrace_calls *calls, void (*report)(const char *));

/* False once a host that shares its own Python has finalized it. */
int tailrace_interpreter_runs(void);

#endif
