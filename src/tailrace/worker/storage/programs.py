"""The fragments of large programs: those that this worker keeps for all, and those that it has fetched."""

from collections.abc import Callable

import msgspec

from tailrace.protocol.control.jobs import COORDINATOR
from tailrace.protocol.state_machine import Message, Payload
from tailrace.protocol.wire import fragments
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import Analysis, View

LOST = "no copy is left of the analysis' program: submit it again"


def fragment_key(pipeline: int, number: int) -> m.Key:
    return m.Key(m.Kind.PROGRAM, number, COORDINATOR, pipeline)


class Programs:
    def __init__(self, replicas: Replicas, view: View, tell: Callable[[int, Message, Payload], None]) -> None:
        self._replicas, self._view, self._tell = replicas, view, tell
        self._fetched: dict[m.Key, Payload] = {}
        self._asked: set[m.Key] = set()

    def install(self, view: View) -> None:
        """Drops the fetched fragments that a new epoch or a change of the jobs has made needless."""
        self._asked = self._asked if view is self._view else set()
        self._view = view
        needs = map(self._needs, view.analyses.values())
        needed = {key for own, tables in needs for key in (*own, *tables.values())}
        self._fetched = {key: payload for key, payload in self._fetched.items() if key in needed}

    def share_of(self, analysis: Analysis) -> tuple[bytes, dict[int, Payload]] | None:
        """The program and the tables for this worker's partitions, or None while it is fetching some."""
        program, partitions = analysis.spec.program, [*self._view.ranks_of(analysis.pipeline), COORDINATOR]
        if analysis.spec.manifest is None:
            return program.share(partitions).pack(), {}
        own, tables = self._needs(analysis)
        held = {key: payload for key in (*own, *tables.values()) if (payload := self._find(key))}
        if missing := {*own, *tables.values()} - held.keys():
            self._ask_for(missing - self._asked)
            return None
        try:
            packed = fragments.join(program, [held[key] for key in own]).pack()
        except msgspec.DecodeError:
            packed = b""  # The executor reports that it cannot load this.
        return packed, {number: held[key] for number, key in tables.items()}

    def _ask_for(self, keys: set[m.Key]) -> None:
        for pipeline in sorted({key.pipeline for key in keys}):
            if (coordinator := self._view.pipelines[pipeline].coordinators[0]) != self._view.me:
                wanted = sorted(key for key in keys if key.pipeline == pipeline)
                self._tell(coordinator, m.Want(wanted), b"")
                self._asked.update(wanted)

    def receive(self, copy: m.ItemCopy, payload: Payload) -> bool:
        """Returns whether the fragment is only for this worker to run, and not to keep for others."""
        key, analysis = copy.key, self._view.analyses.get(copy.key.pipeline)
        if key in self._asked and analysis:
            self._fetched[key] = payload
        self._asked.discard(key)
        is_kept = analysis or self._view.is_of_transcript(key)
        return not (is_kept and self._view.me in self._view.holders(key))

    def awaits_fragment(self, pipeline: int) -> bool:
        return any(key.pipeline == pipeline for key in self._asked)

    def lacking(self, keys: list[m.Key]) -> None:
        """The coordinator has yet to get these, so they are asked for again later."""
        self._asked.difference_update(keys)

    def upload(self, upload: m.Upload, payload: Payload) -> m.Uploaded:
        analysis = self._view.analyses.get(upload.pipeline)
        if self._view.is_sealed or not (
            analysis and analysis.spec.manifest and analysis.pipeline.coordinators[0] == self._view.me
        ):
            return m.Uploaded(None)
        if upload.number is not None and upload.number in range(analysis.spec.manifest.count) and payload:
            self._replicas.add(
                m.ItemCopy(fragment_key(upload.pipeline, upload.number)), payload, shared=False
            )
            return m.Uploaded([])
        return m.Uploaded([key.step for key in self._all(analysis) if not self._replicas.get(key)])

    def replicate(self, analysis: Analysis) -> bool:
        """Has the coordinator pass the fragments to its standby. Returns whether both hold all of them."""
        keys = self._all(analysis)
        for key in keys:
            self._replicas.share(key)
        return all(map(self._replicas.is_replicated, keys))

    def is_lost(self, analysis: Analysis) -> bool:
        """Whether a fragment has no copy left.

        Only the coordinator of a pipeline that has started may ask this.
        """
        return self._view.run_state.complete and not all(map(self._replicas.is_coming, self._all(analysis)))

    def _find(self, key: m.Key) -> Payload | None:
        item = self._replicas.get(key)
        return item.payload if item else self._fetched.get(key)

    def _all(self, analysis: Analysis) -> list[m.Key]:
        count = analysis.spec.manifest.count if analysis.spec.manifest else 0
        return [fragment_key(analysis.pipeline.id, number) for number in range(count)]

    def _needs(self, analysis: Analysis) -> tuple[list[m.Key], dict[int, m.Key]]:
        """The fragments of this worker's share of the program, and those of its tables by their numbers."""
        view, pipeline, manifest = self._view, analysis.pipeline, analysis.spec.manifest
        if manifest is None:
            return [], {}
        runs_coordinators_tasks = view.me in (pipeline.coordinators[0], *view.placement.callers(pipeline))
        partitions = [*view.ranks_of(pipeline), *[COORDINATOR] * runs_coordinators_tasks]
        pages = {partition // analysis.spec.program.width for partition in partitions}
        own = sorted({place for page in pages for place in manifest.needs.get(page, ())})
        job = next(job for job in view.placement.running() if any(x.id == pipeline.id for x in job.pipelines))
        tables = {
            number: fragment_key(job.pipelines[0].id, place)
            for page in pages
            for number, place in manifest.tables.get(page, {}).items()
        }
        return [fragment_key(pipeline.id, place) for place in own], tables
