"""Records on disk: each process appends to its own files, so it may be killed or run on another machine."""

from collections.abc import Iterable, Iterator
from itertools import takewhile
from pathlib import Path

import numpy as np
from msgspec import Struct, json

from tailrace.protocol.control.status import Status
from tests.checker.field import ROW_BYTES, Field
from tests.checker.records import Closed, Got, Put, RankLog, Reading, Record, Visit
from tests.checker.sums import Sum, sparse

EARLY_S = 0.5
"""By how much two machines' clocks may differ, with the time that a put takes to read its contract."""
LINGER_S = 10.0
"""How long a job that was refused, or that ended with its run, may stay in a rank's contract."""
SUM_BYTES = 8
"""One rank's part of a sum in float64."""


class Began(Struct, tag=True):
    field: Field
    ranks: list[int]
    put_timeout_s: float


class Puts(Struct, tag=True):
    """By rank. A step that comes again brings a later status."""

    puts: list[tuple[int, Put]]


class Ended(Struct, tag=True):
    rank: int
    closed: Closed


class Read(Struct, tag=True):
    analysis: str
    got: Got | None = None
    missed: list[int] = []
    ended: bool = False
    priority: int = 0
    """That of the job. The last entry has it."""


class Polled(Struct, tag=True):
    asked_at: float
    status: Status


class Visited(Struct, tag=True):
    visit: Visit


Entry = Began | Puts | Ended | Read | Polled | Visited
_decoder = json.Decoder(Entry)


class Log:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._path = path
        path.touch(exist_ok=False)

    def write(self, entry: Entry) -> None:
        with self._path.open("ab") as file:
            file.write(json.encode(entry) + b"\n")


def entries(path: Path) -> Iterator[Entry]:
    """Stops at a line that is still being written, since the next read would give only the rest of it."""
    with path.open("rb") as file:
        yield from map(_decoder.decode, takewhile(lambda line: line.endswith(b"\n"), file))


def load_reading(path: Path) -> Reading:
    reading = Reading(path.stem.split("-")[1], ended=False)
    for entry in entries(path):
        reading.results += [entry.got] if entry.got else []
        reading.missed += entry.missed
        reading.ended, reading.priority = entry.ended, entry.priority
    return reading


def load(directories: Iterable[Path]) -> tuple[Field, Record]:
    """Joins the logs of one run, found at any depth."""
    paths = sorted(path for directory in directories for path in directory.rglob("*.jsonl"))
    logs: dict[int, RankLog] = {}
    runs = set()
    for entry in (entry for path in paths if path.name.startswith("ranks-") for entry in entries(path)):
        match entry:
            case Began(field, ranks, put_timeout_s):
                runs.add((field, put_timeout_s))
                if twice := logs.keys() & set(ranks):
                    raise ValueError(f"rank {min(twice)} has two logs; give the logs of one run only")
                logs |= {rank: RankLog(rank, contracted_bytes=field.nbytes(rank)) for rank in ranks}
            case Puts(puts):
                for rank, put in puts:
                    logs[rank].puts[put.step : put.step + 1] = [put]
            case Ended(rank, closed):
                logs[rank].closed = closed
    if len(runs) != 1:
        raise ValueError(f"expected the rank logs of one run, and found {len(runs)}: {runs}")
    ((field, put_timeout_s),) = runs
    if absent := set(range(field.size)) - logs.keys():
        raise ValueError(f"{len(absent)} ranks have no log, rank {min(absent)} first; give every directory")
    readings = [load_reading(path) for path in paths if path.name.startswith(("live-", "replay-"))]
    record = Record([logs[rank] for rank in range(field.size)], readings, put_timeout_s)
    top = max((reading.priority for reading in readings), default=0)
    if {reading.analysis for reading in readings if reading.priority == top} == {"alert"}:
        for log in record.ranks:
            log.may_send_summary_alone = True
    sums = sparse(field.shape[0])
    if {reading.analysis for reading in readings} == sums.keys():
        due = sum(_bytes_read(field, spec) for spec in sums.values())
        for log in record.ranks:
            log.contracted_bytes = int(due[log.rank])
    if {reading.analysis for reading in readings} == {"summed"}:
        for log in record.ranks:
            log.contracted_bytes, log.sends_sum = SUM_BYTES, True
    for path in paths:
        for entry in entries(path) if path.name.startswith("visitor-") else ():
            _add_visit(record, field, entry.visit, sorted(path.parent.glob(f"read?-{entry.visit.name}.*")))
    return field, record


def _bytes_read(field: Field, spec: Sum) -> np.ndarray:
    """By rank."""
    rows = np.bincount(field.locate(spec.indices())[0], minlength=field.size)
    return rows * (ROW_BYTES // 2 if spec.array == "psi" else ROW_BYTES)


def _add_visit(record: Record, field: Field, visit: Visit, paths: list[Path]) -> None:
    """The job answers for the steps from its first result, up to its last if it was cancelled."""
    record.visits.append(visit)
    readings, stride = [load_reading(path) for path in paths], visit.sum.stride
    steps = [
        step for reading in readings for step in (*reading.missed, *(got.step for got in reading.results))
    ]
    for reading in readings:
        reading.start, reading.stride = min(steps, default=0) // stride * stride, stride
        reading.priority, reading.last_step = visit.priority, visit.last_step
        if visit.cancelled or not steps:
            reading.stop = max(steps, default=-1) + 1
    record.readings += readings
    read = _bytes_read(field, visit.sum).tolist()
    for log in record.ranks:
        if log.sends_sum and visit.sum.array == "phi" and read[log.rank]:
            read[log.rank] = field.nbytes(log.rank)  # The sum may no longer pay, and then all elements go.
        # A slice of phi adds nothing on a rank where the lasting job reads all of it.
        if visit.sum.array == "psi" or log.contracted_bytes < field.nbytes(log.rank):
            for put in log.puts[: None if visit.last_step is None else visit.last_step + 1 : stride]:
                named = visit.last_step is not None
                if visit.began_at - EARLY_S < put.started_at and (
                    named or put.started_at < visit.ended_at + LINGER_S
                ):
                    log.visited_bytes[put.step] = log.visited_bytes.get(put.step, 0) + read[log.rank]
