"""What becomes of a step: one record for each, and one table of the changes that it can go through.

A step is offered to one priority at a time, and the ranks vote on each offer by itself. The first offer that
they all agree to admits the step. A later one only adds readers, so a job that is short of room delays no
other's verdict, and can still be given a step at the last moment. The scheduler never takes an offer back.
"""

from collections.abc import Set
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import Offer, Schedule


class StepState(Enum):
    UNLISTED = auto()
    """It has no record. It is skipped if the ranks pass it like this."""
    OFFERED = auto()
    INHERITED = auto()
    """An earlier scheduler offered it, and may have admitted it with workers that are now gone."""
    ADMITTED = auto()
    PASSED = auto()
    """It is admitted, a rank has put it, and no offer up to it is open. So it gets no more readers."""


class StepEvent(Enum):
    OFFER = auto()
    AGREE = auto()
    """Every rank has voted for one of its offers."""
    DECLINE = auto()
    """A rank has put the step or has left, without voting for its last open offer."""
    TAKE_OVER = auto()
    PASS = auto()
    RELEASE = auto()
    """No pipeline leases it, and every rank has heard its verdict."""
    WITHDRAW = auto()
    """It was provisional, and no pipeline gets it. See `provisional`."""


TRANSITIONS = {
    StepState.UNLISTED: {StepEvent.OFFER: StepState.OFFERED},
    StepState.OFFERED: {
        StepEvent.OFFER: StepState.OFFERED,
        StepEvent.AGREE: StepState.ADMITTED,
        StepEvent.DECLINE: StepState.UNLISTED,
        StepEvent.TAKE_OVER: StepState.INHERITED,
    },
    StepState.INHERITED: {
        StepEvent.OFFER: StepState.INHERITED,
        StepEvent.AGREE: StepState.ADMITTED,
        StepEvent.DECLINE: StepState.UNLISTED,
    },
    StepState.ADMITTED: {
        StepEvent.OFFER: StepState.ADMITTED,
        StepEvent.AGREE: StepState.ADMITTED,
        StepEvent.DECLINE: StepState.ADMITTED,
        StepEvent.PASS: StepState.PASSED,
    },
    StepState.PASSED: {StepEvent.RELEASE: StepState.UNLISTED, StepEvent.WITHDRAW: StepState.UNLISTED},
}


@dataclass(slots=True)
class StepRecord:
    state: StepState = StepState.UNLISTED
    offers: list[Offer] = field(default_factory=list)
    """Its open offers, oldest first. Ranks vote on them in this order."""
    declined: set[int] = field(default_factory=set)
    """The readers whose offers were declined. Ranks that had voted yes need not send their tiles."""


class Verdicts(NamedTuple):
    agreed: list[Offer]
    declined: list[Offer]


class StepTable:
    def __init__(self, schedule: Schedule) -> None:
        """Reads the records back from a schedule, which is how they outlive a scheduler."""
        self._records = {
            step: StepRecord(
                StepState.PASSED if step < schedule.decided else StepState.ADMITTED,
                declined=set(schedule.declined.get(step, ())),
            )
            for step in schedule.admitted
        }
        self._delivered: Set[int] = frozenset()
        for offer in schedule.offers:
            self.add(offer)

    def written_into(self, schedule: Schedule) -> Schedule:
        records = sorted(self._records.items())
        return replace(
            schedule,
            offers=[offer for _, record in records for offer in record.offers],
            admitted=sorted(self._steps_in(StepState.ADMITTED, StepState.PASSED)),
            declined={step: sorted(record.declined) for step, record in records if record.declined},
        )

    def add(self, offer: Offer) -> None:
        record = self._records.setdefault(offer.step, StepRecord())
        record.offers.append(offer)
        record.declined.difference_update(offer.readers)
        self._apply(offer.step, StepEvent.OFFER)

    def take_over(self, delivered: Set[int]) -> None:
        """`delivered` has the steps of which any worker reported a replicated copy, even a benched one."""
        self._delivered = delivered
        for step in self._steps_in(StepState.OFFERED):
            self._apply(step, StepEvent.TAKE_OVER)

    def count_votes(self, progress: ProgressReport, doubted_before: int = 0) -> Verdicts:
        """`doubted_before` is as in `RunState`."""
        verdicts = Verdicts([], [])
        for step, record in [(step, record) for step, record in self._records.items() if record.offers]:
            for offer in list(record.offers):
                if self._is_agreed(offer, record, progress):
                    record.offers.remove(offer)
                    verdicts.agreed.append(offer)
                    self._apply(step, StepEvent.AGREE)
                elif self._is_declined(offer, progress, doubted_before):
                    record.offers.remove(offer)
                    record.declined.update(offer.readers)
                    verdicts.declined.append(offer)
                    if not record.offers:
                        self._apply(step, StepEvent.DECLINE)
        return verdicts

    def pass_before(self, decided: int) -> int:
        """Returns how many admitted steps have newly been passed."""
        passed = [step for step in self._steps_in(StepState.ADMITTED) if step < decided]
        for step in passed:
            self._apply(step, StepEvent.PASS)
        return len(passed)

    def withdraw(self, steps: Set[int]) -> None:
        for step in steps:
            self._apply(step, StepEvent.WITHDRAW)

    def release_before(self, heard: int, leased: Set[int]) -> None:
        for step in self._steps_in(StepState.PASSED):
            if step < heard and step not in leased:
                self._apply(step, StepEvent.RELEASE)

    def _is_agreed(self, offer: Offer, record: StepRecord, progress: ProgressReport) -> bool:
        """A rank that has died or left cannot vote again, so an inherited step is also admitted on evidence.

        Some rank has heard that verdict, or a worker holds a replicated copy, as is true of every step that a
        rank has called accepted. That shows only that the step's oldest offer was agreed to.
        """
        has_evidence = offer.step in progress.votes.admitted or offer.step in self._delivered
        return offer.id in (progress.votes.yes or ()) or (
            record.state is StepState.INHERITED and has_evidence
        )

    def _is_declined(self, offer: Offer, progress: ProgressReport, doubted_before: int) -> bool:
        """A rank that leaves declines all. A doubted offer first waits for what the others know of it."""
        is_known_open = progress.present or offer.id >= doubted_before
        return offer.id in progress.votes.no or (progress.ranks.left and is_known_open)

    def _steps_in(self, *states: StepState) -> list[int]:
        return [step for step, record in self._records.items() if record.state in states]

    def _apply(self, step: int, event: StepEvent) -> None:
        record = self._records[step]
        record.state = TRANSITIONS[record.state][event]
        if record.state is StepState.UNLISTED:
            del self._records[step]
