"""What the cluster knows of a job from its submit to its end, be that a recipe, a dict, a stream or a peek.

A name has one `JobRecord`, and each submit under that name adds a `JobVersion` to it. One version *serves*.
A replacement is only *proposed* until it has started, and the serving version goes on meanwhile. So a refused
replacement simply ends, and nothing has to be undone.

A version is compiled to a *program* (a `JobEntry`) for each leg of each run. It has a `Span` for each such
leg, which says what steps it owes there, and which program gives them. Readers never guess these.
"""

from collections.abc import Iterable, Sequence
from os.path import isabs
from typing import Literal, NamedTuple, TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import History, Snapshot, surviving, surviving_in

VersionEnding: TypeAlias = Literal["replaced", "cancelled", "finished"]

NO_PROGRAM = "late offer: these blocks came and went before the job was ready for them"
DORMANT = (
    "it comes from the cluster before, and serves a new start of the simulation once it is submitted again"
)


class Span(Struct, frozen=True, array_like=True):
    """The steps that a submitted job owes its readers in one leg of one run."""

    number: int
    """Counts the job's spans."""
    run: Leg
    first: int
    end: int = FOREVER
    """`first` and `end` are exact only once the span is closed."""
    job: int = 0
    """The program that gives the results. Without one the steps are `skipped`."""
    refusal: str = ""
    """Why it has no program, if the job was refused."""
    ending: EndReason | None = None
    """It is set if the run or the job has ended with it."""
    left_out: tuple[str, ...] = ()
    """The analyses whose states wait for a later leg, since they did not fit or could not be built."""
    ran_from: tuple[tuple[str, int], ...] = ()
    """Once it is closed: those of them that ran without their states, if only to fail, and from what step."""
    compiler: str = ""
    """The worker that compiled the job for it, and so has its large programs until their coordinators do."""
    refused_at_bytes: int = 0
    """If there was no room for the job: the memory that all workers had together."""
    is_due: bool = False
    """Since that refusal, room has come free or the job's directory has moved. It is to be compiled again."""

    @property
    def is_closed(self) -> bool:
        return self.end != FOREVER

    @property
    def is_compiled(self) -> bool:
        """Whether it has a program or a refusal."""
        return bool(self.job or self.refusal)

    @property
    def is_awaited(self) -> bool:
        """Whether the job is still being compiled for it."""
        return not (self.is_closed or self.is_compiled)

    @property
    def why_skipped(self) -> str:
        """Why no program gives its results. Empty if one does, or did and is forgotten."""
        return self.refusal or ("" if self.job else NO_PROGRAM)


def recipe_document(campaign_id: int) -> str:
    return f"{campaign_id}-recipe"


class KeptTranscript(Struct, frozen=True):
    """Where the cluster has the transcript from which a job's later legs are compiled."""

    leg: Leg
    """The leg in which the analyst's code was traced."""
    job: int
    """The job of that leg."""
    fragments: tuple[int, ...]
    """As `JobSpec.transcript_fragments`. Without any, it is a document."""
    size_bytes: int
    """Of those fragments, as `AnalysisSpec.transcript_bytes`."""

    @property
    def document(self) -> str:
        return "" if self.fragments else f"{self.job}-transcript"


class Reserved(NamedTuple):
    """What a job has reserved for its latest program. It keeps that until its next."""

    step_bytes: int = 0
    state_bytes: int = 0
    capture_bytes: int = 0
    """The bytes of steps, states and captures are those of one copy, on all workers together."""
    task_bytes: int = 0
    """For its executors, on the worker where they need the most."""
    ranks: int = 1
    """The size of the program's run."""
    working_bytes: int = 0
    """For its largest task. The jobs of one priority share this room."""
    particle_bytes: int = 0
    """For the particles of its priority, on the worker where that room is largest."""

    @property
    def data_bytes(self) -> int:
        return self.step_bytes + self.state_bytes + self.capture_bytes


