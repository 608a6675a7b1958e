"""Large programs, such as those with a large constant, kept out of their job's document.

The document goes through the scheduler to every worker. A large program instead goes in fragments from the
analyst to its pipeline's coordinators, and each worker asks those for the fragments of its own partitions.
The tables of the analyst's code go once for the whole job, as further fragments of its first analysis.
So does a large transcript, which those coordinators keep until the run ends.
"""

from collections.abc import Iterable

from msgspec import msgpack
from msgspec.structs import replace

from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec, Manifest, Program
from tailrace.protocol.state_machine import Payload

INLINE_BYTES = 4 << 20
"""A program of up to this size stays in the document."""
INLINE_TRANSCRIPT_BYTES = 1 << 20
FRAGMENT_BYTES = 64 << 10
"""Smaller pickles are bundled into fragments of about this size."""


def split(job: JobSpec) -> tuple[JobSpec, list[list[bytes]]]:
    """The job without its large programs, and each analysis' fragments."""
    tables = {number: table for spec in job.analyses for number, table in spec.program.tables.items()}
    places = {number: place for place, number in enumerate(tables)}
    first = list(tables.values())
    if job.transcript_tables or len(job.transcript) > INLINE_TRANSCRIPT_BYTES:
        others = {number: table for number, table in job.transcript_tables.items() if number not in tables}
        own = [*others.values(), job.transcript]
        every_place = {number: place for place, number in enumerate(tables | others)}
        numbers = len(first) + len(others), *map(every_place.__getitem__, job.transcript_tables)
        job = replace(job, transcript=b"", transcript_tables={}, transcript_fragments=numbers)
        job, first = beside_transcript(job, sum(map(len, own))), first + own
    parts: list[tuple[AnalysisSpec, list[bytes]]] = []
    for spec in job.analyses:
        kept, table_bytes = ([], 0) if parts else (first, sum(map(len, tables.values())))
        is_apart = kept or spec.program.tables or spec.program.nbytes > INLINE_BYTES
        parts.append(_split(spec, kept, table_bytes, places) if is_apart else (spec, []))
    return replace(job, analyses=[spec for spec, _ in parts]), [fragments for _, fragments in parts]


def beside_transcript(job: JobSpec, size_bytes: int) -> JobSpec:
    """The job with a reservation for the fragments of its transcript, which it has in each leg."""
    first, *others = job.analyses
    return replace(job, analyses=[replace(first, transcript_bytes=size_bytes), *others])


def join(outline: Program, fragments: Iterable[Payload]) -> Program:
    """Fills in the `outline`, which is what has stayed of the program in its job's document."""
    whole = replace(outline, pages={}, uses={}, shared={}, tables={})
    for part in (msgpack.decode(fragment, type=Program) for fragment in fragments):
        whole.pages.update(part.pages)
        whole.uses.update(part.uses)
        whole.shared.update(part.shared)
    return whole


def _split(
    analysis: AnalysisSpec, kept: list[bytes], table_bytes: int, table_places: dict[int, int]
) -> tuple[AnalysisSpec, list[bytes]]:
    """Splits a program into fragments, which follow the tables and the transcript that it is to keep.

    Small neighbouring pages share a fragment. It also has the small shared
    pickles that they are the first to use.
    """
    program, bundles = analysis.program, [Program({}, {}, {})]
    place_of_shared: dict[int, int] = {}
    needs: dict[int, list[int]] = {}
    tables: dict[int, dict[int, int]] = {}
    open_place = open_bytes = 0
    for page in sorted(program.pages):
        if open_bytes >= FRAGMENT_BYTES:
            open_place, open_bytes = len(bundles), 0
            bundles.append(Program({}, {}, {}))
        bundle = bundles[open_place]
        bundle.pages[page], bundle.uses[page] = program.pages[page], program.uses[page]
        open_bytes += len(program.pages[page])
        for number in program.uses[page]:
            if number in place_of_shared or number in table_places:
                continue
            if len(pickled := program.shared[number]) >= FRAGMENT_BYTES:
                place_of_shared[number] = len(bundles)
                bundles.append(Program({}, {}, {number: pickled}))
            else:
                place_of_shared[number], bundle.shared[number] = open_place, pickled
                open_bytes += len(pickled)
        uses = program.uses[page]
        places = {open_place, *(place_of_shared[number] for number in uses if number in place_of_shared)}
        needs[page] = sorted(len(kept) + place for place in places)
        if used := {number: table_places[number] for number in uses if number in table_places}:
            tables[page] = used
    manifest = Manifest(len(kept) + len(bundles), program.nbytes, needs, tables, table_bytes)
    return replace(analysis, program=join(program, []), manifest=manifest), [
        *kept,
        *map(Program.pack, bundles),
    ]
