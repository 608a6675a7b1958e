"""`tailrace submit` and `tailrace cancel`."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from tailrace import storage
from tailrace.campaign import files
from tailrace.campaign.loading import texts
from tailrace.cli.recipe_file import RecipeFile, check_guarded
from tailrace.cli.text import note, say, say_if_possible
from tailrace.client import Client, forgetting, saving
from tailrace.client.client import wait_for_run
from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing
from tailrace.client.recipes.job import RecipeJob, state_names
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.errors import JobRefused
from tailrace.formats.versioned import DamagedError
from tailrace.net import contact, loops
from tailrace.net.system.sigterm import Sigterm
from tailrace.protocol import paths
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state import lineage
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import History, Segment
from tailrace.protocol.wire.campaign_messages import Pin, Pinned
from tailrace.recording import Until as Until
from tailrace.recording.manifest import (
    FILE_NAME,
    LOCK,
    RECIPES,
    STATES,
    Contents,
    require_tables,
    with_lost_rollbacks,
)

if TYPE_CHECKING:
    from tailrace.cli.notify.silent_watch import SilentWatch
    from tailrace.recording.recorder import Recorder

logger = logging.getLogger("tailrace")


class Submission(NamedTuple):
    file: RecipeFile | None
    """None if it does not load, which will do to go on after a recorder that was killed."""
    name: str
    priority: int
    replace: bool
    adopt: dict[str, str]


class Keep(NamedTuple):
    """`--keep` and the options that go with it."""

    directory: Path
    until: Until
    states_bytes: int | None
    captures_bytes: int
    sigterm: Sigterm
    """The caller has it `noted`."""


def submit(client: Client, wanted: Submission, resume: Path | None = None) -> RecipeJob:
    """While a run is open, it waits to tell whether the recipe can serve that run."""
    name, state = wanted.name, _state(client, wanted.name)
    if wanted.file is None:
        raise ValueError(f"job {name!r} has stopped, and its file does not load")
    if state in ("waiting", "starting", "running") and not (wanted.replace or _is_restored(client, name)):
        raise ValueError(
            f"a job named {name!r} is running: pass --replace or another --name, or use `tailrace cancel`"
        )
    try:
        replace = wanted.replace or state == "refused"
        job = client.submit(
            wanted.file.recipe,
            name=name,
            priority=wanted.priority,
            replace=replace,
            resume=resume,
            adopt=wanted.adopt,
        )
    except TypeError as error:
        raise ValueError(str(error)) from None
    assert isinstance(job, RecipeJob)
    if resume is None:
        say(job.name)
    else:
        say_if_possible(job.name)  # The output may lie on a full disk, and the recorder has to outlast that.
    return job


def submit_and_keep(
    client: Client, wanted: Submission, keep: Keep, watch: "SilentWatch | None" = None
) -> None:
    """If the same command was run before and its job is still there, it goes on with that job."""
    require_tables("--keep")
    # This waits for a failing disk, so it comes first: `resolve` would take a link there for a folder.
    was_killed = _has_lost_recorder(keep.directory.expanduser())
    with _opened(keep.directory) as (recorder, segments):
        if watch:
            watch.start_after(recorder)
        with keep.sigterm.interrupting():
            jobs, over = _take_up(client, wanted, recorder, segments, was_killed)
        _record(recorder, jobs, over, keep)


def keep_after_sigterm(address: str, timeout_s: float, keep: Keep) -> None:
    """For a command that had the signal as it started. It records the directory's job as that is, if it runs.

    It waits for a scheduler only if a worker answers, since a stand-in then takes over.
    """
    has_recording = storage.exists(keep.directory.expanduser() / FILE_NAME)
    if not (has_recording and loops.call(Directory(contact.check(address), timeout_s).has_living_worker())):
        raise KeyboardInterrupt
    with Client(address, timeout_s) as client:
        if not _is_in_use(client, keep.directory):
            raise KeyboardInterrupt
        with _opened(keep.directory) as (recorder, segments):
            before, states = recorder.manifest, (recorder.directory / STATES).resolve()
            jobs = _jobs_of_recording(client, before, states)
            jobs = [job for job in jobs if not _is_estranged(job.present_listing(), states, before, segments)]
            if not (active := [job for job in jobs if job.present_listing().is_active]):
                raise KeyboardInterrupt
            _record(recorder, jobs, _ended_runs(client, active[0]), keep)


@contextmanager
def _opened(directory: Path) -> Iterator[tuple["Recorder", list[Segment]]]:
    """Gives the directory's recorder, and the runs that its rows and its states agree on."""
    from tailrace.recording.recorder import Recorder

    directory = directory.expanduser().resolve()
    states = (directory / STATES).resolve()
    check_guarded(directory)
    with Recorder(directory) as recorder:
        segments = storage.despite_disk_faults(
            lambda: _agreed_runs(recorder, states), f"{states} is not ready"
        )
        recorder.note_runs(segments)
        yield recorder, segments