class JobVersion(Struct, frozen=True):
    """What one submit has asked for, and what has come of it.

    A recipe is defined by the fields up to `adopt`, and by its `document`. The rest is the cluster's own.
    """

    id: int
    name: str
    priority: int = 0
    deadline_s: float | None = None
    saved: str = ""
    """The directory that its states were last saved in, or resumed from."""
    adopt: dict[str, str] = {}
    """By analysis: the name or the path of a state that it is to go on from, whatever made that."""
    is_dict: bool = False
    """Whether its analyst has compiled its first program, which has its id. It then ends with its run."""
    line: int = 0
    """Versions that carry on from one another share a history. This is the id of the first of them."""
    joined: Leg = NO_LEG
    """The run that had already begun when it was submitted."""
    ending: VersionEnding | None = None
    revision: int = 0
    """The revision of the placement that added it, or else that ended it."""
    spans: list[Span] = []
    """Oldest first. Only the last can be open, and it may yet get a program, or another."""
    reserved: Reserved = Reserved()
    transcript: KeptTranscript | None = None
    """The transcript of the version's latest run. A dict has none until its ranks redistribute."""
    is_kept: bool = False
    """Whether `saved` is a recorder's directory."""
    recorded: list[int] = []
    """The versions whose results wait for its recorder: itself, and those that it has replaced."""
    recorder: str = ""
    """Names that recorder's process."""
    saved_run: Leg = NO_LEG
    """The latest run that has been saved in `saved`."""
    saved_before: Leg = NO_LEG
    """`saved_run` as it was when the present run opened, before any worker read the directory for it."""
    resumed_run: Leg = NO_LEG
    """The newest run in the directory that it resumes from, as that was when it was submitted."""
    saved_states: list[tuple[int, int]] = []
    """The ids of the states in its history that are in that directory too, or that it has thinned out."""
    restored_in: int = 0
    """The first epoch of the present cluster, if it was submitted to an earlier one."""
    digest: str = ""
    """As in `Propose`."""
    launch: str = ""
    """The `Bridge.id` of the latest run that has come to it."""
    is_dormant: bool = False
    """It has come back from an earlier cluster with a directory, and serves no run for now.

    The next batch job may name another directory, file or option. So only the ranks of its `launch` wake it,
    or its recorder, or a submit that repeats it.
    """
    is_halted: bool = False
    """It is about to be cancelled, and gets no further step. Its states stay until then, for a last save."""

    @property
    def document(self) -> str:
        """The name of the document that holds the recipe. A dict has none."""
        return "" if self.is_dict else recipe_document(self.id)

    @property
    def is_one_program(self) -> bool:
        """Whether it is a dict whose ranks have not redistributed."""
        return self.is_dict and self.transcript is None

    @property
    def is_stopped(self) -> bool:
        """Whether somebody has put an end to its steps."""
        return self.is_halted or self.ending in ("cancelled", "replaced")

    @property
    def may_grow(self) -> bool:
        """Whether further spans may come. A dict's first redistribution can still turn this true."""
        return not (self.ending or self.is_one_program)

    @property
    def had_a_program(self) -> bool:
        """Whether it was taken on in the last leg for which it was compiled."""
        return next((bool(span.job) for span in reversed(self.spans) if span.is_compiled), False)

    def span_in(self, leg: Leg) -> Span | None:
        """The version's span in that leg, which must be the present one."""
        return self.spans[-1] if self.spans and self.spans[-1].run == leg else None

    def earlier_legs(self, leg: Leg) -> list[Span]:
        """The version's spans in the same run before that leg, which must be the present one."""
        return [span for span in self.spans if span.run.is_other_leg(leg)]

    def goes_on_in(self, leg: Leg) -> bool:
        """Whether it has had a program earlier in the same run. The leg is then no restart to it."""
        return any(span.job and span.run.is_other_leg(leg) for span in reversed(self.spans))

    def may_get_more_of(self, run: Leg) -> bool:
        """Whether it may still get steps in some leg of that run."""
        is_open = any(span.run.is_same_run(run) and span.ending is None for span in self.spans[-1:])
        return self.may_grow and is_open

    def is_older_copy(self, history: History, runs: Sequence[Leg]) -> bool:
        """Whether its directory, which now lists these runs, has been exchanged to undo a rollback.

        That is so if later runs have gone back behind the copy's last checkpoint. Any other copy may be a
        backup, so the cluster fills it in.
        """
        if not (self.saved_run and runs) or self.saved_run in runs:
            return False
        segments = history.segments
        if all(segment.run != runs[-1] for segment in segments):
            return True
        now, in_copy = surviving(segments), surviving_in(segments, runs[-1])
        return any(
            now.get(segment.run, 0) < step <= in_copy.get(segment.run, 0)
            for segment in segments
            for step in segment.clock.checkpoints
        )


