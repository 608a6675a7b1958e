"""A dict's job sums `u - u.lag(1)`, and the ranks redistribute once, and wait for the analysis.

G7, X3, B1: states go on, and every accepted step is used. So the sum must be u(19) - u(0), and
`time_average` of the derivative must be what it is without the redistribution. The control submits the
same analyses as a recipe.
"""

from common import CONTROL, run
from extra import Cluster, Rank, block, np, tailrace, total, up_to


def recipe(arrays):
    u = arrays["u"][:, 0]
    return {"change": total(u - u.lag(1)), "growth": tailrace.time_average(tailrace.derivative(u))}


def case(folder):
    client, rank = (cluster := Cluster(folder)).client(), Rank(cluster.address)
    job = client.submit(recipe if CONTROL else recipe(client.arrays(60)))

    def u(step):
        return step + 1000.0 * (step >= 10)  # The burst that makes the solver rebalance.

    rank.play(range(10), lambda step: {"u": np.full(8, u(step))})
    rank.redistribute({"u": [block((8,), (0,), (3,)), block((8,), (3,), (5,))]})
    rank.play(range(10, 20), lambda step: {"u": [np.full(3, u(step)), np.full(5, u(step))]})
    rank.close()
    change, growth = up_to(job, "change", 19), up_to(job, "growth", 19)[19]
    got = f"{change[19].value} and {growth.value:.1f}, since={growth.since}; step 10 is {change[10].status} {change[10].reason!r}"  # noqa: E501
    return change[19].value == 1019, "a change of 1019 and a mean growth of 56.6", got


run(case)
