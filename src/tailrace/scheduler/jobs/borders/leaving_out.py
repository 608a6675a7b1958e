"""A running job that does not fit its ranks' new blocks goes on without its largest analyses.

Those keep their pipelines for that leg, but read nothing and are suspended. So every reader is told of each
step that they skip, and why. Their states wait in the job's history for a leg that has room.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from tailrace.protocol.control.by_partition import NO_AMOUNTS
from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec, Reads, StateMap
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.documents import Run


def without(spec: JobSpec, names: list[str]) -> JobSpec:
    analyses = [_idle(analysis) if analysis.name in names else analysis for analysis in spec.analyses]
    return replace(spec, analyses=analyses) if names else spec


def reasons(names: list[str], refusal: str) -> dict[str, str]:
    """By pipeline: its `Pipeline.left_out`, given why the whole job was refused."""
    return dict.fromkeys(names, f"suspended: it does not fit the ranks' new blocks, since {refusal}")


def larger_parts(run: Run, spec: JobSpec) -> Iterator[list[str]]:
    """The name of the largest pipeline, then those of the largest two, and so on, but never all."""

    def size_bytes(analysis: AnalysisSpec) -> int:
        step_bytes = sum(documents.bytes_by_rank([analysis], run.layouts, range(run.size)))
        steps = 1 + analysis.depth + (analysis.shards.length if analysis.shards else 0)
        return int(steps * step_bytes + analysis.state_bytes.total + analysis.scratch_bytes.total)

    names = [analysis.name for analysis in sorted(spec.analyses, key=size_bytes, reverse=True)]
    yield from (names[:count] for count in range(1, len(names)))


def _idle(analysis: AnalysisSpec) -> AnalysisSpec:
    return replace(
        analysis,
        depth=0,
        stretch=1,
        concurrent=1,
        reads=Reads.of({}),
        state_bytes=NO_AMOUNTS,
        renewed_bytes=NO_AMOUNTS,
        scratch_bytes=NO_AMOUNTS,
        sent_bytes=NO_AMOUNTS,
        received_bytes=NO_AMOUNTS,
        restored_bytes=NO_AMOUNTS,
        working_bytes=0,
        result_bytes=0,
        shards=None,
        states=StateMap(),
        snapshots=0,
    )