def _take_up(
    client: Client, wanted: Submission, recorder: "Recorder", segments: list[Segment], was_killed: bool
) -> tuple[list[RecipeJob], list[Leg]]:
    """Submits the job or finds it. Returns the `recipes` and the runs that are `over`, as for a `Keeper`."""
    digest, states = wanted.file.text.digest if wanted.file else "", (recorder.directory / STATES).resolve()
    before = recorder.manifest
    earlier = _jobs_of_recording(client, before, states)
    for job in list(earlier):
        if (campaign := job.present_listing()).is_active and not campaign.is_dormant:
            _report_directory(client, campaign, states, before)
        if _is_estranged(campaign := job.present_listing(), states, before, segments):
            earlier.remove(job)
            state, was_restored = _state(client, campaign.name), _was_restored(campaign, states, segments)
            # The cluster refuses such a job for the run that it is starting in.
            is_doomed = was_restored and state == "starting" and not campaign.is_between_legs
            is_idle = campaign.is_active and (state == "waiting" or is_doomed)
            if is_idle and job.name == wanted.name and (was_restored or _is_noted(campaign)):
                wanted = wanted._replace(replace=True)
    active = next((job for job in earlier if job.present_listing().is_active), None)
    if active and active.name != wanted.name and active.present_listing().is_dormant:
        if files.leads_to(active.present_listing().saved, states):
            active.cancel()
        earlier.remove(active)
        active = None
    if active and active.name != wanted.name:
        raise ValueError(
            f"{recorder.directory} records the running job {active.name!r}: pass that as --name, "
            "end it with `tailrace cancel`, or use another directory"
        )
    over: list[Leg] = []
    marks = wanted.file.marks if wanted.file else ()
    # A job from the cluster before gives way to the command. If they are the same, the scheduler says so.
    is_restored = active is not None and _is_restored(client, active.name)
    if active and not is_restored and _goes_on_with(active, wanted, before, digest):
        job, over = active, _ended_runs(client, active)
        marks = before.recipe_marks if active.id == before.job_id else marks
    elif active and was_killed and not (wanted.replace or is_restored):
        # The file may have been edited for the next batch job, and this one's results must not be lost.
        logger.warning(
            "The command is not the one that submitted job %r, whose recorder was killed. "
            "The job goes on as it is. To change it, pass --replace.",
            active.name,
        )
        job, over, digest = active, _ended_runs(client, active), before.recipe
        marks = before.recipe_marks
    else:
        recorder.note(job=wanted.name)
        ended = _ended_runs(client, active) if active and is_restored else []
        try:
            job = submit(client, _for_recording(wanted, recorder), states)
        except JobRefused:  # The recipe stays for the next run, and this one has to be noted too.
            refused = _jobs_of_recording(client, recorder.manifest, states)[-1:]
            known = [other.id for other in earlier if not (is_restored and other is active)]
            if not (refused and refused[0].present_listing().refusal) or refused[0].id in known:
                raise
            job = refused[0]
        over = ended if active and job.id == active.id else []
    earlier = [other for other in earlier if other.id != job.id]
    recorder.note(
        job=wanted.name,
        recipe=digest,
        recipe_marks=marks,
        states=paths.text_of(states),
        job_id=job.id,
        replaced_id=earlier[0].id if earlier else 0,
    )
    return [*earlier, job], over


def record_rest(client: Client, keep: Keep) -> None:
    """Writes what the cluster still has of the directory's job, which has been cancelled."""
    from tailrace.recording.recorder import Recorder

    with Recorder(directory := keep.directory.expanduser().resolve()) as recorder:
        if jobs := _jobs_of_recording(client, recorder.manifest, (directory / STATES).resolve()):
            _record(recorder, jobs, [], keep)


