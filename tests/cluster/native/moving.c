/* A rank whose nodal blocks move on every second step. Its arguments are the address, its rank and the size. */
#include <stdlib.h>
#include <tailrace.h>

enum { BLOCKS = 200, CELLS = 2, STEPS = 6 };
static double values[BLOCKS][CELLS + 1];
static tailrace_block blocks[BLOCKS];
static tailrace_array arrays[BLOCKS];

static int declare(int rank, int size, int step) {
    int count = 0;
    for (int b = 0; b < BLOCKS; b++)
        if (b / (step + 1) % size == rank)
            blocks[count++] = (tailrace_block){.name = "ex", .dtype = TAILRACE_FLOAT64, .ndim = 1,
                                               .global_shape = {BLOCKS * CELLS + 1}, .start = {b * CELLS},
                                               .shape = {CELLS + 1}, .nodal = {1}};
    return count;
}

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    int rank = atoi(argv[2]), size = atoi(argv[3]), count = declare(rank, size, 0);
    tailrace_bridge *bridge = tailrace_open(argv[1], rank, size, blocks, count, NULL);
    for (int step = 0; step < STEPS; step++) {
        if (step && step % 2 == 0) {
            count = declare(rank, size, step);
            if (tailrace_redistribute(bridge, blocks, count)) return 1;
        }
        if (tailrace_wait_for_analysis(bridge, 60) != 1) return 1;
        for (int b = 0; b < count; b++) {
            for (int i = 0; i <= CELLS; i++) values[b][i] = 1000 * step + blocks[b].start[0];
            arrays[b] = (tailrace_array){.name = "ex", .data = values[b]};
        }
        if (tailrace_put(bridge, step, arrays, count, TAILRACE_NO_WAIT, NULL) == TAILRACE_ERROR) return 1;
    }
    return tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL);
}
