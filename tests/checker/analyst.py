"""Submits the job whose answers `models` knows, and logs every result: live, and once more after the end."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from pathlib import Path

import dask.array as da
import numpy as np
from msgspec.structs import replace

import tailrace
from tests.checker import sums
from tests.checker.field import PSI, THRESHOLD
from tests.checker.logs import Log, Polled, Read, Visited
from tests.checker.models import COMPONENTS, POD_THIN, carried, whole_points
from tests.checker.records import Got, Visit

FIELDS = {
    "alert": ("fired", "count", "peak", "index"),
    "modes": ("components", "explained_variance", "explained_variance_ratio", "mean", "n_samples"),
    "pod": ("explained_variance", "explained_variance_ratio", "mean", "n_samples", "dropped"),
    "whole": ("explained_variance", "mean", "n_samples", "dropped", "error", "method"),
}
LONGEST_VISIT = 12
"""A passing job is cancelled after up to this many results."""
DAWDLE_S = 0.06
"""What the slow analysis spends on each piece."""


def accumulate(values):
    """The functions are local, so that they travel by value to workers that cannot import the tests."""

    def add(state, x):
        return state + x, state + x

    return tailrace.scan(add, np.int64(0), values)


def running_sum(spec: sums.Sum, arrays: dict, prepare=lambda values: values):
    def weigh(x):
        weights = da.arange(x.shape[0], chunks=(x.chunks[0],)) % sums.WEIGHTS + 1
        return (x.sum(axis=1, dtype="int64") * weights).sum()

    def add_and_weigh(state, x):
        state = state + x.astype("int64")
        return state, weigh(state)

    rows = slice(*spec.rows) if spec.list_seed is None else spec.indices()
    values = prepare(arrays[spec.array][:: spec.every, rows])
    if spec.meshed:
        values = values * (arrays["mesh"][PSI] if spec.array == "psi" else arrays["mesh"])[rows]
    if spec.chunked:
        return tailrace.scan(add_and_weigh, lambda x: da.zeros_like(x, "int64"), values)
    return accumulate(values.map(weigh))


def total(phi):
    return accumulate(phi.map(lambda x: x.sum(dtype="float64").astype("int64")))


def slowed(phi):
    """An analysis of this falls behind a quick simulation, so a fault finds accepted steps still unused."""

    def dawdle(block):
        time.sleep(DAWDLE_S)
        return block

    return phi.map_blocks(dawdle)


def whole_pod(phi):
    """By the default method, which is the sketch from 256 MB a step on."""
    return tailrace.incremental_pca(phi, COMPONENTS, components=whole_points(phi.shape[1]))


def analyses_of(phi) -> dict:
    return {
        "total": total(phi),
        "carried": running_sum(carried(phi.shape[1]), {"phi": phi}),
        "rate": tailrace.derivative(phi).map(lambda x: abs(x).sum(dtype="float64")),
        "alert": tailrace.alert(phi, above=THRESHOLD),
        "modes": tailrace.incremental_pca(phi, n_components=COMPONENTS, feature_axes=(2,)),
    }


def plain(analysis: str, result) -> Got:
    value = result.value
    if value is not None and analysis in FIELDS:
        value = {key: np.asarray(getattr(value, key)).tolist() for key in FIELDS[analysis]}
    elif value is not None:
        value = np.asarray(value).tolist()
    return Got(result.step, result.time, result.status, value, result.reason, time.time(), result.since)


def follow(
    job, analysis: str, log: Log, patience_s: float, visit: Visit | None = None, priority: int = 0
) -> None:
    """Reads to the end. A visit's job is cancelled on the way, unless its run ends first."""
    results = job.results(analysis, timeout=patience_s)
    length = random.Random(analysis).randrange(LONGEST_VISIT + 1)
    for count in itertools.count():
        if visit and count == length:
            visit.last_step, visit.cancelled = job.cancel(), True
        try:
            log.write(Read(analysis, plain(analysis, next(results))))
        except tailrace.ResultsMissed as missed:
            log.write(Read(analysis, missed=list(missed.steps)))
        except StopIteration:
            break
    log.write(Read(analysis, ended=True, priority=priority))


