"""The status in Prometheus' text format."""

from collections.abc import Iterable
from dataclasses import dataclass

from prometheus_client.metrics_core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tailrace.dashboard.figures import tables
from tailrace.protocol.status import Status


@dataclass(frozen=True)
class StatusCollector(Collector):
    status: Status | None
    """None while the cluster does not answer: stale figures would pass for current ones."""

    def collect(self) -> Iterable[Metric]:
        yield GaugeMetricFamily("tailrace_up", "Whether the cluster answers.", value=self.status is not None)
        if self.status is None:
            return
        families: dict[str, Metric] = {}
        for subject, rows in tables(self.status).items():
            for labels, figures in rows:
                for figure in figures:
                    name = f"tailrace_{subject}_{figure.name}"
                    if name not in families:
                        kind = "counter" if name.endswith("_total") else "gauge"
                        families[name] = Metric(name.removesuffix("_total"), figure.meaning, kind)
                    if isinstance(figure.value, str):
                        families[name].add_sample(name, labels | {"state": figure.value}, 1)
                    else:
                        families[name].add_sample(name, labels, figure.value)
        yield from families.values()
