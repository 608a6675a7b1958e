"""A seeded campaign whose values list the very steps that they have taken in, and a judge of those lists.

The judge knows only what a simulation knows: which run wrote each checkpoint on its disk, and what that had
put. Runs roll back, try something and return, change their time step, or restart from a checkpoint that they
never marked. Clusters are lost with unsaved states, and replacements load slowly.
`python -m tests.simulated.coverage 0 200` runs more seeds than the tests do.
"""

import sys
import tempfile
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import replace

import tailrace
from tailrace.campaign import files
from tests.simulated import campaign
from tests.simulated.campaign import (
    CHECKPOINT_EVERY,
    LENGTH,
    PLACES,
    Campaign,
    Edition,
    HeadReader,
    Run,
    named_gaps,
)

MOST_STEPS, LAG = 200, 2
STRIDES = {"every": 1, "rare": 5, "lagged": 1, "sliced": 3}


def _push(listed, weight):
    listed = np.concatenate([weight[..., None], listed[..., :-1]], axis=-1)
    return listed, listed


def _listing(x):
    """Its value has the weights of the steps so far, the latest first, and then zeros."""
    return tailrace.scan(_push, lambda step: step[..., None] * np.zeros(MOST_STEPS, np.int64), x)


def recipe(edition, arrays):
    weight = arrays["x"][:, 0]
    return {
        "every": _listing(weight),
        "rare": _listing(weight[:: STRIDES["rare"]]),
        "lagged": _listing(weight + 0 * weight.lag(LAG)),
        "sliced": _listing(arrays["x"][:: STRIDES["sliced"]])[:, edition.width - 1]
        // PLACES[edition.width - 1],
    }


class Checkpoint(NamedTuple):
    """A file on the simulation's disk."""

    weights: dict[int, int]
    """By step: what the simulation had put on its way here."""
    time: float
    time_step: float
    run: int

    def leads_to(self, later):
        return self.weights.items() <= later.weights.items()


class UnevenRun(Run):
    def __init__(self, world, name, origin, follows):
        first_step = len(origin.weights)
        super().__init__(world, name, first_step, 0.3, origin.time - first_step, follows=follows)
        self.moments = {first_step: (origin.time, origin.time_step)}
        """By step: its time, and the time step that has led there."""

    def put(self):
        step = self.position
        super().put()
        if self.position > step:
            time, time_step = self.moments[step]
            time_step = self.world.rng.choice([time_step] * 12 + [0.5, 1, 2])
            self.moments[step + 1] = time + time_step, time_step
            self.clock = time + time_step - self.position


class ListReader(HeadReader):
    def summary(self, value):
        return value.tolist()


