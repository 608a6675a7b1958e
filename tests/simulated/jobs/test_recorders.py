"""A campaign whose recorder is away until its results fill their room."""

import asyncio
from statistics import mean

import pytest

from tailrace.campaign import files
from tailrace.client import saving
from tailrace.client.feed import listings
from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.state import snapshots
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.campaign_messages import Follow, Pin, Recorded, Resume
from tailrace.scheduler.jobs import registry
from tests.simulated.campaign import LENGTH, Campaign, Edition, HeadReader, HelperProcess, Run, expected
from tests.simulated.users import Operator


class Recorder(Operator):
    def __init__(self, world, address, request):
        super().__init__(world, request)
        self.address = address

    def question(self):
        return self.address, self.request, b""


def tell(campaign, teller):
    campaign.world.start(f"teller{len(campaign.world.nodes)}", teller)
    assert campaign.world.run(10, lambda: teller.done)


def confirm(campaign, pipelines, before=FOREVER):
    for member in campaign.placement.members:
        request = Recorded({pipeline.id: (before, 0) for pipeline in pipelines})
        tell(campaign, Recorder(campaign.world, member.address, request))


def await_suspension(monkeypatch, seed=0):
    """Runs a campaign until its analysis "chunked", which alone is not recorded, is suspended."""
    divide = memory.divide
    monkeypatch.setattr(memory, "divide", lambda limit: divide(limit)._replace(result_bytes=50_000))
    campaign = Campaign(seed)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose(Edition())
    run = Run(world, "first", 0, 0.2)
    assert world.run(20, run.is_admitted)
    (job,) = campaign.placement.jobs
    tell(campaign, Operator(world, Follow(job.version, [job.version])))
    confirm(campaign, [pipeline for pipeline in job.pipelines if pipeline.name != "chunked"])
    admission = campaign.cluster.scheduler.machine.registry.admission
    run.put()
    assert world.run(120, lambda: "waits for its recorder" in admission.run_state.bottleneck)
    assert world.run(60, lambda: admission.run_state.bottleneck.startswith("suspended: its results wait"))
    return campaign, run, job


@pytest.mark.parametrize("ending", ["returns", "is stopped"])
def test_an_analysis_waits_for_its_recorder_and_then_costs_the_others_no_step(monkeypatch, ending):
    campaign, run, job = await_suspension(monkeypatch)
    world, admission = campaign.world, campaign.cluster.scheduler.machine.registry.admission
    waiting, other = job.by_name()["chunked"], job.by_name()["total"]
    world.run(5)
    steps_behind = []
    for _ in range(200):  # That number varies with the phase of a step.
        steps_behind.append(run.position - admission.run_state.watermark_of(other).state_version)
        world.run(0.01)
    assert mean(steps_behind) <= 2
    cursors = admission.run_state.cursors
    reader = world.start("reader", HeadReader(world, waiting.id, "chunked")).machine
    world.run(2)
    assert [got.step for got in reader.reading.results] == list(range(cursors[waiting.id].watermark.step))
    if ending == "returns":
        confirm(campaign, [waiting])
    else:
        tell(campaign, Operator(world, Follow(job.version, [])))
    resumed = run.position
    assert world.run(30, lambda: admission.run_state.cursors[waiting.id].watermark.state_version > resumed)


@pytest.mark.parametrize("when", ["in the run", "twice", "between runs"])
def test_a_replacement_counts_the_steps_that_waited_for_the_recorder(monkeypatch, when):
    campaign, run, old = await_suspension(monkeypatch)
    world, jobs = campaign.world, campaign.cluster.scheduler.machine.registry
    cursor = jobs.admission.run_state.cursors[old.by_name()["chunked"].id]
    weights = [run.weights[step] for step in (*range(cursor.watermark.step), *cursor.uncommitted())]
    readers = []
    if when == "between runs":
        run.end(killed=False)
    for _ in range(2 if when == "twice" else 1):
        campaign.propose(Edition())
        if when == "between runs":
            run = Run(world, "second", run.position, 0.2)
            assert world.run(20, run.is_admitted)
            run.put()
        world.run(2)
        (new,) = (job for job in campaign.placement.jobs if job.version == max(campaign.editions))
        confirm(campaign, [pipeline for pipeline in new.pipelines if pipeline.name != "chunked"])
        reader = HeadReader(world, new.by_name()["chunked"].id, "chunked")
        readers.append(world.start(f"reader{new.id}", reader).machine)
    world.run(5)
    other = new.by_name()["total"]
    assert world.run(
        0.5, lambda: jobs.admission.run_state.watermark_of(other).state_version >= run.position - 2
    )
    unread = campaign.placement.pipelines()
    chunked = [unread.pop(reader.pipeline) for reader in readers]
    confirm(campaign, unread.values())
    confirmed_at, deadline = run.position, world.now + 20
    # The backlog's results may overflow their room, so a recorder confirms only those that it has read.
    while not any(got.status == "ok" and got.step > confirmed_at for got in readers[-1].reading.results):
        for pipeline, reader in zip(chunked, readers, strict=True):
            confirm(campaign, [pipeline], before=reader.step)
        world.run(0.1)
        assert world.now < deadline
    confirm(campaign, chunked)
    run.end(killed=False)
    assert world.run(20, lambda: all(reader.done for reader in readers))
    used = [got for reader in readers for got in reader.reading.results if got.status == "ok"]
    weights += [run.weights[got.step] for got in used]
    assert (used[-1].step, used[-1].value) == (run.position - 1, expected("chunked", weights, Edition()))


