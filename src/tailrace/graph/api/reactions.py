"""Analyses that do more than publish a value."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial
from numbers import Integral
from typing import NamedTuple, NoReturn, TypeAlias

import numpy as np

from tailrace.executor import nested
from tailrace.graph.api.array import VirtualArray, common_timeline
from tailrace.graph.api.base import Unchanging
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import TIME
from tailrace.graph.ir.history import Ticks
from tailrace.graph.ir.samples.combined import as_arrays
from tailrace.graph.rules.timeline import Timeline
from tailrace.graph.templates.tasks import SMALL_BYTES
from tailrace.protocol.control import steering
from tailrace.protocol.state.captures import MAX_STEPS
from tailrace.protocol.state.public_calls import observed_by, public_call


class Capturing(NamedTuple):
    arrays: dict[str, VirtualArray]
    """The columns of a table, which all have one shape. A single array has the empty name."""
    before: int
    after: int


@dataclass(frozen=True, eq=False)
class Reaction(Unchanging):
    """An analysis that the cluster acts on. It is no array, since nothing computed from it would act."""

    array: VirtualArray
    """Its value at each step is published, and is also given to the store as plain numbers."""
    steers: str = ""
    """The name under which the simulation gets that value."""
    capturing: Capturing | None = None
    """What the workers keep whenever that value turns true."""

    @property
    def kept(self) -> list[dict[str, VirtualArray]]:
        """For each reader, the arrays whose steps the workers keep for it."""
        return [self.capturing.arrays] if self.capturing else []

    @property
    def acts(self) -> bool:
        return bool(self.steers or self.kept)

    @property
    def expressions(self) -> list[Expression]:
        """All that it reads: those of its value, and then those that the workers keep."""
        kept = [x.expression for share in self.kept for x in share.values()]
        return [*nested.split(self.array.step, Expression)[1], *kept]


@dataclass(frozen=True, eq=False, kw_only=True)
class Streaming(Reaction):
    """The analysis behind a stream. Its value is true on each step that all of its arrays have."""

    shares: list[dict[str, VirtualArray]]
    """What each reader gets."""

    @property
    def kept(self) -> list[dict[str, VirtualArray]]:
        return self.shares


Analysis: TypeAlias = VirtualArray | Reaction


@public_call
def steer(name: str, x: VirtualArray) -> Reaction:
    """An analysis that publishes `x`, and whose latest value is `bridge.steering()[name]` on rank 0."""
    steering.check_name(name)
    _require_numbers(x, "steer", "client.steer(name, value) sends a value by hand")
    if not x.opaque:
        steering.check_size(x.expression.shape, x.dtype)
    return Reaction(x, steers=name)


@public_call
def capture(x: VirtualArray, when: VirtualArray, before: int = 0, after: int = 0) -> Reaction:
    """An analysis whose value is None, or a `Capture` of `x` at each step where `when` turns true.

    The capture has that step, and as many of the analysis' steps as given `before` and `after` it.
    `x` is an array, or a table of particles.
    """
    arrays = _columns_of(x) or {"": x}
    for array in arrays.values():
        _require_numbers(array, "capture", "build it from client.array(name)")
    _require_numbers(when, "capture's `when`", 'pass a condition such as tailrace.alert(x, above=1)["fired"]')
    for name, steps in ("before", before), ("after", after):
        if not isinstance(steps, Integral) or isinstance(steps, bool) or steps < 0:
            raise ValueError(f"`{name}` must be a whole number of steps, 0 or more, not {steps!r}")
    if before + 1 + after > MAX_STEPS:
        raise ValueError(f"a capture has {MAX_STEPS:,} steps at most: thin both arrays, as in x[::2]")
    if when.opaque:
        when = when.apply(_as_flag, shape=(), dtype=bool)
    if when.expression.shape or when.dtype != bool:
        raise TypeError(
            f"`when` must be one boolean for each step, but is {when.dtype} of the shape {when.shape}: "
            "write a condition such as (x > 1).any(axis=(1, 2))"
        )
    if len({array.expression.shape for array in arrays.values()}) > 1:
        raise TypeError(
            f"the items {list(arrays)} differ in shape, so they are no table: capture each by itself"
        )
    when = when.altered(timeline=common_timeline([x, when]))
    return Reaction(when.derive(when.step), capturing=Capturing(arrays, int(before), int(after)))


def as_reaction(analysis: Analysis) -> Reaction:
    return analysis if isinstance(analysis, Reaction) else Reaction(analysis)


def failing(timeline: Timeline, reason: str) -> VirtualArray:
    """Stands in for an analysis during one leg. Its state waits meanwhile, as `Span.left_out` says."""
    with observed_by(None):
        return VirtualArray(TIME.view(), timeline).apply(partial(_fail, reason), shape=(), dtype=bool)


def _fail(reason: str, _time: float) -> NoReturn:
    raise ValueError(reason)


def one_look(x: VirtualArray) -> Analysis:
    """The analysis behind a peek. A large array is captured, so that it is never gathered on one worker."""
    if x.opaque or x.expression.nbytes <= SMALL_BYTES:
        return x
    return capture(x, when=x.derive(Ticks([x.expression]).view()))


@public_call
def streaming(arrays: Mapping[str, VirtualArray], readers: int) -> Streaming:
    """Cuts each array along its first axis of space. One that has no such axis goes to every reader."""
    if not isinstance(arrays, Mapping) or not arrays or not all(isinstance(name, str) for name in arrays):
        raise TypeError('a stream needs a dict of named arrays, such as {"n": client.array("n")}')
    shares: list[dict[str, VirtualArray]] = [{} for _ in range(readers)]
    for name, x in arrays.items():
        _require_numbers(x, "stream", "build it from client.array(name)")
        shape = x.expression.shape
        if readers == 1 or not shape:
            parts = [x] * readers
        elif shape[0] < readers:
            raise ValueError(
                f"{name!r} has the shape {shape}, whose first axis is too short for {readers} shards"
            )
        else:
            rows = (slice(own[0], own[-1] + 1) for own in np.array_split(np.arange(shape[0]), readers))
            parts = [x[own] if x.static else x[:, own] for own in rows]
        for share, part in zip(shares, parts, strict=True):
            share[name] = part
    has_values = Ticks([x.expression for x in arrays.values()]).view()
    return Streaming(VirtualArray(has_values, common_timeline([*arrays.values()])), shares=shares)


def has_scan(x: VirtualArray) -> bool:
    """Whether its value depends on all the steps since its job began."""
    return any(
        view.field.stateful for expression in nested.split(x.step, Expression)[1] for view in expression.views
    )


def _columns_of(x: VirtualArray) -> dict[str, VirtualArray]:
    """The arrays of a table, padded to one length. Anything else has none."""
    if isinstance(x, VirtualArray) and isinstance(step := as_arrays(x.step), dict):
        return {str(name): x.altered(step=step)[name] for name in step}
    return {}


def _as_flag(value: object) -> object:
    if np.asarray(value).dtype != bool:
        raise TypeError(f"`when` must be true or false, not {value!r:.80}: compare it with a level")
    return value


def _require_numbers(x: VirtualArray, taker: str, otherwise: str) -> None:
    """A field of a Python object passes, and is checked on each step."""
    if not isinstance(x, VirtualArray):
        raise TypeError(f"{taker} takes a virtual array, not a {type(x).__name__}: {otherwise}")
    if x.opaque and not x.picked:
        raise TypeError(
            f"{taker} takes numbers, but each step of this is a Python object: take out a field, as in "
            'tailrace.alert(x, above=1)["fired"], or make an array with x.apply(f, shape=..., dtype=...)'
        )
