"""Large programs, such as those with a large constant, kept out of their job's document.

The document goes through the scheduler to every worker. A large program instead goes in fragments from the
analyst to its pipeline's coordinators, and each worker asks those for the fragments of its own partitions.
"""

from collections.abc import Iterable

from msgspec import msgpack
from msgspec.structs import replace

from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec, Manifest, Program
from tailrace.protocol.state_machine import Payload

INLINE_BYTES = 4 << 20
"""A program of up to this size stays in the document."""
FRAGMENT_BYTES = 64 << 10
"""Smaller pickles are bundled into fragments of about this size."""
EMPTY = Program({}, {}, {})


def split(job: JobSpec) -> tuple[JobSpec, list[list[bytes]]]:
    """The job without its large programs, and each analysis' fragments."""
    parts = [_split(each) if each.program.nbytes > INLINE_BYTES else (each, []) for each in job.analyses]
    return replace(job, analyses=[spec for spec, _ in parts]), [fragments for _, fragments in parts]


def join(fragments: Iterable[Payload]) -> Program:
    whole = Program({}, {}, {})
    for part in (msgpack.decode(fragment, type=Program) for fragment in fragments):
        whole.tasks.update(part.tasks)
        whole.uses.update(part.uses)
        whole.shared.update(part.shared)
    return whole


def _split(analysis: AnalysisSpec) -> tuple[AnalysisSpec, list[bytes]]:
    """Splits a program into fragments.

    Neighbouring partitions mostly share a worker, so they share a fragment. It also has the small shared
    pickles that they are the first to use.
    """
    program, bundles = analysis.program, [Program({}, {}, {})]
    place_of_shared: dict[int, int] = {}
    needs: dict[int, list[int]] = {}
    open_place = open_bytes = 0
    for partition in sorted(program.tasks):
        if open_bytes >= FRAGMENT_BYTES:
            open_place, open_bytes = len(bundles), 0
            bundles.append(Program({}, {}, {}))
        bundle = bundles[open_place]
        bundle.tasks[partition], bundle.uses[partition] = program.tasks[partition], program.uses[partition]
        open_bytes += len(program.tasks[partition])
        for number in program.uses[partition]:
            if number in place_of_shared:
                continue
            if len(pickled := program.shared[number]) >= FRAGMENT_BYTES:
                place_of_shared[number] = len(bundles)
                bundles.append(Program({}, {}, {number: pickled}))
            else:
                place_of_shared[number], bundle.shared[number] = open_place, pickled
                open_bytes += len(pickled)
        needs[partition] = sorted({open_place, *map(place_of_shared.__getitem__, program.uses[partition])})
    manifest = Manifest(len(bundles), program.nbytes, needs)
    return replace(analysis, program=EMPTY, manifest=manifest), [bundle.pack() for bundle in bundles]
