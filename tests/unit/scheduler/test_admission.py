"""Windows, offers, verdicts and leases: progress reports in and run states out."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.placement import Placement, Watermark
from tailrace.protocol.control.progress_report import NO_REVISION, ProgressReport, RankSummary
from tailrace.protocol.control.run_state import LATE_OFFER, Cursor, RunState, Schedule, Skip
from tailrace.scheduler.flow import skips
from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.flow.batching import BATCH_S
from tailrace.scheduler.flow.rate import FIRST_AHEAD
from tailrace.scheduler.placement.memory_plan import MAX_CREDITS, Budget
from tests.unit.machines import PUTTING, RUN, altered, job


class AmpleLedger:
    """Stands for the ledger and its books, where memory is no limit."""

    waiting = crowded_out = frozenset()

    def books(self, run_state, hung):
        return self

    def lend(self, step, pipelines, extra_steps=0):
        return True

    def forget_old_cuts(self, run_state):
        self.offers_seen = run_state.schedule.offers


class Driven:
    """Jobs that have started at step 0, with four buffers in each rank.

    The run counts as having had its first steps, and they are slow, so two are offered at a time.
    """

    def __init__(self, *jobs, awaited=(), run_state=None, is_paced=False, **budget):
        self.admission = Admission(run_state or RunState(accepted=FIRST_AHEAD), is_paced)
        self.admission.ledger, self.budget = AmpleLedger(), Budget(**{"slots": 4} | budget)
        self.now, self.state = 0.0, ProgressReport(1, ranks=PUTTING)
        self.admission.install(Placement(1, run=RUN.id, jobs=list(jobs), revision=1), self.budget)
        self.admission.newcomers.await_recipes(awaited, may_wait=True, is_any_on_its_way=False)
        self.hear(revision=1, adopted=1, low=self.schedule.reached)

    @property
    def offered(self):
        """By step: the readers of its open offers."""
        readers = {}
        for offer in self.schedule.offers:
            readers.setdefault(offer.step, []).extend(offer.readers)
        return readers

    @property
    def run_state(self):
        return self.admission.run_state

    @property
    def schedule(self):
        return self.run_state.schedule

    def amend(self, *jobs):
        self.admission.amend(Placement(1, run=RUN.id, jobs=list(jobs), revision=2), self.budget)

    def hear(self, yes=(), no=(), **changes):
        """A report with votes on these steps' offers. Returns the run state that goes out, if any."""
        self.now += 5
        yes, no = (frozenset(n.id for n in self.schedule.offers if n.step in steps) for steps in (yes, no))
        self.state = altered(self.state, yes=yes, no=no, **changes)
        self.admission.absorb(self.state, self.now)
        return self.admission.publish(self.now)

    def step(self, count=1, committing=()):
        """The ranks vote for every offer and put a step, and these pipelines commit it."""
        for _ in range(count):
            reached = self.schedule.reached + 1
            watermarks = dict.fromkeys(committing, Watermark(reached))
            self.hear(self.offered, reached=reached, low=reached, watermarks=watermarks)


def behind(jobs, backlogs, suspended=()):
    """The ranks have reached step 100. By pipeline, `backlogs` has how many steps it has yet to commit."""
    cursors = {
        pipeline: Cursor(
            0, Watermark(100 - count), [*range(100 - count, 100)], suspended=pipeline in suspended
        )
        for pipeline, count in backlogs.items()
    }
    schedule = Schedule(reached=100, admitted=[*range(100 - max(backlogs.values()), 100)])
    return Driven(*jobs, run_state=RunState(schedule, cursors=cursors))


def test_the_top_levels_window_is_the_ranks_buffers_less_the_lags_that_they_keep():
    assert [*behind([job(1)], {1: 1}).offered] == [100, 101, 102]
    assert [*behind([job(1, depth=1)], {1: 1}).offered] == [100, 101]


