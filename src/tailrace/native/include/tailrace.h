/* Tailrace for C and C++ simulations. Build with `tailrace config --cflags --libs`.
 *
 * No function aborts, exits or makes an MPI call. One that fails returns TAILRACE_ERROR (or NULL),
 * prints the cause on stderr and keeps it for tailrace_error(). Trouble in the analysis cluster is
 * no failure: it shows as skipped steps. Any thread may call, one at a time for each bridge.
 * A timeout may be INFINITY. In a process forked after tailrace_open, every call fails.
 */
#ifndef TAILRACE_H
#define TAILRACE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TAILRACE_MAX_DIMS 8
#define TAILRACE_ERROR (-1)
#define TAILRACE_AUTO_TIMEOUT (-1.0) /* For tailrace_close. */
#define TAILRACE_ID_SIZE 17          /* For tailrace_id: 16 characters and a null. */

enum tailrace_status { TAILRACE_ACCEPTED, TAILRACE_SKIPPED, TAILRACE_PENDING };

/* How long tailrace_put waits for its step to be accepted. */
enum tailrace_wait {
    TAILRACE_NO_WAIT,     /* Not at all. */
    TAILRACE_WAIT,        /* For up to three quarters of put_timeout_s. */
    TAILRACE_DEFAULT_WAIT /* For up to 10 ms, and only in a small run in which that is enough. */
};

/* Added to one of those with |, on all ranks: the simulation can later restart at the step after this one. */
#define TAILRACE_CHECKPOINT 4

enum tailrace_dtype {
    TAILRACE_FLOAT32 = 1,
    TAILRACE_FLOAT64,
    TAILRACE_COMPLEX64,
    TAILRACE_COMPLEX128,
    TAILRACE_INT8,
    TAILRACE_INT16,
    TAILRACE_INT32,
    TAILRACE_INT64,
    TAILRACE_UINT8,
    TAILRACE_UINT16,
    TAILRACE_UINT32,
    TAILRACE_UINT64,
    TAILRACE_BOOL
};

typedef struct tailrace_bridge tailrace_bridge;

/* The labels of one axis. If one axis of a block has a name, all of them need one. */
typedef struct tailrace_axis {
    const char *name;
    const double *coords; /* Those of the whole axis or of this block, without ghost cells, or NULL. */
    int64_t count;        /* Of coords. */
    const char *units;    /* Of coords, or NULL. */
} tailrace_axis;

/* One rank's part of an array. The fields after `shape` may be left zero. A rank that holds several
 * blocks of an array, up to 8,192, declares each under the same name.
 *
 * Particles are declared column by column, alike on every rank. A column has `is_column`, a dtype, and a
 * name such as "e/x", which is the column "x" of the particles "e". It may have `every` and `units`. */
typedef struct tailrace_block {
    const char *name;
    int dtype;
    int ndim;
    int64_t global_shape[TAILRACE_MAX_DIMS];
    int64_t start[TAILRACE_MAX_DIMS];
    int64_t shape[TAILRACE_MAX_DIMS];  /* Without ghost cells. */
    int64_t ghosts[TAILRACE_MAX_DIMS]; /* Cells that the rank's memory has at each end of an axis. */
    int every;                         /* Put only on steps that are multiples of this. */
    int is_static;                     /* Put only on the run's first step. */
    const char *units;                 /* Of the values. */
    tailrace_axis axes[TAILRACE_MAX_DIMS];
    int is_column;
    /* Along an axis with a 1 here, neighbours both hold their common face, and both count it in `shape`.
     * The value of the block that starts there is the one that is sent. */
    int nodal[TAILRACE_MAX_DIMS];
    /* Along an axis with a 1 here, an analyst's x.coords follows tailrace_shift. */
    int moving[TAILRACE_MAX_DIMS];
} tailrace_block;

/* Where elements lie, for memory that is padded, interleaved or not row-major. */
typedef struct tailrace_layout {
    int dtype;
    int ndim;
    int64_t shape[TAILRACE_MAX_DIMS];
    int64_t strides_bytes[TAILRACE_MAX_DIMS];
} tailrace_layout;

/* One step's values. With no layout, `data` is the start of a row-major array with the block's shape
 * and ghost cells. With one, it is the block's first element, and `ghosts` plays no part.
 *
 * Several blocks of one name are given in the order of their declaration, those that were staged first.
 * A layout with one more axis than the block gives several at once: its last axis counts them.
 *
 * A column of particles needs a layout with one axis, whose length is this step's number of rows. There a
 * dtype of 0 is the declared one, and a stride of 0 means no gaps. So all columns can share one layout. */
typedef struct tailrace_array {
    const char *name;
    const void *data;
    const tailrace_layout *layout;
} tailrace_array;

/* Zero means the default. */
typedef struct tailrace_options {
    double put_timeout_s;
    int64_t buffer_bytes;
    int64_t first_step; /* The number of the first put, in a run that starts from a checkpoint. */
} tailrace_options;

/* Each that is NULL comes from its environment variable, if that is set. */
typedef struct tailrace_names {
    const char *simulation; /* TAILRACE_SIMULATION: its name, which lasts through restarts. */
    const char *launch;     /* TAILRACE_LAUNCH: the same on all ranks of one start, if no launcher gives one. */
    const char *follows;    /* TAILRACE_FOLLOWS: the tailrace_id in the checkpoint that it restarts from. */
    const char *parameters; /* TAILRACE_PARAMETERS: what describes it in a pool, as JSON: {"drive": 3.5} */
} tailrace_names;

