"""A job from its first step to its last, as everybody who follows it has to see it.

What an analyst has submitted is one job. The cluster compiles it to a *program*, a `JobEntry`, for each leg
of each run. Its *chain* has a `Span` for each such leg, which says what steps the job owes there, and which
program gives them. Only `scheduler/jobs/borders/spans.py` writes the spans, and nobody guesses them.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.placement import Campaign, Placement, Span
from tailrace.protocol.state import legs
from tailrace.protocol.state.snapshots import Snapshot


class Chain(NamedTuple):
    spans: Sequence[Span]
    """Oldest first. Only the last can be open, and it may yet get a program, or another."""
    may_grow: bool
    """Whether further spans may come. A dict's first redistribution can still turn this true."""
    is_dict: bool

    def from_number(self, number: int) -> Span | None:
        """The span of that number, or the one that it has been merged into. None if it has yet to come."""
        return next((span for span in self.spans if span.number >= number), None)

    def of_run(self, leg: str) -> list[Span]:
        """The spans of the whole run that the leg belongs to."""
        return [span for span in self.spans if legs.is_same_run(span.run, leg)]

    def goes_on_in(self, leg: str) -> bool:
        """Whether the job may still get steps of the run that the leg belongs to."""
        last = self.spans[-1]
        return self.may_grow and legs.is_same_run(last.run, leg) and last.ending is None


def chain(placement: Placement, job_id: int) -> Chain | None:
    """Returns None if the cluster does not list the job."""
    if campaign := placement.campaign(job_id):
        return of_campaign(campaign)
    job = placement.job(job_id)
    return of_one_program(job.run, job.id) if job else None


def of_campaign(campaign: Campaign) -> Chain:
    return Chain(campaign.spans, campaign.is_living, campaign.is_dict)


def of_one_program(run: str, job_id: int) -> Chain:
    """The chain of a dict whose ranks have not redistributed."""
    return Chain([Span(0, run, 0, job=job_id)], may_grow=False, is_dict=True)


def over_gaps(states: Iterable[Snapshot], spans: Sequence[Span]) -> list[Snapshot]:
    """Carries each last state of a leg over the following legs in which its analysis had no program.

    Their steps are `skipped`, and a skipped step leaves a state as it is, with its lags and windows.
    If the analysis ran there without its state, the lags and windows lack those steps, and fill up again.
    """
    gaps = sorted(
        (span for span in spans if span.is_closed and (span.left_out or not span.job)),
        key=lambda span: span.first,
    )
    carried = []
    for state in states:
        later = state
        for gap in (gap for gap in gaps if not gap.job or state.analysis in gap.left_out):
            if gap.first <= later.step < gap.end and legs.is_same_run(later.run, gap.run):
                later = replace(later, run=gap.run, step=gap.end, is_checkpoint=False)
                if (step := dict(gap.ran_from).get(state.analysis)) is not None:
                    later = replace(later, coverage=later.coverage.without_lags_from(step))
        # A leg may end at a checkpoint, whose state must still serve a restart from there.
        carried += [state, later] if state.is_checkpoint and later is not state else [later]
    return [*dict.fromkeys(carried)]


def after_restart(state: Snapshot, gaps: Sequence[Span]) -> Snapshot:
    """As `over_gaps`, for the state from which a run goes on whose first legs had no program."""
    (carried,) = over_gaps([replace(state, run=gaps[0].run, is_checkpoint=False)], gaps)
    return carried
