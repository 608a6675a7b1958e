/* The C rank of benchmarks.moments. Arguments: ADDRESS RANK RANKS NZ STEPS PERIOD_US. Macros name the type. */
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>
#include <time.h>
#include <unistd.h>

static long microseconds(clockid_t which) {
    struct timespec clock;
    clock_gettime(which, &clock);
    return 1000000L * clock.tv_sec + clock.tv_nsec / 1000;
}

static long resident_kib(void) {
    char line[256];
    long size = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "VmRSS: %ld", &size);
    fclose(status);
    return size;
}

int main(int argc, char **argv) {
    if (argc != 7) return 2;
    int rank = atoi(argv[2]), ranks = atoi(argv[3]), nz = atoi(argv[4]), steps = atoi(argv[5]), period_us = atoi(argv[6]);
    long size = 32L * 24 * nz * 32 * 16;
    VALUE *f = malloc(size * sizeof *f);
    for (long i = 0; i < size; i++) f[i] = 1 + i % 7;
    long before_kib = resident_kib();
    tailrace_block block = {.name = "f", .dtype = DTYPE, .ndim = 5, .global_shape = {32 * ranks, 24, nz, 32, 16},
                            .start = {32 * rank}, .shape = {32, 24, nz, 32, 16}};
    tailrace_bridge *bridge = tailrace_open(argv[1], rank, ranks, &block, 1, NULL);
    tailrace_wait_for_analysis(bridge, 120);
    for (int step = 0; step < steps; step++) {
        f[0] = step;
        long cpu_us = microseconds(CLOCK_PROCESS_CPUTIME_ID), began = microseconds(CLOCK_MONOTONIC);
        tailrace_put(bridge, step, &(tailrace_array){.name = "f", .data = f}, 1, TAILRACE_DEFAULT_WAIT, NULL);
        long stall_us = microseconds(CLOCK_MONOTONIC) - began;
        usleep(period_us - microseconds(CLOCK_REALTIME) % period_us); /* All ranks wake at once. */
        printf("%g %g\n", 1e-6 * stall_us, 1e-6 * (microseconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_us));
    }
    tailrace_totals totals;
    tailrace_statistics(bridge, &totals);
    printf("%ld %ld %ld\n", (long)totals.sent_bytes, (long)totals.buffer_bytes, resident_kib() - before_kib);
    return tailrace_close(bridge, 60, NULL) != 0;
}
