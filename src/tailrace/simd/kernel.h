/* How native code calls a kernel: a loop that is bound to its arrays' shapes and strides, and runs a stretch at a time.
 *
 * A kernel walks `size` elements in a fixed order. It never changes once it is bound, so threads may share it. All
 * that changes is in the caller's `state`. None of the three functions needs the GIL, and they leave the thread's
 * floating-point modes and flags as they found them. Where the stretches end changes no bit of a result. */

#ifndef TAILRACE_KERNEL_H
#define TAILRACE_KERNEL_H

#include <stdint.h>

/* What `finish` may return, or-ed together. After the first two the results are NumPy's. After the last they are void. */
enum { KERNEL_OVERFLOWED = 1, KERNEL_UNDERFLOWED = 2, KERNEL_GAVE_UP = 4 };

/* Memory that the caller will soon need. A kernel that leaves the memory bus idle fetches it meanwhile. */
typedef struct {
    const char *start;
    int64_t bytes;
} Fetch;

typedef struct Kernel Kernel;
struct Kernel {
    /* `state` has `state_bytes`, with any content and alignment. `arrays` has the address of the first element of each
     * operand, and then of each output. The list is copied, and the arrays must stay until `finish` has returned. No
     * operand is read yet. A walk may be abandoned or begun again at any time. */
    void (*begin)(const Kernel *, void *state, char *const *arrays);
    /* Goes on with the walk, and reads no element from number `end` on. `fetch` may be NULL. */
    void (*add)(const Kernel *, void *state, int64_t end, const Fetch *fetch);
    /* Walks whatever is left, and completes the outputs. */
    int (*finish)(const Kernel *, void *state);
    int64_t size, state_bytes, arrays;
};

#endif
