/* Stages arrays around failed puts, and stages a buffer that it then overwrites. */
#include <tailrace.h>

static tailrace_bridge *bridge;

static void stage(const char *name, double value) { tailrace_stage(bridge, &(tailrace_array){name, &value, NULL}); }

static int put(const char *name, double value) {
    return tailrace_put(bridge, 0, &(tailrace_array){name, &value, NULL}, 1, TAILRACE_WAIT, NULL) != TAILRACE_ERROR;
}

int main(int argc, char **argv) {
    tailrace_block a = {.name = "a", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {1}, .shape = {1}};
    tailrace_block blocks[] = {a, a, a};
    blocks[1].name = blocks[2].name = "b";
    blocks[1].global_shape[0] = blocks[2].global_shape[0] = 2, blocks[2].start[0] = 1;
    bridge = tailrace_open(argv[argc - 1], 0, 1, blocks, 3, NULL);

    tailrace_wait_for_analysis(bridge, 60); /* A failed call uses up nothing. */
    stage("a", 1), stage("b", 2);
    tailrace_stage(bridge, &(tailrace_array){"a", NULL, NULL});
    if (put("misspelt", 0) || !put("b", 3)) return 1;

    tailrace_wait_for_analysis(bridge, 60); /* What is given anew replaces what a failed put has left. */
    stage("a", -1), stage("b", -1);
    if (put("misspelt", 0)) return 2;
    stage("b", 5), stage("b", 6);
    if (!put("a", 4)) return 3;

    tailrace_wait_for_analysis(bridge, 60);
    double *lent = tailrace_buffer(bridge, "a");
    *lent = 7;
    tailrace_stage(bridge, &(tailrace_array){"a", lent, NULL});
    *lent = -1;
    stage("b", 8);
    return put("b", 9) ? tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL) : 4;
}
