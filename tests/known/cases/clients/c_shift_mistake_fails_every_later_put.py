"""A C solver calls tailrace_shift once with a wrong name ("Z"), and with the right one on every step.

S12: a mistake returns TAILRACE_ERROR and uses no step, and the program can go on. So either that call
fails, or at most the next put. Later puts, which have nothing wrong, must work. The control has no wrong
call.
"""

import subprocess

from common import CONTROL, local_cluster, read, run, start
from extra import build_c

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <tailrace.h>
int main(int argc, char **argv) {
    double z[8] = {0, 1, 2, 3, 4, 5, 6, 7}, u[8] = {0};
    tailrace_block block = {.name = "u", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {8},
                            .shape = {8}, .axes = {{"z", z, 8}}, .moving = {1}};
    tailrace_bridge *bridge = tailrace_open(argv[1], 0, 1, &block, 1, NULL);
    int returned = 0, failed = 0;
    for (int step = 0; step < 20; step++) {
        if (step == 2 && atoi(argv[2])) returned = tailrace_shift(bridge, "Z", step);
        tailrace_shift(bridge, "z", step);
        if (tailrace_wait_for_analysis(bridge, 60) != 1) return 1;
        tailrace_array array = {"u", u};
        failed += tailrace_put(bridge, step, &array, 1, TAILRACE_WAIT, NULL) == TAILRACE_ERROR;
    }
    printf("%d %d\n", returned, failed);
    return tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL);
}
"""


def case(folder):
    program = build_c(folder, SOURCE)
    cluster, client = local_cluster()
    solver = start(program, cluster.address, int(not CONTROL), stdout=subprocess.PIPE)
    job = client.submit({"sum": client.array("u", timeout=60).sum("z")})
    results = read(job, "sum", 60)
    returned, failed = map(int, solver.communicate(timeout=60)[0].split())
    got = f"the call returned {returned}, {failed} of 20 puts failed, {len(results)} results, ending {job.ending}"  # noqa: E501
    return failed <= 1, "at most one put to fail", got


run(case)
