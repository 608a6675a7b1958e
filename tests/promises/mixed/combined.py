"""The mixed campaign, with more features at once: python -m tests.promises.mixed.combined DIRECTORY.

Ranks with large blocks make the sums of `moments.py`, until a passing dict needs the elements. The links are
capped, an alert of a higher priority notifies, and each restart states its parent. Between the single faults,
the whole cluster is replaced under each run. It needs root. A broken promise exits with 1.
"""

import json
import re
import signal
import time
from contextlib import nullcontext
from pathlib import Path

from tests.cluster.commands import Command
from tests.promises.harness.processes import send
from tests.promises.harness.unattended import FAULTS
from tests.promises.mixed import guard, moments
from tests.promises.mixed.__main__ import Campaign, main, parser, say
from tests.promises.mixed.simulation import Simulation
from tests.system import ROOT, eventually

ENDS = ("retired", "killed", "silent")
GRACE_S = 20
"""From the SIGTERM of a retired cluster until its SIGKILL."""


class Combined(Campaign):
    TIMEOUT_S = 600

    def play(self) -> None:
        self._told, self._ends = self._options.directory / "told", []
        self._told.touch()
        super().play()
        run = self._record.runs[-1].id
        eventually(
            lambda: (
                (run, "closed") in {(own["run"].partition("+")[0], own["event"]) for own in self._events()}
            )
        )
        self._record.events = self._events()

    def _events(self) -> list[dict]:
        return [json.loads(line) for line in self._told.read_text().splitlines()]

    def _submit(self, kept: Path) -> None:
        def submit(recipe, *options) -> Command:
            lasting = "--until", "cancelled", "--timeout", self.TIMEOUT_S
            line = "submit", self._site.address, recipe.__file__, *lasting, *options
            return self._site.enter_context(Command(*line, env={"PYTHONPATH": str(ROOT)}))

        telling = "--notify", f"cat >> {self._told}", "--quiet-for", "0.001s"
        submit(guard, "--name", "safety", "--priority", self._options.priorities[0], *telling)
        eventually(self._client.jobs, "the alert's job")
        self._recorder = submit(moments, "--name", "main", "--keep", kept)

    def _simulation(self, size: int, first_step: int) -> Simulation:
        """Rank 0 is the one in Python, which tells the id for each checkpoint."""
        checkpoints = [run.steps[first_step - 1] for run in self._record.runs if first_step - 1 in run.steps]
        parent = checkpoints[-1].bridge_id if checkpoints else ""
        commands, seed = [self._commands[rank % 3] for rank in range(size)], self._chance.random()
        return Simulation(
            self._site.address, commands, first_step, self._record, seed, TAILRACE_FOLLOWS=parent
        )

    def _strike(self, ranks: Simulation) -> None:
        options, chance = self._options, self._site.chance
        replaced_before = chance.randrange(1, options.strikes)
        for number in range(options.strikes):
            self._await_repair(ranks)
            if number == replaced_before and options.ends:
                self._ends = self._ends or chance.sample(options.ends, len(options.ends))
                self._replace_cluster(self._ends.pop(), ranks)
            self._deck = self._deck or chance.sample(options.faults, len(options.faults))
            kind, victim = self._deck.pop(), chance.randrange(len(self._site.workers))
            priority = chance.choice([0, options.priorities[1]])
            with self._analyst.passing_dict(priority) if number % 2 else nullcontext():
                time.sleep(chance.uniform(0, options.gap))
                say(f"fault: {kind}, worker {victim}, before step {ranks.next_step}")
                struck_at = time.time()
                with FAULTS[kind](self._site, victim):
                    time.sleep(chance.uniform(*options.lasting))
                say("the fault is over")
                self._record.faults.append((kind, struck_at, time.time()))
                self._await_repair(ranks)

    def _last_save(self) -> int:
        lines = "".join(self._recorder.out + self._recorder.err)
        return int([-1, *re.findall(r"Saved the states after step (\d+)", lines)][-1])

    def _replace_cluster(self, end: str, ranks: Simulation) -> None:
        site, run, live_step = self._site, ranks.run, ranks.next_step
        eventually(lambda: live_step <= self._last_save() < ranks.next_step, "a save of this run")
        time.sleep(site.chance.uniform(0, self._options.gap))
        say(f"the cluster is {end} before step {ranks.next_step}")
        old, saved, struck_at = [site.scheduler, *site.workers], self._last_save(), time.time()
        names = [worker.name for worker in self._client.status().workers]
        if end == "retired":
            send(signal.SIGTERM, [pid for process in old for pid in process.pids])
            time.sleep(GRACE_S)
        pids = [pid for process in old for pid in process.pids]
        send(signal.SIGSTOP, pids)  # No stand-in is to see the others die.
        send(signal.SIGKILL, pids if end != "silent" else [])
        time.sleep(site.chance.uniform(*self._options.lasting))
        site.start_scheduler()
        for number in range(len(site.workers)):
            site.replace_worker(number)
        if end == "silent":
            for name in names:
                self._client.give_up(name)
        newer = eventually(
            lambda: (own := self._client.job("safety").run) and own.partition("+")[0] != run.id and own
        )
        run.earlier_ids, run.id = run.ids, newer.partition("+")[0]
        say(f"the new cluster has the run before step {(formed_before := ranks.next_step)}")
        send(signal.SIGKILL, pids if end == "silent" else [])
        self._record.faults.append((f"cluster-{end}", struck_at, time.time()))
        self._await_repair(ranks)
        alert = next(reading for reading in self._record.readings if reading.source == "safety")
        first = next(got for got in alert.results if got.run == run.id)
        if end != "retired":
            run.at_risk |= {*range(saved + 1, min(first.step, formed_before))}
        # Ranks that redistribute hand in nothing, and a silence takes them a while to notice.
        if end == "killed" and not self._options.leg_steps:
            assert first.status == "ok" and first.step < formed_before, f"no step was handed in: {first}"


if __name__ == "__main__":
    options = parser()
    options.description = __doc__
    options.add_argument("--ends", nargs="*", choices=ENDS, default=ENDS, help="those of replaced clusters")
    options.set_defaults(
        strikes=4, gap=3, ranks=(3, 5), period=0.5, repeats=500, particles=20_000, checkpoint_every=10,
        priorities=(1, -1), mbit=1000,
    )  # fmt: skip
    main(options.parse_args(), Combined)
