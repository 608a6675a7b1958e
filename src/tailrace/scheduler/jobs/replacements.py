"""What becomes of a recipe between the submit of its replacement and that one's first step.

Until then the replacement may yet be refused, or may never be ready. So the old recipe *may return*. If its
run has begun, it is also the *incumbent*: it is compiled for each further leg, and the replacement takes over
from it as in the middle of any run.
"""

from msgspec.structs import replace

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Campaign, JobEntry
from tailrace.protocol.state import legs
from tailrace.scheduler.jobs.registry import JobRegistry


def incumbent(registry: JobRegistry, name: str) -> Campaign | None:
    return next((old for old in _returning(registry) if old.name == name and old.incumbent_in), None)


def has_been_cut_short(registry: JobRegistry, job: JobEntry) -> bool:
    """Whether a replacement has given the job an end, even if that replacement is itself over by now."""
    cursor = registry.admission.run_state.cursors.get(job.pipelines[0].id)
    return cursor is not None and cursor.end != FOREVER


def settle(registry: JobRegistry) -> None:
    """Lets go of each recipe whose replacement can no longer be refused, and names the incumbents."""
    table, run = registry.table, registry.open_run
    for old in _returning(registry):
        new = table.active_campaign(old.name)
        is_compiling = run and new and new.awaits(run.id)
        is_pending = is_compiling or not all(map(registry.has_started, registry.running(old.name)))
        serving = _serving(registry, old.name)
        if not is_pending or (old.incumbent_in and serving and serving.campaign != old.id):
            table.let_go(old.id)
        elif run:
            is_incumbent = serving.campaign == old.id if serving else _is_due(registry, old, run.id)
            table.put_campaign(replace(old, incumbent_in=legs.whole_run(run.id) if is_incumbent else ""))


def undo(registry: JobRegistry, name: str, refused: int) -> None:
    """Brings back the recipe that a refused job was to replace. `refused` is that job's recipe, if any.

    A recipe that is refused for this run itself stays replaced by another recipe.
    """
    table, run = registry.table, registry.run
    namesakes = (old for old in reversed(_returning(registry)) if old.name == name)
    # The incumbent is the oldest, although a dict becomes a recipe only after its replacements have come.
    old = min(namesakes, key=lambda old: bool(old.incumbent_in), default=None)
    new = table.active_campaign(name)
    if old is None or run is None or (new.id if new else 0) != refused:
        return
    is_refused = any(attempt.run == run.id and attempt.error for attempt in old.attempts)
    if new and is_refused and not old.goes_on_in(run.id):
        return
    if new:
        table.retire_campaign(name, "replaced")
        table.let_go(new.id)
    # The refused job has cancelled a program that had yet to start, so that is compiled again.
    cancelled = (job for job in registry.jobs.values() if job.state in ("cancelling", "cancelled"))
    void = {job.id for job in cancelled if job.run == run.id and not job.has_served}
    attempts = [attempt for attempt in old.attempts if attempt.job not in void]
    table.put_campaign(replace(old, state="active", may_return=False, incumbent_in="", attempts=attempts))


def _returning(registry: JobRegistry) -> list[Campaign]:
    return [campaign for campaign in registry.table.campaigns.values() if campaign.may_return]


def _serving(registry: JobRegistry, name: str) -> JobEntry | None:
    """The program of that name that has started last in the present leg, if any has."""
    started = filter(registry.has_started, registry.running(name))
    return next((job for job in started if not has_been_cut_short(registry, job)), None)


def _is_due(registry: JobRegistry, old: Campaign, run: str) -> bool:
    """Whether it is the incumbent, in a leg in which no program of its name has started."""
    if (known := incumbent(registry, old.name)) and legs.is_same_run(known.incumbent_in, run):
        return known.id == old.id
    new = registry.table.active_campaign(old.name)
    return new is None or legs.is_same_run(new.joined, run)
