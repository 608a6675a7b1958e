"""Which analyses of a job share a pipeline, and so compute what they have in common once.

They then have one process on each worker, and each waits for the others' tasks. So they share only a costly
field, such as a transform, and only if they carry no state. An analysis made of library code alone never
joins one that runs more of the analyst's code than the two have in common, which could hang or crash.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass
from functools import cached_property, partial

import numpy as np

from tailrace.executor import nested
from tailrace.graph.api.reactions import Reaction
from tailrace.graph.blockwise.calls import Searched
from tailrace.graph.compile.stale_coordinates import fixed_axes
from tailrace.graph.dask.tracing import Traced
from tailrace.graph.ir import precision
from tailrace.graph.ir.chaining import has_quicker_terms, is_summing
from tailrace.graph.ir.expressions import Elementwise, Expression, Field, in_order
from tailrace.graph.ir.fields import Along, Derived, Kept, PackedSource, Reduction
from tailrace.graph.ir.gather import Applied
from tailrace.graph.ir.subexpressions import CommonSubexpressions, fields_behind
from tailrace.graph.ir.warmup import together
from tailrace.graph.rules import foreign

SHARED_RESULT_BYTES = 8 << 20
"""The most that one pipeline's analyses publish together, since a reader of one is sent them all."""
COSTLY_SHARE = 1 / 8
"""A transform is costly if it works on this much of what the analysis reads."""
_SLOW_UFUNCS = (np.exp, np.log, np.log10, np.sin, np.cos, np.tanh, np.hypot, np.arctan2)


@dataclass(eq=False)
class _Candidate:
    name: str
    reaction: Reaction
    expressions: list[Expression]
    common: CommonSubexpressions

    @cached_property
    def fields(self) -> list[Field]:
        return fields_behind(self.expressions)

    @property
    def may_share(self) -> bool:
        """Whether it neither acts nor carries state. A lag of more than one step may be carried as state.

        Nor may it read packed values. A pipeline's reads are packed together, so one analysis' large values
        would set the scale of another's small ones.
        """
        warmup = together(x.warmup for x in self.expressions)
        has_state = warmup.windowed or warmup.first > 1 or any(field.stateful for field in self.fields)
        has_state |= any(gate.is_carried for gate in warmup.gates)
        is_packed = any(isinstance(field, PackedSource) for field in self.fields)
        return not (has_state or is_packed or self.reaction.acts)

    @cached_property
    def costly(self) -> set[Hashable]:
        least_bytes = COSTLY_SHARE * max((x.read_bytes for x in self.expressions), default=0)
        return {
            field.trace if isinstance(field, Traced) else self.common.first[field]
            for field in self.fields
            if isinstance(field, Traced | Applied | Searched)
            or (isinstance(field, Along) and field.arguments[0].nbytes >= least_bytes)
        }

    @cached_property
    def analysts_code(self) -> set[Hashable]:
        found: set[Hashable] = {field for field in self.fields if isinstance(field, Applied)}
        found |= {
            field.trace for field in self.fields if isinstance(field, Traced) and field.trace.is_foreign
        }
        arguments = [x for field in self.fields if isinstance(field, Derived) for x in field.arguments]
        functions = [x.function for y in self.expressions + arguments for x in in_order(y)]
        return found | {f for f in functions if isinstance(f, partial) and foreign.needs_copies(f)}


def pipelines(analyses: Mapping[str, Reaction], alone: Set[str] = frozenset()) -> list[list[str]]:
    """The names of each pipeline's analyses. Those that are to be `alone` get a pipeline each."""
    if len(analyses) == 1:
        return [list(analyses)]
    parts = {name: nested.split(analysis.array.step, Expression)[1] for name, analysis in analyses.items()}
    common = CommonSubexpressions(x for expressions in parts.values() for x in expressions)
    candidates = [_Candidate(name, analyses[name], parts[name], common) for name in analyses]
    users: dict[Hashable, list[_Candidate]] = defaultdict(list)
    for candidate in filter(
        lambda candidate: candidate.may_share and candidate.name not in alone, candidates
    ):
        # A pipeline fails as a whole on a step that shifts coordinates which it has taken as fixed.
        fixed = fixed_axes([candidate.reaction])
        for work in candidate.costly:
            users[candidate.reaction.array.timeline.steps, fixed, work].append(candidate)
    places = {candidate.name: place for place, candidate in enumerate(candidates)}
    groups, taken = [], set[_Candidate]()
    for sharers in sorted(users.values(), key=lambda some: (-len(some), [places[x.name] for x in some])):
        for group in _divide([sharer for sharer in sharers if sharer not in taken]):
            if len(group) > 1:
                groups.append([sharer.name for sharer in group])
                taken.update(group)
    groups += [[candidate.name] for candidate in candidates if candidate not in taken]
    return sorted(groups, key=lambda names: places[names[0]])


def _divide(sharers: Sequence[_Candidate]) -> Iterable[list[_Candidate]]:
    """Sets apart the analyses that have code of their own, and keeps each pipeline's results small."""
    common = set.intersection(*(sharer.analysts_code for sharer in sharers)) if sharers else set()
    for has_own_code in (False, True):
        group: list[_Candidate] = []
        room_bytes = SHARED_RESULT_BYTES
        for sharer in sharers:
            nbytes = sum(x.nbytes for x in sharer.expressions)
            if (sharer.analysts_code != common) == has_own_code and nbytes <= room_bytes:
                group.append(sharer)
                room_bytes -= nbytes
        yield group


def substitutes(expressions: Sequence[Expression]) -> dict[Field, Field]:
    """The field to compute in the place of each one behind the expressions.

    Of equal fields that is the first. A reduction normally does its own elementwise maths, tile by tile.
    If several would repeat a slow operation, such as `sin`, they read its stored result.
    """
    common = CommonSubexpressions(expressions)
    reductions = [field for field in dict.fromkeys(common.first.values()) if isinstance(field, Reduction)]
    slow = {reduction: _slow_operations(reduction) for reduction in reductions}
    uses = Counter(x for found in slow.values() for x in {*map(common.operation, found)})
    kept = {x: Kept(x).view() for x, count in uses.items() if count > 1}
    rebuilt: dict[Field, Field] = {}
    for reduction, found in slow.items():
        done: dict[Expression, Expression] = {x: kept[y] for x in found if (y := common.operation(x)) in kept}
        if (
            done
            and (other := reduction.over(_replaced(reduction.arguments[0], done))).edges == reduction.edges
        ):
            rebuilt[reduction] = other
    return {field: rebuilt.get(first, first) for field, first in common.first.items()}


def _slow_operations(reduction: Reduction) -> list[Elementwise]:
    """A sum with quick functions of its own shares none, since a stored result could change its bits."""
    if is_summing(reduction.reducer) and has_quicker_terms(reduction.arguments[0]):
        return []
    return [x for x in in_order(reduction.arguments[0]) if _is_slow(x)]


def _is_slow(x: Elementwise) -> bool:
    """Whether the operation is slow enough for its result to be stored and shared.

    One with a float32 product behind it is left alone, as it may have to run in float64.
    """
    is_current = not x.warmup.first and not any(view.field.stateful for view in x.views)
    return x.function in _SLOW_UFUNCS and is_current and precision.widen_products(x) is x


def _replaced(root: Expression, done: dict[Expression, Expression]) -> Expression:
    for x in in_order(root):
        if x not in done:
            operands = [
                done.get(operand, operand) if isinstance(operand, Expression) else operand
                for operand in x.operands
            ]
            done[x] = Elementwise(x.function, operands, x.dtype, x.weak)
    return done[root]