def pay_visits(
    client,
    arrays: dict,
    number: int,
    priorities: list[int],
    out: Path,
    patience_s: float,
    over: threading.Event,
    with_lists: bool,
) -> None:
    """Submits one job after another. Each is read, cancelled, and read again."""
    log, chance = Log(out / f"visitor-{number}.jsonl"), random.Random(number)
    for count in itertools.count():
        if over.wait(chance.random()):
            return
        name = f"visit{number}_{count}"
        visit = Visit(name, sums.draw(chance, arrays["phi"].shape[1]), time.time())
        if with_lists and chance.random() < 0.7:
            visit.sum = replace(visit.sum, list_seed=chance.randrange(1000))
        visit.priority = chance.choice(priorities)
        try:
            job = client.submit({name: running_sum(visit.sum, arrays)}, name=name, priority=visit.priority)
        except tailrace.JobRefused as refusal:
            visit.refusal = str(refusal)
        else:
            follow(job, name, Log(out / f"read1-{name}.jsonl"), patience_s, visit)
            follow(client.job(name), name, Log(out / f"read2-{name}.jsonl"), patience_s)
        visit.ended_at = time.time()
        log.write(Visited(visit))


def follow_all(job, kind: str, out: Path, patience_s: float, priority: int = 0) -> None:
    def follow_one(analysis: str) -> None:
        follow(job, analysis, Log(out / f"{kind}-{analysis}.jsonl"), patience_s, priority=priority)

    with ThreadPoolExecutor(len(job.analyses)) as pool:
        list(pool.map(follow_one, job.analyses))


def poll_status(address: str, out: Path, period_s: float) -> None:
    log = Log(out / "status.jsonl")
    with tailrace.Client(address) as client:
        while True:
            with suppress(tailrace.ClusterError):  # A cut may part the analyst from the whole cluster.
                log.write(Polled(time.time(), client.status()))
            time.sleep(period_s)


def analyse(
    address: str,
    out: Path,
    name: str,
    only: list[str],
    patience_s: float,
    status_s: float,
    visitors: list[list[int]],
) -> None:
    """Each of the `visitors` has the priorities that it chooses from."""
    if status_s:
        threading.Thread(target=poll_status, args=(address, out, status_s), daemon=True).start()
    with (
        tailrace.Client(address, timeout=patience_s) as client,
        ThreadPoolExecutor(len(visitors) + 1) as pool,
    ):
        arrays, over = client.arrays(timeout=patience_s), threading.Event()
        analyses = analyses_of(phi := arrays["phi"])
        if "mesh" in arrays:
            sample = phi[:, slice(*carried(phi.shape[1]).rows)]
            analyses["pod"] = tailrace.incremental_pca(sample, COMPONENTS, thin=(POD_THIN, 1))
        if "slow" in only:
            analyses["slow"] = total(slowed(phi))
        if "summed" in only:
            analyses["summed"] = accumulate(phi.sum(axis=(1, 2), dtype="float64").astype("int64"))
        if "listed" in only:
            sparse = sums.sparse(phi.shape[1])
            analyses["listed"] = running_sum(sparse["listed"], arrays)
            analyses["edge"] = running_sum(sparse["edge"], arrays, slowed)
        if "whole" in only:
            analyses["whole"] = whole_pod(phi)
        job = client.submit({key: analyses[key] for key in only or analyses}, name=name)
        lasting = pool.submit(follow_all, job, "live", out, patience_s)
        lasting.add_done_callback(lambda _: over.set())
        passing = [
            pool.submit(pay_visits, client, arrays, *visitor, out, patience_s, over, "listed" in only)
            for visitor in enumerate(visitors)
        ]
        for future in as_completed([lasting, *passing]):
            future.result()
    with tailrace.Client(address, timeout=patience_s) as client:
        follow_all(client.job(name), "replay", out, patience_s)
