"""Submits the job whose answers `models` knows, and logs every result: live, and once more after the end."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask.array as da
import numpy as np

import tailrace
from tests.checker.field import THRESHOLD
from tests.checker.logs import Log, Polled, Read
from tests.checker.models import COMPONENTS, carried_stride
from tests.checker.records import Got

FIELDS = {
    "alert": ("fired", "count", "peak", "index"),
    "modes": ("components", "explained_variance", "explained_variance_ratio", "mean", "n_samples"),
}


def analyses_of(phi) -> dict:
    """The functions are local, so that they travel by value to workers that cannot import the tests."""

    def add(state, x):
        return state + x, state + x

    def add_and_weigh(state, x):
        state = state + x.astype("int64")
        weights = da.arange(x.shape[0], chunks=(x.chunks[0],)) % 251 + 1
        return state, (state.sum(axis=1) * weights).sum()

    sample = phi[:, :: carried_stride(phi.shape[1])]
    return {
        "total": tailrace.scan(add, np.int64(0), phi.map(lambda x: x.sum(dtype="float64").astype("int64"))),
        "carried": tailrace.scan(add_and_weigh, lambda x: da.zeros_like(x, "int64"), sample),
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
    return Got(result.step, result.time, result.status, value, result.reason, time.time())


def follow(job, analysis: str, log: Log, patience_s: float) -> None:
    results = job.results(analysis, timeout=patience_s)
    while True:
        try:
            log.write(Read(analysis, plain(analysis, next(results))))
        except tailrace.ResultsMissed as missed:
            log.write(Read(analysis, missed=list(missed.steps)))
        except StopIteration:
            return log.write(Read(analysis, ended=True))


def follow_all(job, kind: str, out: Path, patience_s: float) -> None:
    def follow_one(analysis: str) -> None:
        follow(job, analysis, Log(out / f"{kind}-{analysis}.jsonl"), patience_s)

    with ThreadPoolExecutor(len(job.analyses)) as pool:
        list(pool.map(follow_one, job.analyses))


def poll_status(address: str, out: Path, period_s: float) -> None:
    log = Log(out / "status.jsonl")
    with tailrace.Client(address) as client:
        while True:
            log.write(Polled(time.time(), client.status()))
            time.sleep(period_s)


def analyse(address: str, out: Path, name: str, only: list[str], patience_s: float, status_s: float) -> None:
    if status_s:
        threading.Thread(target=poll_status, args=(address, out, status_s), daemon=True).start()
    with tailrace.Client(address, timeout=patience_s) as client:
        analyses = analyses_of(client.array("phi", timeout=patience_s))
        job = client.submit({key: analyses[key] for key in only or analyses}, name=name)
        follow_all(job, "live", out, patience_s)
    with tailrace.Client(address, timeout=patience_s) as client:
        follow_all(client.job(name), "replay", out, patience_s)
