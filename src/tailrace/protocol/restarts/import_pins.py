"""What the imports of an analyst's modules have read. It must stay the same for a whole run.

Each executor imports those modules for itself, so a crash, a new worker or a new leg imports them again. The
first fingerprint of each file is its *pin*, and stays in the analysis' watermark. A step fails if an executor
whose import has read other contents took part in it. All sets here are packed as in `restarts.reads`.

Workers may differ in an environment variable for a good reason, and steps may write to a file that an import
has opened for that. So such a read fails no step. The first value after it has varied says so.
"""

from collections.abc import Iterable
from functools import lru_cache, reduce
from itertools import takewhile

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.restarts import reads
from tailrace.protocol.restarts.reads import DATA, Subject
from tailrace.protocol.state.legs import Leg

_MAY_VARY = "variable", "writable"


@lru_cache(64)
def merged(first: bytes, later: bytes) -> bytes:
    """Adds the reads that have no pin yet. One that may vary, and does, becomes DATA."""
    if not (first and later):
        return first or later
    varied = {read: DATA for read in _differing(first, later) if read.kind in _MAY_VARY}
    return reads.pack(reads.unpack(later) | reads.unpack(first) | varied)


@lru_cache(64)
def after_step(pins: bytes, imports: bytes, has_value: bool) -> tuple[bytes, str]:
    """The pins after a step, and its value's remark. A step without a value leaves that to the next."""
    before, after = reads.unpack(pins), merged(pins, imports)
    if not has_value:
        first_seen = {read: found for read, found in reads.unpack(imports).items() if found != DATA}
        return reads.pack(first_seen | before), ""
    varied = [str(read) for read, found in reads.unpack(after).items() if found == DATA != before.get(read)]
    if not varied:
        return after, ""
    named = " and ".join(varied[:3]) + " and more" * (len(varied) > 3)
    return after, (
        f"a module that the workers import reads {named}, which has changed or differs between workers, "
        "so the values may rest on either version"
    )


@lru_cache(64)
def conflicts(pins: bytes, imports: bytes) -> tuple[Subject, ...]:
    """What the imports have read with other contents than the pinned ones."""
    return tuple(read for read in _differing(pins, imports) if read.kind not in _MAY_VARY)


def _differing(pins: bytes, imports: bytes) -> list[Subject]:
    pinned = reads.unpack(pins)
    return [read for read, found in reads.unpack(imports).items() if pinned.get(read, found) != found]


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
