"""A snapshot in Prometheus' text format."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from prometheus_client.metrics_core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tailrace.dashboard.views.figures import Figure, Row, tables
from tailrace.dashboard.views.snapshots import BoardSnapshot, PanelView
from tailrace.protocol.state import legs


@dataclass(frozen=True)
class SnapshotCollector(Collector):
    snapshot: BoardSnapshot

    def collect(self) -> Iterable[Metric]:
        snapshot = self.snapshot
        yield GaugeMetricFamily("tailrace_up", "Whether the scheduler and workers answer.", value=snapshot.up)
        if not (snapshot.up and snapshot.status):  # Stale figures would pass for current ones.
            return
        rows = [(subject, row) for subject, table in tables(snapshot.status).items() for row in table]
        shown_states = {"cluster": snapshot.cluster.state, "run": snapshot.run.state}
        families: dict[str, Metric] = {}
        for subject, (labels, figures) in [*rows, *_observations(snapshot)]:
            for figure in figures:
                name = f"tailrace_{subject}_{figure.name}"
                if name not in families:
                    kind = "counter" if name.endswith("_total") else "gauge"
                    families[name] = Metric(name.removesuffix("_total"), figure.meaning, kind)
                if isinstance(figure.value, str):
                    families[name].add_sample(
                        name, labels | {"state": shown_states.get(subject, figure.value)}, 1
                    )
                else:
                    families[name].add_sample(name, labels, figure.value)
        yield from families.values()


def _observations(snapshot: BoardSnapshot) -> Iterator[tuple[str, Row]]:
    """The figures that no status has, because they come from watching the run and reading its results."""
    if snapshot.status and snapshot.status.run and snapshot.last_step_age_s is not None:
        age = Figure(
            "last_step_age_seconds", "", "Time since a step was last seen.", snapshot.last_step_age_s
        )
        yield "run", Row({"run": legs.whole_run(snapshot.status.run.id)}, [age])
    for name in snapshot.status.departed if snapshot.status else ():
        yield (
            "worker",
            Row(
                {"worker": name, "machine": ""}, [Figure("state", "", "It has left during the run.", "gone")]
            ),
        )
    for panel in (panel for panel in snapshot.panels if not panel.is_replaced):
        labels = {"job_name": panel.job, "analysis": panel.analysis}
        if panel.fired_steps is not None:
            figures = [
                Figure("fired", "", "1 if firing, 0 if quiet, NaN if it is not seeing steps.", _fired(panel)),
                Figure("fired_steps_total", "", "Steps on which the alert fired.", panel.fired_steps),
            ]
            yield "alert", Row(labels, figures)
        if panel.condition.state not in ("cancelled", "failing"):
            for member, value in panel.numbers.items():
                figure = Figure("value", "", "The latest value of a result that is a number.", value)
                yield "result", Row(labels | {"member": member}, [figure])


def _fired(panel: PanelView) -> float:
    """An alert that has ended keeps a firing, so that a scrape still sees what stopped a run."""
    state = panel.condition.state
    return panel.fired if state in ("firing", "quiet") or (state == "ended" and panel.fired) else math.nan
