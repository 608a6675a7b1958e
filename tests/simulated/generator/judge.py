"""Holds a story's record to the promises. It knows what users know, and nothing of how Tailrace works.

A value with state lists the tokens of its steps. So each value must be the one before it, and its own step.
"Before" follows the simulation's true path, through the checkpoints that it really restarted from.
"""

import re
from collections import defaultdict
from itertools import dropwhile, pairwise

from tests.checker.judge import Violation
from tests.simulated.generator.analyses import LAG, PLACES, TOKENS
from tests.simulated.generator.record import USED

STRIDES = {"rare": 3}
WITHOUT_STATE = ("peak", "first", "last", "token", "x")
EDITS = {"sliced": "width", "edited": "gain"}
"""The analyses whose states an edit may reach, with the field of the edition that does."""


def judge(record):
    """Returns the violations."""
    analyses = _analyses_of(record)
    violations = [*_judge_jobs(record)]
    for run in record.runs:
        violations += _judge_verdicts(run, record, analyses)
        violations += _judge_equals(run, analyses)
    for analysis in analyses:
        violations += analysis.judge()
    return violations


def _analyses_of(record):
    """A recipe and its replacements count as one job, on all days."""
    lines = defaultdict(list)
    for job in record.jobs:
        for name in job.results:
            lines[job.name, name].append(job)
    return [Analysis(record, jobs, name) for (_, name), jobs in lines.items()]


def _judge_jobs(record):
    by_id = {run_id: run for run in record.runs for run_id in run.ids}
    for job in record.jobs:
        if job.refusals and job.kind == "recipe" and not job.is_faulty:
            yield Violation("progress", None, f"{job.name} was refused: {job.refusals[0]}")
        for name, results in job.results.items():
            first = {(got.run, got.step): got for got in results}
            for got in results:
                if got.run not in by_id or got.step not in by_id[got.run].puts:
                    yield Violation("whole", got.step, f"{job.name}.{name} has a step that nobody put: {got}")
            for again in (got for got in job.read_again.get(name, ()) if got.status != "missed"):
                if (before := first.get((again.run, again.step))) != again:
                    yield Violation(
                        "whole", again.step, f"{job.name}.{name} changed from {before} to {again}"
                    )
            run = by_id.get(results[-1].run) if results else None
            # A rank that closes behind a cut leaves its run "unconfirmed".
            is_in_doubt = job.ending == "unconfirmed" and record.has_faults
            if run and job.ending and not is_in_doubt and (job.ending == "closed") == run.is_killed:
                yield Violation("whole", None, f"{job.name} says that {run} was {job.ending}")


def _judge_verdicts(run, record, analyses):
    """Every rank gets the same verdict, and a step is accepted only for somebody's sake."""
    has_cancels = any(job.kind == "visitor" and job.day == run.day for job in record.jobs)
    asks_for_all = any(
        analysis.stride == 1 and analysis.has_begun(run, run.first_step) for analysis in analyses
    )
    if len(run.ids) != 1:
        yield Violation("whole", None, f"{run} was split into the runs {sorted(run.ids)}")
    for step, put in run.puts.items():
        verdicts = {*put.verdicts} - ({"pending"} if run.is_killed else set())
        if len(verdicts) > 1 or "pending" in verdicts:
            yield Violation("bounded", step, f"the ranks of {run} were told {put.verdicts}")
        if put.was_awaited and "skipped" in verdicts:
            yield Violation("bounded", step, f"{run} skipped it after `wait_for_analysis`")
        is_used = any(analysis.has_used(run, step) for analysis in analyses)
        if put.is_accepted and asks_for_all and not (is_used or has_cancels):
            yield Violation("saved", step, f"{run} had it accepted, and no analysis has used it")


def _judge_equals(run, analyses):
    """Once they have started, the analyses of one priority get the same steps."""
    lasting = [analysis for analysis in analyses if analysis.kind in ("recipe", "dict")]
    for step in run.puts:
        by_priority = defaultdict(dict)
        for analysis in lasting:
            if (got := analysis.results[run].get(step)) and analysis.has_begun(run, step):
                by_priority[analysis.priority(run)][str(analysis)] = got.status == "skipped"
        for skips in by_priority.values():
            if len({*skips.values()}) > 1:
                yield Violation("bounded", step, f"in {run}, only some of one priority skipped it: {skips}")


