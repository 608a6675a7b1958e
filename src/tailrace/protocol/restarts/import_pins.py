"""What the imports of an analyst's modules have read. It must stay the same for a whole run.

Each executor imports those modules for itself, so a crash, a new worker or a new leg imports them again. The
first fingerprint of each file is its *pin*, and stays in the analysis' watermark. A step fails if an executor
whose import has read other contents took part in it. All sets here are packed as in `restarts.reads`.
"""

from collections.abc import Iterable
from functools import lru_cache, reduce
from itertools import takewhile

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.restarts import reads
from tailrace.protocol.restarts.reads import Subject
from tailrace.protocol.state.legs import Leg


@lru_cache(64)
def merged(first: bytes, later: bytes) -> bytes:
    """Adds the reads that have no pin yet."""
    return reads.pack(reads.unpack(later) | reads.unpack(first)) if first and later else first or later


@lru_cache(64)
def conflicts(pins: bytes, imports: bytes) -> tuple[Subject, ...]:
    """What the imports have read with other contents than the pinned ones."""
    pinned = reads.unpack(pins)
    return tuple(read for read, found in reads.unpack(imports).items() if pinned.get(read, found) != found)


def refusal(pins: bytes, imports: bytes) -> str:
    """Why a step that rests on these imports fails. Empty if it does not."""
    changed = conflicts(pins, imports)
    if not changed:
        return ""
    return (
        f"a module that the workers import reads {' and '.join(map(str, changed[:3]))}, with other contents "
        "than at its first import in this run. Put those back on every worker, or replace the job"
    )


def in_earlier_legs(jobs: Iterable[JobEntry], version: JobVersion, leg: Leg, own: Pipeline) -> list[Pipeline]:
    """The pipelines that have had its analyses before that leg, where they may have shared others."""
    spans = takewhile(lambda span: span.run != leg, version.spans)
    served = {span.job for span in spans if span.run.is_same_run(leg)}
    pipelines = (old for job in jobs if job.id in served for old in job.pipelines)
    return [old for old in pipelines if {*own.analyses} & {*old.analyses}]


def of_pipelines(run_state: RunState, pipelines: Iterable[Pipeline], pins: bytes = b"") -> bytes:
    """Adds the pins that they are known to have committed."""
    return reduce(merged, (run_state.watermark_of(pipeline).imports for pipeline in pipelines), pins)


def to_judge_by(
    placement: Placement, run_state: RunState, own: Pipeline, pins: bytes, imports: bytes
) -> bytes | None:
    """The pins for a step with these imports. None while an earlier leg may yet pin one of its files.

    A leg need not wait to start until the one before has committed its steps, so it may lack their pins.
    """
    if _covers(pins, imports):
        return pins
    job = placement.job_with(own)
    version = placement.job_version(job.version)
    earlier = in_earlier_legs(placement.jobs, version, job.run, own) if version else []
    pins = of_pipelines(run_state, earlier, pins)
    is_settled = all(
        old.ended or run_state.watermark_of(old).step >= run_state.end_of(old) for old in earlier
    )
    return pins if is_settled or _covers(pins, imports) else None


@lru_cache(64)
def _covers(pins: bytes, imports: bytes) -> bool:
    return reads.unpack(imports).keys() <= reads.unpack(pins).keys()
