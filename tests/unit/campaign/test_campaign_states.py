"""Recognising a state, cutting it anew, choosing it, and reading it from files."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import dask.array as da
import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import files, recipes, retention
from tailrace.campaign.helper_tasks import HelperTask
from tailrace.campaign.rechunk import Rechunk
from tailrace.executor import packing
from tailrace.formats.state_files import encode_history
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control.job_records import recipe_document
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.restarts.changes import why_unfit
from tailrace.protocol.state import lineage, snapshots
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import History, Segment, Snapshot
from tailrace.protocol.wire import campaign_messages, documents
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.jobs.restore_sources import restore_source_of
from tests.system import ROOT
from tests.unit.campaign.chain import answered
from tests.unit.harness import grid

SHAPE = (36, 20)
SAMPLE = Path(__file__).parents[1] / "samples" / "states-1"


def compiled(analysis, split=(2, 2), shape=SHAPE, room_bytes=1 << 30, cluster=1):
    blocks = [
        {"phi": tailrace.Block(shape, [a for a, _, _ in box], [b - a for a, b, _ in box], "float64")}
        for box in grid(shape, split).values()
    ]
    run = Run(Leg("run"), assemble(blocks), [""] * len(blocks), [None] * len(blocks), 0.2)
    order = campaign_messages.Compile(1, "job", run.id, None, "", room_bytes, cluster)
    return recipes.compile_recipe(recipes.pack(lambda arrays: {"x": analysis(arrays["phi"])}), run, order).job


def signature(analysis, split=(2, 2)):
    return compiled(analysis, split).analyses[0].states.signature


def decaying(rate):
    return lambda x: tailrace.scan(lambda old, new: (rate * old + new,) * 2, da.zeros_like, x)


class Filter:
    def __init__(self, rate):
        self.rate = rate

    def __call__(self, old, new):
        return (self.rate * old + new,) * 2


average = tailrace.time_average
ANALYSES = [
    average,
    decaying(0.9),
    decaying(0.8),
    lambda x: tailrace.scan(Filter(0.9), 0.0, x),
    lambda x: tailrace.scan(Filter(0.8), 0.0, x),
    lambda x: tailrace.scan(Filter(0.8), 1.0, x),
    lambda x: average(average(x)),
    lambda x: average(x[::2]),
    lambda x: average(x[:, 1:]),
    lambda x: average(x[:, :-1]),
    lambda x: average(2 * x),
    lambda x: average(3 * x),
    lambda x: average(x * np.arange(20)),
    lambda x: average(x * np.arange(1, 21)),
    lambda x: average(x - x.lag(1)),
    lambda x: average(x - x.lag(2)),
    lambda x: average(x.max(axis=1)),
    lambda x: average(x.min(axis=1)),
    lambda x: average(x.std(axis=1)),
    lambda x: average(x.std(axis=1, ddof=1)),
    lambda x: average(np.gradient(x, axis=1)),
    lambda x: average(np.gradient(x, axis=2)),
    lambda x: average(np.gradient(x, 0.5, axis=2)),
    lambda x: average(np.roll(x, 1, axis=1)),
    lambda x: average(np.roll(x, 2, axis=1)),
    lambda x: average(np.cumsum(x, axis=1)),
    lambda x: average(abs(np.fft.rfft(x, axis=1))),
    lambda x: average(abs(np.fft.rfft(x, axis=1, norm="ortho"))),
    lambda x: average(x.map(lambda step: step**2)),
    lambda x: average(x.map(lambda step: step**3)),
    lambda x: average(x.map(lambda step: step**3, elementwise=True)),
    lambda x: average(x.map_blocks(np.sin)),
    lambda x: average(x.map_blocks(np.cos)),
    lambda x: average(x.apply(np.sin, shape=SHAPE, dtype=float)),
    lambda x: average(x.apply(np.cos, shape=SHAPE, dtype=float)),
    lambda x: average(x.window(2).sum(axis=1)),
    lambda x: average(x.window(3).sum(axis=1)),
    lambda x: average(tailrace.derivative(x)),
    lambda x: tailrace.incremental_pca(x, 2),
    lambda x: tailrace.incremental_pca(x, 3),
    lambda x: tailrace.incremental_pca(x, 2, feature_axes=2),
]


def digests(analyses, split):
    return [(signed.scans, signed.shapes) for signed in (signature(analysis, split) for analysis in analyses)]


def test_each_definition_has_its_own_digest_in_any_process_and_decomposition():
    own = digests(ANALYSES, (2, 2))
    assert [n for n, item in enumerate(own) if own.count(item) > 1] == []
    program = f"from {__name__} import *; print(digests(ANALYSES, (3, 1)))"
    assert subprocess.check_output([sys.executable, "-c", program], cwd=ROOT, text=True).strip() == str(own)


def test_what_follows_a_scan_is_no_part_of_its_state():
    alerts = [lambda x, level=level: tailrace.alert(average(x), above=level) for level in (1, 2)]
    assert signature(alerts[0]).scans == signature(alerts[1]).scans == signature(average).scans
    assert not signature(alerts[0]).kept
    assert signature(lambda x: decaying(0.9)(x)[:, :3]).kept


def test_a_state_that_is_too_large_keeps_one_checkpoint():
    assert compiled(average, room_bytes=30_000).analyses[0].snapshots == 1


@pytest.mark.parametrize(("before", "after"), [((2, 2), (5, 3)), ((4, 1), (1, 1)), ((1, 1), (1, 4))])
def test_a_state_is_cut_anew_from_the_partitions_that_overlap(before, after):
    old, new = (compiled(decaying(0.9), split).analyses[0].states for split in (before, after))
    whole = np.random.default_rng(0).random(SHAPE)

    def chunk(slot):
        return whole[tuple(slice(*span) for span in slot.box)]

    for target in new.slots:
        rechunk = Rechunk(old, new, [target.partition])
        for source in (slot for slot in old.slots if slot.number in rechunk.needs.get(slot.partition, ())):
            assert np.isin(chunk(source), chunk(target)).any()
            rechunk.take(source.partition, {source.number: chunk(source)})
        np.testing.assert_array_equal(dict(rechunk.states())[target.partition][target.number], chunk(target))


def test_the_sample_of_format_1_resumes():
    """It is the time average of phi = step + the cell's number, on 2 by 2 ranks, after steps 0 to 4."""
    (origin,) = snapshots.usable(files.read_history(SAMPLE), "x")[-1:]
    job = compiled(average, (3, 1), shape=(6, 4))
    states = job.analyses[0].states
    assert (origin.state_version, origin.since, origin.signature.scans) == (4, 0, "")
    assert (origin.signature.grid, origin.signature.shapes) == (
        states.signature.grid,
        states.signature.shapes,
    )
    helper, partitions = HelperTask(), list(job.analyses[0].state_bytes)
    ((fetch, _),) = helper.receive(campaign_messages.Resume(7, 7, partitions, origin), b"")
    *seeds, (done, _) = helper.receive(fetch, documents.pack(job))
    assert done == campaign_messages.Done()
    slots = {number: value for _, state in seeds for number, value in packing.unpack(state).items()}
    mean = np.vstack([slots[slot.number] for slot in states.slots if slot.array == "0.1"])
    np.testing.assert_allclose(mean, 2 + np.arange(24).reshape(6, 4))


