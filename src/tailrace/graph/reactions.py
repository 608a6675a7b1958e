"""Analyses that do more than publish a value."""

from dataclasses import dataclass
from typing import TypeAlias

from tailrace.graph.array import VirtualArray
from tailrace.protocol import steering


@dataclass(frozen=True, eq=False)
class Reaction:
    """An analysis that the cluster acts on. It is no array, since nothing computed from it would act."""

    array: VirtualArray
    """Its value at each step is published, and is also given to the store as plain numbers."""
    steers: str = ""
    """The name under which the simulation gets that value."""

    @property
    def acts(self) -> bool:
        return bool(self.steers)


Analysis: TypeAlias = VirtualArray | Reaction


def steer(name: str, x: VirtualArray) -> Reaction:
    """An analysis that publishes `x`, and whose latest value is `bridge.steering()[name]` on rank 0."""
    steering.check_name(name)
    _require_numbers(x, "steer", "client.steer(name, value) sends a value by hand")
    if not x.opaque:
        steering.check_size(x.expression.shape, x.dtype)
    return Reaction(x, steers=name)


def _require_numbers(x: VirtualArray, taker: str, otherwise: str) -> None:
    """A field of a Python object passes, and is checked on each step."""
    if not isinstance(x, VirtualArray):
        raise TypeError(f"{taker} takes a virtual array, not a {type(x).__name__}: {otherwise}")
    if x.opaque and not x.picked:
        raise TypeError(
            f"{taker} takes numbers, but each step of this is a Python object: take out a field, as in "
            'tailrace.alert(x, above=1)["fired"], or make an array with x.apply(f, shape=..., dtype=...)'
        )
