"""The analysts and their recorder. They use the production client, and note what it gives them."""

from contextlib import contextmanager, suppress
from functools import partial

import numpy as np

from tailrace.client import saving
from tailrace.client.feed import listings
from tailrace.client.recipes.job import RecipeJob
from tailrace.errors import ClusterError, JobRefused, ResultsMissed
from tailrace.protocol.state import legs
from tests.reasons import without_parent
from tests.simulated.generator import analyses
from tests.simulated.generator.analyses import LENGTH, Edition
from tests.simulated.generator.features import numbers
from tests.simulated.generator.record import USED, Job, Result

TIMEOUT_S = 200
NEVER_S = 10_000
WITH_STATE = ("whole", "blocks", "rare", "lagged", "sliced", "edited")


class Analysts:
    def __init__(self, seed, features, record, directory):
        self.seed, self.features, self.record, self.directory = seed, features, record, directory
        rng = numbers(seed, "analyses")
        self.names = (
            *rng.sample(WITH_STATE, rng.choice([1, 2, 2, 3])),
            *["charge"] * ("particles" in features),
        )
        self.edition, self._has_writer = Edition(), False
        self.forgotten, self.saved = set(), set()
        """These two are as in `Run`."""

    def begin(self, day):
        """Submits the recipes, which serve all of the day's runs, and starts the other programs."""
        self.day, self.programs, self.rng = day, day.programs, numbers(self.seed, f"analysts {day.number}")
        self.client = self.programs.connect(TIMEOUT_S)
        self._handles, self._lasting = {}, []
        self.is_recording = "keep" in self.features
        if self.is_recording:
            with saving.take_directory(self.directory):
                pass
        self._submit_recipe("edge", self.names, 0)
        if "priorities" in self.features:
            self._submit_recipe("alert", ("peak",), 1)
            if self.rng.random() < 0.4:
                self._submit_recipe("twin", ("last",), self.rng.choice([0, 1]))
        guests = {"keep": [self._record], "replacements": [self._edit], "visitors": [self._visit] * 2}
        self._guests = [
            self.programs.start(program, numbers(self.seed, f"{feature} {place} {day.number}"))
            for feature, programs in guests.items()
            for place, program in enumerate(programs)
            if feature in self.features
        ]

    def meet(self, run):
        """Starts the jobs that end with their run."""
        for feature, program in ("dicts", self._submit_dict), ("streams", self._stream):
            if feature in self.features:
                self._lasting.append(
                    self.programs.start(program, numbers(self.seed, f"{feature} {run}"), run)
                )

    def forget(self, runs):
        for run in (run for run in runs if run not in self.forgotten and run.day == self.day.number):
            # The cluster may take the run for open, or never have heard of it.
            with suppress(ValueError, KeyError), self._in_directory():
                self._active_recipe().forget(min(run.ids))
                self.forgotten.add(run)
                self.day.note(f"{run} is forgotten")

    def have_all_had(self, run):
        """Whether every recipe has had one of the run's latest steps, and so is ready and keeps up."""
        recipes = [job for job in self._handles if job.kind == "recipe"]
        prompt = {
            (job.name, name)
            for job in recipes
            for name, results in job.results.items()
            if any(
                got.run in run.ids and got.status in USED and got.step >= run.end - 3 for got in results[-3:]
            )
        }
        return prompt >= {(job.name, name) for job in recipes for name in job.results}

    def started_in(self, run):
        """The jobs that have a first step in some leg of the run. A call for the status would take time."""
        registry = self.day.cluster.scheduler.machine.registry
        versions = {
            program.version
            for program in registry.jobs.values()
            if program.run.whole_run in run.ids
            and registry.admission.run_state.first_of(program.pipelines[0]) is not None
        }
        return frozenset(job for job, handle in self._handles.items() if handle.id in versions)

    @property
    def is_quiet(self):
        return all(program.is_done for program in self._guests[self.is_recording :])

    def end(self):
        """Cancels the recipes, lets the readers finish, and reads everything again."""
        if self.is_recording and self.day.number not in self.record.days_without_last_save:
            self.is_recording = False
            self.programs.wait_until(lambda: self._guests[0].is_done)
            self._save()
        self.is_recording = False
        self.programs.wait_until(lambda: all(program.is_done for program in self._guests))
        last_recipe = self._active_recipe().id
        for job, handle in reversed(self._handles.items()):
            if job.kind == "dict" or job.name == "alert" or handle.id == last_recipe:
                with suppress(ClusterError):  # The cluster keeps only its latest jobs.
                    job.ending = handle.ending
            if job.kind == "recipe" and self.client.directory.placement.job_version(handle.id):
                handle.cancel()
        self.programs.wait_until(lambda: all(program.is_done for program in self._lasting))
        for job, handle in self._handles.items():
            for name in job.results:
                with suppress(ClusterError):  # The cluster keeps only its latest jobs.
                    self._read(job, handle, name, job.read_again.setdefault(name, []))

    def _new_job(self, name, kind, priority, **details):
        runs = self.record.runs
        latest_put = runs[-1].puts.get(runs[-1].end - 1) if runs else None
        self.record.jobs.append(
            job := Job(name, kind, self.day.number, priority, len(runs), latest_put, **details)
        )
        return job

    def _submit_recipe(self, name, names, priority, function=None, compile_s=None):
        job = self._new_job(name, "recipe", priority, edition=self.edition, is_faulty=bool(function))
        if compile_s is None:
            compile_s = self.rng.choice([0, 0.3, 1]) * ("slow-starts" in self.features)
        self.day.world.compile_s[job_id := self.day.job_ids.reserve()] = compile_s
        self.day.note(
            f"{name} is submitted as {job_id}: {names}, {job.edition}, {compile_s=}, {job.is_faulty=}"
        )
        resume = self.directory if name == "edge" and "keep" in self.features else None
        function = function or partial(analyses.recipe, names, self.edition)
        submitting = self.programs.start(self._propose, job, job_id, function, resume)
        directory = self.client.directory
        # The call returns only once the recipe has started, which may be never.
        self.programs.wait_until(lambda: directory.placement.job_version(job_id) or submitting.is_done)
        if listing := listings.find(directory.placement, job_id):
            self._follow(job, RecipeJob(directory, listing), names, submitting)

    def _propose(self, job, job_id, function, resume):
        self.day.job_ids.next_id = job_id
        try:
            self.client.submit(function, job.name, priority=job.priority, replace=True, resume=resume)
        except JobRefused as refusal:
            job.refusals.append(str(refusal))

    def _follow(self, job, handle, names, submitting=None):
        self._handles[job] = handle
        for name in names:
            results = job.results.setdefault(name, [])
            self._lasting.append(self.programs.start(self._read, job, handle, name, results, submitting))

    def _read(self, job, handle, name, into, submitting=None):
        try:
            results = handle.results(name)
        except KeyError:
            assert job.is_faulty
            return
        while True:
            try:
                into.append(_as_recorded(next(results)))
            except ResultsMissed as missed:
                into += [Result("", step, "missed") for step in missed.steps]
            except JobRefused as refusal:
                job.refusals.append(str(refusal))
            except ClusterError:
                if job.kind == "recipe" and into is job.results[name] and into:
                    raise
                if submitting and not submitting.is_done:
                    # A lost scheduler may have listed a submit that it never confirmed, and that comes again.
                    self.programs.wait_until(lambda: submitting.is_done)
                    self._read(job, handle, name, into)
                return  # The cluster forgets a job that has never started.
            except StopIteration:
                return

    def _active_recipe(self):
        directory = self.client.directory
        recipes = listings.recipes(self.programs.call(directory.present_placement()))
        active = [recipe for recipe in recipes if recipe.name == "edge" and recipe.is_active]
        return RecipeJob(directory, active[-1])

    def _record(self, rng):
        """It saves the states as the recorder of `--keep` does, though at moments of its own."""
        saved_at = None
        while self.is_recording:
            self.programs.sleep(rng.choice([0.3, 0.3, 1, 3]))
            latest = self.record.runs[-1:]
            is_lost = self.day.is_ending and self.day.number in self.record.days_without_last_save
            progress = [(run, run.end) for run in latest], self.client.directory.placement.version
            if progress != saved_at and not is_lost:
                with suppress(ClusterError):
                    self._save()
                    saved_at = progress

    @contextmanager
    def _in_directory(self):
        """Its writers take turns here, since a wait for its real lock would stop the whole world."""
        self.programs.wait_until(lambda: not self._has_writer)
        self._has_writer = True
        try:
            yield
        finally:
            self._has_writer = False

    def _save(self):
        with self._in_directory():
            job = self._active_recipe()
            save = saving.save(job.directory, job.id, job.name, self.directory, None, keeps=True)
            saved = self.programs.call(save)
        checkpoints = (state for state in saved.snapshots if state.is_checkpoint)
        new = {(state.run.whole_run, state.step, state.analysis) for state in checkpoints} - self.saved
        self.saved |= new
        self.day.note(f"the recorder has saved {sorted(new)}")

    def _edit(self, rng):
        for _ in range(rng.randint(1, 4)):
            self.programs.wait_until(lambda: self.day.is_ending, rng.choice([0.3, 2, 6]) * rng.uniform(0, 2))
            if self.day.is_ending:
                break
            width, gain = self.edition
            edits = [Edition(width, gain), Edition(min(LENGTH, width + 5), gain), Edition(width, gain + 1)]
            self.edition, function = rng.choice(edits), rng.choice([None, None, None, analyses.mistyped])
            compile_s = rng.choice([0, 0, 0.5, 2, 6, NEVER_S]) * ("slow-starts" in self.features)
            if not any(node.alive and node.machine.admitted for node in self.day.solver.nodes):
                function, compile_s = None, compile_s % NEVER_S  # Nothing would be left to serve the run.
            self._submit_recipe("edge", self.names, 0, function, compile_s)
            if function or compile_s == NEVER_S:
                self.programs.sleep(rng.uniform(0, 8))
                self._submit_recipe("edge", self.names, 0)

    def _arrays_of(self, run):
        """Returns None if the run is over before this client has seen it."""
        while run is self.record.runs[-1] and any(node.alive for node in self.day.solver.nodes):
            with suppress(TimeoutError):
                arrays = self.client.arrays(timeout=0.5)
                if arrays["x"].timeline.run.whole_run in run.ids:
                    return arrays
            self.programs.sleep(0.1)
        return None

    def _submit_dict(self, rng, run):
        names = [rng.choice(["whole", "blocks", "rare", "lagged"])]
        priority = rng.choice([0, 0, -1]) * ("priorities" in self.features)
        self._start_dict(self._new_job(f"dict{run.number}", "dict", priority), names, run)

    def _start_dict(self, job, names, run):
        if arrays := self._arrays_of(run):
            self.day.note(f"{job.name} is submitted: {names} at priority {job.priority}")
            try:
                handle = self.client.submit(
                    analyses.recipe(names, Edition(), arrays), job.name, priority=job.priority
                )
            except JobRefused as refusal:
                job.refusals.append(str(refusal))
            else:
                self._follow(job, handle, names)
                return handle
        return None

    def _visit(self, rng):
        """Jobs come and go, so that contracts change at any moment. One of a low priority may hang."""
        while not self.day.is_ending:
            self.programs.sleep(rng.uniform(0, 3))
            priority = rng.choice([0, -1]) * ("priorities" in self.features)
            job = self._new_job(f"visitor{len(self.record.jobs)}", "visitor", priority)
            names, stay_s = (
                [rng.choice(["first", "last", "token", "token"])],
                rng.choice([3, 10]) * rng.random(),
            )
            if self.record.runs and (handle := self._start_dict(job, names, self.record.runs[-1])):
                if priority < 0 and rng.random() < 0.3:
                    self.day.note(f"{job.name} hangs")
                    self.day.world.hung.add(handle.id)
                    job.is_faulty = True
                    stay_s += rng.choice([0, 25])
                self.programs.sleep(stay_s)
                self.day.note(f"{job.name} is cancelled")
                handle.cancel()

    def _stream(self, rng, run):
        job, pause_s = self._new_job(f"stream{run.number}", "stream", -100), rng.choice([0, 0, 0.5])
        if arrays := self._arrays_of(run):
            self.day.note(f"{job.name} is opened")
            try:
                with self.client.stream({"x": arrays["x"]}, job.name) as steps:
                    for result in steps:
                        job.results.setdefault("x", []).append(_as_recorded(result))
                        self.programs.sleep(pause_s * (result.status == "ok" and not self.day.is_calm))
            except JobRefused as refusal:
                job.refusals.append(str(refusal))


def _as_recorded(result):
    value = result.value["x"] if isinstance(result.value, dict) else result.value
    value = None if value is None else np.trim_zeros(np.ravel(value), "b").tolist()
    run = legs.whole_run(result.run)
    return Result(
        run, result.step, result.status, result.time, value, result.since, without_parent(result.reason)
    )
