/* Has a thread wake on another core than its waker's.
 *
 * In a virtual machine, Linux may not count a halted core as idle. A woken thread then queues behind its waker, while
 * the core beside them stays empty. So the waker takes its own core from the thread's mask, wakes it, and gives the
 * core back at once. The kernel is then free to move the thread again.
 *
 * A thread always gets back the mask of its process' main thread, which is never changed here. So it follows
 * `taskset` and cpusets. Only speed depends on any of this, and errors are ignored. See journal/small-steps-0.9.md.
 */
#include <sched.h>
#include <stdbool.h>

typedef struct {
    cpu_set_t all, others;
} Cores;

/* Returns whether the process may run both on the caller's core and on another. */
static bool find_cores(pid_t process, Cores *cores) {
    int own = sched_getcpu();
    if (own < 0 || sched_getaffinity(process, sizeof cores->all, &cores->all)) return false;
    cores->others = cores->all;
    CPU_CLR(own, &cores->others);
    return CPU_ISSET(own, &cores->all) && CPU_COUNT(&cores->others);
}
