"""What the workers' reports on a sealed epoch add up to. These functions change nothing."""

from collections.abc import Mapping

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.wire.messages import Report


def age(placement: Placement, serial: int, cluster: str = "") -> tuple[int, ...]:
    """Returns a sort key by which newer placements and run states come later.

    A placement that has never had a job holds nothing that could be lost, so it gives way to any that has.
    The jobs of an earlier scheduler therefore come back however late its workers are. Between two placements
    that have had jobs, one of the scheduler's own `cluster` wins, and otherwise the epochs decide.
    """
    has_had_jobs = placement.revision > 0
    has_been_used = has_had_jobs or bool(placement.run)
    is_own = has_had_jobs and placement.cluster == cluster
    return has_had_jobs, is_own, has_been_used, placement.epoch, placement.revision, serial


def newest_of(reports: Mapping[str, Report], cluster: str) -> tuple[str, Placement, RunState]:
    """The latest placement, a worker that has its documents, and the latest run state of its epoch.

    Changes of the jobs and run states travel by different paths, so the two may come from different workers.
    """
    worker = max(
        reports, key=lambda name: age(reports[name].placement, reports[name].run_state.serial, cluster)
    )
    placement = reports[worker].placement
    run_states = (
        report.run_state for report in reports.values() if report.placement.epoch == placement.epoch
    )
    return worker, placement, max(run_states, key=lambda run_state: run_state.serial).opened()


def installed_epochs(reports: Mapping[str, Report]) -> dict[str, int]:
    return {worker: report.placement.epoch for worker, report in reports.items()}