def test_format_1_claims_no_early_steps_for_analyses_that_began_at_unknown_different_times(tmp_path):
    path = shutil.copytree(SAMPLE.with_name("built-in-states-1"), tmp_path / "states")
    manifest = json.loads((path / files.MANIFEST).read_text())
    states = manifest["history"]["snapshots"]

    def since_with_lines(lines):
        for place, state in enumerate(states):
            state["line"] = lines(place)
        (path / files.MANIFEST).write_text(json.dumps(manifest))
        return [state.since for state in files.read_history(path).snapshots]

    assert since_with_lines(lambda place: 1000 + place) == [0] * len(states)
    assert since_with_lines(lambda place: place << 30) == [state["base"] for state in states]
    for parts in path.glob(f"*/{files.PARTS}"):
        parts.write_text("{")
    assert len(files.read_history(path).snapshots) == len(states)


def test_a_later_format_and_a_damaged_list_are_named(tmp_path):
    path = shutil.copytree(SAMPLE, tmp_path / "states") / files.MANIFEST
    for text, message in [('{"format": 99}', "format 99.*upgrade"), ('{"format": 1, "hist', "damaged")]:
        path.write_text(text)
        with pytest.raises(ValueError, match=message):
            files.read_history(path.parent)


def saved(run, step, line=1, is_checkpoint=True):
    return Snapshot("x", None, line, Leg(run), 1, ord(run), step - 1, step, is_checkpoint, size_bytes=1000)


