"""Time what a user waits for, through each interface: `python -m benchmarks.features.interfaces`.

Each row is timed on a small case and on one at least ten times its size, on a local cluster and new random
data. A figure is the median of --repeats, and a command's includes its start. Every answer is checked.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from base64 import b64decode
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from tempfile import TemporaryDirectory
from urllib.request import ProxyHandler, Request, build_opener

import numpy as np
from numpy.testing import assert_array_equal

import tailrace
from benchmarks import languages

TAILRACE = [sys.executable, "-m", "tailrace"]


def output(*arguments):
    return subprocess.run([*TAILRACE, *arguments], capture_output=True, check=True).stdout


@contextmanager
def server(*arguments):
    """Yields the command's first line."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([*TAILRACE, *arguments], text=True, **pipes) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


def get(url, cluster):
    request = Request(url, headers={"Authorization": f"Bearer {cluster.token}"})
    with build_opener(ProxyHandler({})).open(request) as response:
        return response.read()


def reload(url, cluster):
    """The plots of every panel, as a page with all of them in sight would ask for them."""
    panels = json.loads(get(f"{url}state", cluster))["panels"]
    return [json.loads(get(f"{url}sheet?panel={panel['key']}", cluster)) for panel in panels]


def await_panels(url, cluster, count, step):
    while [panel["step"] for panel in json.loads(get(f"{url}state", cluster))["panels"]] != [step] * count:
        time.sleep(0.03)


def play(cluster, client, data, ranks, jobs):
    """Runs `data`, which has time first, through the jobs that `jobs` makes of its virtual array."""
    parts = np.split(data, ranks, axis=1)
    with ExitStack() as stack:
        bridges = []
        for rank, part in enumerate(parts):
            block = tailrace.Block(data.shape[1:], (rank * part.shape[1], 0), part.shape[1:], data.dtype)
            bridge = tailrace.Bridge(cluster.address, rank=rank, size=ranks, arrays={"x": block})
            bridges.append(stack.enter_context(bridge))
        submitted = [client.submit(analyses, name=name) for name, analyses in jobs(client.array("x")).items()]
        for step in range(len(data)):
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            for bridge, part in zip(bridges, parts, strict=True):
                bridge.put({"x": part[step]}, wait=False)
    for job in submitted:
        for name in job.analyses:
            assert list(job.results(name, start=-1))[-1].step == len(data) - 1
    return submitted


def start_up(timed, workers):
    assert timed("--version", lambda: output("--version")).startswith(b"tailrace")
    output("config", "--libs")
    assert b"libtailrace.a" in timed("config --libs", lambda: output("config", "--libs"))
    with ExitStack() as stack:
        address = timed("cluster", lambda: stack.enter_context(server("cluster", f"--workers={workers}")), 1)
        assert timed("dashboard", lambda: stack.enter_context(server("dashboard", address, "--port=0")))
    shown = timed("demo, one step", lambda: output("demo", "--steps=1", f"--workers={workers}"), 1)
    assert b"1 steps accepted" in shown


def results(timed, steps, side, blown_up=False):
    """Reads the retained results of a finished job. With a side of 1 they are numbers."""
    data = np.random.default_rng().standard_normal((steps, side, side))
    if blown_up:
        data[:, 0, 0] = np.nan
    expected = data.squeeze()
    with tailrace.LocalCluster(2, "16GB") as cluster, tailrace.Client(cluster.address) as client:
        (job,) = play(cluster, client, data, 1, lambda x: {"job": {"it": x if side > 1 else x[:, 0, 0]}})
        lines = timed("watch --json", lambda: output("watch", cluster.address, "job", "--json")).splitlines()
        assert_array_equal(np.array([json.loads(line)["value"] for line in lines], float), expected)
        assert timed("watch", lambda: output("watch", cluster.address, "job")).count(b" ok ") == steps
        if blown_up:
            return
        assert_array_equal(
            timed("job.results", lambda: [result.value for result in job.results("it")]), expected
        )
        assert_array_equal(list(timed("to_pandas", lambda: job.results("it").to_pandas()).value), expected)
        assert_array_equal(timed("to_xarray", lambda: job.results("it").to_xarray()).value, expected)

        def catch_up():
            with server("dashboard", cluster.address, "--port=0") as url:
                await_panels(url, cluster, 1, steps - 1)

        timed("dashboard, start to last step", catch_up)