class Analysis:
    """One analysis, through all the runs and replacements of its job."""

    def __init__(self, record, jobs, name):
        self.record, self.jobs, self.name, self.kind = record, jobs, name, jobs[0].kind
        self.stride = STRIDES.get(name, 1)
        self.sequences = defaultdict(list)
        """By run: its results as they came. A replacement's follow those of the job that it replaces."""
        by_id = {run_id: run for run in record.runs for run_id in run.ids}
        for job in jobs:
            for got in job.results[name]:
                if got.run in by_id and got.step in by_id[got.run].puts:
                    self.sequences[by_id[got.run]].append(got)
        self.results = defaultdict(dict)
        for run, sequence in self.sequences.items():
            self.results[run] = {got.step: got for got in sequence}
        self._lag_depth = {}
        """By run and step: for how many steps a lag is known to have been filling, that one included."""

    def __str__(self):
        return f"{self.jobs[0].name}.{self.name}"

    def priority(self, run):
        return next((job.priority for job in self.jobs if job.day == run.day), None)

    def has_used(self, run, step):
        return step in self.results[run] and self.results[run][step].status in USED

    def has_begun(self, run, step):
        return any(got.status in USED and got.step <= step for got in self.sequences[run])

    def judge(self):
        for run in self.record.runs:
            for promise, step, what in (
                *self._judge_order(run),
                *self._judge_statuses(run),
                *self._judge_values(run),
            ):
                yield Violation(promise, step, f"{self} in {run}: {what}")

    def _judge_order(self, run):
        """Each step has one result, in order. Only a cancel or a kill ends them early."""
        steps = [got.step for got in self.sequences[run]]
        first = run.first_step
        if any(job.first_run == run.number + 1 for job in self.jobs):
            # A replacement owes no earlier step, and a job that is replaced before it starts has no results.
            steps = list(dropwhile(lambda step: not self.has_used(run, step), steps))
            first = min(steps, default=first)
        if not steps:
            return
        accepted = [step for step, put in run.puts.items() if "accepted" in put.verdicts]
        # Bug 4139: nobody reports the skipped steps of a last leg that forms after its ranks have closed.
        last_leg = max((run.puts[step].leg for step in accepted), default=0)
        in_formed_legs = [step for step, put in run.puts.items() if put.leg <= last_leg]
        owed = [] if self.kind == "visitor" else accepted if run.is_killed else in_formed_legs
        asked = [step for step in range(first, max([steps[-1], *owed]) + 1) if step % self.stride == 0]
        if self.kind == "visitor":  # Its cancel drops the steps that it had yet to work on, in any leg.
            last_used = max((step for step in steps if self.has_used(run, step)), default=-1)
            last_owed = -1 if self.jobs[0].is_faulty else last_used
            asked = [step for step in asked if step <= last_owed or step in steps]
        if steps != asked:
            yield "whole", None, f"it has results for {steps}, and not for {asked}"

    def _judge_statuses(self, run):
        recipes = [job for job in self.record.jobs if job.kind == "recipe" and job.day == run.day]
        is_top = self.kind in ("recipe", "dict") and self.priority(run) == max(
            job.priority for job in recipes
        )
        started_legs = set()
        for step, put in run.puts.items():
            if step % self.stride:
                continue
            got = self.results[run].get(step)
            status = got.status if got else None
            if status in USED:
                started_legs.add(put.leg)
                if "skipped" in put.verdicts:
                    yield "bounded", step, "it has used a step that a rank has skipped"
                if got.time != put.time:
                    yield "whole", step, f"its time is {got.time}, and not {put.time}"
            elif status in ("lost", "failed"):
                if status == "failed" or put.is_accepted or not run.is_killed:
                    yield "saved", step, f"it is {status}: {got.reason}"
            elif put.is_accepted and self.priority(run) is not None:
                is_contracted = self.kind == "recipe" or self.has_begun(run, step)
                is_awaited = _has_waited(run, put.leg) and is_contracted and not self._is_joining(run, step)
                if is_top and (put.leg in started_legs or is_awaited):
                    yield "saved", step, f"the step was accepted, and its result is {got}"
                elif put.must_reach_all and is_contracted and self.kind != "visitor":
                    yield "progress", step, f"the step was put in the calm, and its result is {got}"

    def _is_joining(self, run, step):
        """Whether a replacement came in the leg before, and no version before it has started in this run.

        It is then like a new recipe, for which the ranks wait only after its second redistribution.
        """
        came = (job for job in self.jobs if job.first_run == run.number + 1 and job.latest_put)
        joining = next((job for job in came if job.latest_put.leg == run.puts[step].leg - 1), None)
        if joining is None or any(got.step <= step for got in self.sequences[run]):
            return False
        incumbents = self.jobs[: self.jobs.index(joining)]
        return all(put.started.isdisjoint(incumbents) for own, put in run.puts.items() if own <= step)

    def _judge_values(self, run):
        for got in self.sequences[run]:
            if got.status not in USED:
                continue
            token = run.puts[got.step].token
            if self.name == "lagged":
                yield from self._judge_lag(run, got)
            elif got.status == "warmup":
                yield "whole", got.step, "it warms up, and has no lag"
            if got.status == "warmup":
                continue
            if self.name in WITHOUT_STATE:
                if got.value != ([*(token * PLACES)] if self.name == "x" else [token]):
                    yield "whole", got.step, f"its value is {got.value}, and the token is {token}"
            elif got.value[0] % TOKENS != token:
                yield "whole", got.step, f"it has taken in {got.value[0] % TOKENS}, and the token is {token}"
            else:
                yield from self._judge_state(run, got)

    def _results_before(self, run, step, statuses):
        """The runs and results with these statuses on the way to the step, the latest first."""
        path = run.path() if self.kind == "recipe" else dict.fromkeys(run.puts, run)
        earlier = sorted((before for before in path if before < step), reverse=True)
        found = ((path[before], self.results[path[before]].get(before)) for before in earlier)
        return [(its, got) for its, got in found if got and got.status in statuses]

    def _lags_a_lost_step(self, run, step):
        """A lost step counts for a lag, which then has no value to give."""
        counted = self._results_before(run, step, (*USED, "lost"))[:LAG]
        return self.name == "lagged" and any(got.status == "lost" for _, got in counted)

    def _ends_gap(self, run, step):
        """Whether a replacement has the run's first result here, and the run has begun earlier.

        The steps before it have no results, so the values must name them as a gap. No lag reaches over one.
        """
        is_replaced = any(job.first_run == run.number + 1 for job in self.jobs[1:])
        return (
            is_replaced and run.first_step < self.sequences[run][0].step and not self.has_begun(run, step - 1)
        )

    def _judge_lag(self, run, got):
        """A lag counts the steps that were used. It fills up again only where its state could not go on."""
        earlier = self._results_before(run, got.step, USED)
        depth = 0
        if earlier and (earlier[0][0] is run or self._must_resume(run)) and not self._ends_gap(run, got.step):
            depth = self._lag_depth[earlier[0][0], earlier[0][1].step]
        self._lag_depth[run, got.step] = max(depth + 1, (LAG + 1) * (got.status == "ok"))
        if got.status == "warmup":
            if depth >= LAG and not self._lags_a_lost_step(run, got.step):
                yield "continuous", got.step, f"its lag warms up again: {got.reason}"
        elif not self._may_mistake_parent(run):
            counted = self._results_before(run, got.step, (*USED, "lost"))
            tokens = [its.puts[before.step].token for its, before in counted[LAG - 1 : LAG]]
            if [got.value[0] // TOKENS] != tokens:
                yield (
                    "continuous",
                    got.step,
                    f"its lag has the token {got.value[0] // TOKENS}, and not {tokens}",
                )

    def _judge_state(self, run, got):
        earlier = self._results_before(run, got.step, ["ok"])
        held, (latest_run, latest) = got.value[1:], earlier[0] if earlier else (None, None)
        if self.name == "edited" and len({entry // TOKENS for entry in got.value}) > 1:
            yield "continuous", got.step, "its state mixes two definitions"
        if held and all(held != before.value for _, before in earlier):
            if not self._may_mistake_parent(run) or latest_run is run:
                yield (
                    "continuous",
                    got.step,
                    f"its state has another run's step, or lacks one: {self._explain(got)}",
                )
            return
        if latest and held != latest.value:
            may_begin_again = self._is_edited() or (latest_run is not run and not self._must_resume(run))
            if not may_begin_again:
                yield "continuous", got.step, f"its state has lost steps: {self._explain(got)}"
            if not self._says(run, got, "."):
                yield (
                    "continuous",
                    got.step,
                    f"it does not say that its state has lost steps: {self._explain(got)}",
                )
        elif latest_run is run and got.reason and not (latest.reason or self._is_edited()):
            yield "continuous", got.step, f"it makes a remark, and nothing has happened: {got.reason}"
        if not held and latest and self._is_undecided(run) and not self._says(run, got, "adopt|follows"):
            yield "continuous", got.step, f"it does not say how to go on from a state: {got.reason}"
        if latest and held and latest_run is not run and not self._may_follow(run):
            yield "continuous", got.step, "it follows a simulation of another name"
        yield from self._judge_coverage(run, got)

    def _judge_coverage(self, run, got):
        """A value says where it begins, and names the steps that it lacks, unless their results say so."""
        path = run.path()
        steps = {path[step].puts[step].token: step for step in path}
        listed = [steps.get(entry % TOKENS) for entry in reversed(got.value)]
        if None in listed or self._may_mistake_parent(run):  # Its gaps may be those of another run's path.
            return
        named = _named_gaps(got.reason)
        warm_up = [
            step for step in {*range(got.since, listed[0])} - named if self.has_used(path.get(step), step)
        ]
        if got.since > listed[0] or len(warm_up) > LAG * (self.name == "lagged"):
            yield "continuous", got.step, f"`since` is wrong: {self._explain(got)}"
        asked = [step for step in range(listed[0], got.step) if step % self.stride == 0]
        unused = {
            step for step in asked if step in self.results[path[step]] and not self.has_used(path[step], step)
        }
        lacking = {*asked} - {*listed} - unused
        lacking -= {step for step in lacking - named if self._lags_a_lost_step(run, step)}
        if not lacking <= named:
            yield "continuous", got.step, f"it hides a gap at {sorted(lacking - named)}: {self._explain(got)}"
        # A replacement may also name the steps that were skipped while it took over.
        is_replaced = len(self.jobs) > len({job.day for job in self.jobs})
        if (
            named - self._unknown_steps(path, listed)
            and not (lacking or is_replaced)
            and got.since == listed[0]
        ):
            yield "continuous", got.step, f"it names only steps that were not used: {self._explain(got)}"
        if not named.isdisjoint(listed):
            yield "continuous", got.step, f"it names a false gap: {self._explain(got)}"

    def _unknown_steps(self, path, listed):
        """The steps from a state's last up to a restart whose own state need not exist any more.

        Only that state could have told the cluster that they were all skipped.
        """
        restarts = {run.first_step for run in path.values() if not self._must_resume(run)}
        return {
            step
            for last, following in pairwise(listed)
            for restart in restarts
            if restart <= following
            for step in range(last + 1, restart)
        }

    def _says(self, run, got, pattern):
        """Whether this result's reason has the pattern, or that of a warm-up which led to it."""
        warm_ups = [own for own in self.sequences[run] if own.status == "warmup" and own.step < got.step]
        return any(re.search(pattern, own.reason) for own in (got, *warm_ups))

    def _is_undecided(self, run):
        """Whether a saved state fits the restart, and only another run's claim keeps it from that."""
        is_open = run.parent and not run.names_parent and self._is_in_doubt(run) and not self._is_edited()
        return is_open and self._may_follow(run) and self._is_saved(run) and self.kind == "recipe"

    def _explain(self, got):
        places = {
            put.token: f"{run.number}:{step}" for run in self.record.runs for step, put in run.puts.items()
        }
        listed = " ".join(places.get(entry % TOKENS, "?") for entry in reversed(got.value))
        return f"it lists [{listed}] since {got.since}, and says {got.reason!r}"

    def _is_edited(self):
        field = EDITS.get(self.name)
        return field and len({getattr(job.edition, field) for job in self.jobs}) > 1

    def _may_follow(self, run):
        """A name is a history, which only `follows` can leave."""
        return run.names_parent or run.name == run.parent.name

    def _rivals(self, run):
        """The other runs of its name that have put the step before its first, or may have, unrecorded."""
        earlier = self.record.runs[: run.number]
        namesakes = [other for other in earlier if other.name == run.name and other not in run.forgotten]
        ancestors = [other.path().get(run.first_step - 1) for other in namesakes]
        return [
            other
            for other in earlier
            if other is not run.parent and other in (*namesakes, *ancestors)
            if other.first_step < run.first_step
            if other.end >= run.first_step or other.day in self.record.days_without_last_save
        ]

    def _is_in_doubt(self, run):
        """Whether it has rivals, or a restart since its parent may have come this far with no cluster."""
        since = self.record.runs[run.parent.number + 1 : run.number]
        return bool(self._rivals(run)) or any(
            other.name == run.name and other not in run.forgotten and 0 < other.first_step < run.first_step
            for other in since
        )

    def _is_known(self, run):
        """Whether the cluster must know of its checkpoint, since that was marked in a step that was used."""
        parent, last = run.parent, run.first_step - 1
        if not (parent.puts[last].is_accepted and self.has_begun(parent, last)):
            return False
        if parent.day != run.day or self._is_saved(run):
            return self._is_saved(run)
        return parent.puts[last].is_checkpoint or (parent.end == run.first_step and not parent.is_killed)

    def _is_saved(self, run):
        return any((run_id, run.first_step, self.name) in run.saved for run_id in run.parent.ids)

    def _may_mistake_parent(self, run):
        """Whether a restart from some other run would have made the very same calls, and is the likelier."""
        if run.names_parent or run.parent is None or self.kind != "recipe":
            return False
        is_evident = self._may_follow(run) and self._is_known(run)
        return (bool(self._rivals(run)) and not is_evident) or self._may_mistake_parent(run.parent)

    def _must_resume(self, run):
        """Whether the restart's parent is beyond doubt, and the state of its checkpoint must still exist."""
        parent = run.parent
        if parent is None or self.kind != "recipe" or not self._is_known(run):
            return False
        is_time_clear = self.record.has_even_clock or run.puts[run.first_step].is_accepted
        is_sole = run.name == parent.name and not self._is_in_doubt(run) and is_time_clear
        if not (run.names_parent or is_sole):
            return False
        return self._is_saved(run) or self._is_in_memory(run)

    def _is_in_memory(self, run):
        """A marked checkpoint's state gives way only to later ones of its own line, if it has had a place."""
        parent, runs = run.parent, self.record.runs
        if any("cannot be restarted" in got.reason for got in self.sequences[parent]):
            return False
        since = [later for later in runs[parent.number + 1 : run.number] if self.has_begun(later, later.end)]
        if any(parent in later.path().values() or self._may_mistake_parent(later) for later in since):
            return False
        marks = [step + 1 for step, put in parent.puts.items() if put.is_checkpoint]
        # The day's first two runs find two places free. A later one may have only one.
        places = 2 if sum(earlier.day == run.day for earlier in runs[: parent.number]) < 2 else 1
        return run.first_step in marks[-places:] or (run.first_step == parent.end and not since)


def _has_waited(run, leg):
    """Whether the ranks have waited for every job at the start of that leg. A later wait is not judged.

    To the cluster it may still be the run's first leg, unless a step has been accepted before.
    """
    first = next(step for step, put in run.puts.items() if put.leg == leg)
    earlier = [run.puts[step] for step in range(run.first_step, first)]
    return run.puts[first].was_awaited and (not earlier or any(put.is_accepted for put in earlier))


def _named_gaps(reason):
    listed = reason.partition("the value lacks ")[2].partition(";")[0]
    ends = re.findall(r"(\d+)(?: to (\d+))?", listed)
    return {step for first, last in ends for step in range(int(first), int(last or first) + 1)}
