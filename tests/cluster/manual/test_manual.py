"""Runs every Python example in the README and under docs/, on a real cluster. It finds them by itself.

A page's examples run in order, in an empty folder, and share their variables. An author keeps this test
passing by using only the names that an earlier example on the page defines, and these:

- An analyst's example has `client`, `address`, `to_pandas`, the modules in `MODULES`, and the virtual arrays
  `phi`, `n` and the static `volume`, on the axes in `COORDS`, and the particles `e`. A simulation runs
  until the example asks for a job's results or reads a stream, and then for `STEPS` more steps.
  Every virtual array that it assigns must give a value.
- An example that starts with a comment such as `# edge.py` is saved under that name. If it defines
  `analyses`, it is also run as `tailrace submit ADDRESS edge.py --keep edge-results`, for over 100 steps.
- An example that mentions `bridge` is a simulation of one rank, and has the names in `rank_names`. It gets a
  bridge unless it makes one, and it may `break` as if it were inside the time loop.

Add a name here if a new example needs it. Code in a sentence or a table is not run: give an idiom a block.
"""

import itertools
import re
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from threading import Event
from types import SimpleNamespace
from unittest.mock import patch

import dask
import dask.array as da
import numpy as np
import pytest
import xarray

import tailrace
from tailrace.client import Stream
from tailrace.client.recipes.dicts import DictJob
from tailrace.client.recipes.job import RecipeJob
from tailrace.client.run_job import RunJob
from tailrace.client.tables import to_pandas
from tailrace.executor import nested
from tailrace.graph.api.reactions import Reaction
from tests.cluster.commands import Command
from tests.cluster.manual.test_docs import blocks
from tests.system import PATIENCE_S, ROOT, wait_to_join
from tests.unit.harness import Simulation

WHOLE_PROGRAMS = ("README.md", "docs/tutorial.md", "docs/scans.md")
"""`test_docs.py` and `test_pool.py` run these pages' examples as the several processes that they describe."""
PAGES = [
    page
    for path in sorted((ROOT / "docs").rglob("*.md"))
    if (page := str(path.relative_to(ROOT))) not in WHOLE_PROGRAMS and blocks(page, "python")
]
MODULES = {"np": np, "da": da, "dask": dask, "xarray": xarray, "itertools": itertools, "tailrace": tailrace}
COORDS = {"r": np.linspace(0, 1, 404), "theta": np.arange(4) * np.pi / 2, "zeta": np.arange(16) * np.pi / 8}
SHAPE = tuple(map(len, COORDS.values()))
STEPS = 24
FIELD = np.random.default_rng(0).uniform(size=(STEPS, *SHAPE)).astype("float32")
FIELD[5::8, 402, 0, 0] = 20  # Alerts fire now and then.
ARRAYS = {"phi": FIELD, "n": FIELD**2, "volume": FIELD[0] + 1}
ARRAYS["e"] = [
    {"id": np.arange(len(x), dtype="u8"), "x": x, "ux": 4 * x[::-1], "w": 1 + x}
    for x in (FIELD[step, step:400, 0, 0] for step in range(STEPS))
]


def rank_names(address, code):
    """`arrays` declares those that the code names in quotes."""
    phi = np.zeros((5, 6))
    shapes = {"phi": phi.shape, "energy": (3, 4)}
    shapes = {name: shape for name, shape in shapes.items() if f'"{name}"' in code}
    comm = SimpleNamespace(Get_rank=lambda: 0, Get_size=lambda: 1, bcast=lambda value: value)
    return MODULES | {
        "address": address,
        "comm": comm,
        "MPI": SimpleNamespace(COMM_WORLD=comm),
        "arrays": {name: tailrace.Block(shape, (0, 0), shape, "float64") for name, shape in shapes.items()},
        "phi": phi,
        "new_blocks": [tailrace.Block(phi.shape, (row, 0), (1, 6), "float64") for row in range(5)],
        "advance": lambda phi: phi.fill(1),
        "nx": 3,
        "ny": 4,
        "first": 0,
        "rows": 3,
        "step": 0,
        "steps": 2,
        "restart_step": 0,
        "restart_id": None,
        "t": 0.5,
        "block_a": tailrace.Block((2, 4), (0, 0), (1, 4), "float64"),
        "a": np.zeros((1, 4)),
        "block_b": tailrace.Block((2, 4), (1, 0), (1, 4), "float64"),
        "b": np.ones((1, 4)),
        "n": 3,
        "x": np.zeros(5),
        "ux": np.ones(5),
        "ids": np.arange(5, dtype="u8"),
    }