class JudgedCampaign:
    def __init__(self, seed, path, trace=None):
        self.seed, self.path, self.note = seed, path, trace or (lambda *_: None)
        self.disk = {0: Checkpoint({}, 0, 1, -1)}
        """By first step. A run overwrites the checkpoints of earlier ones."""
        self.unused = {name: set() for name in STRIDES}
        """The weights of the steps whose own results say that they were not used."""
        self.lost = set()
        """The weights of those that were lost to the analysis with a lag."""
        self.listed = {name: {} for name in STRIDES}
        """By a step's weight: the steps that its value has listed."""
        self.saved = {}
        """By the run and the step of each checkpoint whose states were saved: the run's weights before it."""
        self.unheard = range(0)
        """The checkpoints that the latest run may have written after its last save."""
        self.stops = []
        """For each earlier run: how far it has come, or 0 if that was not saved."""
        self.edition, self.runs, self.is_parent_stated = Edition(), [], False

    def play(self):
        with mock.patch.object(campaign, "recipe", recipe):
            self._start_cluster(0)
            for number in range(7):
                self._run(number)

    def _start_cluster(self, number):
        def question(proposer, ask=campaign.Proposer.question):
            address, request, payload = ask(proposer)
            runs = [segment.run for segment in files.read_history(self.path).segments]
            return address, replace(request, resume=str(self.path), resumed_runs=runs), payload

        self.note("a new cluster starts")
        self.played = played = Campaign(100 * self.seed + number, day=number)
        played.path, played.world.task_s = self.path, 0.001
        with mock.patch.object(campaign.Proposer, "question", question):
            played.propose(self.edition)

    def _run(self, number):
        played, world, rng = self.played, self.played.world, self.played.rng
        latest = max(self.disk, key=lambda step: (self.disk[step].run, step))
        first_step = rng.choice([latest, max(self.disk), rng.choice(sorted(self.disk)[1:] or [0])])
        origin = self.disk[first_step]
        self.is_parent_stated = first_step > 0 and (self.seed + number) % 2 == 0
        run = UnevenRun(
            world, f"run{number}", origin, self.runs[origin.run].id if self.is_parent_stated else ""
        )
        self.runs.append(run)
        self._clear_up(first_step, origin)
        run.stop = first_step + rng.choice([1, 3, 9, 14, 25])
        assert world.run(120, run.is_admitted)
        run.put()
        if rng.random() < 0.4:
            world.run(rng.uniform(0, 3))
            world.pipeline_load_s = mock.Mock(get=mock.Mock(return_value=rng.choice([0, 3])))
            self.edition = Edition(rng.choice([2, LENGTH]))
            played.propose(self.edition)
        if number and rng.random() < 0.3:
            played._maybe_fault(run)
        world.run(rng.uniform(1, 3))
        played.save()
        known_end = files.read_history(self.path).segments[-1].end
        assert world.run(60, lambda: run.position == run.stop)
        run.end(is_killed := rng.random() < 0.2)
        assert world.run(300, lambda: played.cluster.is_repaired() and not played._unfinished())
        world.pipeline_load_s = {}
        self.note(
            f"run {number} follows {origin.run}: {first_step} to {run.stop}, {is_killed=}, {self.edition}"
        )
        self._judge(run, origin)
        if is_lost := rng.random() < 0.15:
            self.note("its end is not saved")
            self.unheard = range(known_end + 1, run.stop + 1)
        else:
            played.save()
            for step in [] if is_killed else run.checkpoints[-2:]:
                self.saved[number, step] = [run.weights[n] for n in range(first_step, step)]
        self.stops.append(0 if is_lost else run.stop)
        if is_killed or is_lost:  # Nothing shows how far such a run came, so it hides those before it.
            self.disk = {n: old for n, old in self.disk.items() if old.leads_to(origin)}
        for step in range(first_step + 1, run.stop + 1):
            if step % CHECKPOINT_EVERY == 0 or step % 7 == 0:  # The second kind is never marked.
                weights = origin.weights | {n: run.weights[n] for n in range(first_step, step)}
                self.disk[step] = Checkpoint(weights, *run.moments[step], number)
        if is_lost or rng.random() < 0.3:
            self._start_cluster(number + 1)

    def _clear_up(self, first_step, origin):
        """Deletes the checkpoints that nothing could tell from those of the new run's own line."""
        for step, old in list(self.disk.items()):
            if step in self.unheard or (step <= first_step and not old.leads_to(origin)):
                del self.disk[step]
        self.unheard = range(0)

    def _judge(self, run, origin):
        placement, world = self.played.placement, self.played.world
        assert not any(attempt.error for entry in placement.campaigns for attempt in entry.attempts)
        for job in (job for job in placement.jobs if job.run == placement.run):
            for name, pipeline in job.by_name().items():
                world.start(f"reader{pipeline.id}", reader := ListReader(world, pipeline.id, name))
                assert world.run(60, partial(getattr, reader, "done"))
                for got in reader.reading.results:
                    if got.status == "ok":
                        self._judge_value(name, got, reader.since[got.step], origin.weights | run.weights)
                        self._judge_continuity(name, got, run, origin)
                    elif got.status != "warmup" or self._lags_a_lost_step(
                        name, got.step, origin.weights | run.weights
                    ):
                        self.unused[name].add(run.weights[got.step])
                    if (name, got.status) == ("lagged", "lost"):
                        self.lost.add(run.weights[got.step])

    def _lags_a_lost_step(self, name, step, weights):
        """Such a step is `warmup`, as in a run that never stopped. No other warm-up excuses a gap."""
        return name == "lagged" and weights.get(step - LAG) in self.lost

    def _judge_value(self, name, got, since, weights):
        """It has each step of its own past once, but for those that it names and those that were not used."""
        steps = {weight: step for step, weight in weights.items()}
        listed = [steps.get(weight) for weight in got.value[::-1] if weight]
        story = name, got.step, since, got.reason, listed
        assert None not in listed, ("it has another run's step", *story)
        assert listed == sorted({*listed}) and listed[-1] == got.step and since <= listed[0], story
        asked = [step for step in range(since, got.step) if step % STRIDES[name] == 0]
        used = [step for step in asked if weights[step] not in self.unused[name]]
        gaps = named_gaps(got.reason)
        assert {*used[LAG * (name == "lagged") :]} <= {*listed, *gaps}, ("it hides a gap", *story)
        assert gaps.isdisjoint(listed), ("it names a false gap", *story)
        self.listed[name][weights[got.step]] = listed

    def _judge_continuity(self, name, got, run, origin):
        """A restart from a saved checkpoint loses nothing, unless the analysis is edited.

        One that does not name its parent may start afresh if another run may have come that far.
        Its first value must then name a state to adopt.
        """
        known = self.listed[name]
        saved = self.saved.get((origin.run, len(origin.weights)), [])
        earlier = [known[weight] for weight in saved if weight in known]
        if earlier and name != "sliced":
            before, now = earlier[-1], known[run.weights[got.step]]
            step = len(origin.weights)
            is_undecided = (
                not self.is_parent_stated
                and any(
                    number != origin.run and other.first_step < step and not 0 < stop < step
                    for number, (other, stop) in enumerate(zip(self.runs, self.stops, strict=False))
                )
                and step <= now[0]
            )
            if now[: len(before)] != before:
                story = name, got.step, got.reason
                assert is_undecided, ("it has lost steps", *story)
                assert len(now) > 1 or "adopt" in got.reason, ("it names no state to adopt", *story)


if __name__ == "__main__":
    for own_seed in range(*map(int, sys.argv[1:])):
        with tempfile.TemporaryDirectory() as folder:
            try:
                JudgedCampaign(own_seed, Path(folder), (notes := []).append).play()
            except (AssertionError, tailrace.ClusterError) as error:
                print(*notes, f"seed {own_seed}: {error!r}", sep="\n", flush=True)