class JobRecord(Struct, frozen=True):
    """All that has been submitted under one name."""

    name: str
    versions: list[JobVersion] = []
    """In the order of their submits. Those that have ended stay for a while, for their readers."""
    histories: dict[int, History] = {}
    """By line: its runs, and the states that its programs have left. Running programs have their own."""
    revision: int = 0
    """The revision of the placement that last changed it."""

    @property
    def living(self) -> list[JobVersion]:
        """The version that serves, and then those that are proposed in its place."""
        return [version for version in self.versions if not version.ending]

    @property
    def serving(self) -> JobVersion | None:
        return next((version for version in self.versions if not version.ending), None)

    @property
    def latest(self) -> JobVersion | None:
        """The newest proposal, or else the version that serves. It is the one for the coming runs."""
        return next((version for version in reversed(self.versions) if not version.ending), None)

    @property
    def proposed(self) -> JobVersion | None:
        """The newest proposal. An older one gets its turn only if this one is refused."""
        return None if self.latest is self.serving else self.latest

    @property
    def reserved(self) -> Reserved:
        """What the job keeps while it has no program. A proposal begins with the same."""
        return serving.reserved if (serving := self.serving) else Reserved()

    @property
    def is_restored(self) -> bool:
        """Whether it has come back from an earlier cluster. It then gives way to any job of its name."""
        return (latest := self.latest) is not None and bool(latest.restored_in)

    def for_next_cluster(self) -> "JobRecord":
        """What holds of its recipes without this cluster's workers. A directory has its own list of runs."""
        recipes = [version for version in self.living if not version.is_dict]
        versions = [
            JobVersion(
                *(recipe.id, recipe.name, recipe.priority, recipe.deadline_s, recipe.saved),
                # Without a directory, a bare name is that of a state in the workers' memory.
                adopt={name: state for name, state in recipe.adopt.items() if recipe.saved or isabs(state)},
                line=recipe.line,
                is_kept=recipe.is_kept,
                recorded=[other.id for other in recipes if other.id in recipe.recorded],
                resumed_run=max(recipe.resumed_run, recipe.saved_run),
                digest=recipe.digest,
                launch=recipe.launch,
            )
            for recipe in recipes
        ]
        runs = {recipe.line: History(self.history(recipe).segments) for recipe in recipes if not recipe.saved}
        return JobRecord(self.name, versions, runs)

    def history(self, version: JobVersion) -> History:
        return self.histories.get(version.line) or History()

    def is_latest(self, version: JobVersion) -> bool:
        return (latest := self.latest) is not None and latest.id == version.id

    def is_replaced(self, version: JobVersion) -> bool:
        """Whether another version has been submitted in its place. That one may still be refused."""
        return version.ending == "replaced" or not (version.ending or self.is_latest(version))

    def runs_in_use(self, version: JobVersion) -> set[Leg]:
        """The runs and legs of which the version's line has a span or a state."""
        spans = (span for other in self.versions if other.line == version.line for span in other.spans)
        with_states = {state.run for state in self.history(version).snapshots}
        return with_states.union(span.run for span in spans)

    def awaiting(self, leg: Leg) -> list[JobVersion]:
        """The versions that have yet to be compiled for the present leg, the serving one first.

        A proposal that came before its run's first put owes that whole run. Beside any other, the serving
        version is compiled for each further leg, unless the proposal has got its program there first.
        """
        due = [latest] if (latest := self.latest) else []
        if (serving := self.serving) and (proposed := self.proposed):
            is_mid_run = proposed.joined.is_same_run(leg) or serving.goes_on_in(leg)
            has_program = any(span.job for version in self.living[1:] if (span := version.span_in(leg)))
            due = [serving, proposed] if is_mid_run and not has_program else due
        due = [version for version in due if not (version.is_dormant or version.is_halted)]
        return [version for version in due if _lacks_program(version, leg)]

    def awaits(self, version: JobVersion, leg: Leg) -> bool:
        return any(other.id == version.id for other in self.awaiting(leg))


def _lacks_program(version: JobVersion, leg: Leg) -> bool:
    if version.is_dict and not (version.transcript and version.transcript.leg.is_same_run(leg)):
        return False
    span = version.span_in(leg)
    return span is None or span.is_due or not span.is_compiled


def over_gaps(states: Iterable[Snapshot], spans: Sequence[Span]) -> list[Snapshot]:
    """Carries each last state of a leg over the following legs in which its analysis had no program.

    Their steps are `skipped`, and a skipped step leaves a state as it is, with its lags and windows.
    If the analysis ran there without its state, the lags and windows lack those steps, and fill up again.
    """
    gaps = sorted(
        (span for span in spans if span.is_closed and (span.left_out or not span.job)),
        key=lambda span: span.first,
    )
    carried = []
    for state in states:
        later = state
        for gap in (gap for gap in gaps if not gap.job or state.analysis in gap.left_out):
            if gap.first <= later.step < gap.end and later.run.is_same_run(gap.run):
                later = replace(later, run=gap.run, step=gap.end, is_checkpoint=False)
                if (step := dict(gap.ran_from).get(state.analysis)) is not None:
                    later = replace(later, coverage=later.coverage.without_lags_from(step))
        # A leg may end at a checkpoint, whose state must still serve a restart from there.
        carried += [state, later] if state.is_checkpoint and later is not state else [later]
    return [*dict.fromkeys(carried)]


def after_restart(state: Snapshot, gaps: Sequence[Span]) -> Snapshot:
    """As `over_gaps`, for the state from which a run goes on whose first legs had no program."""
    (carried,) = over_gaps([replace(state, run=gaps[0].run, is_checkpoint=False)], gaps)
    return carried
