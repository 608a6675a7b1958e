"""Which workers serve, which one is blamed for a broken link, and which absent ones are waited for."""

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Ending
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.leadership.entries import Leader
from tailrace.scheduler.membership.absent_workers import AbsentWorkers, departed_workers
from tailrace.scheduler.membership.fault_attribution import Blame
from tailrace.scheduler.membership.workers import Membership, Worker
from tests.unit.machines import Driver, Idle, job, member


def placed(names):
    """Each worker's standby is the next one."""
    standbys = [(place + 1) % len(names) for place in range(len(names))]
    return Placement(members=[member(name) for name in names], standbys=standbys, jobs=[job(1)])


def blame(disputes, history=(), machines="abcd", newcomers="", contacts=()):
    """The workers are a to d. A dispute such as "ab" says that a accuses b."""
    disputes, history = [tuple(each) for each in disputes], [tuple(each) for each in history]
    machines = {name: f"machine {machine}" for name, machine in zip("abcd", machines, strict=True)}
    return Blame(
        disputes, disputes + history, machines, set("abcd"), set(newcomers), (), map(tuple, contacts)
    )


@pytest.mark.parametrize(
    ("verdict", "culprit"),
    [
        pytest.param(lambda: blame(["ba"]), "a", id="the accused, if nothing else is known"),
        pytest.param(lambda: blame(["ab", "ac", "ad"]), "a", id="one that accuses everybody"),
        pytest.param(lambda: blame(["ba"], history=["bc"]), "b", id="one that was in an earlier dispute"),
        pytest.param(lambda: blame(["ba"], newcomers="b"), "b", id="a newcomer"),
    ],
)
def test_the_culprit_is(verdict, culprit):
    assert verdict().culprit == culprit


def test_workers_that_share_a_machines_bad_link_are_blamed_together():
    verdict = blame(["ca", "da", "cb", "db"], machines="xxyz", contacts=["ab", "cd"])
    assert {verdict.culprit, *verdict.accomplices()} == {"a", "b"}


def test_the_side_that_is_cut_off_goes_together_though_the_root_has_the_most_opponents():
    verdict = blame(["ac", "ad", "ca", "da"], contacts=["ab"])
    assert {verdict.culprit, *verdict.outsiders()} == {"c", "d"}


def test_a_worker_is_cleared_only_if_the_culprit_explains_its_disputes():
    verdict = blame(["ab", "ad"], history=["cb", "cd", "ax"])
    assert (verdict.culprit, verdict.clears("b"), verdict.clears("c")) == ("a", True, False)


@pytest.fixture
def membership():
    """Workers a, b and c serve, and have answered a seal."""
    membership = Membership()
    for link, name in enumerate("abc"):
        membership.workers[link] = Worker(
            link, member(name), False, m.Report(1, Placement(), RunState(), {}, [], [])
        )
    assert serving(membership) == "abc"
    return membership


def serving(membership, ticks=0):
    return "".join(worker.member.id for worker in membership.select(ticks)[0])


def test_a_culprit_is_benched_for_a_term_that_is_longer_the_next_time(membership):
    membership.accuse("a", ["b"])
    assert (serving(membership), membership.evictions) == ("ac", 1)
    term = TIMEOUTS.failover
    assert (serving(membership, term - 1), serving(membership, term)) == ("ac", "abc")
    membership.accuse("a", ["b"])
    assert (serving(membership, term), serving(membership, 2 * term)) == ("ac", "ac")
    assert serving(membership, term + TIMEOUTS.longest_term) == "abc"


def test_a_benched_workers_accusation_counts_for_nothing(membership):
    membership.accuse("a", ["b"])
    serving(membership)
    membership.accuse("b", ["a", "c"])
    assert (serving(membership), membership.evictions) == ("ac", 1)


def test_a_silent_worker_is_evicted_but_one_whose_link_closed_has_only_left(membership):
    membership.find("a").report = None
    del membership.workers[membership.find("b").link]
    membership.departed.add("b")
    assert (serving(membership), membership.evictions) == ("c", 1)


def test_a_seal_does_not_wait_long_for_a_worker_whose_accuser_has_answered(membership):
    members = placed("abc").members
    membership.find("b").report = None
    assert membership.expects_reports(members, even_suspects=False)
    membership.accuse("a", ["b"])
    assert membership.expects_reports(members, even_suspects=True)
    assert not membership.expects_reports(members, even_suspects=False)


def test_workers_that_want_to_leave_serve_only_if_all_do(membership):
    membership.find("a").leaving = True
    assert serving(membership) == "bc"
    membership.find("b").leaving = membership.find("c").leaving = True
    assert serving(membership) == "abc"


class Missing(Driver):
    """Of the workers a to d, only the `present` ones have made it into the next placement."""

    def __init__(self, present, lost_timeout_ticks=None):
        super().__init__(Idle())
        self.absences, self.placement = (
            AbsentWorkers(self.machine, Leader("claim", "scheduler", lost_timeout_ticks, 0), lambda: 1),
            placed(present),
        )
        self.absences.regroup(placed("abcd"), set(present))
        self.flush()

    @property
    def awaited(self):
        return "".join(each.id for each in self.absences.awaited(self.placement))

    def wait(self, ticks):
        for _ in range(ticks):
            self.machine.tick(set())
            self.absences.watch()
        self.flush()


@pytest.mark.parametrize(("present", "awaited"), [("abc", ""), ("ac", ""), ("cd", "ab"), ("d", "abc")])
def test_an_absent_worker_is_awaited_only_together_with_the_other_holder_of_its_data(present, awaited):
    assert Missing(present).awaited == awaited


def test_neither_time_nor_a_failed_call_ends_the_wait_and_the_calls_go_on():
    missing = Missing("cd")
    first_call = missing.links["a"]
    missing.absences.closed(first_call, Ending.UNKNOWN)
    missing.wait(TIMEOUTS.drain)
    missing.absences.settle(missing.placement)
    assert (missing.awaited, missing.links["a"] != first_call) == ("ab", True)
    assert [round(each.seconds) for each in missing.absences.silences()] == [600, 600]


@pytest.mark.parametrize(("answerer", "awaited"), [("b", "b"), ("another process", "")])
def test_a_refusal_proves_a_death_and_so_does_another_process_at_the_address(answerer, awaited):
    missing = Missing("cd")
    missing.absences.closed(missing.links["a"], Ending.REFUSED)
    missing.absences.answered(
        missing.links["b"], m.WorkerStats(True, RunState(), 0, 0, 0, 0, member=answerer)
    )
    assert missing.awaited == awaited


def test_an_operators_timeout_ends_the_wait():
    missing = Missing("cd", lost_timeout_ticks=50)
    missing.wait(49)
    assert missing.awaited == "ab"
    missing.wait(1)
    assert missing.awaited == ""


def test_a_pair_is_forgotten_once_one_of_it_is_back_and_has_put_its_copies_in_place():
    missing = Missing("cd")
    missing.absences.regroup(missing.placement, set("acd"))
    missing.absences.settle(placed("acd"))
    missing.absences.regroup(placed("acd"), set("cd"))
    assert missing.awaited == ""


def test_a_worker_counts_as_departed_until_it_is_replaced_or_another_run_begins():
    before = Placement()
    for run, names, departed in [
        ("", "abcd", ""),
        ("", "abc", "d"),
        ("first", "ab", "dc"),
        ("first", "abc", "d"),
        ("first", "bce", "a"),
        ("second", "bc", "e"),
    ]:
        after = replace(placed(names), run=run)
        before = replace(after, departed=departed_workers(before, after))
        assert before.departed == [member(name).name for name in departed]
