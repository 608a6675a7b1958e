"""Bugs to plant in the product, which the generator must find. A number is that of a bug that was real."""

from contextlib import nullcontext
from unittest import mock

from msgspec.structs import replace

from tailrace.bridge.run.links import Links
from tailrace.campaign import retention
from tailrace.campaign.rechunk import Rechunk
from tailrace.protocol.state import lineage, parents, snapshots
from tailrace.protocol.state.coverage import Coverage
from tailrace.scheduler.jobs import restore_sources
from tailrace.scheduler.jobs.histories import Histories
from tailrace.worker.results.coordinator import Coordinator


def _with_states_of_unstarted_jobs(histories, campaign, reached, original=Histories.with_live_states):
    with mock.patch.object(histories._registry, "has_started", lambda job: True):
        return original(histories, campaign, reached)


def _deaf_to_later_legs_times(before, new, original=lineage._linked):
    linked = original(before, new)
    return replace(linked, awaits_time=False) if new.run.is_later else linked


def _latest_candidate(earlier, new, original=parents.candidates):
    return original(earlier, new)[-1:]


def _without_lags(rechunk, old, new, partitions, *about_lags, original=Rechunk.__init__):
    original(rechunk, old, new, partitions)


def _without_definition(old, new, original=restore_sources.why_unfit):
    return original(replace(old, scans=new.scans), new)


BUGS = {
    "6001": (Links, "let_go_of_older", lambda links, link: None),
    "6002": (Histories, "with_live_states", _with_states_of_unstarted_jobs),
    "6006": (lineage, "_linked", _deaf_to_later_legs_times),
    "latest-run": (parents, "candidates", lambda earlier, new: [run.run for run in earlier[-1:]]),
    "guessed-parent": (parents, "candidates", _latest_candidate),
    "no-gaps": (Coverage, "without", lambda coverage, steps: coverage),
    "short-gaps": (Coverage, "with_last_gap_up_to", lambda coverage, step: coverage),
    "no-rollbacks": (snapshots, "surviving", lambda segments: {run.run: 1 << 60 for run in segments}),
    "no-checkpoints": (Coordinator, "_noting_checkpoints", lambda coordinator, watermark, step: watermark),
    "any-definition": (restore_sources, "why_unfit", _without_definition),
    "no-lags": (Rechunk, "__init__", _without_lags),
    "thin-directory": (retention, "to_keep", lambda history, *_: [*retention._latest(history.snapshots)]),
}
"""Each is an object, the name of its attribute, and what replaces that."""


def plant(bug):
    return mock.patch.object(*BUGS[bug]) if bug else nullcontext()