@pytest.mark.parametrize(
    ("slowest_rank", "reason"),
    [
        (99, f"overload: analysis 'analysis2' of job 'job2' is behind, because {skips.CATCHING_UP}"),
        (96, "overload: the slowest rank is only at step 96"),
    ],
)
def test_pipelines_of_one_priority_share_a_refusal_that_names_its_cause(slowest_rank, reason):
    driven = behind([job(1), job(2)], {1: 0, 2: 4})
    driven.hear(low=slowest_rank)
    driven.hear(reached=101)
    assert [driven.run_state.why_skipped(100, pipeline)[0] for pipeline in (1, 2)] == [reason, reason]


@pytest.mark.parametrize(("backlogs", "readers"), [({1: 0, 2: 16, 3: 0}, [1]), ({1: 4, 2: 0, 3: 0}, None)])
def test_a_step_goes_down_the_levels_as_far_as_the_first_that_is_full(backlogs, readers):
    assert behind([job(3, -5), job(1, 5), job(2)], backlogs).offered.get(100) == readers


def test_a_lower_job_is_offered_an_admitted_step_as_soon_as_it_has_room():
    driven = Driven(job(1, 1), job(2), summarised=frozenset([1]))
    driven.step(4, committing=[1])
    driven.hear(driven.offered)
    assert (driven.schedule.admitted[-2:], driven.run_state.cursors[2].leased) == ([4, 5], [0, 1, 2, 3])
    driven.hear(watermarks={1: Watermark(4), 2: Watermark(1)})
    assert driven.offered == {4: [2]}


def test_the_offer_that_a_step_brings_waits_for_a_batch_unless_the_next_step_lacks_its_verdict():
    driven = Driven(job(1))
    driven.step(4, committing=[1])
    driven.hear(driven.offered)
    assert driven.hear(reached=5) is None
    assert driven.admission.publish(driven.now + BATCH_S).schedule.offers[0].step == 6
    assert driven.hear(reached=6).schedule.reached == 6


def test_an_open_offer_to_a_lower_job_keeps_no_step_from_a_higher_one():
    higher, lower = job(1, 1), job(2)
    driven = Driven(higher, lower)
    agreed = frozenset(offer.id for offer in driven.schedule.offers if offer.readers == (1,))
    driven.admission.absorb(altered(driven.state, yes=agreed, reached=1), driven.now)
    assert [driven.run_state.decided_for(entry.pipelines[0]) for entry in (higher, lower)] == [2, 0]


def test_a_suspended_pipeline_gets_no_step_and_fills_no_window():
    driven = behind([job(1), job(2)], {1: 0, 2: 4}, suspended=[2])
    assert driven.offered[100] == [1]
    driven.step()
    assert driven.run_state.why_skipped(100, 2)[0] == skips.SUSPENDED


@pytest.mark.parametrize(("stuck", "reason"), [([], skips.AWAITING + "worker0"), ([2], skips.SUSPENDED)])
def test_a_pipeline_that_waited_for_workers_is_blamed_after_their_return_only_if_it_hangs(stuck, reason):
    driven = behind([job(1), job(2)], {1: 0, 2: 4}, suspended=[2])
    driven.admission.reasons.awaited = "worker0"
    driven.step()
    driven.admission.reasons.awaited = ""
    driven.hear(stuck=frozenset(stuck))
    driven.step()
    assert driven.run_state.why_skipped(100, 2)[0] == skips.AWAITING + "worker0"
    assert driven.run_state.why_skipped(101, 2)[0] == reason


def test_the_ranks_keep_a_step_that_came_slowly_until_one_pipeline_is_long_behind_another():
    driven = behind([job(1), job(2)], {1: 4, 2: 4})
    for _ in range(3):
        driven.hear()
    driven.hear(watermarks={1: Watermark(97)})
    assert (driven.schedule.kept, driven.offered) == ([96, 97, 98, 99], {})
    for _ in range(2):
        driven.hear()
    assert (driven.schedule.kept, [*driven.offered]) == ([97, 98, 99], [100])


def test_the_last_room_is_kept_for_a_pipeline_that_asks_for_fewer_steps():
    assert behind([job(1), job(2, steps=Steps(2, stride=10))], {1: 3, 2: 0}).offered == {102: [1, 2]}


def test_nothing_is_offered_without_a_job_and_those_steps_are_skipped():
    driven = Driven()
    driven.step(3)
    assert (driven.schedule.offers, driven.run_state.skipped, driven.run_state.accepted) == (
        [],
        3,
        FIRST_AHEAD,
    )


