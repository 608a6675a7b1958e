"""Compiling a job for a later leg of its run, from its transcript.

A recipe's analyses keep the signatures and the definitions of their first leg. Those include the digest of
that leg's blocks, since the analyst's functions go on working on the chunks that they were traced on.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.campaign import recipes
from tailrace.campaign.identity import sources
from tailrace.campaign.identity.changed_reads import changed_reads
from tailrace.campaign.legs.transcripts import Transcript
from tailrace.campaign.recipes import Build
from tailrace.executor import bytecode, own_modules
from tailrace.executor.reads.fingerprints import Fingerprints
from tailrace.graph import Analysis, compile_job
from tailrace.graph.api.sources import sources as run_sources
from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec
from tailrace.protocol.restarts import dicts
from tailrace.protocol.state.public_calls import observed_by
from tailrace.protocol.state.snapshots import Named, Signature, Snapshot
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.campaign_messages import Compile
from tailrace.protocol.wire.documents import Run


class _FirstLegFindings(NamedTuple):
    """What a recipe's first leg has found out about its analyses, by their names."""

    signatures: dict[str, Signature]
    classes: dict[str, bytes]
    """As in `StateMap`."""
    rows: dict[str, Named]
    modules: Mapping[str, own_modules.ModuleText]


def with_transcript(first: Build) -> JobSpec:
    """The job of a recipe's first leg, with all that the later legs are compiled from."""
    job, states = first.job, {pipeline.name: pipeline.states for pipeline in first.job.analyses}
    identity = _FirstLegFindings(
        {name: state.signature for name, state in states.items() if state.signature},
        {name: state.classes for name, state in states.items()},
        {name: Named(spec.definition, job.marks.get(name, ())) for name, spec in job.by_name().items()},
        first.modules,
    )
    return Transcript(first.analyses).added_to(job, identity)


class LaterLeg:
    def __init__(self, packed: Payload, tables: Iterable[Payload]) -> None:
        """It takes a job's `transcript` and the values of its `transcript_tables`."""
        self._transcript, identity = Transcript.unpack(packed, tables)
        self._identity: _FirstLegFindings | None = identity
        """A dict has none."""
        self._fingerprints = Fingerprints()
        self._transcript.install_modules()
        self._modules = identity.modules if identity else sources.own_texts(self._transcript.imports)
        if identity and self._modules:
            own_modules.install(self._modules)

    def compile(
        self, run: Run, order: Compile, adopted: Mapping[str, Snapshot] = {}, alone: str = ""
    ) -> Build:
        """As `recipes.compile_recipe`."""
        with observed_by(None):
            analyses = self._transcript.replay(run_sources(run.id, run.layouts))
        analyses = {alone: analyses[alone]} if alone else analyses

        def compile_signed() -> JobSpec:
            if self._identity is None:
                return _compile_dict(analyses, order)
            return self._compile_recipe(analyses, self._identity, recipes.with_adopted(order, adopted))

        with own_modules.sent_along(own_modules.OwnModules(self._modules)):
            job = recipes.compile_as_earlier(analyses, compile_signed, run, order, adopted)
        return Build(job, analyses, self._modules)

    def _compile_recipe(
        self, analyses: Mapping[str, Analysis], first: _FirstLegFindings, order: Compile
    ) -> JobSpec:
        job = compile_job(order.name, analyses, order.deadline_s, is_recipe=True)
        stateful = {pipeline.name for pipeline in recipes.with_state(job)} & first.signatures.keys()
        versions = recipes.kept_versions(recipes.with_state(job), order.room_bytes)

        def with_signature(pipeline: AnalysisSpec) -> AnalysisSpec:
            if (name := pipeline.name) not in stateful:
                return recipes.signed(pipeline, None, b"", 0)
            form = dicts.signature_of(pipeline.states)
            signature = replace(
                first.signatures[name],
                shapes=form.shapes,
                optional=form.optional,
                kept=form.kept,
                sketched=recipes.sketched_shapes(analyses[name]),
                changed_reads=changed_reads(name, order, self._fingerprints),
            )
            return recipes.signed(pipeline, signature, first.classes[name], versions)

        job = replace(job, analyses=[*map(with_signature, job.analyses)])
        return recipes.with_definitions(job, first.rows)


def _compile_dict(analyses: Mapping[str, Analysis], order: Compile) -> JobSpec:
    """A state may hold objects of the analyst's modules, so whoever opens it gets their texts."""
    job = compile_job(order.name, analyses, order.deadline_s, is_dict=True)
    stateful = {pipeline.name for pipeline in recipes.with_state(job)}
    classes = bytecode.dumps((modules, [])) if (modules := own_modules.to_send()) else b""
    pipelines = [
        recipes.signed(spec, dicts.signature_of(spec.states) if spec.name in stateful else None, classes, 1)
        for spec in job.analyses
    ]
    return replace(job, analyses=pipelines)
