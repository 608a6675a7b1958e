"""Gives simulated workers the step timings that a real worker's shell measures."""

from tailrace.protocol.control.step_timings import StageSummary, TimingSummary

WINDOW_S = 2.0


def keep_measuring(world, nodes, measure):
    for node in nodes():
        store = node.machine
        if store.running and store.view.serving:
            store.timings = TimingSummary(
                {stage: StageSummary.of(timing) for stage, timing in measure(node, store.view).items()}
            )
    world.after(WINDOW_S, keep_measuring, world, nodes, measure)
