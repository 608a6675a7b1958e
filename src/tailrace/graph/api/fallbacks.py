"""A value with a cheap way and a costly way to compute it. What a job reads of it decides between them."""

from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from functools import cache
from threading import RLock

from tailrace.executor import nested
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.blockwise.scans import scans_behind
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Derived
from tailrace.graph.ir.lowering import compute
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph

_LOCK = RLock()


def with_fallback(
    preferred: VirtualArray, fallback: Callable[[], VirtualArray], needed_for: Collection[str]
) -> VirtualArray:
    """The dataclass of `preferred`, or that of `fallback` in a job that reads an item of `needed_for`.

    The two must have the same items, each with the same shape, chunks and type.
    """
    items = nested.children(preferred.step) or {}

    @cache
    def in_its_place() -> VirtualArray:
        """It is made late, but saved states know a scan by the order in which the analyst wrote it."""
        other = fallback()
        own, theirs = (scans_behind(nested.split(x.step, Expression)[1])[-1] for x in (preferred, other))
        theirs.order = own.order
        return other

    either = {name: _Item(name, x, in_its_place, name in needed_for).view() for name, x in items.items()}
    return preferred.derive(nested.rebuild(preferred.step, either))


class _Item(Derived):
    def __init__(
        self, name: str, preferred: Expression, fallback: Callable[[], VirtualArray], needs_fallback: bool
    ) -> None:
        super().__init__([preferred])
        self.name, self.preferred = name, preferred
        self.fallback, self.needs_fallback = fallback, needs_fallback
        like = preferred.views[0].field
        self.edges, self.dtype, self.opaque = like.edges, like.dtype, like.opaque
        self.replayable, self.keeps_own_past = like.replayable, like.keeps_own_past

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        return compute(graph, self.arguments[0], regions, lag)


def _items_behind(expressions: Iterable[Expression]) -> list[_Item]:
    return [field for field in fields_behind(expressions) if isinstance(field, _Item)]


@contextmanager
def settled(expressions: Iterable[Expression], forced: Iterable[Expression] = ()) -> Iterator[None]:
    """Within this, the items behind a job's expressions stand for the way that the job needs.

    Whatever lies behind the `forced` expressions falls back in any case. Several jobs may be made of one
    array and decide differently, hence the lock.
    """

    with _LOCK:
        items = _items_behind(expressions)
        needed = {item.fallback for item in items if item.needs_fallback}
        needed |= {item.fallback for item in _items_behind(forced)}
        changed = [item for item in items if item.fallback in needed and item.arguments[0] is item.preferred]
        try:
            for item in changed:
                item.arguments = [getattr(item.fallback().step, item.name)]
            yield
        finally:
            for item in changed:
                item.arguments = [item.preferred]
