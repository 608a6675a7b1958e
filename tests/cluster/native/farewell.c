/* Puts its last step from an exit handler that it registered before opening the bridge. */
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>

static tailrace_bridge *bridge;

static void put_last(void) {
    double value = 1;
    int status = tailrace_put(bridge, 0, &(tailrace_array){"a", &value, NULL}, 1, TAILRACE_WAIT, NULL);
    printf("failed=%d\n", status == TAILRACE_ERROR);
}

int main(int argc, char **argv) {
    tailrace_block block = {.name = "a", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {1}, .shape = {1}};
    atexit(put_last);
    bridge = tailrace_open(argv[argc - 1], 0, 1, &block, 1, NULL);
    return 0;
}
