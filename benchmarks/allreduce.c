/* A memory-bound solver, like conjugate gradients: each sweep updates a field, and ends in an allreduce.
 *
 * The ranks meet in shared memory, and spin while they wait, as MPI does. See allreduce.py.
 */
#include <stdatomic.h>
#include <time.h>

#define LANES 16

/* One rank's cache line. It has two sums, since a rank may write its next while another reads its last. */
typedef struct {
    _Alignas(64) atomic_long sweeps;
    double sums[2];
} Post;

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static double sweep(float *restrict field, const float *restrict source, long length) {
    float sums[LANES] = {0};
    double sum = 0;
    for (long i = 0; i + LANES <= length; i += LANES)
        for (int lane = 0; lane < LANES; lane++)
            sums[lane] += field[i + lane] = 0.5f * (field[i + lane] + source[i + lane]);
    for (int lane = 0; lane < LANES; lane++) sum += sums[lane];
    return sum;
}

double allreduce(Post *posts, int rank, int ranks, double own) {
    long number = posts[rank].sweeps + 1;
    double sum = 0;
    posts[rank].sums[number % 2] = own;
    posts[rank].sweeps = number;
    for (int other = 0; other < ranks; other++) {
        while (posts[other].sweeps < number) {}
        sum += posts[other].sums[number % 2];
    }
    return sum;
}

/* Writes how long each sweep and its allreduce were without the core to `off_core_s`. */
void solve(Post *posts, int rank, int ranks, float *fields, long length, int sweeps, double *off_core_s) {
    for (int i = 0; i < sweeps; i++) {
        double before_s = seconds(CLOCK_MONOTONIC) - seconds(CLOCK_THREAD_CPUTIME_ID);
        allreduce(posts, rank, ranks, sweep(fields, fields + length, length));
        off_core_s[i] = seconds(CLOCK_MONOTONIC) - seconds(CLOCK_THREAD_CPUTIME_ID) - before_s;
    }
}
