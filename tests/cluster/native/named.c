/* One of two ranks that state their names. Its arguments are the address and its rank. It prints its id
 * before and after its run has formed. Rank 1's put of step 0 is refused, and it goes on. */
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>

int main(int argc, char **argv) {
    int rank = atoi(argv[argc - 1]);
    char id[TAILRACE_ID_SIZE];
    tailrace_block block = {
        .name = "u", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {2}, .start = {rank}, .shape = {1}};
    tailrace_names names = {.simulation = "Rånd", .launch = "given", .follows = "0123456789abcdef"};
    tailrace_id(NULL, id);
    printf("unopened=%s\n", id);
    tailrace_bridge *bridge = tailrace_open_named(argv[1], rank, 2, &block, 1, NULL, &names);
    for (int step = 0; step < 2; step++) {
        double u = step;
        tailrace_wait_for_analysis(bridge, 60);
        tailrace_step(bridge, step);
        tailrace_put(bridge, 0, &(tailrace_array){rank > step ? "misspelt" : "u", &u, NULL}, 1, 0, NULL);
    }
    tailrace_id(bridge, id);
    printf("id=%s\n", id);
    return tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL) < 0;
}
