/* Forks, lets the child use the bridge, and ends right after a put without closing. */
#include <stdio.h>
#include <sys/wait.h>
#include <tailrace.h>
#include <unistd.h>

enum { CELLS = 1 << 20 };
static double phi[CELLS];

int main(int argc, char **argv) {
    tailrace_block block = {
        .name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {CELLS}, .shape = {CELLS}};
    tailrace_array array = {.name = "phi", .data = phi};
    tailrace_bridge *bridge = tailrace_open(argv[argc - 1], 0, 1, &block, 1, NULL);
    tailrace_wait_for_analysis(bridge, 60);
    if (!fork()) {
        int status = tailrace_put(bridge, 0, &array, 1, TAILRACE_WAIT, NULL);
        printf("child=%d %s\n", status, tailrace_error());
        return 0;
    }
    wait(NULL);
    phi[CELLS - 1] = 7;
    return tailrace_put(bridge, 0, &array, 1, TAILRACE_NO_WAIT, NULL) == TAILRACE_ERROR;
}
