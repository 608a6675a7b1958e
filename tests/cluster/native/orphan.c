/* Forks children that outlive it, one while it connects and one later, and is then killed. */
#include <signal.h>
#include <stdio.h>
#include <tailrace.h>
#include <unistd.h>

static void leave_child(void) {
    if (!fork()) _exit(getchar());
}

int main(int argc, char **argv) {
    double phi = 0;
    tailrace_block block = {.name = "phi", .dtype = TAILRACE_FLOAT64};
    tailrace_bridge *bridge = tailrace_open(argv[argc - 1], 0, 1, &block, 1, NULL);
    leave_child();
    tailrace_wait_for_analysis(bridge, 60);
    tailrace_receipt receipt;
    tailrace_put(bridge, 0, &(tailrace_array){.name = "phi", .data = &phi}, 1, TAILRACE_WAIT, &receipt);
    tailrace_wait_for_receipt(bridge, &receipt, 60);
    leave_child();
    return raise(SIGKILL);
}