@pytest.mark.parametrize(("room_bytes", "most"), [(None, 100), (10_000, 10), (1, 2)])
def test_saved_states_are_thinned_evenly_and_the_latest_two_stay(room_bytes, most):
    kept = []
    for step in range(10, 4001, 10):
        kept = retention.to_keep(
            History([Segment(Leg("a"), 0, step)], [*kept, saved("a", step)]), {1}, room_bytes
        )
    steps = [state.step for state in kept]
    assert (len(steps), steps[-2:]) == (most, [3990, 4000])
    assert most == 2 or max(np.diff([0, *steps])) <= 2.5 * 4000 / most


def test_a_run_that_forgot_its_first_step_thins_only_its_own_states():
    old = [saved("a", step) for step in (10, 20, 30)]
    new = [saved("b", step, line=2) for step in (10, 20, 30, 40, 50)]
    kept = retention.to_keep(
        History([Segment(Leg("a"), 0, 30), Segment(Leg("b"), 0, 50)], old + new), {2}, 3000
    )
    assert kept == [*old, new[0], *new[-2:]]
    held_too = retention.to_keep(
        History([Segment(Leg("a"), 0, 30), Segment(Leg("b"), 0, 50)], old + new), {1, 2}, 3000
    )
    assert held_too == kept  # A standing cluster still has the old line's states, and saves those as well.
    again = History([Segment(Leg("a"), 0, 30), Segment(Leg("b"), 0, 50), Segment(Leg("c"), 0, 5)], kept)
    assert retention.to_keep(again, {3}, 3000) == kept
    undone = History(
        [Segment(Leg("a"), 0, 30), Segment(Leg("b"), 0, 50), Segment(Leg("c"), 30, 35, Leg("a"))], kept
    )
    assert retention.to_keep(undone, {1}, 3000) == [*old, *new[-2:]]  # It may be another simulation.


@pytest.mark.parametrize("behind", [1, 3])
def test_beside_a_slow_analysis_whole_checkpoints_stay_and_are_spread_evenly(behind):
    kept = []
    for step in range(10, 1001, 10):
        slow = [replace(saved("a", step - 10 * behind, line=2), analysis="y", pipeline=1)]
        states = [*kept, saved("a", step), *(slow if slow[0].step > 0 else ())]
        kept = retention.to_keep(History([Segment(Leg("a"), 0, step)], states), {1, 2}, 24_000)
    whole = sorted({s.step for s in kept if s.line == 1} & {s.step for s in kept if s.line == 2})
    assert len(kept) <= 24 and whole[-1] == slow[0].step
    assert max(np.diff([0, *whole])) <= 2.5 * 1000 / 10


def test_a_state_that_serves_another_analysis_checkpoint_stays_once_its_line_has_gone_on():
    skipping = replace(saved("a", 12, line=2, is_checkpoint=False), state_version=7)
    kept = retention.to_keep(History([Segment(Leg("a"), 0, 12)], [skipping, saved("a", 10)]), {1, 2}, None)
    kept = retention.to_keep(
        History([Segment(Leg("a"), 0, 30)], [*kept, saved("a", 30, line=2)]), {1, 2}, None
    )
    assert {state.line for state in kept if state.is_exact_for(10)} == {1, 2}


def test_no_state_goes_while_it_is_not_known_which_run_the_latest_follows():
    segments = [
        Segment(Leg("a"), 0, 30),
        Segment(Leg("b"), 20, 30, Leg("a")),
        Segment(Leg("c"), 30, 30, Leg("a"), awaits_time=True),
    ]
    states = [saved("a", 20), saved("a", 30), saved("b", 30)]
    assert retention.to_keep(History(segments, states), {1}, 1) == states


def test_an_orphans_candidates_stay_until_the_analyst_has_chosen():
    runs = [Segment(Leg("a"), 0, 40), Segment(Leg("b"), 0, 40), Segment(Leg("c"), 10, 15, is_orphan=True)]
    states, after = (
        [saved(run, step) for run in "ab" for step in (10, 20, 30, 40)],
        Segment(Leg("d"), 40, 45, Leg("a")),
    )
    assert {saved("a", 10), saved("b", 10)} <= set(retention.to_keep(History([*runs, after], states), {1}, 1))
    runs[-1] = replace(runs[-1], follows=Leg("a"))
    kept = retention.to_keep(History([*runs, after], states), {1}, 1)
    assert {state.step for state in kept} == {30, 40}