def _record(recorder: "Recorder", jobs: list[RecipeJob], over: list[Leg], keep: Keep) -> None:
    from tailrace.recording.keeper import Keeper

    Keeper(recorder, jobs, over, keep.until, keep.states_bytes, keep.captures_bytes, keep.sigterm).run()


def _agreed_runs(recorder: "Recorder", states: Path) -> list[Segment]:
    """Returns the runs in the list of states, after entering any rollback that only the recording knows."""
    with saving.take_directory(states) as lock:
        saved = files.read_history(states)
        ends = {run: end for run, _, end in recorder.row_ends()}
        segments = with_lost_rollbacks(saved.segments, recorder.manifest.runs, ends)
        if lost := segments[len(saved.segments) :]:
            logger.warning(
                "%s is older than the recording: it lacks the runs that went back to step %d, and their "
                "states. What they superseded stays so. To undo them, restore the whole directory.",
                states / files.MANIFEST,
                min(segment.first_step for segment in lost),
            )
            files.write_history(lock, History(segments, saved.snapshots))
    return segments


def _for_recording(wanted: Submission, recorder: "Recorder") -> Submission:
    """Keeps the recipe's text, to judge a later edit by, and tells it the definitions of the rows so far."""
    if (file := wanted.file) is None:
        return wanted
    folder = recorder.directory / RECIPES
    storage.despite_disk_faults(lambda: texts.write(folder, file.text), f"{folder} is not ready")
    return wanted._replace(file=file._replace(recipe=replace(file.recipe, recorded=recorder.definitions())))


def has_campaign(directory: Path) -> bool:
    return bool(files.await_history(directory.expanduser() / STATES).segments)


def is_left_running(client: Client, directory: Path) -> bool:
    """Whether the directory's job runs on, although its recorder was killed."""
    return _has_lost_recorder(directory.expanduser()) and _is_in_use(client, directory)


def _has_lost_recorder(directory: Path) -> bool:
    """A recorder that ends in any other way removes its lease."""
    return storage.despite_disk_faults(
        lambda: storage.exists(directory / LOCK), f"{directory} cannot be read"
    )


def _is_in_use(client: Client, directory: Path) -> bool:
    states = (directory.expanduser() / STATES).resolve()
    recipes = listings.recipes(loops.call(client.directory.present_placement()))
    awake = (recipe for recipe in recipes if recipe.is_active and not recipe.is_dormant)
    return any(files.leads_to(recipe.saved, states) for recipe in awake)


def note_run(client: Client, directory: Path, timeout_s: float) -> None:
    """Writes the cluster's run down without a recipe, since it may be a rollback."""
    states = (directory.expanduser() / STATES).resolve()
    if _is_in_use(client, directory):
        return  # That recipe notes it.
    if (run := wait_for_run(client, timeout_s)).is_sequel:
        return
    with saving.take_directory(states) as lock:
        history = files.await_history(states)
        segments = lineage.merged_segments(history, [new_segment(run, run.first_step)])
        files.write_history(lock, History(segments, history.snapshots))


def _ended_runs(client: Client, job: RecipeJob) -> list[Leg]:
    """The job's runs that have ended.

    The status calls a run `running` while no worker answers, and a new scheduler calls none open at first.
    """
    run, open_run = client.status().run, loops.call(job.directory.describe()).open_run
    listing = job.present_listing()
    unfinished = {program.run for program in listing.programs.values() if program.state == "running"}
    running = {open_run} | ({Leg.named(run.id)} & unfinished if run and run.state == "running" else set())
    return [compiled for compiled in listing.compiled_runs if compiled not in running]


def _jobs_of_recording(client: Client, contents: Contents, states: Path) -> list[RecipeJob]:
    """The jobs that may have results which the recording lacks, oldest first.

    Those are the ones that it names, those that the cluster keeps for their recorder, and any later one that
    was submitted with its states.
    """
    campaigns = {job: job.listing() for job in client.jobs() if isinstance(job, RecipeJob)}
    named = {contents.replaced_id, contents.job_id}
    for campaign in campaigns.values():
        if contents.job_id in campaign.recorded:
            named.update(campaign.recorded)
    found: list[RecipeJob] = []
    for job, campaign in campaigns.items():
        is_later = files.leads_to(campaign.saved, states) and (campaign.is_active or bool(found))
        if job.id in named or (job.name == contents.job and is_later):
            found.append(job)
    return found


