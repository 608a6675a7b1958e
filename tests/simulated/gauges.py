"""Gives simulated workers the step timings that a real worker's shell measures."""

from collections import defaultdict

from tailrace.protocol.control.step_timings import Paces, TimingSummary

WINDOW_S = 2.0


def keep_measuring(world, nodes, measure):
    paces = defaultdict(Paces)

    def close_windows():
        for node in nodes():
            store = node.machine
            if store.running and store.view.serving:
                timings = measure(node, store.view)
                store.timings = TimingSummary(paces[store].summarise(store.view.epoch, timings))
        world.after(WINDOW_S, close_windows)

    close_windows()