def overview(timed, workers, ranks, jobs, steps):
    """Each job has a series, a long curve and an alert."""
    data = np.random.default_rng().standard_normal((steps, ranks, 2048))

    def analyses(x):
        return {"top": x.max(axis=(1, 2)), "row": x[:, 0], "hot": tailrace.alert(x, above=3.0)}

    with tailrace.LocalCluster(workers) as cluster, tailrace.Client(cluster.address) as client:
        play(cluster, client, data, ranks, lambda x: {f"{n}": analyses(x[:, n : n + 1]) for n in range(jobs)})
        assert timed("client.status", client.status).run.accepted == steps
        assert timed("status", lambda: output("status", cluster.address)).count(b"serving") == workers
        status = json.loads(timed("status --json", lambda: output("status", cluster.address, "--json")))
        assert (status["run"]["ranks"], len(status["jobs"])) == (ranks, jobs)
        with ExitStack() as stack:

            def catch_up():
                stack.close()
                url = stack.enter_context(server("dashboard", cluster.address, "--port=0"))
                await_panels(url, cluster, 3 * jobs, steps - 1)
                return url

            url = timed("dashboard, start to last step", catch_up)
            sheets = timed("dashboard, reload", lambda: reload(url, cluster))
            top = sheets[0]["plots"][0]["lines"][0]["values"]
            assert_array_equal(np.frombuffer(b64decode(top["bytes"]), top["dtype"]), data[:, 0].max(axis=1))
            metrics = timed("/metrics", lambda: get(f"{url}metrics", cluster))
            assert metrics.count(b'state="serving"') == workers


def puts(timed, size):
    with TemporaryDirectory() as folder:
        for language, command in languages.commands(folder).items():
            waits, statuses, stalls_s = languages.measure(command, *languages.SIZES[size], steps=25)[1].T
            timed.rows[f"put, {language}"].append(np.median(stalls_s[(waits == 1) & (statuses == 0)]))


GROUPS = {
    "start": (start_up, "2 | 20 workers", [(2,), (20,)]),
    "history": (results, "400 | 4,000 numbers", [(400, 1), (4000, 1)]),
    "pictures": (results, "20 of 256 x 256 | 810 x 810", [(20, 256), (20, 810)]),
    "nan": (results, "10 pictures as above, each with a NaN", [(10, 256, True), (10, 810, True)]),
    "overview": (
        overview,
        "2 | 20 workers, 16 | 160 ranks, 3 | 30 jobs",
        [(2, 16, 3, 100), (20, 160, 30, 100)],
    ),
    "put": (puts, "1 MiB | 48 MB", [("1 MiB",), ("48 MB",)]),
}


class Timer:
    def __init__(self, repeats):
        self.repeats, self.rows = repeats, defaultdict(list)

    def __call__(self, row, action, repeats=None):
        """Returns what the last call of `action` did."""
        durations_s = []
        for _ in range(repeats or self.repeats):
            began = time.perf_counter()
            answer = action()
            durations_s.append(time.perf_counter() - began)
        self.rows[row].append(statistics.median(durations_s))
        return answer


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="GROUP", help=", ".join(GROUPS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--small", action="store_true", help="leave out the large cases")
    options = parser.parse_args()
    print(f"{f'In ms, on {len(os.sched_getaffinity(0))} cores':34}{'small':>10}{'large':>10}")
    for name in options.groups or GROUPS:
        measure, title, cases = GROUPS[name]
        timed = Timer(options.repeats)
        for case in cases[:1] if options.small else cases:
            measure(timed, *case)
        print(f"{name}: {title}")
        for row, figures in timed.rows.items():
            print(f"  {row:32}" + "".join(f"{1e3 * seconds:10.1f}" for seconds in figures), flush=True)


if __name__ == "__main__":
    main()