def test_an_offer_is_admitted_and_leased_once_every_rank_has_voted_for_it():
    driven = Driven(job(1))
    assert driven.offered == {0: [1], 1: [1]}
    schedule = driven.hear(yes=[0]).schedule
    assert ([*driven.offered], schedule.admitted, schedule.leased) == ([1], [0], [0])


def test_a_progress_report_without_news_sends_no_run_state():
    assert Driven(job(1)).hear() is None


def test_a_step_that_a_rank_reached_without_voting_is_skipped_for_good():
    driven = Driven(job(1))
    driven.hear(no=[0], reached=1)
    driven.hear(yes=[0])
    assert (driven.schedule.is_expired(0), driven.schedule.admitted, driven.run_state.skipped) == (
        True,
        [],
        1,
    )
    assert driven.run_state.why_skipped(0, 1)[0] == LATE_OFFER


def test_a_slow_ranks_verdict_on_an_old_step_does_not_hide_the_skips_since():
    driven = Driven(job(1))
    driven.hear(reached=50)
    assert [*driven.offered][:2] == [0, 1] and driven.run_state.bottleneck
    driven.hear(no=[0])
    assert driven.run_state.skipped == 1 and driven.run_state.bottleneck
    driven.hear(no=[1], reached=70)
    assert driven.schedule.decided == 50 and driven.run_state.bottleneck


def test_a_committed_step_stays_listed_until_every_rank_has_heard_its_verdict():
    driven = Driven(job(1))
    driven.hear(yes=[0], reached=1)
    driven.hear(watermarks={1: Watermark(1)})
    assert (driven.schedule.admitted, driven.schedule.leased) == ([0], [])
    driven.hear(low=1)
    assert driven.schedule.admitted == []


def test_a_lag_leases_the_latest_committed_steps_and_ranks_keep_only_the_last_of_those():
    driven = Driven(job(1, depth=3))
    driven.step(10, committing=[1])
    past = [[step for step in steps if step < 10] for steps in (driven.schedule.leased, driven.schedule.kept)]
    assert past == [[7, 8, 9], [9]]
    assert min(driven.schedule.uncommitted) == 10


def test_a_watermark_never_goes_back():
    driven = Driven(job(1))
    driven.step(3, committing=[1])
    driven.hear(watermarks={1: Watermark(1)})
    assert driven.run_state.cursors[1].watermark == Watermark(3)


def test_the_run_state_does_not_grow_beside_a_lower_job_that_never_commits():
    driven = Driven(job(1, 1), job(2))
    driven.step(100, committing=[1])
    sizes = [
        len(driven.schedule.admitted),
        len(driven.schedule.offers),
        len(driven.run_state.cursors[2].skips),
    ]
    driven.step(300, committing=[1])
    assert [
        len(driven.schedule.admitted),
        len(driven.schedule.offers),
        len(driven.run_state.cursors[2].skips),
    ] == sizes
    assert (driven.run_state.accepted, "'job2' is behind" in driven.run_state.why_skipped(300, 2)[0]) == (
        FIRST_AHEAD + 400,
        True,
    )


def test_a_job_starts_once_executors_have_loaded_it_and_where_every_rank_cuts_for_it():
    driven = Driven(job(1))
    driven.step(3, committing=[1])
    driven.amend(job(1), job(2, revision=2))
    driven.hear(driven.offered, revision=2)
    driven.hear(adopted=2, since=4, loading=frozenset([2]))
    assert 2 not in driven.run_state.cursors
    driven.hear(loading=frozenset())
    driven.hear(driven.offered)
    cursor = driven.run_state.cursors[2]
    assert (cursor.first, cursor.leased, driven.run_state.cursors[1].leased) == (4, [4], [3, 4])


def test_a_job_whose_invitation_comes_too_late_starts_later_and_skips_nothing():
    driven = Driven(job(1))
    driven.hear(driven.offered)
    driven.amend(job(1), job(2, revision=2))
    driven.hear(revision=2, adopted=2)
    assert driven.offered == {0: [2], 1: [2]}
    driven.hear(no=[0], reached=1)
    driven.hear(driven.offered)
    assert (driven.run_state.cursors[2].first, driven.run_state.cursors[2].leased) == (2, [2])


