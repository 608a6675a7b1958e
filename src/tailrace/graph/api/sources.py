"""The virtual array for something that a simulation has declared."""

from tailrace.graph.api.array import VirtualArray
from tailrace.graph.api.particles import VirtualParticles
from tailrace.graph.ir.fields import Source
from tailrace.graph.rules.timeline import Timeline
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.control.jobs import FOREVER


def source(run: str, layout: Layout) -> VirtualArray:
    timeline = Timeline(run, None if layout.static else range(FOREVER), layout.every)
    if layout.columns:
        return VirtualParticles(Source(layout), timeline)
    return VirtualArray(Source(layout).view(), timeline).labelled(layout.labels)
