/* Checks nothing, as the manual allows, although its bridge cannot be opened. */
#include <tailrace.h>

int main(void) {
    tailrace_block block = {
        .name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {1}, .shape = {1}};
    tailrace_bridge *bridge = tailrace_open("", 0, 1, &block, 1, NULL);
    if (tailrace_wants(bridge, "phi")) *(double *)tailrace_buffer(bridge, "phi") = 1;
    return bridge != NULL;
}