def test_a_new_job_uses_the_step_that_was_admitted_for_it_alone_though_a_lower_one_catches_up():
    driven = Driven(job(1))
    driven.step(4)
    driven.amend(job(1), job(2, 1, revision=2))
    driven.hear(revision=2, adopted=2)
    assert driven.offered == {4: [2], 5: [2]}
    driven.hear(reached=5, watermarks={1: Watermark(4)})
    driven.hear(driven.offered)
    old, new = driven.run_state.cursors[1], driven.run_state.cursors[2]
    assert (driven.schedule.admitted, old.leased, new.leased) == ([4, 5], [5], [4, 5])
    assert driven.offered == {6: [2, 1]}


@pytest.mark.parametrize(
    "stride",
    [50, pytest.param(7, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3222"))],
)
def test_a_new_job_uses_its_invited_steps_though_a_third_job_is_promised_a_later_one(stride):
    overloaded, rare = job(1), job(3, 1, steps=Steps(stride=stride))
    driven = Driven(overloaded, rare)
    driven.step(12, committing=[3])
    driven.amend(overloaded, rare, job(2, 2, revision=2))
    driven.hear(revision=2, adopted=2)
    assert driven.offered == {12: [2], 13: [2]}
    driven.hear(reached=13)
    driven.hear(driven.offered)
    leased = {step for cursor in driven.run_state.cursors.values() for step in cursor.leased}
    assert {12, 13}.intersection(driven.schedule.admitted) <= leased


def test_a_new_job_waits_for_no_open_offer_that_has_lost_its_slot():
    driven = Driven(job(1), run_state=RunState(), slots=8)
    driven.hear(yes=range(7))
    driven.budget = Budget(slots=4)
    driven.amend(job(1), job(2, revision=2))
    driven.hear(revision=2, adopted=2)
    assert driven.offered == {7: [1]} and driven.run_state.cursors[2].first == 8


def test_a_replacement_starts_after_every_step_that_the_old_job_was_offered():
    driven = Driven(job(1))
    driven.amend(job(1), job(2, revision=2, replaces=1))
    driven.hear(revision=2, adopted=2)
    driven.step(2)
    old, new = driven.run_state.cursors[1], driven.run_state.cursors[2]
    assert (old.leased, old.end, new.first, new.leased[0]) == ([0, 1], 2, 2, 2)


def test_a_cancel_leaves_the_open_offers_as_they_are_and_adds_none():
    driven = Driven(job(1), job(2))
    driven.amend(job(1, state="cancelling"), job(2))
    driven.hear(yes=[0], reached=1)
    assert driven.offered == {1: [1, 2], 2: [2]}


def test_no_step_is_offered_for_the_sake_of_a_job_that_is_still_loading():
    driven = Driven(job(1))
    driven.step(8)
    driven.amend(job(1), job(2, 1, revision=2))
    driven.hear(revision=2, adopted=2, loading=frozenset([2]))
    driven.step(72)
    assert driven.run_state.accepted - FIRST_AHEAD == len(driven.run_state.cursors[1].leased) < 72
    assert driven.schedule.offers == []
    driven.hear(loading=frozenset())
    assert driven.offered == {80: [2], 81: [2]}


def test_a_new_job_gets_the_steps_that_only_a_replaced_one_lacks():
    driven = Driven(job(1))
    driven.amend(job(1), job(2, revision=2, replaces=1))
    driven.hear(revision=2, adopted=2)
    driven.step(2, committing=[1, 2])
    finished = replace(job(1), state="finished")
    driven.amend(finished, job(2, revision=2), job(3, revision=2))
    driven.hear(driven.offered)
    driven.hear(driven.offered)
    assert driven.run_state.cursors[3].leased == driven.run_state.cursors[2].leased == [2, 3]


@pytest.mark.parametrize(("priority", "gets"), [(-1, False), (0, False), (1, True)])
def test_a_new_job_shares_the_refusals_of_its_equals_and_betters(priority, gets):
    driven = Driven(job(1, 2), job(2))
    driven.step(40, committing=[1])
    driven.amend(job(1, 2), job(2), job(3, priority, revision=2))
    driven.hear(driven.offered, revision=2, adopted=2)
    driven.hear(driven.offered)
    assert driven.run_state.cursors[3].leased == [40, 41] * gets


def test_a_backlog_that_a_failover_has_left_is_named_as_such():
    driven = Driven(job(1))
    driven.step(2)
    driven.hear(adopted=NO_REVISION)
    driven.hear(adopted=1)
    driven.step(40)
    assert driven.run_state.why_skipped(41, 1)[0].endswith(skips.CATCHING_UP)


def test_a_rank_that_has_yet_to_report_in_a_new_epoch_is_not_said_to_be_at_step_0():
    driven = Driven(job(1, 1), job(2))
    driven.step(40, committing=[1])
    driven.hear(reached=41, low=0, adopted=NO_REVISION)
    driven.hear(reached=42)
    assert driven.run_state.why_skipped(41, 2)[0] == skips.RECOVERY


@pytest.mark.parametrize(("priority", "offers"), [(0, [0, 1]), (1, []), (2, [])])
def test_the_first_step_waits_for_no_recipe_of_a_lower_priority(priority, offers):
    driven = Driven(job(1, 1), awaited=[priority])
    assert ([*driven.offered], driven.schedule.preparing) == (offers, True)
    driven.hear()
    assert ([*driven.offered], driven.schedule.preparing) == (offers, not offers)


@pytest.mark.parametrize("slowdown", [1.5, 2, 5])
def test_a_window_gets_unbroken_stretches_beside_a_slow_analysis(slowdown):
    windowed = job(1)
    driven = Driven(replace(windowed, pipelines=[replace(windowed.pipelines[0], stretch=6)]), job(2))
    given, work = set(), 0.0
    for reached in range(1, 400):
        backlog = [step for step in driven.run_state.cursors[2].uncommitted() if step < reached - 1]
        work = work + 1 if backlog else 0.0
        watermarks = {1: Watermark(reached)}
        if work >= slowdown:
            work, watermarks[2] = work - slowdown, Watermark(backlog[0] + 1)
        driven.hear(driven.offered, reached=reached, low=reached, watermarks=watermarks)
        given.update(driven.schedule.admitted)
    full = [step for step in sorted(given) if given >= set(range(step - 5, step))]
    assert len(given) >= 0.9 * 400 / slowdown
    assert len(full) >= len(given) / 4
    assert max(later - earlier for earlier, later in pairwise([*full, 400])) < 400 / 3


@pytest.mark.parametrize(("put_a_second", "commits_a_second"), [(100, 40), (500, 40), (4000, 40), (500, 250)])
def test_a_flood_takes_few_run_states_and_never_leaves_the_workers_idle(put_a_second, commits_a_second):
    jobs, admission, state = [job(1)], Admission(RunState()), ProgressReport(1, ranks=PUTTING)
    admission.ledger = AmpleLedger()
    admission.install(Placement(1, run=RUN.id, jobs=jobs, revision=1), Budget(slots=32))
    sent, committed, sent_at, offered_at = admission.run_state, 0, [], {}
    for millisecond in range(2000):
        now, reached = millisecond / 1000, millisecond * put_a_second // 1000
        backlog = [step for step in sent.schedule.admitted if committed <= step < reached]
        if millisecond % (1000 // commits_a_second) == 0:
            assert backlog or now < 0.5
            committed = backlog[0] + 1 if backlog else committed
        votes, watermarks = frozenset(offer.id for offer in sent.schedule.offers), {1: Watermark(committed)}
        state = altered(
            state, revision=1, adopted=1, yes=votes, reached=reached, low=reached, watermarks=watermarks
        )
        admission.absorb(state, now)
        if news := admission.publish(now):
            sent = news
            sent_at.append(now)
            offered_at |= dict.fromkeys(sent.schedule.offers, now)
        assert now < 0.5 or all(now - offered_at[offer] < 0.03 for offer in sent.schedule.offers)
    assert sum(now >= 1 for now in sent_at) <= max(20, commits_a_second / 4)
    assert all("behind" in skip.reason for skip in sent.cursors[1].skips if skip.start > put_a_second)


def test_a_stuck_pipeline_is_suspended_only_once_the_window_is_full_and_only_until_it_moves():
    driven = Driven(job(1), job(2))
    driven.hear(stuck=frozenset([2]))
    driven.step(committing=[1])
    assert not driven.run_state.cursors[2].suspended
    driven.step(10, committing=[1])
    cursor = driven.run_state.cursors[2]
    assert (cursor.suspended, cursor.leased, driven.run_state.skipped) == (True, [0, 1, 2, 3], 0)
    driven.hear(stuck=frozenset())
    assert driven.run_state.cursors[2].suspended, "a failover starts the task afresh, and it may hang again"
    driven.hear(watermarks={2: Watermark(1)})
    assert not driven.run_state.cursors[2].suspended


def test_a_run_that_waits_for_its_highest_priority_suspends_only_lower_ones():
    driven = Driven(job(1, priority=1), job(2, priority=1), job(3), job(4), is_paced=True)
    driven.hear(stuck=frozenset([3]))
    driven.step(10, committing=[1, 2, 4])
    driven.hear(stuck=frozenset([2, 3]))
    driven.step(10, committing=[1, 4])
    assert [pipeline for pipeline, cursor in driven.run_state.cursors.items() if cursor.suspended] == [3]


def test_a_stuck_pipeline_with_a_long_time_window_is_suspended_before_its_backlog_slows_a_higher_one():
    driven = Driven(job(1, priority=1), job(2, stretch=16_384), slots=64)
    driven.hear(stuck=frozenset([2]))
    driven.step(2 * MAX_CREDITS, committing=[1])
    assert driven.run_state.cursors[2].suspended
    assert len(driven.schedule.leased) < MAX_CREDITS + 8


def test_a_peek_hangs_with_the_pipeline_whose_state_it_waits_for():
    driven = Driven(job(1), job(2), job(3, priority=-1, lender=2))
    driven.hear(stuck=frozenset([2]))
    assert driven.admission.hung == {2, 3}


def test_only_doubted_offers_wait_for_an_absent_rank_once_another_leaves():
    first = Driven(job(1))
    successor = Driven(job(1), run_state=first.run_state)
    successor.admission.doubt_offers(first.run_state.next_offer)
    for driven in first, successor:
        driven.hear(adopted=NO_REVISION, ranks=RankSummary(putting=True, active=True, left=True))
    assert (first.offered, successor.offered) == ({}, {0: [1], 1: [1]})
    successor.hear(adopted=1)
    assert successor.offered == {}


def test_a_rank_that_leaves_ends_the_offers_but_no_admitted_step():
    driven = Driven(job(1))
    driven.hear(yes=[0])
    driven.hear(reached=1, ranks=RankSummary(putting=True, active=True, left=True))
    assert (driven.schedule.offers, driven.schedule.leased) == ([], [0])
    driven.hear(reached=2, ranks=RankSummary(left=True))
    assert (driven.run_state.end, driven.run_state.vacated) == (2, True)
    assert driven.run_state.why_skipped(1, 1)[0] == "the run is ending: a rank has closed"


def test_a_new_epoch_keeps_the_verdicts_and_waits_for_a_progress_report_before_it_offers_more():
    driven = Driven(job(1))
    driven.hear(yes=[0], reached=1)
    offers = driven.schedule.offers
    schedule = driven.admission.install(
        Placement(2, run=RUN.id, jobs=[job(1)], revision=1), driven.budget
    ).schedule
    assert (schedule.version, schedule.admitted, schedule.offers) == ((2, 0), [0], offers)
    assert driven.admission.publish(10.0) is None


def test_the_list_of_reasons_is_bounded_and_still_covers_every_skipped_step():
    noted = []
    for step in range(20):
        noted = skips.with_skip(noted, Skip(step, step + 1, f"reason {step // 2}"), most=3)
    assert noted == [Skip(0, 16, "reason 1"), Skip(16, 18, "reason 8"), Skip(18, 20, "reason 9")]


def test_the_ledger_sees_each_offer_before_the_report_with_its_verdict():
    driven = Driven(job(10))
    assert driven.schedule.offers and driven.admission.ledger.offers_seen == driven.schedule.offers
