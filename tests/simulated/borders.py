"""The parts of short stories in which an analyst acts at the borders between legs.

An alert runs above a line of recipes that replace one another. The check follows only the jobs' chains, as a
reader does. It demands one result for each step, with the value and the `since` of a run that has no legs and
no replacements, and skips the same steps.
"""

from functools import partial

from tailrace.campaign import recipes
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire.campaign_messages import Propose
from tests.simulated.campaign import Asker, Edition, HeadReader, expected, recipe
from tests.simulated.redistribution import Redistributions

STRIDES = {"total": 1, "lagged": 1, "rare": 3}
NEVER_S = 10_000


def alert(arrays):
    return {"peak": arrays["x"].max(axis=1)}


def sums(arrays):
    return {name: analysis for name, analysis in recipe(Edition(), arrays).items() if name in STRIDES}


class Borders(Redistributions):
    def submit(self, function, name="edge", priority=0, compile_s=0.0, **options):
        """Returns the recipe's id."""
        self.world.compile_s[campaign := next(self._ids)] = compile_s
        self.note(self.world.now, f"{function.__name__} is submitted as {campaign}, {compile_s=}")
        asker = Asker(
            self.world, SCHEDULER, request := Propose(campaign, name, priority, replace=True, **options)
        )
        asker.asked = (SCHEDULER, request, recipes.pack(function))
        self.world.start(f"proposer{campaign}", asker)
        assert self.world.run(120, lambda: asker.done) and not asker.answer[0].refusal
        return campaign

    def finish(self, run):
        """Closes the run and checks it. Returns the status of each step."""
        run.end(killed=False)
        assert self.world.run(300, lambda: self._run_state.has_ended and not self._unfinished()), "no end"
        assert not self._run_state.schedule.aborted
        self.final = (
            self.placement
        )  # A stand-in that takes over while the results are read has none at first.
        self.note(
            self.world.now, [(campaign.id, campaign.spans) for campaign in self.placement.job_versions()]
        )
        assert [step for step, *_ in self.followed("alert", "peak")] == [*range(run.position)]
        statuses = {name: self._check_line(run, name) for name in STRIDES}
        return statuses["total"]

    def _check_line(self, run, name):
        rows, taken = self.followed("edge", name), {}
        steps = [step for step, *_ in rows]
        assert steps == [*range(0, run.position, STRIDES[name])], (name, steps)
        for step, got, since in rows:
            if got and got.status != "skipped":
                taken[step] = run.weights[step]
                assert got.status in ("ok", "warmup") and not got.reason, (name, got)
                assert got.value == expected(name, [*taken.values()], Edition()), (name, got)
                assert since == min(taken), (name, got, since)
        return [got.status if got else "skipped" for _, got, _ in rows]

    def followed(self, job_name, name):
        """Each step that the jobs of that name owe, with its result and `since`. A gap has neither."""
        rows, placement = [], self.final
        for campaign in (campaign for campaign in placement.job_versions() if campaign.name == job_name):
            for span in campaign.spans:
                assert span.is_closed, span
                if span.why_skipped:
                    asked = (step for step in range(span.first, span.end) if step % STRIDES.get(name, 1) == 0)
                    rows += [(step, None, None) for step in asked]
                    continue
                program = placement.job(span.job)
                reader = HeadReader(self.world, program.by_name()[name].id, name)
                self.world.start(f"reader{next(self._ids)}", reader)
                assert self.world.run(60, partial(getattr, reader, "done"))
                rows += [(got.step, got, reader.since.get(got.step)) for got in reader.reading.results]
        return sorted(rows, key=lambda row: row[0])