def test_a_replacement_that_waits_for_the_recorder_does_not_hold_up_the_next_run(monkeypatch):
    campaign, run, _ = await_suspension(monkeypatch)
    world, admission = campaign.world, campaign.cluster.scheduler.machine.registry.admission
    campaign.propose(Edition())
    assert world.run(20, lambda: len(campaign.placement.fed()) == 2)
    (new,) = (job for job in campaign.placement.jobs if job.version == max(campaign.editions))
    confirm(campaign, [pipeline for pipeline in new.pipelines if pipeline.name != "chunked"])
    waiting = new.by_name()["chunked"].id
    assert world.run(
        20, lambda: (own := admission.run_state.cursors.get(waiting)) and own.first < run.position
    )
    run.end(killed=False)
    assert not admission.run_state.cursors[waiting].suspended
    assert world.run(20, Run(world, "second", run.position, 0.2).is_admitted)


def test_a_job_whose_results_are_not_recorded_outlasts_any_number_of_runs(monkeypatch):
    monkeypatch.setattr(registry, "RETAINED_JOBS", 2)
    monkeypatch.setattr(listings, "RECENT_RUNS", 2)
    campaign = Campaign(0)
    world, campaign.world.task_s, jobs = campaign.world, 0.001, set()
    campaign.propose(Edition())
    (recipe,) = campaign.editions
    tell(campaign, Operator(world, Follow(recipe, [recipe])))
    for number in range(4):
        run = Run(world, f"run{number}", 4 * number, 0.2)
        world.run(20, run.is_admitted)
        jobs.add(campaign.placement.jobs[-1].id)
        run.stop = run.position + 4
        run.put()
        world.run(2)
        run.end(killed=False)
    assert {job.id for job in campaign.placement.jobs} == jobs
    assert [*listings.find(campaign.placement, recipe).compiled_runs] == [
        job.run for job in campaign.placement.jobs
    ]
    tell(campaign, Operator(world, Follow(recipe, [recipe], written=sorted(jobs))))
    assert world.run(10, lambda: len(campaign.placement.jobs) < len(jobs))


def test_saves_in_quick_succession_let_go_of_the_earlier_ones_states():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose(Edition())
    run = Run(world, "first", 0, 0.2)
    assert world.run(20, run.is_admitted)
    (job,), admission = campaign.placement.jobs, campaign.cluster.scheduler.machine.registry.admission
    run.put()
    held = []
    for _ in range(8):
        world.run(1)
        tell(campaign, Operator(world, Pin(job.version)))
        held.append(set(admission.run_state.cursors[job.by_name()["chunked"].id].held))
    assert set() < held[0] < held[1]
    assert held[0].isdisjoint(held[-1])


def test_frequent_saves_do_not_pile_up_states():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose(Edition())
    run = Run(world, "first", 0, 0.2)
    assert world.run(20, run.is_admitted)
    (job,), admission = campaign.placement.jobs, campaign.cluster.scheduler.machine.registry.admission
    pipeline, named = job.by_name()["chunked"].id, []
    run.put()
    for _ in range(8):
        world.run(0.5)
        before = admission.run_state.cursors[pipeline].watermark.state_versions
        tell(campaign, Operator(world, Pin(job.version)))
        named.insert(0, {*before, *admission.run_state.cursors[pipeline].watermark.state_versions})
    world.run(0.2)
    assert set(admission.run_state.cursors[pipeline].held) <= set().union(*named[:2])