def test_the_checkpoints_stay_even_where_one_analysis_has_none():
    kept = []
    for step in range(10, 1001, 10):
        other = [] if 100 < step < 700 else [replace(saved("a", step, line=2), analysis="y", pipeline=1)]
        states = [*kept, saved("a", step), *other]
        kept = retention.to_keep(History([Segment(Leg("a"), 0, step)], states), {1, 2}, 20_000)
    assert max(np.diff([0, *(state.step for state in kept if state.line == 1)])) <= 2.5 * 1000 / 10


def timed_states(run, steps, shift=0):
    return [replace(saved(run, step), times=snapshots.Times(0, step - 1 + shift)) for step in steps]


@pytest.mark.parametrize(
    ("first_step", "first_time", "is_leftoverd"),
    [(20, 30, True), (29, 30, True), (300, 30, True), (20, 20, False)],
)
@pytest.mark.parametrize("is_followed", [False, True])
def test_a_wrong_first_step_does_not_thin_out_the_true_state(
    first_step, first_time, is_leftoverd, is_followed
):
    kept = timed_states("a", (20, 30))
    true, segments = kept[-1], [Segment(Leg("a"), 0, 30), Segment(Leg("b"), first_step, first_step, Leg("a"))]
    kept = retention.to_keep(History(segments, kept), {1}, 1)
    assert true in kept
    shift, steps = first_time - first_step, [first_step + 5, first_step + 10, first_step + 15]
    clock = snapshots.Clock(
        (), tuple(snapshots.Moment(step, step + shift) for step in (first_step, steps[-1]))
    )
    segments[-1] = replace(segments[-1], clock=clock, end=steps[-1])
    segments += [
        Segment(Leg("c"), steps[-1], steps[-1], Leg("b"), snapshots.Clock((), clock.times[1:]))
    ] * is_followed
    kept = retention.to_keep(History(segments, kept + timed_states("b", steps, shift)), {1}, 1)
    assert [state for state in kept if state.run == Leg("a")] == [true] * is_leftoverd


def test_what_a_rollback_superseded_makes_way_first_and_a_runs_end_stays_for_one_more_run():
    segments = [
        Segment(Leg("a"), 0, 45),
        Segment(Leg("b"), 20, 45, Leg("a")),
        Segment(Leg("c"), 40, 55, Leg("b")),
    ]
    ends = [
        saved(run, step, is_checkpoint=False) for run, step in (("a", 45), ("b", 45), ("c", 52), ("c", 55))
    ]
    first = [saved("a", step) for step in (10, 20, 30, 40)]
    later = [saved("b", 30), saved("b", 40), saved("c", 50)]
    states = sorted(first + later + ends, key=lambda state: (state.run, state.step))
    roomy = retention.to_keep(History(segments, states), {1}, None)
    assert set(states) - set(roomy) == {ends[0], ends[2]}
    assert set(roomy) - set(retention.to_keep(History(segments, states), {1}, 7000)) == set(first[2:])


def test_an_analysts_object_of_format_1_finds_every_public_name_wherever_that_lies_now():
    """Tailrace 0.4.0 wrote the sample. Its object holds a block, a result, and each public name."""
    state = files.read_slots(SAMPLE.with_name("public-names-1.npz"), [0])[0]
    coords = {"x": np.arange(4.0)}
    block = tailrace.Block((4,), (0,), (2,), "float32", dims=("x",), coords=coords, units="m")
    state.block.digests = block.digests  # Only ranks of one version compare these.
    assert state.block == block
    assert state.result == tailrace.Result(3, 0.5, "ok", 1.0, "", "run")
    assert len(state.names) == 27
    assert state.names == {name: getattr(tailrace, name) for name in state.names}


