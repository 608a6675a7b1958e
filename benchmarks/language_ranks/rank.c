/* The C rank of benchmarks.languages. Arguments: ADDRESS NX NY NZ STEPS PAUSE_US. */
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>
#include <time.h>
#include <unistd.h>

#ifndef BLOCKS
#define BLOCKS 1 /* The rank's cells are declared as this many slabs. It must divide NX. */
#endif

static double now(void) {
    struct timespec clock;
    clock_gettime(CLOCK_MONOTONIC, &clock);
    return clock.tv_sec + 1e-9 * clock.tv_nsec;
}

static void usage(double *figures) {
    char line[256];
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) {
        sscanf(line, "VmRSS: %lf", &figures[1]);
        sscanf(line, "RssAnon: %lf", &figures[2]);
    }
    fclose(status);
    figures[0] = now();
}

int main(int argc, char **argv) {
    if (argc != 7) return 2;
    int nx = atoi(argv[2]), ny = atoi(argv[3]), nz = atoi(argv[4]), steps = atoi(argv[5]);
    float(*x)[ny + 4][nz + 4] = malloc((nx + 4) * sizeof *x);
    for (size_t i = 0; i < (nx + 4) * sizeof *x / sizeof(float); i++) ((float *)x)[i] = -1;

    double before[3], after[3];
    usage(before);
    tailrace_block blocks[BLOCKS];
    tailrace_array arrays[BLOCKS];
    for (int i = 0, slab = nx / BLOCKS; i < BLOCKS; i++) {
        blocks[i] = (tailrace_block){.name = "x", .dtype = TAILRACE_FLOAT32, .ndim = 3, .global_shape = {nx, ny, nz},
                                     .start = {i * slab}, .shape = {slab, ny, nz}, .ghosts = {2, 2, 2}};
        arrays[i] = (tailrace_array){.name = "x", .data = x[i * slab]};
    }
    tailrace_bridge *bridge = tailrace_open(argv[1], 0, 1, blocks, BLOCKS, NULL);
    usage(after);
    printf("%g %g %g\n", after[0] - before[0], after[1] - before[1], after[2] - before[2]);

    tailrace_wait_for_analysis(bridge, 60);
    for (int step = 0; step < steps; step++) {
        tailrace_receipt receipt;
        x[3][4][5] = step + 1;
        int wait = step % 2 ? TAILRACE_DEFAULT_WAIT : TAILRACE_NO_WAIT;
        double began = now();
        tailrace_put(bridge, step, arrays, BLOCKS, wait, &receipt);
        double stall_s = now() - began;
        usleep(atoi(argv[6]));
        printf("%d %d %g\n", step % 2, tailrace_wait_for_receipt(bridge, &receipt, 60), stall_s);
    }
    return tailrace_close(bridge, 60, NULL) != 0;
}
