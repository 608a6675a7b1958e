"""A campaign of one analysis, whose runs go through the helper's and the scheduler's own code, and files."""

import json
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from tailrace.campaign import files, recipes, stored_values
from tailrace.campaign.helper_tasks import HelperTask
from tailrace.executor import packing
from tailrace.formats.state_files import StateParts, encode_history
from tailrace.protocol.control.job_records import recipe_document
from tailrace.protocol.control.jobs import JobSpec, Steps
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import History, Segment, Snapshot
from tailrace.protocol.wire import campaign_messages, documents
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.jobs import restore_sources
from tests.reasons import without_parent
from tests.unit import harness

DATA = np.random.default_rng(0).normal(size=(24, 36, 6))
TIMES = np.cumsum(np.random.default_rng(1).uniform(0.5, 2, len(DATA)))


def answered(order, documents_by_name):
    """What a helper says, other than its questions."""
    helper, said, message, payload = HelperTask(), [], order, b""
    while True:
        *others, (message, last) = helper.receive(message, payload)
        said += others
        if (payload := documents_by_name.get(getattr(message, "name", None))) is None:
            return [*said, (message, last)]


class Chain:
    def __init__(self, directory, data=DATA, times=TIMES):
        self.directory, self._data, self._times = Path(directory), data, times
        self._history, self.step = History(), 0
        self.remark = ""
        """What the latest run's first value would say of its state."""
        self.others = {}
        """Further analyses of the recipe, by name. They are compiled, but not run."""

    def run(self, analysis, split, steps=3):
        """Returns the results of the next steps, and saves the state after them."""
        first, self.step = self.step, self.step + steps
        sim = harness.Simulation({"u": self._data}, split, times=self._times)
        run = Run(
            Leg.named(f"from {first}"),
            sim.layouts,
            [""] * sim.ranks,
            [None] * sim.ranks,
            0.2,
            first_step=first,
        )
        before = self._history.segments
        segments = [*before, Segment(run.id, first, self.step, before[-1].run if before else NO_LEG)]
        job, saved = self._compiled(analysis, run)
        spec = job.analyses[0]
        past = restore_sources.restore_source_of(first, spec, History(segments, saved.snapshots), None, first)
        seeds, self.remark = {}, without_parent(past.remark)
        for partition in spec.state_bytes if past.origin else ():  # Each has a worker of its own.
            order = campaign_messages.Resume(
                7, 7, [partition], past.origin, past.with_history, past.failed_steps
            )
            *said, (done, _) = answered(order, {"7": documents.pack(job)})
            seeds |= {seed.partition: packing.PackedState(state, {}) for seed, state in said}
            if done.error:
                past, self.remark, seeds = (
                    restore_sources.without_state(first, spec, done.error),
                    done.error,
                    {},
                )
                break
        finish = harness._Run.finish
        with mock.patch.object(harness._Run, "finish", lambda run: run.state.update(seeds) or finish(run)):
            results = sim.run(replace(spec, steps=Steps(first, self.step)))
        folder = self._save(spec.states, sim.last_run.state)
        owner = "x", past.signature, past.line, run.id, first, first
        state = Snapshot(*owner, self.step - 1, self.step, True, since=0, held=False, folder=str(folder))
        self._write(History(segments, [*self._history.snapshots, state]))
        return results

    def as_saved_by(self, release):
        """Takes out of the latest state what that release did not know."""
        *others, state = self._history.snapshots
        old = replace(
            state.signature, wiring="", order=(), inputs="", blocks="", kept=(), uses=(), lags=(), marks=()
        )
        parts = json.loads((path := Path(state.folder, files.PARTS)).read_text())
        stored, fields = parts["map"], 5 if release == "0.4.0" else 8
        stored |= {key: [chunk[:fields] for chunk in stored[key]] for key in ("slots", "history")}
        del stored["keys"], stored["blocks"], parts["format"], parts["checksum"]
        path.write_text(json.dumps(parts))
        if release == "0.4.0":
            old = replace(old, scans="", labels="", whole="")
        self._write(History(self._history.segments, [*others, replace(state, signature=old)]))
        manifest = json.loads((path := self.directory / files.MANIFEST).read_text())
        manifest["history"]["snapshots"][-1]["signature"]["coverage"] = (
            "" if stored["is_complete"] else "part"
        )
        path.write_text(json.dumps({"format": 3, "history": manifest["history"]}))
        self._write(files.read_history(self.directory))

    def _compiled(self, analysis, run):
        order = campaign_messages.Compile(1, "job", run.id, None, str(self.directory), 1 << 30, 1)
        written = {"x": analysis} | self.others
        recipe = recipes.pack(lambda arrays: {name: build(arrays["u"]) for name, build in written.items()})
        *_, (compiled, job) = answered(order, {recipe_document(1): recipe, str(run.id): documents.pack(run)})
        assert not compiled.error, compiled.error
        return documents.unpack(job, JobSpec), compiled.saved

    def _save(self, states, by_partition):
        (folder := self.directory / f"step-{self.step - 1}-{0:012}").mkdir(parents=True)
        with files.writing(folder / "all.npz") as archive:
            for state in by_partition.values():
                slots = packing.unpack(state.packed, state.blobs.values())
                for number, value in stored_values.from_carried(slots, states).items():
                    files.write_slot(archive, number, value)
        files.write_parts(folder, StateParts(states, dict.fromkeys(by_partition, "all.npz")))
        return folder

    def _write(self, history):
        self._history = history
        (self.directory / files.MANIFEST).write_bytes(encode_history(history))


def never_stopped(analysis, split, steps, data=DATA, times=TIMES):
    sim = harness.Simulation({"u": data[:steps]}, split, times=times)
    return sim.run(analysis(sim["u"]))
