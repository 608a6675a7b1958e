/* Makes each mistake in turn, and prints the result and the message. */
#include <stdio.h>
#include <tailrace.h>

static void show(const char *mistake, int result) { printf("%s=%d %s\n", mistake, result, tailrace_error()); }

static int opens(const char *address, int rank, tailrace_block block) {
    return tailrace_open(address, rank, 1, &block, 1, NULL) ? 0 : TAILRACE_ERROR;
}

static int put(tailrace_bridge *bridge, tailrace_array array) {
    return tailrace_put(bridge, 0, &array, 1, TAILRACE_WAIT, NULL);
}

int main(int argc, char **argv) {
    const char *address = argv[argc - 1];
    double cells[2][3] = {{0}};
    const tailrace_array array = {.name = "phi", .data = cells};
    const tailrace_block good = {
        .name = "phi", .dtype = TAILRACE_FLOAT64, .ndim = 2, .global_shape = {2, 3}, .shape = {2, 3}};
    tailrace_block untyped = good, outside = good, flat = good, twice[] = {good, good};
    untyped.dtype = 0, outside.start[0] = 1, flat.ndim = 0;

    show("unopened", put(NULL, array));
    show("address", opens(NULL, 0, good));
    show("rank", opens(address, 1, good));
    show("untyped", opens(address, 0, untyped));
    show("outside", opens(address, 0, outside));
    show("ndim", opens(address, 0, flat));

    twice[0].global_shape[0] = twice[1].global_shape[0] = 4, twice[1].start[0] = 2;
    tailrace_bridge *pair = tailrace_open(address, 0, 1, twice, 2, NULL);
    show("one of two", put(pair, array));
    show("which buffer", tailrace_buffer(pair, "phi") ? 0 : TAILRACE_ERROR);
    show("three of two", tailrace_put(pair, 0, (tailrace_array[]){array, array, array}, 3, TAILRACE_WAIT, NULL));
    show("third buffer", tailrace_block_buffer(pair, "phi", 2) ? 0 : TAILRACE_ERROR);
    tailrace_close(pair, 0.1, NULL);

    tailrace_bridge *bridge = tailrace_open(address, 0, 1, &good, 1, NULL);
    show("name", put(bridge, (tailrace_array){"psi", cells, NULL}));
    show("null", put(bridge, (tailrace_array){"phi", NULL, NULL}));
    show("shape", put(bridge, (tailrace_array){"phi", cells, &(tailrace_layout){good.dtype, 2, {3, 2}, {16, 8}}}));
    show("dtype", put(bridge, (tailrace_array){"phi", cells, &(tailrace_layout){TAILRACE_INT64, 2, {2, 3}, {24, 8}}}));
    show("twice", tailrace_put(bridge, 0, (tailrace_array[]){array, array}, 2, TAILRACE_WAIT, NULL));
    show("missing", tailrace_put(bridge, 0, NULL, 0, TAILRACE_WAIT, NULL));
    show("receipt", tailrace_wait_for_receipt(bridge, &(tailrace_receipt){.step = 7}, 0));
    show("alone", tailrace_wait_for_analysis(bridge, 0.3));

    tailrace_receipt receipt;
    tailrace_put(bridge, 0, &array, 1, TAILRACE_WAIT, &receipt);
    printf("first=step %d skipped %d\n", (int)receipt.step, receipt.status == TAILRACE_SKIPPED);
    tailrace_close(bridge, 0.1, NULL);
    show("closed", put(bridge, array));
    return 0;
}
