/* Restarts at step 7, computes into the bridge's buffers until it is steered, and then fails. */
#include <stdio.h>
#include <tailrace.h>
#include <unistd.h>

int main(int argc, char **argv) {
    const double r[] = {0.5, 0.9};
    const tailrace_block blocks[] = {
        {.name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 2, .global_shape = {2, 3}, .shape = {2, 3},
         .ghosts = {1, 1}, .units = "V", .axes = {{"r", r, 2, "m"}, {.name = "theta"}}, .moving = {1}},
        {.name = "unread", .dtype = TAILRACE_FLOAT64}};
    tailrace_bridge *bridge = tailrace_open(argv[argc - 1], 0, 1, blocks, 2, &(tailrace_options){.first_step = 7});
    tailrace_wait_for_analysis(bridge, 60);
    printf("wants=%d %d\n", tailrace_wants(bridge, "phi"), tailrace_wants(bridge, "unread"));
    printf("unknown=%d\n", tailrace_buffer(bridge, "psi") == NULL);

    double gains[2] = {0};
    for (int step = 7; tailrace_steering(bridge, "gains", gains, 2) == 0; step++) {
        tailrace_wait_for_analysis(bridge, 60);
        tailrace_wants(bridge, "unread");
        double(*phi)[3] = tailrace_buffer(bridge, "phi");
        for (int i = 0; i < 6; i++) phi[i / 3][i % 3] = 10 * step + i;
        tailrace_array array = {.name = "phi", .data = phi};
        tailrace_shift(bridge, "r", 0.25 * step);
        tailrace_put(bridge, step, &array, 1, TAILRACE_DEFAULT_WAIT | TAILRACE_CHECKPOINT, NULL);
        usleep(20000);
    }
    printf("gains=%g %g\ntoo_few=%d\n", gains[0], gains[1], tailrace_steering(bridge, "gains", gains, 1));
    return 3;
}
