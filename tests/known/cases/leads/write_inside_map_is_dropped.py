"""A function under `map` writes through a view, or changes an operand afterwards. The result is `ok`, and not
NumPy's.

Expected (L1, L7): what the same function gives on the step as a NumPy array, or a refusal. The control
uses `apply`.
"""

from common import CONTROL, read, run
from extra import Cluster, Rank, block, np, tailrace


def out(a):
    a = a + 0
    np.multiply(a[0], 10, out=a[0])
    return a.sum()


def real(a):
    a = a + 0j
    a.real[0] = 5
    return a.real.sum()


def slice_and_array(a):
    a = a + 0
    core = a[1:-1]
    core -= core.mean()
    return a.sum() + core.max()


def earlier_slice(a):
    a = a + 0
    wall = a[0]
    a[0, :] = 0
    return wall.sum() + a.sum()


def later_change(a):
    factor = np.array(1.0)
    scaled = a * factor
    factor *= 2
    return scaled.sum()


def case(folder):
    client, data = (cluster := Cluster(folder)).client(), np.arange(12.0).reshape(3, 4)
    rank, jobs = Rank(cluster.address, {"u": block((3, 4))}), {}
    u = client.array("u", 60)
    for f in (out, real, slice_and_array, earlier_slice, later_change):
        try:
            jobs[f] = client.submit({"x": u.apply(f, shape=(), dtype=float) if CONTROL else u.map(f)})
        except (TypeError, ValueError, NotImplementedError, tailrace.JobRefused):
            assert not CONTROL
    rank.play(range(12), lambda step: {"u": data})
    rank.close()
    results = {f: read(job, "x")[11] for f, job in jobs.items()}
    wrong = [
        f"{f.__name__} {each.value} for {f(data)}"
        for f, each in results.items()
        if each.status == "ok" and each.value != f(data)
    ]
    return not wrong, "NumPy's answers or refusals", f"{len(wrong)} of 5 wrong and `ok` {wrong}"


run(case)
