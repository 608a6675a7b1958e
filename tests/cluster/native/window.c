/* One of two ranks with a moving window. Its arguments are the address and its rank.
 * It makes mistakes on the way, and goes on regardless. */
#include <math.h>
#include <stdlib.h>
#include <tailrace.h>

int main(int argc, char **argv) {
    int rank = atoi(argv[argc - 1]);
    tailrace_block block = {.name = "u", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {2},
                            .start = {rank}, .shape = {1}, .axes = {{"z", (double[]){0, 1}, 2, NULL}},
                            .moving = {1}};
    tailrace_bridge *bridge = tailrace_open(argv[1], rank, 2, &block, 1, NULL);
    if (tailrace_shift(bridge, "z", 100)) return 1;
    if (!tailrace_shift(bridge, "Z", 5) || !tailrace_shift(bridge, "z", NAN)) return 2;
    for (int step = 0; step < 5; step++) {
        double u = step;
        if (step == 1 && tailrace_redistribute(bridge, &block, 1)) return 3;
        tailrace_wait_for_analysis(bridge, 60);
        tailrace_array array = {rank == 1 && step == 2 ? "misspelt" : "u", &u, NULL};
        tailrace_receipt receipt;
        tailrace_step(bridge, step);
        if (tailrace_put(bridge, step, &array, 1, TAILRACE_WAIT, &receipt) == TAILRACE_ERROR) continue;
        if (tailrace_wait_for_receipt(bridge, &receipt, 0) == TAILRACE_ERROR || receipt.step != step) return 4;
    }
    tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL);
    return 0;
}
