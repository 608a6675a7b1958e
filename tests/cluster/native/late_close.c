/* Closes its bridge from an exit handler that it registered before opening it, as a C++ global would. */
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>

static tailrace_bridge *bridge;
static tailrace_receipt receipt;

static void finish(void) {
    tailrace_totals totals;
    printf("is_skipped=%d\n", tailrace_wait_for_receipt(bridge, &receipt, 1) == TAILRACE_SKIPPED);
    printf("undelivered=%d\n", tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, &totals));
    printf("skipped=%d\n", (int)totals.skipped);
}

int main(int argc, char **argv) {
    tailrace_block block = {.name = "a", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {1}, .shape = {1}};
    double value = 1;
    atexit(finish);
    bridge = tailrace_open(argv[argc - 1], 0, 1, &block, 1, NULL);
    tailrace_put(bridge, 0, &(tailrace_array){"a", &value, NULL}, 1, TAILRACE_WAIT, &receipt);
    return 0;
}