def test_rare_saves_get_whole_checkpoints_though_one_analysis_is_far_behind(tmp_path):
    campaign = Campaign(0)
    campaign.path, world, campaign.world.task_s = tmp_path, campaign.world, 0.001
    campaign.propose(Edition())
    run = Run(world, "first", 0, 0.2, edges=[0, LENGTH], slots=64)
    assert world.run(20, run.is_admitted)
    (job,), admission = campaign.placement.jobs, campaign.cluster.scheduler.machine.registry.admission
    tell(campaign, Operator(world, Follow(job.version, [job.version])))
    slow = job.by_name()["total"].id
    world.hung.add(slow)
    run.put()

    def stay_far_behind():
        lag = run.position - admission.run_state.cursors[slow].watermark.step
        world.hung = {slow} if lag < 20 else set()

    world.pipeline_task_s[slow] = 0.02
    for _ in range(3):
        world.run(8, stay_far_behind)
        campaign.save()
    assert len(campaign.saved) >= 2
    tell(campaign, Operator(world, Follow(job.version, [])))
    world.run(8, stay_far_behind)
    cursor = admission.run_state.cursors[slow]
    assert not (cursor.held or cursor.wanted) and len(cursor.watermark.checkpoints) == 2


MARKS = range(4, 25, 4)


def saved_for_all_but_one(tmp_path, period_s=0.5):
    """Six checkpoints are saved while one analysis hangs. Returns its cursor too, as a function."""
    campaign = Campaign(0)
    campaign.path, world, campaign.world.task_s = tmp_path, campaign.world, 0.001
    campaign.propose(Edition())
    run = Run(world, "first", 0, period_s, edges=[0, LENGTH], slots=64)
    assert world.run(20, run.is_admitted)
    (job,), admission = campaign.placement.jobs, campaign.cluster.scheduler.machine.registry.admission
    tell(campaign, Operator(world, Follow(job.version, [job.version])))
    slow = job.by_name()["total"].id
    world.hung.add(slow)
    run.put()
    for mark in MARKS:
        assert world.run(10, lambda mark=mark: run.position > mark + 1)
        campaign.save()
    assert not campaign.saved
    confirm(campaign, job.pipelines)
    return campaign, run, lambda: admission.run_state.cursors[slow]


def test_an_analysis_that_catches_up_at_once_keeps_the_checkpoints_that_the_others_have_saved(tmp_path):
    campaign, _, cursor = saved_for_all_but_one(tmp_path, period_s=0.2)
    world = campaign.world
    world.hung.clear()
    assert world.run(20, lambda: cursor().watermark.step > MARKS[-1] + 12)
    tell(campaign, Operator(world, Pin(max(campaign.editions))))  # This save fails.
    world.run(6)
    campaign.save()
    assert campaign.saved >= {*MARKS}
    world.run(1)
    assert len(cursor().watermark.checkpoints) == 2


def test_a_new_scheduler_still_wants_those_checkpoints(tmp_path):
    campaign, *_ = saved_for_all_but_one(tmp_path)
    world, cluster = campaign.world, campaign.cluster
    world.kill(cluster.scheduler)
    cluster.restart_scheduler()
    assert world.run(20, cluster.is_repaired)
    world.hung.clear()
    world.run(6)
    campaign.save()
    assert campaign.saved >= {*MARKS}


@pytest.mark.parametrize("period_s", [0.5, 0.2])
def test_an_analysis_without_room_for_those_checkpoints_waits_for_their_save(tmp_path, monkeypatch, period_s):
    monkeypatch.setattr(snapshots, "WANTED_BYTES", 1)
    campaign, run, cursor = saved_for_all_but_one(tmp_path, period_s)
    campaign.world.hung.clear()
    for _ in range(4):
        campaign.world.run(1)
        assert len(cursor().watermark.checkpoints) <= 2 + 2
        campaign.save()
    assert campaign.saved >= {*MARKS}
    assert all(receipt.status != "skipped" for (receipt,) in run.receipts.values())


