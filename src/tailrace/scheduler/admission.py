"""Deciding steps before they happen: credits, offers and verdicts. This part writes the ledger.

A step is admitted once every rank has voted for its offer. An offer holds a credit until it is refused,
or until every analysis that asks for the step has committed it.
"""

from collections import deque

from msgspec.structs import replace

from tailrace.protocol.arrays import name_ranks
from tailrace.protocol.jobs import FOREVER
from tailrace.protocol.ledger import LATE_OFFER, UNKNOWN, Ledger, Tally, Track
from tailrace.protocol.placement import Head, JobEntry, Lane, Placement
from tailrace.scheduler.budget import Budget

MAX_LISTED = 512
MAX_SKIP_REASONS = 64
AHEAD_S = 2.0
MIN_AHEAD = 8
"""A slow simulation gets fewer offers than there is room for, so that a large new job starts soon."""
BACKLOG_S = 30.0
MIN_BACKLOG = 8
"""A slow analysis falls no further behind than this, though memory may allow it: results should be live."""
RECOVERY = "recovery: the cluster was changing its placement"


class Pace:
    """How fast the fastest rank goes, and how far ahead of it an offer has to be."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, int]] = deque(maxlen=16)
        self._marks: deque[tuple[float, int]] = deque(maxlen=3)
        """A second or more apart, so that news which comes in a burst does not look like speed."""
        self._margin_s = 0.0

    def passed(self, reached: int, now: float) -> None:
        if self._samples:
            self._margin_s *= 0.25 ** (now - self._samples[-1][0])
        if not self._marks or now - self._marks[-1][0] >= 1:
            self._marks.append((now, reached))
        self._samples.append((now, reached))
        while len(self._samples) > 3 and now - self._samples[1][0] > 0.25:
            self._samples.popleft()

    def steps_per_s(self, now: float) -> float | None:
        if len(self._samples) < 3:
            return None
        (began, first), (_, last) = self._samples[0], self._samples[-1]
        return (last - first) / max(now - began, 0.02)

    def voted(self, *, admitted: int, late: bool) -> None:
        self._margin_s *= 0.97**admitted
        if late:
            self._margin_s = min(1.0, max(0.002, 1.5 * self._margin_s))

    def lead(self, now: float) -> int:
        if not (rate := self.steps_per_s(now)):
            return 0
        (began, first), (_, last) = self._marks[0], self._samples[-1]
        return int(min(rate, 2 * (last - first) / max(now - began, 0.02)) * self._margin_s)


class Admission:
    def __init__(self, ledger: Ledger) -> None:
        self.ledger = ledger
        """The present state, which may be newer than what has been sent."""
        self.tally: Tally | None = None
        """The latest of this epoch."""
        self._sent, self._sent_at = ledger, 0.0
        self._jobs: list[JobEntry] = []
        self._lanes: list[Lane] = []
        self._budget = Budget()
        self._pace = Pace()
        self._starved = False
        self._doubted: set[int] = set()

    @property
    def outdated(self) -> bool:
        """Other workers may have decided more steps under an earlier scheduler, and are gone."""
        return self.ledger.notice.unknown_before == FOREVER

    def outdate(self) -> None:
        """Until every rank has said how far it has come."""
        self.ledger = replace(self.ledger, notice=replace(self.ledger.notice, unknown_before=FOREVER))

    def doubt_offers(self) -> None:
        """An earlier scheduler may have admitted them, and told only workers that are gone."""
        self._doubted = set(self.ledger.notice.offers)

    @property
    def serial(self) -> int:
        return self._sent.notice.serial

    def install(self, placement: Placement, budget: Budget) -> Ledger:
        self._jobs, self._budget, self.tally = placement.running(), budget, None
        self._lanes = [lane for job in self._jobs for lane in job.lanes]
        before = self.ledger
        tracks = {lane.id: before.tracks[lane.id] for lane in self._lanes if lane.id in before.tracks}
        notice = replace(before.notice, epoch=placement.epoch, serial=0)
        self._sent = self.ledger = replace(before, notice=notice, tracks=tracks, complete=False)
        return self.ledger

    def first_step_within(self, budget: Budget) -> int:
        """From where on a larger contract fits the steps that have been promised already."""
        notice = self.ledger.notice
        future = sorted(step for step in (*notice.offers, *notice.admitted) if step >= notice.reached)
        return future[-budget.room - 1] + 1 if len(future) > budget.room else notice.reached

    def absorb(self, tally: Tally, now: float) -> None:
        before, old = self.ledger, self.ledger.notice
        reached = max(old.reached, tally.reached) if before.end == FOREVER else old.reached
        won = [step for step in old.offers if step in (tally.yes or ())]
        late = [step for step in old.offers if step in tally.no]
        offers = [] if tally.left else [step for step in old.offers if step not in won and step not in late]
        aborted = old.aborted or (f"{name_ranks(tally.gone)} vanished" if tally.gone else "")
        notice = replace(
            old, reached=reached, offers=offers, admitted=sorted(old.admitted + won), aborted=aborted
        )
        passed = range(min(old.reached, old.decided), min(reached, notice.decided))
        accepted = sum(step in passed for step in notice.admitted)
        skips = before.skips
        if reached > old.reached:
            self._pace.passed(reached, now)
            if sum(old.reached <= step < reached for step in notice.admitted) < reached - old.reached:
                skips = self._explain(range(old.reached, reached), tally)
        if tally.left and (unknown := self._doubted.intersection(old.offers).difference(won, late)):
            start, stop = min(unknown), max(unknown) + 1
            skips = [*((a, min(b, start), why) for a, b, why in skips if a < start), (start, stop, UNKNOWN)]
            notice = replace(notice, unknown_before=max(stop, notice.unknown_before))
        if self.outdated:
            skips = [(0, reached, UNKNOWN)]
            notice = replace(notice, unknown_before=reached if tally.present else FOREVER)
        self._pace.voted(admitted=len(won), late=bool(late) and self.tally is not None)
        self.tally = tally
        self.ledger = replace(
            before,
            notice=notice,
            tracks=self._tracks(tally, reached),
            skips=skips,
            accepted=before.accepted + accepted,
            skipped=before.skipped + len(passed) - accepted,
            end=before.end if tally.putting else reached,
            vacated=before.vacated or not tally.active,
            lingering=tally.lingering,
        )
        self._retire(min(tally.low, passed.stop))

    def contest(self, contested: bool) -> None:
        if contested != self.ledger.contested:
            self.ledger = replace(self.ledger, contested=contested)

    def declare_complete(self) -> None:
        self.ledger = replace(self.ledger, complete=True)

    def publish(self, now: float) -> Ledger | None:
        """Makes offers. Returns the ledger if it should go out: rarely, while verdicts are far ahead."""
        self._offer(now)
        if self.ledger == self._sent:
            return None
        known, rate = self._sent.notice, self._pace.steps_per_s(now)
        runway_s = (known.decided - self.ledger.notice.reached) / rate if rate else 0.0
        if self.ledger.tracks.keys() == self._sent.tracks.keys() and now - self._sent_at < min(
            runway_s / 4, 0.05
        ):
            return None
        self._sent = self.ledger = replace(
            self.ledger, notice=replace(self.ledger.notice, serial=self.serial + 1)
        )
        self._sent_at = now
        return self.ledger

    def _tracks(self, tally: Tally, reached: int) -> dict[int, Track]:
        tracks = dict(self.ledger.tracks)
        for lane, head in tally.heads.items():
            if head.step > tracks[lane].head.step:
                tracks[lane] = Track(tracks[lane].first, head)
        # Each rank took up the contract no later than at `reached`, so it holds for all from there on.
        for job in self._jobs:
            ids = {lane.id for lane in job.lanes}
            ready = tally.present and ids.isdisjoint(tally.loading) and ids.isdisjoint(tally.broken)
            if ids.isdisjoint(tracks) and (ready or not tally.active):
                tracks |= {lane.id: Track(reached, Head(reached)) for lane in job.lanes}
        return tracks

    def _retire(self, heard: int) -> None:
        ledger, notice = self.ledger, self.ledger.notice
        live = {step for step in notice.admitted if step >= notice.reached}
        for lane in self._lanes:
            if (track := ledger.tracks.get(lane.id)) and track.head.step < ledger.end_of(lane):
                used = [step for step in notice.admitted if step >= track.first and step in lane.steps]
                done = sum(step < track.head.step for step in used)
                live.update(used[max(0, done - lane.depth) :])
        # A rank that vanished may yet return, and must not take an admitted step for a skipped one.
        admitted = [step for step in notice.admitted if step in live or step >= heard or notice.aborted]
        low = min((track.head.step for track in ledger.tracks.values()), default=notice.reached)
        skips = [skip for skip in ledger.skips if skip[1] > low]
        self.ledger = replace(
            ledger, notice=replace(notice, admitted=admitted, live=sorted(live)), skips=skips
        )

    def _offer(self, now: float) -> None:
        notice, budget = self.ledger.notice, self._budget
        if self.tally is None or self.tally.left or notice.aborted or not self.ledger.tracks:
            return
        listed = {*notice.offers, *notice.admitted}
        rate = self._pace.steps_per_s(now)
        ahead = min(budget.ahead, max(MIN_AHEAD, int((rate or 0) * AHEAD_S)))
        # An unbroken row of offers is simply extended. Only a new row has to lead the ranks.
        unbroken = notice.reached in listed and notice.reached + 1 in listed
        start = notice.reached + (0 if unbroken else self._pace.lead(now))
        candidates = [step for step in range(start, start + ahead) if step not in listed]
        if not candidates or len(listed) > MAX_LISTED + sum(lane.depth for lane in self._lanes):
            return
        future = sum(notice.reached <= step < start + ahead for step in listed)
        credits = (
            min(budget.credits, ahead + max(MIN_BACKLOG, int(rate * BACKLOG_S))) if rate else budget.credits
        )
        free = credits - sum(bool(self._asking(step)) for step in listed)
        strides = {lane.steps.stride for lane in self._lanes}
        offers, self._starved = list(notice.offers), False
        for step in candidates:
            if future >= ahead:
                break
            if asking := self._asking(step):
                # Analyses of fewer steps each have a credit kept for them, or skips could hit all of theirs.
                rarest = max(lane.steps.stride for lane in asking)
                if free <= min(credits - 1, sum(stride > rarest for stride in strides)) or free <= 0:
                    self._starved = True
                    continue
                free -= 1
            offers.append(step)
            future += 1
        self.ledger = replace(self.ledger, notice=replace(notice, offers=sorted(offers)))

    def _asking(self, step: int) -> list[Lane]:
        return [lane for lane in self._lanes if step in lane.steps and step >= self._committed(lane)]

    def _committed(self, lane: Lane) -> int:
        track = self.ledger.tracks.get(lane.id)
        return track.head.step if track else self.ledger.notice.reached

    def _explain(self, steps: range, tally: Tally) -> list[tuple[int, int, str]]:
        admitted = self.ledger.notice.admitted
        behind = [
            (
                sum(step in lane.steps and step >= self._committed(lane) for step in admitted),
                job.name,
                lane.name,
            )
            for job in self._jobs
            for lane in job.lanes
        ]
        if tally.left:
            reason = f"the run is ending: {self.ledger.notice.aborted or 'a rank has closed'}"
        elif self._budget.credits == 0:
            reason = f"overload: {self._budget.shortfall}"
        elif self.tally is None or not (self.tally.present and tally.present):
            reason = RECOVERY
        elif self._starved and tally.low <= min(map(self._committed, self._lanes)):
            reason = f"overload: the slowest rank is only at step {tally.low}"
        elif self._starved and behind:
            reason = "overload: analysis {2!r} of job {1!r} is behind".format(*max(behind))
        else:
            reason = LATE_OFFER
        *earlier, last = self.ledger.skips or [(0, 0, "")]
        if last[2] == reason:
            return [*earlier, (last[0], steps.stop, reason)]
        return [*self.ledger.skips, (steps.start, steps.stop, reason)][-MAX_SKIP_REASONS:]