typedef struct tailrace_receipt {
    int64_t step;
    int64_t nbytes;
    int status;
} tailrace_receipt;

typedef struct tailrace_totals {
    int64_t accepted;
    int64_t skipped;
    int64_t pending;
    int64_t sent_bytes;
    int64_t buffer_bytes;
    double worst_stall_s;
} tailrace_totals;

/* `address` is tcp://host:port or the path of the scheduler's contact file. `options` may be NULL.
 * Every other function accepts the NULL that a failure returns, and fails in its turn. */
tailrace_bridge *tailrace_open(const char *address, int rank, int size, const tailrace_block *blocks,
                               int count, const tailrace_options *options);

/* The same, for a simulation that states some of its names. `names` may be NULL. */
tailrace_bridge *tailrace_open_named(const char *address, int rank, int size, const tailrace_block *blocks,
                                     int count, const tailrace_options *options, const tailrace_names *names);

/* Writes the run's id, to store in a checkpoint and to give as `follows` at the restart. Returns 0, and
 * never waits. Rank 0 has the id from the start, and the others once the run has formed. Until then, and if
 * the call fails, it is "not-yet-in-a-run". A restart that follows this starts its analyses afresh. */
int tailrace_id(tailrace_bridge *bridge, char id[TAILRACE_ID_SIZE]);

/* Returns 1 once the next step is admitted, and 0 after the timeout, when tailrace_error() says what
 * is missing. Fails if the ranks' blocks overlap, leave a gap or disagree. */
int tailrace_wait_for_analysis(tailrace_bridge *bridge, double timeout_s);

/* Returns 1 if the next step may read any of this rank's blocks of the array, and 0 if the next put needs
 * none. The answer differs between ranks, so it must not guard a collective call.
 * After a failed open it is 0. */
int tailrace_wants(tailrace_bridge *bridge, const char *name);

/* For a moving window: from the next put on, the coordinates along this axis are the declared ones plus
 * `distance`, also after tailrace_redistribute. Rank 0's value counts. A call that fails changes nothing. */
int tailrace_shift(tailrace_bridge *bridge, const char *axis, double distance);

/* Memory to compute the next step's block into: row-major, with no ghost cells, and with undefined
 * contents. Pass it to the next put, which takes it back without a copy. Ask again for each step.
 * It is NULL only for a wrong name or bridge. */
void *tailrace_buffer(tailrace_bridge *bridge, const char *name);

/* The same for one of several blocks of a name, counted from 0 in the order of their declaration. */
void *tailrace_block_buffer(tailrace_bridge *bridge, const char *name, int number);

/* States the number of the next put, counted from `first_step`. The number of a failed put tries it again,
 * and a higher one gives up the steps between. With a lower one, the put fails. Returns 0. */
int tailrace_step(tailrace_bridge *bridge, int64_t step);

/* Offers one step and returns its status. The arrays may be overwritten as soon as it returns.
 * `receipt` may be NULL. A failed call uses up no step. On one of several ranks, tailrace_step must then
 * come before the next put. Otherwise that put aborts the run, and all later ones fail. */
int tailrace_put(tailrace_bridge *bridge, double time, const tailrace_array *arrays, int count, int wait,
                 tailrace_receipt *receipt);

/* Copies an array now and adds it to the next put, for one that is out of reach by then. Returns 0.
 * It outlives a put that fails, unless its name is then staged again or put whole, or the step is given up. */
int tailrace_stage(tailrace_bridge *bridge, const tailrace_array *array);

/* From the next step on, this rank holds these blocks. All ranks call it before the same step, each with
 * its whole new declaration, as for tailrace_open. The next put brings the static arrays again. Buffers
 * and staged arrays from before the call are void. It waits for nobody, and steps are skipped until the
 * cluster is ready, unless the ranks call tailrace_wait_for_analysis. Returns 0. */
int tailrace_redistribute(tailrace_bridge *bridge, const tailrace_block *blocks, int count);

/* Waits while a receipt, one of the latest 1,024, is pending. Updates it and returns its status. */
int tailrace_wait_for_receipt(tailrace_bridge *bridge, tailrace_receipt *receipt, double timeout_s);

/* On rank 0, writes the latest steering value of this name to `values`, in row-major order, and returns 1.
 * Returns 0 and leaves `values` alone if there is none yet, and on other ranks. Fails unless the value
 * has `count` real numbers. It never waits. */
int tailrace_steering(tailrace_bridge *bridge, const char *name, double *values, int count);

/* Returns 0. */
int tailrace_statistics(tailrace_bridge *bridge, tailrace_totals *totals);

/* Says why the simulation is about to end early, so that the run is shown as aborted once the bridge
 * closes. Returns 0. */
int tailrace_fail(tailrace_bridge *bridge, const char *reason);

/* Hands over what is in flight and frees the bridge. Returns the number of steps that it could not
 * deliver, which tailrace_error() then names. `totals` may be NULL. TAILRACE_AUTO_TIMEOUT allows
 * 30 s, or 600 s while a worker still takes its steps. A bridge that is still open when the program
 * exits is closed in that way, and an exit status other than 0 shows the run as aborted. */
int tailrace_close(tailrace_bridge *bridge, double timeout_s, tailrace_totals *totals);

/* The calling thread's latest failure, or "". */
const char *tailrace_error(void);

#ifdef __cplusplus
}
#endif
#endif