def _report_directory(client: Client, campaign: Listing, states: Path, contents: Contents) -> None:
    """Tells the cluster at once if the job's directory has moved here or come back, since a run may wait."""
    if files.leads_to(campaign.saved, states):
        is_news = bool(campaign.refusal)
    else:
        is_news = contents.states == campaign.saved and _own_history(campaign) is None
    if is_news:
        found = Pin(campaign.id, paths.text_of(states), keeps=True, run=campaign.saved_run)
        loops.call(client.directory.ask(found, Pinned, patience_s=client.directory.timeout_s))


def _is_estranged(campaign: Listing, states: Path, contents: Contents, segments: list[Segment]) -> bool:
    """Whether the job and the directory have gone separate ways, so that it must not be recorded there."""
    return _was_restored(campaign, states, segments) or _has_gone_on_elsewhere(campaign, states, contents)


def _was_restored(campaign: Listing, states: Path, segments: list[Segment]) -> bool:
    """Whether an older copy has taken the place of the job's directory."""
    runs = [segment.run for segment in segments]
    return files.leads_to(campaign.saved, states) and campaign.is_older_copy(runs)


def _has_gone_on_elsewhere(campaign: Listing, states: Path, contents: Contents) -> bool:
    """Whether a copy of the directory has taken the job over, and it has had runs that this one lacks."""
    was_renamed = contents.states in ("", campaign.saved) and _own_history(campaign) is None
    has_runs = {Leg.named(run.id) for run in contents.runs}.issuperset(campaign.compiled_runs)
    return bool(campaign.saved) and not (files.leads_to(campaign.saved, states) or was_renamed or has_runs)


def _own_history(campaign: Listing) -> History | None:
    """What the job's own directory lists. It is None if that list is gone or damaged."""
    path = paths.path_of(campaign.saved)
    with suppress(FileNotFoundError, DamagedError):
        if storage.despite_disk_faults(lambda: files.has_history(path), f"{path} cannot be read"):
            return files.await_history(path)
    return None


def _is_noted(campaign: Listing) -> bool:
    """Whether the job's own directory has all its runs, or is gone."""
    noted = {segment.run for segment in (_own_history(campaign) or History()).segments}
    return not noted or noted.issuperset(campaign.compiled_runs)


def _goes_on_with(job: RecipeJob, wanted: Submission, contents: Contents, digest: str) -> bool:
    """Whether the command records the directory's running job, in place of submitting its own."""
    if wanted.replace or not state_names(wanted.adopt).items() <= job.present_listing().adopt.items():
        return False
    if job.id == contents.job_id and contents.recipe:
        marks = set(contents.recipe_marks)
        has_new_inputs = marks and wanted.file and marks.isdisjoint(wanted.file.marks)
        return (contents.recipe, job.present_listing().priority) == (
            digest,
            wanted.priority,
        ) and not has_new_inputs
    logger.warning(
        "Job %r was submitted by another command, and goes on as it is. To submit %s, pass --replace.",
        job.name,
        wanted.file.path if wanted.file else "your file",
    )
    return True


def cancel(client: Client, name: str) -> None:
    job = client.job(name)
    if _state(client, name) in ("finished", "cancelled"):
        note(f"Job {name!r} has already stopped.")
    else:
        job.cancel()
        note(f"Job {name!r} is cancelled. Its results stay readable.")


def forget_on_cluster(client: Client, name: str, run: str) -> None:
    try:
        client.job(name).forget(run)
    except TypeError as error:
        raise ValueError(str(error)) from None


def forget_in_directory(directory: Path, run: str) -> None:
    """The directory is a recorder's, or one that `job.save` has written."""
    states = directory if storage.exists(directory / files.MANIFEST) else directory / STATES
    if not files.has_history(states):
        raise FileNotFoundError(f"{directory} has no saved runs: name a directory that was given to --keep")
    forgetting.in_directory(states, run)


def _is_restored(client: Client, name: str) -> bool:
    recipes = listings.recipes(loops.call(client.directory.present_placement()))
    return any(recipe.name == name and recipe.is_active and recipe.restored_in for recipe in recipes)


def _state(client: Client, name: str) -> str:
    job = latest_jobs(client.status()).get(name)
    return job.state if job else ""