@pytest.mark.parametrize(("room_bytes", "least"), [(None, 95), (20_000, 10)])
def test_the_last_states_of_edited_analyses_take_no_room_from_the_others(room_bytes, least):
    kept = []
    for step in range(10, 1801, 10):
        edited = replace(saved("a", step, line=2 + (step - 10) // 30), analysis="y", pipeline=1)
        history = History([Segment(Leg("a"), 0, step)], [*kept, saved("a", step), edited])
        kept = retention.to_keep(history, {1, edited.line}, room_bytes)
    assert sum(state.line == 1 for state in kept) >= least
    assert {state.step for state in kept if state.line == 2} >= {20, 30}


def test_a_restart_is_compiled_for_the_method_of_its_own_simulation(tmp_path):
    """The field is so large that "auto" sketches it. A later trial has used the full method."""
    shape = 8000, 4000

    def pod(method):
        return lambda x: tailrace.incremental_pca(x, 1, spare=0, components=False, method=method, version=1)

    history = History([], [])
    for number, (name, method) in enumerate([("production", "auto"), ("trial", "full")]):
        made = compiled(pod(method), (1, 1), shape).analyses[0].states.signature
        history.segments.append(Segment(Leg(name), 0, 1, simulation=name))
        history.snapshots.append(
            Snapshot("x", made, number, Leg(name), number, number, 0, 1, True, folder=name)
        )
    (tmp_path / files.MANIFEST).write_bytes(encode_history(history))
    layouts = assemble([{"phi": tailrace.Block(shape, (0, 0), shape, "float64")}])
    run = Run(Leg("restart"), layouts, [""], [None], 0.2, first_step=1, simulation="production")
    order = campaign_messages.Compile(1, "job", run.id, None, str(tmp_path), 1 << 30, 1)
    recipe = recipes.pack(lambda arrays: {"x": pod("auto")(arrays["phi"])})
    *_, (_, job) = answered(order, {recipe_document(1): recipe, str(run.id): documents.pack(run)})
    sketch, full = (state.signature.shapes for state in history.snapshots)
    assert documents.unpack(job, JobSpec).analyses[0].states.signature.shapes == sketch != full


@pytest.mark.parametrize("has_order", [False, True])
def test_an_old_sketch_of_unknown_shape_goes_on_only_with_the_same_input(has_order):
    def pod(rows):
        return lambda x: tailrace.incremental_pca(
            x[:, :rows], 1, method="sketch", components=False, version=1
        )

    whole, half = (
        compiled(pod(rows), (1, 1), (600, 400)).analyses[0].states.signature for rows in (600, 300)
    )
    old = replace(whole, sketched=(), order=whole.order if has_order else ())
    assert not why_unfit(old, whole)
    assert "did not record the shape" in why_unfit(old, half)


def test_format_1_need_not_list_the_grid_behind_a_captured_average():
    new = signature(lambda x: tailrace.capture(x - average(x), when=x[:, 0, 0] > 1))
    assert not why_unfit(snapshots.Signature("", "", new.shapes), new)
    assert "was made from" in why_unfit(snapshots.Signature("", "float64[36]", new.shapes), new)


@pytest.mark.parametrize(("number", "failed"), [(5, None), (6, ())])
def test_a_sample_has_its_coverage(number, failed):
    history = files.read_history(SAMPLE.with_name(f"gaps-states-{number}"))
    latest = {state.analysis: state.coverage for state in history.snapshots}
    assert latest == {"average": (((4, 5, False),), failed, None, 0)}
    assert "left out step 7, whose time went back" in history.snapshots[-1].remark


def test_an_earlier_checkpoint_of_format_1_has_the_same_first_step_as_the_later_one():
    (analysis,) = compiled(lambda x: average(x[5::3])).analyses
    new = analysis.states.signature
    old = Snapshot(
        "x", snapshots.Signature("", new.grid, new.shapes), 1, Leg("a"), 1, 1, 8, 10, True, since=0
    )
    resumed = Snapshot("x", new, 1, Leg("b"), 2, 2, 23, 25, False, since=5)
    runs = [
        Segment(Leg("a"), 0, 20),
        Segment(Leg("b"), 20, 25, Leg("a")),
        Segment(Leg("c"), 10, 10, Leg("a")),
    ]
    assert restore_source_of(3, analysis, History(runs, [old, resumed]), None, 10).origin.since == 5


@pytest.mark.parametrize(("release", "is_followed"), [("0.5.0", True), ("0.6.0", True), ("0.8.0", False)])
def test_a_run_of_a_format_without_names_may_have_had_any(tmp_path, release, is_followed):
    """That holds after the list has been saved again, which a recorder does before the restart comes."""
    saved = files.read_history(SAMPLE.with_name(f"kept-{release}") / "states")
    (tmp_path / files.MANIFEST).write_bytes(encode_history(History(saved.segments[:1])))
    (run,) = (history := files.read_history(tmp_path)).segments
    restart = Segment(Leg("next"), run.end, run.end, arrays=run.arrays, launch="next", simulation="shot-17")
    assert (lineage.with_run(history, restart).segments[-1].parent == run.run) == is_followed