@contextmanager
def simulation(address, ending, steps=STEPS):
    """Yields a function that starts one run, and its bridge. The run ends `steps` after `ending` is set."""
    declared = {
        name: tailrace.Block(SHAPE, (0, 0, 0), SHAPE, "float32", 1, name == "volume", [*COORDS], COORDS)
        for name in ARRAYS
    }
    declared["e"] = tailrace.Particles({name: column.dtype for name, column in ARRAYS["e"][0].items()})

    def put_steps():
        left, step = steps, 0
        while left:
            left -= ending.is_set()
            now = {name: x[step % STEPS] for name, x in ARRAYS.items() if name != "volume"}
            now |= {"volume": ARRAYS["volume"]} if step == 0 else {}
            if bridge.put(now, time=0.1 * step, wait=False, checkpoint=step % 10 == 9).wait(60) != "accepted":
                time.sleep(0.005)
            step += 1
        bridge.close()

    bridge = tailrace.Bridge(address, rank=0, size=1, arrays=declared)
    wait_to_join(bridge)
    with ThreadPoolExecutor(1) as thread:
        try:
            yield lambda: thread.submit(put_steps), bridge
        finally:
            ending.set()


@contextmanager
def noticing_readers(kind, ending):
    results = kind.results
    with patch.object(kind, "results", lambda *args, **options: ending.set() or results(*args, **options)):
        yield


@contextmanager
def noticing_streams(ending):
    read = Stream.__next__
    with patch.object(Stream, "__next__", lambda stream: ending.set() or read(stream)):
        yield


def run_analyst(code, names):
    client, ending = names["client"], Event()
    # A peek reads results too, but the run must go on for the next one.
    reading = Event() if "client.peek" in code else ending
    with (
        simulation(names["address"], ending) as (start, _),
        noticing_readers(RunJob, reading),
        noticing_readers(DictJob, reading),
        noticing_readers(RecipeJob, reading),
        noticing_streams(ending),
    ):
        arrays = client.arrays()
        # Each example has a run of its own, so the arrays of the page's earlier ones are moved to it.
        for name, x in names.items():
            if isinstance(x, tailrace.VirtualArray):
                names[name] = x.altered(timeline=replace(x.timeline, run=arrays["phi"].timeline.run))
        before = {**arrays, **names}
        names.update(before)
        putting = start()
        exec(code, names)
    putting.result()
    made = [value for name, value in names.items() if value is not before.get(name) and name[0] != "_"]
    for analysis in nested.split(made, (tailrace.VirtualArray, Reaction))[1]:
        if not getattr(analysis, "ragged", False):
            assert Simulation(ARRAYS, (2, 2), static={"volume"}).values(analysis)


def run_recipe(file, address):
    ending = Event()
    ending.set()
    with (
        simulation(address, ending, 110) as (start, bridge),
        Command("submit", address, file, "--keep", f"{file.stem}-results") as recorder,
    ):
        assert bridge.wait_for_analysis(PATIENCE_S)
        start().result()
        assert recorder.wait() == 0


def run_rank(code, client, address):
    names = rank_names(address, code)
    job = client.submit(
        lambda arrays: {n: x.count() if n == "e" else x for n, x in arrays.items()}, name="everything"
    )
    if not re.search("^bridge =", code, re.MULTILINE):
        names["bridge"] = tailrace.Bridge(address, rank=0, size=1, arrays=names["arrays"])
        assert names["bridge"].wait_for_analysis(PATIENCE_S)
    exec(f"for _ in range(1):\n{textwrap.indent(code, '    ')}", names)
    assert not names["bridge"].close().undelivered
    job.cancel()


@pytest.mark.parametrize("page", PAGES)
def test_every_example_runs(page, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        names = MODULES | {"client": client, "address": cluster.address, "to_pandas": to_pandas}
        for code in blocks(page, "python"):
            print(f"{page}:\n{code}")
            if "bridge" in code:
                run_rank(code, client, cluster.address)
            elif saved := re.match(r"# (\w+\.py)\n", code):
                (file := Path(saved[1])).write_text(code)
                exec(code, names)
                if "def analyses(" in code:
                    run_recipe(file, cluster.address)
                    client.job(file.stem).cancel()
            else:
                run_analyst(code, names)