@pytest.mark.parametrize("recorder", ["is silent", "fails to save"])
def test_an_analysis_gives_those_checkpoints_up_before_it_is_suspended(tmp_path, monkeypatch, recorder):
    monkeypatch.setattr(snapshots, "WANTED_BYTES", 1)
    campaign, run, cursor = saved_for_all_but_one(tmp_path)
    world, (job,) = campaign.world, campaign.placement.jobs
    world.hung.clear()
    for _ in range(TIMEOUTS.stuck // 10 + 4):
        assert not world.run(1, lambda: cursor().suspended or len(cursor().watermark.checkpoints) > 2 + 2)
        if recorder == "fails to save":
            confirm(campaign, job.pipelines)
            tell(campaign, Operator(world, Pin(job.version)))
    assert cursor().watermark.step >= run.position - 2
    campaign.save()
    assert campaign.saved >= {*MARKS[:2]}


def test_those_checkpoints_outlast_a_job_that_ends_before_the_next_save(tmp_path):
    campaign, run, _ = saved_for_all_but_one(tmp_path)
    world = campaign.world
    run.end(killed=False)
    world.hung.clear()
    assert world.run(20, lambda: not campaign._unfinished())
    world.run(6)
    campaign.save()
    assert campaign.saved >= {*MARKS}
    world.run(1)
    kept = {state.step for state in campaign.placement.snapshots() if state.is_checkpoint}
    assert kept.isdisjoint(MARKS[:4])


def test_a_run_that_would_have_no_place_waits_until_the_earlier_states_are_saved(monkeypatch, tmp_path):
    def play(name):
        run = Run(world, name, 0, 0.2, simulation=name)
        run.stop = 5
        assert world.run(20, run.is_admitted)
        run.put()
        assert world.run(20, lambda: run.position == run.stop)
        run.end(killed=False)
        assert world.run(20, lambda: not campaign._unfinished())

    def save():
        asyncio.run(saving.save(campaign.directory, recipe, "edge", tmp_path, None, keeps=True))

    monkeypatch.setattr("tailrace.campaign.recipes.COPIES", 1 << 40)  # So every state counts as large.
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose(Edition())
    recipe = max(campaign.editions)
    save()
    tell(campaign, Operator(world, Follow(recipe, [recipe])))
    play("first")
    second = Run(world, "second", 0, 0.2, simulation="second")
    assert not world.run(10, second.is_admitted)
    save()
    assert world.run(10, second.is_admitted)
    assert {pipeline.checkpoint_places for job in campaign.placement.fed() for pipeline in job.pipelines} == {
        1
    }


def test_the_other_holders_write_for_a_worker_whose_mount_hangs(tmp_path, caplog):
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose(Edition())
    run = Run(world, "first", 0, 0.2)
    assert world.run(20, run.is_admitted)
    run.put()
    (job,), placement, experience = campaign.placement.jobs, campaign.placement, saving.Experience()
    assert world.run(10, lambda: run.position > 6)
    writer = placement.members[job.by_name()["total"].coordinators[0]]
    world.hung_hosts.add(writer.id)

    def save():
        """Returns how long it took."""
        began, reached = world.now, run.position
        work = saving.save(campaign.directory, job.version, "edge", tmp_path, None, experience=experience)
        saved = asyncio.run(work).snapshots
        assert {s.analysis for s in saved if s.state_version >= reached - 3} >= {"total", "chunked"}
        assert not any(files.why_damaged(tmp_path / state.folder) for state in saved)
        return world.now - began

    assert 10 < save() < 15
    assert f"worker {writer.name} on machine {writer.machine} hangs" in caplog.text
    world.run(2)
    assert save() < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8029")
def test_a_state_is_resumed_elsewhere_if_one_workers_mount_hangs(tmp_path, monkeypatch):
    def hang_on_the_first_to_resume(helper, link, message, payload):
        if isinstance(message, Resume) and not hung:
            hung.add(helper.node.host.name)
        if not (isinstance(message, Resume) and helper.node.host.name in hung):
            receive(helper, link, message, payload)

    earlier, campaign = Campaign(0), Campaign(0, day=1)
    earlier.path, earlier.world.task_s, campaign.world.task_s = tmp_path, 0.001, 0.001
    earlier.propose(Edition())
    first = Run(earlier.world, "first", 0, 0.2)
    earlier.world.run(20, first.is_admitted)
    first.put()
    earlier.world.run(20, lambda: first.position > 5)
    earlier.save()
    hung, receive = set(), HelperProcess.receive
    monkeypatch.setattr(HelperProcess, "receive", hang_on_the_first_to_resume)
    campaign.propose(Edition(), resume=str(tmp_path), resumed_runs=[earlier.placement.run])
    second = Run(campaign.world, "second", 4, 1.0, follows=first.id)
    assert campaign.world.run(120, second.is_admitted)


def test_ended_jobs_keep_no_more_of_those_checkpoints_the_longer_saves_fail(monkeypatch):
    monkeypatch.setattr(snapshots, "WANTED_BYTES", 1)
    campaign, kept = Campaign(0), []
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose(Edition())
    tell(campaign, Operator(world, Follow(recipe := max(campaign.editions), [recipe])))
    for first_step in range(0, 64, 16):
        run = Run(world, f"run{first_step}", first_step, 0.1, edges=[0, LENGTH], slots=64)
        assert world.run(40, run.is_admitted)
        world.hung.add(campaign.placement.fed()[-1].by_name()["total"].id)
        run.stop = first_step + 6
        run.put()
        world.run(1)
        tell(campaign, Operator(world, Pin(recipe)))
        world.hung.clear()
        run.stop = first_step + 16
        run.put()
        world.run(2)
        run.end(killed=False)
        assert world.run(20, lambda: not campaign._unfinished())
        kept.append(len({state.id for state in campaign.placement.snapshots() if state.analysis == "total"}))
    assert kept[-1] == kept[1]
