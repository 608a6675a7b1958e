"""One round of offers: which coming steps go to which pipelines.

A step goes to the levels from the top down, as far as the first that has no room for it. That refusal is not
final, since each round tries again until the ranks have passed the step.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence

from tailrace.protocol.control.jobs import FOREVER, MOST_STEPS
from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.control.run_state import Offer, RunState
from tailrace.scheduler.flow.books import Books
from tailrace.scheduler.flow.rate import MIN_AHEAD
from tailrace.scheduler.flow.windows import Level
from tailrace.scheduler.placement.memory_plan import Budget

RESTART_WINDOWS, RESTART_SHARE = 2, 3 / 4
"""After a skip, a level with a time window waits for the room to fill that window this many times.

It makes do with this share of all its room, as long as that fills the window once.
"""


class Round:
    def __init__(self, run_state: RunState, jobs: Sequence[JobEntry], books: Books) -> None:
        self.offers: list[Offer] = []
        self.next_id = run_state.next_offer
        self._run_state, self.books, self._reached = run_state, books, run_state.schedule.reached
        self._jobs = {pipeline.id: job for job in jobs for pipeline in job.pipelines}
        self._pipelines = [pipeline for job in jobs for pipeline in job.pipelines]
        self._held = {pipeline: set(run_state.steps_of(pipeline)) for pipeline in self._jobs}
        self._listed = {*run_state.schedule.admitted, *(offer.step for offer in run_state.schedule.offers)}
        self._served: list[Pipeline] = []
        """The pipelines of the levels that have had their turn."""

    def serve(self, level: Level, lead: int) -> int | None:
        """Offers the level its coming steps. Returns the first that it has no room for, if there is one."""
        crowded_out = [pipeline for pipeline in level.pipelines if pipeline.id in self.books.crowded_out]
        others = [pipeline for pipeline in level.pipelines if pipeline.id not in self.books.crowded_out]
        refused = [self._extend(level._replace(pipelines=own), lead) for own in (others, crowded_out) if own]
        self._served += others
        return min((step for step in refused if step is not None), default=None)

    def offer_unasked(self, ahead: int) -> None:
        """Offers the steps that no pipeline asks for. They cost nothing, and should not count as skipped."""
        steps = range(self._reached, self._reached + min(ahead, MOST_STEPS // 2))
        for step in (step for step in steps if step not in self._listed):
            if not any(self._run_state.asks(pipeline, step) for pipeline in self._pipelines):
                self._offer(step, [])

    def invite(self, job: JobEntry, steps: range, budget: Budget) -> bool:
        """Offers a new job these steps, or as many of the last as it has room for.

        They have one id, so that the job gets all of them or none. Returns whether there were any.
        """
        cursors = self._run_state.cursors
        others = [
            pipeline
            for pipeline in self._pipelines
            if pipeline.id in cursors and not cursors[pipeline.id].suspended
            if self._jobs[pipeline.id].priority >= job.priority
        ]
        shared = set(steps).difference(self._lacking(others, steps))
        bulky = (held for pipeline, held in self._held.items() if pipeline not in budget.summarised)
        slotted = {step for held in bulky for step in held if step >= self._reached}
        most_slotted = budget.slots // 2 if slotted else budget.slots  # Steps in progress need some too.
        # A larger contract leaves fewer slots, so an open offer may get none until further steps are put.
        unslotted = {offer.step for offer in self._run_state.schedule.offers} - {
            *sorted(slotted)[: budget.slots]
        }
        invited: list[Offer] = []
        for step in sorted(shared, reverse=True):
            if not (readers := [pipeline.id for pipeline in job.pipelines if step in pipeline.steps]):
                continue
            has_slot = budget.summarised.issuperset(readers) or (
                len(invited) < budget.slots and (step in slotted - unslotted or len(slotted) < most_slotted)
            )
            if not (has_slot and self.books.lend(step, readers)):
                break
            slotted.add(step)
            invited.append(Offer(self.next_id, step, tuple(readers), job.revision))
        self.offers += invited
        self.next_id += bool(invited)
        return bool(invited)

    def _extend(self, level: Level, lead: int) -> int | None:
        """An unbroken row of promises is extended. A new row starts `lead` steps ahead of the ranks."""
        window, refused = self._window(level), None
        is_unbroken = not self._lacking(level.pipelines, range(self._reached, self._reached + MIN_AHEAD))
        start = self._reached + (0 if is_unbroken else lead)
        steps = range(start, min(start + level.ahead, self._horizon(level)))
        lacking = self._lacking(level.pipelines, steps)
        room = level.ahead - sum(self._reached <= step < steps.stop for step in window)
        for step in sorted(lacking.keys() - self._lacking(self._served, steps)):
            if step not in window and (room := room - 1) < 0:
                continue
            # Past a refusal, only the next step of a rarer pipeline is offered. Room was kept back for it.
            may_try = refused is None or self._rarer(lacking[step], than=lacking[refused])
            if may_try and (readers := self._find_room(level, window, lacking[step], step)):
                window.add(step)
                self._offer(step, readers, gives_way=level.gives_way)
            elif refused is None and step not in window:  # One that is only catching up holds no equal back.
                refused = step
        return refused

    def _horizon(self, level: Level) -> int:
        """A level that lacks a step of an open invitation is promised nothing beyond that invitation.

        The new job would have to start after those promises, and the step would be admitted for nobody.
        """
        unstarted = self._held.keys() - self._run_state.cursors.keys()
        if not (invited := {step for pipeline in unstarted for step in self._held[pipeline]}):
            return FOREVER
        steps = range(min(invited), max(invited) + 1)
        return FOREVER if invited.isdisjoint(self._lacking(level.pipelines, steps)) else steps.stop

    def _offer(self, step: int, readers: list[int], *, gives_way: bool = False) -> None:
        revision = max((self._jobs[pipeline].revision for pipeline in readers), default=0)
        self.offers.append(Offer(self.next_id, step, tuple(readers), revision, gives_way))
        self.next_id += 1
        self._listed.add(step)
        for pipeline in readers:
            self._held[pipeline].add(step)

    def _window(self, level: Level) -> set[int]:
        cursors = self._run_state.cursors
        return {
            step
            for pipeline in level.pipelines
            for step in self._held[pipeline.id]
            if step >= cursors[pipeline.id].watermark.step
        }

    def _lacking(self, pipelines: Iterable[Pipeline], steps: range) -> dict[int, list[Pipeline]]:
        """By step: those of these started pipelines that ask for it, and do not hold it."""
        lacking = defaultdict(list)
        for pipeline in pipelines:
            cursor = self._run_state.cursors[pipeline.id]
            asked = pipeline.steps.between(max(steps.start, cursor.first), min(steps.stop, cursor.end))
            for step in set(asked) - self._held[pipeline.id]:
                lacking[step].append(pipeline)
        return lacking

    def _find_room(self, level: Level, window: set[int], asking: list[Pipeline], step: int) -> list[int]:
        """Takes the step's room in the ledger. Returns its readers, or none if the level has no room."""
        # Room is kept back for the next step of each rarer stride, or skips could hit all of its steps.
        extra_steps = min(len(self._rarer(level.pipelines, than=asking)), level.limit - 1)
        for pipeline in (pipeline for pipeline in asking if pipeline.stretch > 1):
            if (skipped := self._latest_skip(window, pipeline, step)) is None:
                continue
            # The whole level's backlog has to shrink, since this pipeline may be the quickest there.
            if skipped == step - pipeline.steps.stride:
                extra_steps = max(extra_steps, _steps_to_refill(pipeline, level.limit) - 1)
            # On slow links its own backlog is still in the ranks' slots.
            backlog = bisect_left(self._run_state.cursors[pipeline.id].uncommitted(), skipped)
            room = min(level.slots, level.limit)
            if backlog and backlog + _steps_to_refill(pipeline, room) > room:
                return []
        readers = [pipeline.id for pipeline in asking]
        fits = len(window) + (step not in window) + extra_steps <= level.limit
        return readers if fits and self.books.lend(step, readers, extra_steps) else []

    def _rarer(self, pipelines: list[Pipeline], than: list[Pipeline]) -> set[int]:
        """The longer strides among these pipelines, leaving out those that hold a coming step already."""
        longest = max(pipeline.steps.stride for pipeline in than)
        return {
            pipeline.steps.stride
            for pipeline in pipelines
            if pipeline.steps.stride > longest and max(self._held[pipeline.id], default=-1) < self._reached
        }

    def _latest_skip(self, window: set[int], pipeline: Pipeline, step: int) -> int | None:
        """The last step before this one that the pipeline lacks, if some of the backlog is older than that.

        Its time window has to fill again from there, which evenly spread skips would never let it do. The
        step may have had no room, or the ranks may have declined it.
        """
        stride, held = pipeline.steps.stride, self._held[pipeline.id]
        for before in range(step - stride, min(window, default=step), -stride):
            if before not in window and before not in held:
                return before if self._run_state.asks(pipeline, before) else None
        return None


def _steps_to_refill(pipeline: Pipeline, room: int) -> int:
    return max(pipeline.stretch, min(RESTART_WINDOWS * pipeline.stretch, int(RESTART_SHARE * room)))
