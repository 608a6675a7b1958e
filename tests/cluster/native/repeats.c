/* Puts steps of one form from ever new addresses, each when it reads a line. Arguments: ADDRESS. */
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>

static float *filled(int first) {
    float *values = malloc(6 * sizeof *values);
    for (int i = 0; i < 6; i++) values[i] = first + i;
    return values;
}

int main(int argc, char **argv) {
    tailrace_block blocks[] = {
        {.name = "x", .dtype = TAILRACE_FLOAT32, .ndim = 1, .global_shape = {8}, .shape = {4}, .ghosts = {1}},
        {.name = "y", .dtype = TAILRACE_FLOAT32, .ndim = 1, .global_shape = {3}, .shape = {3}},
        {.name = "x", .dtype = TAILRACE_FLOAT32, .ndim = 1, .global_shape = {8}, .start = {4}, .shape = {4}}};
    tailrace_bridge *bridge = tailrace_open(argv[argc - 1], 0, 1, blocks, 3, NULL);
    tailrace_receipt receipt;
    for (int step = 0; tailrace_wait_for_analysis(bridge, 60) == 1 && getchar() == '\n'; step++) {
        tailrace_layout layout = {TAILRACE_FLOAT32, 1, {3}, {step == 5 ? 4 : 8}};
        tailrace_array arrays[] = {{"x", filled(step), NULL}, {"y", filled(10 * step), &layout}, {"x", filled(-step), NULL}};
        if (tailrace_put(bridge, step / 2.0, arrays, 3, TAILRACE_NO_WAIT, &receipt) != TAILRACE_PENDING) return 1;
        if (receipt.step != step || receipt.nbytes != 44) return 2;
    }
    if (tailrace_wait_for_receipt(bridge, &receipt, 60) != TAILRACE_ACCEPTED) return 3;
    return tailrace_close(bridge, 60, NULL);
}
