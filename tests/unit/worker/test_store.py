"""A store's epochs and amendments, and its side of the ranks: events in and actions out."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.jobs import COORDINATOR
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.progress_report import NO_REVISION, ProgressReport
from tailrace.protocol.control.run_state import GivenUp, RunState, Schedule
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import EXECUTOR, SCHEDULER, Ending
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.states import Listed
from tailrace.worker.cluster.peers import BULK_BYTES
from tailrace.worker.ingest import ranks
from tailrace.worker.ingest.ranks import Ranks
from tests.unit.machines import RANK_TIMEOUT_TICKS, RUN, DrivenStore, job, job_document, member, piece

NOBODY = frozenset()


@pytest.fixture
def store():
    return DrivenStore()


def rank_status(position=0, yes=(), no=(), epoch=1):
    return m.RankStatus(
        epoch, position, position, frozenset(yes), frozenset(no), NOBODY, 1, 0, m.RankPhase.PUTTING
    )


def replicate_step_0(store):
    """Rank 1 may drop its own copy afterwards."""
    store.follow([0], reached=1)
    store.put(0)
    store.hear("bulk1", m.Replicate([piece(0, 1)]))
    store.confirm()


def test_a_seal_is_answered_with_what_the_store_knows_and_stops_its_work(store):
    store.follow([0], reached=1)
    store.take(SCHEDULER, m.Report)
    store.hear(SCHEDULER, m.Seal(2))
    (report,) = store.take(SCHEDULER, m.Report)
    assert (report.epoch, report.placement, report.run_state.opened().schedule.admitted) == (
        2,
        store.placement.heading,
        [0],
    )
    assert sorted(report.documents) == ["1", str(RUN.id)]
    assert store.hung_up("b")
    store.put(0)
    assert store.fed(tasks.Arrived) == []


def test_a_report_has_the_run_state_only_if_the_scheduler_lacks_it(store):
    store.follow([0], reached=1)
    store.take(SCHEDULER, m.Report)
    name, serial = store.placement.name, store.serial
    store.hear(SCHEDULER, m.Seal(2, name, serial), m.Seal(2, name, serial - 1), m.Seal(2, "another", serial))
    assert [report.run_state.opened().schedule.admitted for report in store.take(SCHEDULER, m.Report)] == [
        [],
        [0],
        [0],
    ]


def test_a_piece_that_came_while_sealed_is_used_in_the_next_epoch(store):
    store.follow([0], reached=1)
    store.hear(SCHEDULER, m.Seal(2))
    store.put(0)
    store.next_epoch()
    assert [(message.step, message.rank) for message in store.fed(tasks.Arrived)] == [(0, 0), (0, 1)]


def test_the_messages_of_an_earlier_epoch_change_nothing(store):
    earlier = store.placement
    store.next_epoch()
    store.take(SCHEDULER, m.Report)
    store.hear(SCHEDULER, m.Seal(1))
    store.hear_placement(m.Install(earlier, RunState()))
    store.hear_placement(m.Amend(replace(earlier, revision=9, jobs=[])))
    store.hear(SCHEDULER, RunState(Schedule(1, 9, 7)))
    assert store.take(SCHEDULER, m.Report) == []
    store.hear("prober", m.Probe())
    (stats,) = store.take("prober", m.WorkerStats)
    assert (stats.running, stats.version, stats.run_state.schedule.reached) == (True, (2, 1), 0)


def admit_step_3_at_step_0(store):
    store.follow([0, 1, 2], reached=0, offers=[3])
    store.hear("rank1", rank_status(yes=[3]))
    store.take("rank1", Schedule)
    store.follow([0, 1, 2, 3], reached=0)


@pytest.mark.parametrize("sends_pieces", [True, False])
def test_a_rank_hears_of_an_admission_as_it_nears_the_step_with_no_further_run_state(store, sends_pieces):
    admit_step_3_at_step_0(store)
    heard = []
    for step in range(3):
        if sends_pieces:
            store.put(step)
        else:
            store.hear("rank1", rank_status(step + 1))
        heard.append([schedule.admitted for schedule in store.take("rank1", Schedule)])
    assert heard == [[], [[0, 1, 2, 3]], []]


@pytest.mark.parametrize(
    "news", [{"reached": 1}, {"offers": [4]}, {"leased": [1, 2, 3]}, {"leased": [0, 1, 2]}], ids=str
)
def test_any_news_but_a_distant_admission_goes_to_the_ranks_at_once(store, news):
    admit_step_3_at_step_0(store)
    store.follow(**{"leased": [0, 1, 2, 3], "reached": 0} | news)
    assert store.take("rank1", Schedule) == [store.machine.view.run_state.schedule]


def test_a_rank_hears_at_once_that_a_distant_offer_has_failed_since_that_frees_a_buffer(store):
    store.follow([0, 1, 2], reached=0, offers=[3])
    store.hear("rank1", rank_status(yes=[3]))
    store.follow([0, 1, 2], reached=0)
    assert store.take("rank1", Schedule)[-1].offers == []


def finish_step_0(state_at, state_bytes, value_bytes):
    store = DrivenStore(stateful=True, state_at=state_at)
    store.follow([0, 1], reached=2)
    store.put(0)
    store.confirm()
    store.fed(tasks.Carry)
    store.hear(EXECUTOR, tasks.Carried(1, 0, [Listed(state_at)]), payload=bytes(state_bytes))
    store.hear(EXECUTOR, tasks.Outcome(1, 0, "ok"), payload=bytes(value_bytes))
    return store


def test_a_result_follows_a_small_state_to_the_standby_and_the_next_step_waits_for_neither():
    store = finish_step_0(COORDINATOR, BULK_BYTES - 1, BULK_BYTES - 1)
    assert [carry.step for carry in store.fed(tasks.Carry)] == [1]
    assert store.records() == []
    assert [key.kind for key in store.confirm()] == [m.Kind.STATE, m.Kind.RESULT]
    assert store.records() == [(0, 1, "ok")]


@pytest.mark.parametrize("sizes", [(COORDINATOR, BULK_BYTES, 8), (COORDINATOR, 8, BULK_BYTES), (0, 8, 8)])
def test_a_result_that_could_overtake_its_state_waits_until_the_standby_has_that(sizes):
    store = finish_step_0(*sizes)
    assert store.fed(tasks.Carry) == []
    assert [key.kind for key in store.confirm()] == [m.Kind.STATE]
    assert [carry.step for carry in store.fed(tasks.Carry)] == [1]
    assert [key.kind for key in store.confirm()] == [m.Kind.RESULT]


@pytest.mark.parametrize("sizes", [(BULK_BYTES, BULK_BYTES, 8), (8, 8, BULK_BYTES)])
def test_a_result_for_the_other_link_waits_until_the_standby_has_the_earlier_ones(sizes):
    store = DrivenStore()
    store.follow([0, 1, 2], reached=3)
    for step in range(3):
        store.put(step)
    store.confirm()
    for step, size_bytes in enumerate(sizes):
        store.hear(EXECUTOR, tasks.Outcome(1, step, "ok"), payload=bytes(size_bytes))
    assert [key.step for key in store.confirm()] == [0, 1]
    assert [key.step for key in store.confirm()] == [2]
    assert store.progress().pipelines.watermarks[1].step == 3


def test_a_new_epoch_voids_the_state_past_its_fence_and_keeps_the_pieces():
    store = DrivenStore(stateful=True)
    store.follow([0, 1], reached=2)
    store.put(1)
    store.hear(EXECUTOR, tasks.Carried(1, 0, [Listed(0)]), tasks.Carried(1, 1, [Listed(0)]), payload=b"state")
    store.next_epoch(resume=Watermark(1, 0))
    states = [m.Key(m.Kind.STATE, step, 0, 1) for step in (0, 1)]
    assert [store.holds(key) for key in (*states, piece(1, 0))] == [True, False, True]


def test_a_rank_that_moves_is_redirected_and_its_replicated_piece_stays_until_both_new_holders_have_it(store):
    replicate_step_0(store)
    store.next_epoch(members=[member(name) for name in "abc"], primaries=[0, 1], standbys=[1, 2, 0])
    assert store.take("rank1", m.Route)[-1] == m.Route(2, ["b", "c"])
    store.hear("b", m.Got([piece(0, 1)]))
    assert store.holds(piece(0, 1))
    store.hear("c", m.Got([piece(0, 1)]))
    assert not store.holds(piece(0, 1))


def test_an_amendment_changes_the_contract_and_leaves_the_other_job_alone(store):
    running = store.links[EXECUTOR]
    store.fed(tasks.Load)
    store.hear(SCHEDULER, m.Fetched("2"), payload=job_document("job2"))
    store.amend(*store.placement.jobs, job(2, priority=3, revision=2))
    assignment = store.take("rank0", m.Assignment)[-1]
    assert assignment.revision == 2
    assert [(clause.pipeline, clause.priority) for clause in assignment.clauses] == [(1, 0), (2, 3)]
    assert len(store.fed(tasks.Load)) == 1
    store.amend(store.placement.jobs[0], job(2, state="cancelling", revision=3))
    assert store.hung_up(EXECUTOR)
    store.links[EXECUTOR] = running
    assert (store.fed(tasks.Load), store.hung_up(EXECUTOR), store.hung_up("b")) == ([], False, False)


def test_a_piece_is_dropped_when_its_lease_ends(store):
    store.follow([0], reached=1)
    store.put(0)
    assert store.holds(piece(0, 1))
    store.follow([], reached=1, watermark=Watermark(1))
    assert not store.holds(piece(0, 1))


def test_a_piece_goes_to_the_standby_only_when_asked_for_and_is_replicated_once_that_has_it(store):
    store.follow([0], reached=1)
    store.put(0)
    assert store.confirm() == []
    store.hear("bulk1", m.Replicate([piece(0, 1)]))
    assert store.take("rank1", m.Replicated) == []
    assert store.confirm() == [piece(0, 1)]
    assert store.take("rank1", m.Replicated) == [m.Replicated([piece(0, 1)])]


@pytest.mark.parametrize(
    ("complete", "size_bytes", "expected"),
    [(True, 16, m.TileCopy), (True, BULK_BYTES, m.Have), (False, 16, m.Have)],
)
def test_only_a_small_piece_that_the_standby_cannot_have_is_sent_unasked(
    store, complete, size_bytes, expected
):
    store.follow([0], reached=1, complete=complete)
    store.hear("bulk1", m.TileCopy(piece(0, 1), [], 0, [1]), payload=bytes(size_bytes))
    store.hear("bulk1", m.Replicate([piece(0, 1)]))
    assert [type(sent) for sent in store.take("b", m.ItemCopy | m.Have)] == [expected]


def test_a_store_with_nothing_to_do_builds_a_report_only_for_each_heartbeat(store):
    store.hear(EXECUTOR, tasks.Loaded(1))
    store.follow([0], reached=0)
    with mock.patch.object(Ranks, "progress", autospec=True, side_effect=Ranks.progress) as reports:
        for _ in range(2 * TIMEOUTS.beat):
            store.hear("rank1", m.Beat())
            assert store.records() == []
            store.tick(1)
    assert reports.call_count == 2


@pytest.mark.parametrize("idle_ticks", range(TIMEOUTS.beat))
def test_a_piece_is_reported_with_the_next_tick(store, idle_ticks):
    store.hear(EXECUTOR, tasks.Loaded(1))
    store.follow([0], reached=0)
    store.tick(idle_ticks)
    store.take(SCHEDULER, ProgressReport)
    store.hear("bulk1", m.TileCopy(piece(0, 1), [], 0, [1]), payload=bytes(16))
    store.tick(1)
    assert [report.reached for report in store.take(SCHEDULER, ProgressReport)] == [1]


def test_a_rank_cannot_supply_another_ranks_piece(store):
    store.follow([0], reached=1)
    store.hear("bulk0", m.TileCopy(piece(0, 1), [], 0, [1]), payload=bytes(16))
    assert not store.holds(piece(0, 1))


def test_an_offer_needs_every_ranks_yes_and_only_one_ranks_no(store):
    store.follow([], reached=0, offers=[0, 1, 2])
    store.hear("rank0", rank_status(yes=[0, 1, 2]))
    assert (store.progress().votes.yes, store.progress().contracts.adopted) == (NOBODY, NO_REVISION)
    store.hear("rank1", rank_status(position=1, yes=[1], no=[0]))
    progress = store.progress()
    assert (progress.votes.yes, progress.votes.no, progress.reached, progress.contracts.adopted) == (
        {1},
        {0},
        1,
        1,
    )


def test_votes_do_not_outlive_their_epoch(store):
    store.follow([], reached=0, offers=[0])
    for rank in ("rank0", "rank1"):
        store.hear(rank, rank_status(yes=[0]))
    store.next_epoch()
    for rank in ("rank0", "rank1"):
        store.hear(rank, rank_status(yes=[0]))
    assert (store.progress().epoch, store.progress().votes.yes) == (2, NOBODY)


@pytest.mark.parametrize(
    ("ending", "link_reports", "dead"),
    [
        (Ending.CLOSED, m.LinkReport(NOBODY, frozenset([1])), True),
        (Ending.CLOSED, m.LinkReport(frozenset([1]), NOBODY), False),
        (Ending.CLOSED, None, False),
        (Ending.UNKNOWN, m.LinkReport(NOBODY, NOBODY), False),
    ],
    ids=["both saw a close", "the standby has a control link", "the standby has not said", "a local timeout"],
)
def test_a_rank_is_dead_only_on_a_close_from_its_machine_that_the_standby_confirms(
    store, ending, link_reports, dead
):
    store.lose("rank1", ending)
    if link_reports:
        store.hear("b", link_reports)
    store.tick(2 * RANK_TIMEOUT_TICKS)
    assert store.progress().ranks.gone == ({1} if dead else NOBODY)


def test_a_rank_that_has_sent_its_end_marker_is_not_dead_when_its_control_links_close(store):
    store.hear("bulk1", m.EndMarkerCopy(m.Key(m.Kind.END_MARKER, 3, 1)))
    store.lose("rank1", Ending.CLOSED)
    store.hear("b", m.LinkReport(NOBODY, frozenset([1])))
    store.tick(2 * RANK_TIMEOUT_TICKS)
    progress = store.progress()
    assert (progress.ranks.gone, progress.ranks.left, progress.reached) == (NOBODY, True, 3)


def test_a_silent_rank_is_named_but_ends_only_once_the_run_state_gives_it_up(store):
    store.silent = {"rank1", "bulk1"}
    store.tick(TIMEOUTS.abandon)
    store.hear("prober", m.Probe())
    assert store.take("prober", m.WorkerStats)[0].silent_ranks.keys() == {1}
    assert store.progress().ranks.gone == NOBODY
    store.follow([], reached=0, ranks_given_up=GivenUp.SILENT)
    assert store.progress().ranks.gone == {1}
    store.hear("rank1", rank_status())
    assert store.take("rank1", m.Route)[-1].holders is None


def test_a_newer_control_link_replaces_the_older_and_a_rank_of_another_run_is_sent_away(store):
    store.hear("again", m.Attach(RUN.id, 1, 0))
    assert (store.hung_up("rank0"), len(store.take("again", m.Assignment))) == (True, 1)
    store.hear("stranger", m.Attach(Leg("earlier run"), 1, 0))
    assert store.take("stranger", m.Route | m.Assignment) == [m.Route(1, None, replaced=True)]


def test_a_bulk_link_that_attaches_after_a_newer_one_is_hung_up_on(store):
    store.links["older"], store.links["newer"]  # The worker accepts them in this order.
    store.hear("newer", m.Attach(RUN.id, 1, 0, bulk=True))
    store.hear("older", m.Attach(RUN.id, 1, 0, bulk=True))
    assert (store.hung_up("older"), store.hung_up("newer")) == (True, False)


@pytest.mark.parametrize(
    ("ranks", "firm", "upheld"), [([0], False, False), ([0, 1], False, True), ([0], True, True)]
)
def test_a_standby_passes_on_a_complaint_that_is_firm_or_that_most_ranks_share(store, ranks, firm, upheld):
    store.next_epoch(primaries=[1, 1])
    for rank in ranks:
        store.hear(f"rank{rank}", m.Complaint("b", firm, is_witnessed=True))
    store.tick(TIMEOUTS.beat)
    asked = store.take("b", m.Unreachable)
    assert asked == [m.Unreachable(2, 1, ["sim"], firm)] * upheld
    assert store.take(SCHEDULER, m.Unreachable) == []
    store.hear("b", *asked)
    assert store.take(SCHEDULER, m.Unreachable) == asked


@pytest.mark.parametrize(
    ("ticks", "is_heard", "upheld"),
    [(TIMEOUTS.failover - 1, True, False), (TIMEOUTS.failover, True, True), (TIMEOUTS.uneasy, False, True)],
)
def test_a_primary_keeps_a_machine_while_any_of_its_ranks_delivers(store, ticks, is_heard, upheld):
    store.tick(TIMEOUTS.failover)  # A new epoch would need a longer silence.
    store.follow([0], 1)
    store.put(0)
    for _ in range(ticks):
        store.machine.tick({store.links["b"], *[store.links["rank0"]] * is_heard})
    store.hear("b", complaint := m.Unreachable(1, 0, ["sim"], True))
    assert store.take("b", m.Unreachable) == [complaint] * upheld


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_ranks_bytes_refute_its_death_only_while_its_control_link_is_open(store, is_dead):
    store.hear("b", m.LinkReport(NOBODY, frozenset([1])))
    if is_dead:
        store.lose("rank1", Ending.CLOSED)
    store.machine.tick({store.links["bulk1"]})
    store.flush()
    assert bool(store.take("b", m.Alive)) != is_dead


def test_a_silent_peer_is_reported_once_and_so_is_its_return(store):
    store.tick(1)
    store.silent = {"b"}
    store.tick(TIMEOUTS.uneasy - 1)
    assert store.take(SCHEDULER, m.Reach) == []
    store.tick(TIMEOUTS.suspect)
    assert [reach.silent for reach in store.take(SCHEDULER, m.Reach)] == [{"b": TIMEOUTS.uneasy}]
    store.silent = set()
    store.tick(TIMEOUTS.suspect)
    assert [reach.silent for reach in store.take(SCHEDULER, m.Reach)] == [{}]


def test_pieces_that_pour_in_without_any_heartbeat_are_reported_as_a_deep_queue(store):
    for _ in range(TIMEOUTS.uneasy - 1):
        store.machine.tick({store.links["bulk1"]})
    store.flush()
    assert [reach.round_trip_ticks for reach in store.take(SCHEDULER, m.Reach)] == [TIMEOUTS.round_trip]


def test_a_benched_store_may_leave_only_once_it_has_handed_everything_over(store):
    replicate_step_0(store)
    store.machine.leave()
    pipeline = replace(store.placement.jobs[0].pipelines[0], coordinators=[0])
    store.placement = replace(store.placement, jobs=[replace(store.placement.jobs[0], pipelines=[pipeline])])
    store.next_epoch(members=[member("b")], benched=[member("a")], standbys=[0])
    assert not store.machine.may_leave
    assert piece(0, 1) in store.confirm()
    assert (store.machine.may_leave, store.take(SCHEDULER, m.Drained)) == (False, [m.Drained(2)])
    store.hear(SCHEDULER, m.Drained(2))
    assert store.machine.may_leave


def test_a_lone_worker_secures_a_piece_by_itself_but_not_while_another_may_be_joining(store):
    (entry,) = store.placement.jobs
    alone = replace(entry, pipelines=[replace(entry.pipelines[0], coordinators=[0], fences=[(1, 0), (2, 0)])])
    placement = replace(store.placement, epoch=2, members=[member("a")], standbys=[0], jobs=[alone])
    store.hear(SCHEDULER, m.Seal(2))
    store.hear_placement(m.Install(placement, RunState(Schedule(epoch=2))))
    store.placement = placement
    store.follow([0, 1], reached=2)
    store.put(0)
    store.hear("bulk1", m.Replicate([piece(0, 1)]))
    assert m.Replicated([piece(0, 1)]) in store.take("rank1", m.Replicated)
    store.hear(SCHEDULER, m.Seal(3))
    store.put(1)
    store.hear("bulk1", m.Replicate([piece(1, 1)]))
    assert store.take("rank1", m.Replicated) == []


@pytest.mark.parametrize("is_waited_for", ["", "by a vote", "by a close"])
def test_one_heartbeat_goes_without_a_got_that_the_rank_does_not_wait_for(store, is_waited_for):
    store.follow([0], 0, offers=[1])
    yes = NOBODY if is_waited_for == "by a vote" else frozenset([1])
    phase = m.RankPhase.CLOSING if is_waited_for == "by a close" else m.RankPhase.PUTTING
    store.hear("rank1", m.RankStatus(1, 0, 0, yes, NOBODY, NOBODY, 1, 0, phase))
    store.tick(TIMEOUTS.beat)
    store.take("rank1", m.Beat)
    store.put(0)
    store.tick(2 * TIMEOUTS.beat)
    kinds = [type(message) for message in store.take("rank1", m.Got | m.Beat)]
    assert kinds == ([m.Got, m.Beat, m.Beat] if is_waited_for else [m.Beat, m.Got, m.Beat])


def test_the_ranks_are_counted_again_only_after_something_that_changes_the_count(store):
    def beat():
        for _ in range(TIMEOUTS.beat):
            store.machine.tick({store.links[name] for name in ("rank0", "rank1", "bulk0", "bulk1", "b")})
            store.flush()

    store.follow([0], reached=1)
    store.put(0)
    beat()
    with mock.patch.object(ranks, "count_votes", wraps=ranks.count_votes) as count:
        store.hear(
            "bulk1", m.TileCopy(m.Key(m.Kind.PIECE, 0, 1, readers=(1, 2)), [], 1, [2, 1]), payload=b"1"
        )
        beat()
        assert count.call_count == 0
        store.hear("bulk1", m.TileCopy(piece(1, 1), [], 0, [1]), payload=bytes(16))
        beat()
        assert count.call_count == 1
    assert store.progress().reached == 2
