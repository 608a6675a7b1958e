"""A C (or Fortran) solver moves its window once, and rebalances later.

tailrace.h: after tailrace_shift, "from the next put on, the coordinates along this axis are the declared
ones plus `distance`". tailrace_redistribute voids only buffers and staged arrays. So every later step must
still have the shift, and the pulse must stay at z = 103 (X3, X5). The control does not redistribute.
"""

from common import CONTROL, local_cluster, read, run, start
from extra import build_c

SOURCE = r"""
#include <stdlib.h>
#include <tailrace.h>
int main(int argc, char **argv) {
    double z[8] = {0, 1, 2, 3, 4, 5, 6, 7}, pulse[8] = {0, 0, 0, 1};
    tailrace_block block = {.name = "u", .dtype = TAILRACE_FLOAT64, .ndim = 1, .global_shape = {8},
                            .shape = {8}, .axes = {{"z", z, 8}}, .moving = {1}};
    tailrace_bridge *bridge = tailrace_open(argv[1], 0, 1, &block, 1, NULL);
    for (int step = 0; step < 8; step++) {
        if (step == 2 && tailrace_shift(bridge, "z", 100)) return 1;
        if (step == 5 && atoi(argv[2]) && tailrace_redistribute(bridge, &block, 1)) return 1;
        if (tailrace_wait_for_analysis(bridge, 60) != 1) return 1;
        tailrace_array array = {"u", pulse};
        if (tailrace_put(bridge, step, &array, 1, TAILRACE_WAIT, NULL) == TAILRACE_ERROR) return 1;
    }
    return tailrace_close(bridge, TAILRACE_AUTO_TIMEOUT, NULL);
}
"""


def case(folder):
    program = build_c(folder, SOURCE)
    cluster, client = local_cluster()
    solver = start(program, cluster.address, int(not CONTROL))
    u = client.array("u", timeout=60)
    job = client.submit({"centre": (u * u.coords["z"]).sum("z")})
    results = read(job, "centre", 60)
    assert solver.wait(60) == 0 and [each.status for each in results.values()] == ["ok"] * 8
    got, expected = [float(each.value) for each in results.values()], [3.0] * 2 + [103.0] * 6
    return got == expected, f"the pulse at z = {expected}", f"{got}, and the last shift is {results[7].shift}"


run(case)
