"""Makes a peek start from the state that a running analysis carries.

The two were compiled apart, perhaps in different processes and with different results, so their slots have
different numbers. A slot of one holds the same values as a slot of the other if both start alike, and are
updated by the same tasks from inputs that are alike. Such pairs are found by partition refinement: all slots
that start alike are taken for equal, and are told apart round by round, until a round changes nothing.
"""

import hashlib
from collections.abc import Hashable

from msgspec.structs import replace

from tailrace.executor import program
from tailrace.executor.program import PIECE, RECALL, SAVE
from tailrace.protocol.arrays.summaries import PACKED
from tailrace.protocol.control.by_partition import NO_AMOUNTS, Amounts
from tailrace.protocol.control.jobs import AnalysisSpec, Loan


class _ProgramOutline:
    """A program's tasks, with a digest in the place of each function and constant."""

    def __init__(self, spec: AnalysisSpec) -> None:
        found = {
            r[0]: (partition, r)
            for partition, r in program.load(spec.program.pack(), spec.partitions, _digest)
        }
        self.tasks: list[tuple[int, Hashable, tuple[int, ...]]] = []
        """Each after its inputs: its number, what it does, and its inputs."""
        self.slots: dict[int, tuple[int, int]] = {}
        """By the number of the task that recalls it: each slot's number and its partition."""
        self._updates: dict[int, tuple[int, ...]] = {}
        """By slot: the tasks that give its new value and its gates."""
        for number, (partition, (_, kind, details, inputs, _, _)) in sorted(found.items()):
            if kind == SAVE:
                for place, (slot, gates) in enumerate(details):
                    self._updates[slot] = tuple(inputs[n] for n in (place, *gates))
            elif kind == RECALL:
                self.slots[number], details = (details[0], partition), (partition, details[1])
            elif kind == PIECE and type(details[4]) is not tuple and details[3] != PACKED:
                # Whether a rank narrows or sums it changes no value.
                details = (*details[:3], *details[5:])
            self.tasks.append((number, (kind, repr(details)), inputs))
        self.classes = dict.fromkeys(self.slots, 0)
        """Keyed as `slots` is. Slots of one class are alike as far as is known."""

    def refine(self, classes: dict[Hashable, int]) -> None:
        """One round. All outlines of a round share `classes`, which numbers the kinds of value."""
        known: dict[int, int] = {}
        for number, action, inputs in self.tasks:
            key = (action, self.classes.get(number), *map(known.__getitem__, inputs))
            known[number] = classes.setdefault(key, len(classes))
        for number, (slot, _) in self.slots.items():
            key = (known[number], *map(known.__getitem__, self._updates[slot]))
            self.classes[number] = classes.setdefault(key, len(classes))


def _digest(pickled: bytes) -> str:
    return hashlib.sha256(pickled).hexdigest()


def borrow(peek: AnalysisSpec, pipeline: int, lender: AnalysisSpec) -> AnalysisSpec | None:
    """The peek as it runs on that pipeline's state, or None if the state lacks something that it needs."""
    own, other = outlines = [_ProgramOutline(peek), _ProgramOutline(lender)]
    count = 0
    while count != (count := len({form for outline in outlines for form in outline.classes.values()})):
        classes: dict[Hashable, int] = {}
        for outline in outlines:
            outline.refine(classes)
        if not set(own.classes.values()) <= set(other.classes.values()):
            return None
    slots = {other.classes[number]: slot for number, (slot, _) in other.slots.items()}
    rewritten = replace(peek.program, borrowed={number: slots[form] for number, form in own.classes.items()})
    partitions = sorted(peek.state_bytes)
    scratch, lent = peek.scratch_bytes.unpacked(), lender.state_bytes.unpacked()
    scratch |= {partition: scratch.get(partition, 0) + lent[partition] for partition in partitions}
    return replace(
        peek,
        program=rewritten,
        stretch=max(peek.stretch, peek.depth + 1),
        state_bytes=NO_AMOUNTS,
        renewed_bytes=NO_AMOUNTS,
        scratch_bytes=Amounts.of(scratch),
        states=replace(peek.states, clock_slots=lender.states.clock_slots),
        loan=Loan(pipeline, partitions),
    )
