"""The virtual array for something that a simulation has declared."""

from collections.abc import Mapping

from tailrace.graph.api.array import VirtualArray
from tailrace.graph.api.particles import VirtualParticles
from tailrace.graph.ir.fields import Source
from tailrace.graph.rules.timeline import Timeline
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.state.legs import Leg


def sources(
    run: Leg, layouts: Mapping[str, Layout], fixed_axes: set[str] | None = None
) -> dict[str, VirtualArray]:
    """A run's arrays. Each knows which coordinates the analyst has taken from any of them."""
    fixed_axes = set() if fixed_axes is None else fixed_axes
    return {name: source(run, layout, fixed_axes) for name, layout in layouts.items()}


def source(run: Leg, layout: Layout, fixed_axes: set[str] | None = None) -> VirtualArray:
    field = Source(layout, set() if fixed_axes is None else fixed_axes)
    timeline = Timeline(run, None if layout.static else range(FOREVER), layout.every)
    array = (
        VirtualParticles(field, timeline)
        if layout.columns
        else VirtualArray(field.view(), timeline).labelled(layout.labels)
    )
    array.has_given_numbers = False
    return array
