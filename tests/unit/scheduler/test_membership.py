"""Which workers serve, by which rule the others do not, and which absent ones are waited for."""

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Ending
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.leadership.entries import Leader
from tailrace.scheduler.membership.absent_workers import AbsentWorkers, departed_workers
from tailrace.scheduler.membership.detours import Detours
from tailrace.scheduler.membership.outages import Outage, Outages
from tailrace.scheduler.membership.serving import Candidate, who_is_benched
from tailrace.scheduler.membership.workers import Membership, Worker
from tests.unit.machines import Driver, Idle, job, member


def placed(names):
    """Each worker's standby is the next one."""
    standbys = [(place + 1) % len(names) for place in range(len(names))]
    return Placement(members=[member(name) for name in names], standbys=standbys, jobs=[job(1)])


def benched(
    cuts="",
    hearing="",
    machines="abcd",
    holders="",
    serving="abcd",
    fed="",
    leaving="",
    outages=None,
    queued="",
):
    """The workers are a to d. In `cuts`, "ab" says that a does not hear b, and in `hearing` that it does."""
    members = {
        name: replace(member(name), machine=place) for name, place in zip("abcd", machines, strict=True)
    }
    candidates = {
        name: Candidate(
            worker,
            name in leaving,
            m.Reach(
                heard=[peer for own, peer in hearing.split() if own == name],
                hears_ranks=name in fed,
                round_trip_ticks=TIMEOUTS.beat * (name in queued),
            ),
            (outages or {}).get(name, Outage()),
        )
        for name, worker in members.items()
    }
    placement = replace(placed(serving), members=[members[name] for name in serving])
    cuts, holders = ([tuple(pair) for pair in pairs.split()] for pairs in (cuts, holders))
    return who_is_benched(candidates, cuts, holders, placement, ticks=100)


@pytest.mark.parametrize(
    ("measured", "losers", "criterion"),
    [
        ({"cuts": "ad", "hearing": "ab bc", "holders": "dx"}, "abc", "last copies on its side"),
        ({"cuts": "ac ad ca da", "hearing": "ab"}, "cd", "machines on its side"),
        ({"cuts": "ca", "hearing": "ab cd", "machines": "xxyz"}, "ab", "machines on its side"),
        ({"cuts": "ad", "hearing": "ab bc", "machines": "xxxy", "fed": "d"}, "abc", "ranks on its side"),
        ({"cuts": "ab", "hearing": "bc cd", "machines": "xyyy"}, "a", "workers on its side"),
        ({"cuts": "ab", "hearing": "ac bc cd", "holders": "bx"}, "a", "last copies"),
        ({"cuts": "ab", "hearing": "ac bc cd", "serving": "bcd"}, "a", "work in progress"),
        ({"cuts": "ab ac", "hearing": "ad bd cd"}, "a", "machines in reach"),
        ({"cuts": "ab", "queued": "a"}, "a", "link"),
        ({"cuts": "ab", "outages": {"a": Outage(0, 30)}}, "a", "steadiness"),
        ({"cuts": "ba"}, "b", "seniority"),
    ],
)
def test_a_cut_benches_the_workers_of_lower_standing_and_says_why(measured, losers, criterion):
    reasons = benched(**measured)
    assert "".join(sorted(reasons)) == losers
    assert all(reason.endswith(f"for its {criterion}") for reason in reasons.values())


@pytest.mark.parametrize(
    ("measured", "losers"),
    [
        ({}, "d"),
        ({"queued": "d"}, "cd"),
        ({"outages": {"c": Outage(0, 30)}}, "cd"),
        ({"queued": "d", "holders": "cx"}, "d"),
        ({"queued": "d", "machines": "xxzz"}, "d"),
        ({"queued": "d", "serving": "abc"}, "d"),
    ],
)
def test_a_machine_goes_as_a_whole_if_its_link_is_to_blame_and_no_copy_needs_it(measured, losers):
    reasons = benched(**{"cuts": "ad", "hearing": "ab bc cd", "machines": "xyzz", **measured})
    assert "".join(sorted(reasons)) == losers


def test_the_holds_of_one_machine_end_together():
    a, b, c = (replace(member(name), machine=machine) for name, machine in zip("abc", "xxy", strict=True))
    outages = Outages()
    outages.add([a, c], {}, 0, had_worked=True)
    outages.add([b], {}, 10, had_worked=True)
    ticks = TIMEOUTS.hold_down
    assert (outages.held(ticks + 9), outages.held(ticks + 10)) == ({"a", "b"}, set())
    outages.recall({"a"}, 11)
    assert outages.held(11) == {"a", "c"}


def test_workers_that_want_to_leave_serve_only_if_all_do():
    assert (benched(leaving="a"), benched(leaving="abcd")) == ({"a": "retiring"}, {})


def test_a_flapping_worker_returns_early_if_the_copies_need_it_unless_its_returns_come_to_nothing():
    flapping = {"d": Outage(0, 240)}
    assert benched(serving="abc", outages=flapping) == {"d": "flapping"}
    assert benched(serving="abc", outages=flapping, machines="xxxy") == {}
    assert benched(serving="abc", outages=flapping, holders="dx") == {}
    assert benched(serving="abc", outages={"d": Outage(0, 240, false_starts=2)}, machines="xxxy") == {
        "d": "flapping"
    }


@pytest.mark.parametrize(
    ("false_starts", "machines", "expected"),
    [
        (0, "xyyz", {"a": "retiring"}),
        (2, "xyyz", {"d": "flapping"}),
        (0, "wxyz", {"a": "retiring", "d": "flapping"}),
        (0, "xyyy", {"a": "retiring", "d": "flapping"}),
    ],
)
def test_a_retirement_leaves_two_machines_if_a_flapping_worker_is_the_second(
    false_starts, machines, expected
):
    just_lost = {"d": Outage(99, 240, false_starts)}
    assert benched(serving="abc", leaving="a", outages=just_lost, machines=machines) == expected


@pytest.mark.parametrize(
    ("racks", "ticks", "is_doubted"),
    [("rrst", 0, False), ("rstu", 0, True), ("rstu", TIMEOUTS.relapse, False)],
)
def test_ranks_that_miss_workers_in_a_second_failure_group_are_doubted(racks, ticks, is_doubted):
    members = [replace(member(n), machine=n, rack=rack) for n, rack in zip("abcd", racks, strict=True)]
    detours, placement = Detours(), Placement(members=members)
    assert not detours.doubts(placement, "sim", 0, 0)
    detours.add(placement, "sim", 0, 3, 0)
    assert detours.doubts(placement, "sim", 1, ticks) == is_doubted
    assert not detours.doubts(placement, "other sim", 1, ticks)
    assert not detours.doubts(placement, "sim", 0, ticks)


class Sealed(Membership):
    """These workers serve, and have answered a seal."""

    def __init__(self, names="abc"):
        super().__init__()
        self.placement = placed(names)
        for link, name in enumerate(names):
            self.add(
                Worker(
                    link,
                    member(name),
                    False,
                    m.Report(1, Placement(), m.PackedRunState.of(RunState()), {}, [], m.Reach()),
                )
            )

    def serving(self, ticks=0):
        serving, _ = self.select(self.placement, (), ticks, has_worked=True, has_room=bool)
        self.placement = placed(names := "".join(worker.member.id for worker in serving))
        return names


def test_a_worker_that_is_lost_again_soon_is_held_down_for_twice_as_long():
    membership, hold = Sealed(), TIMEOUTS.hold_down
    membership.broken = {("a", "b")}
    assert (membership.serving(), membership.evictions) == ("ac", 1)
    assert (membership.serving(hold - 1), membership.serving(hold)) == ("ac", "abc")
    membership.broken = {("c", "b")}
    assert [membership.serving(ticks) for ticks in (hold, 3 * hold - 1, 3 * hold)] == ["ac", "ac", "abc"]


def test_a_worker_stays_benched_while_it_measures_its_cut_and_takes_nobody_along():
    membership = Sealed()
    membership.note(membership.find("b"), m.Reach(silent=dict.fromkeys("ac", TIMEOUTS.suspect)), 0)
    assert (membership.serving(), membership.serving(TIMEOUTS.drain), membership.evictions) == ("ac", "ac", 1)
    membership.note(membership.find("b"), m.Reach(), TIMEOUTS.drain)
    assert membership.serving(TIMEOUTS.drain) == "abc"


def test_a_silent_worker_is_evicted_but_one_whose_link_closed_has_only_left():
    membership = Sealed()
    membership.find("a").report = None
    membership.departed.add(membership.remove(membership.find("b").link).member.id)
    assert (membership.serving(), membership.evictions) == ("c", 1)
    assert membership.news == [f"worker {member('a').name} no longer serves, because it is silent"]


@pytest.mark.parametrize("round_trip_ticks", [0, 20])
def test_a_silence_is_a_cut_after_the_timeout_and_three_round_trips_of_either_end(round_trip_ticks):
    membership, due = Sealed(), TIMEOUTS.suspect + 3 * round_trip_ticks
    membership.note(membership.find("a"), m.Reach(silent={"b": TIMEOUTS.uneasy}), TIMEOUTS.uneasy)
    membership.note(membership.find("b"), m.Reach(round_trip_ticks=round_trip_ticks), 0)
    assert [len(membership.overdue(membership.placement, ticks)) for ticks in (due - 1, due)] == [0, 2]


def test_a_silence_ends_no_epoch_that_is_younger_than_the_timeout():
    membership = Sealed()
    membership.note(membership.find("a"), m.Reach(silent={"b": TIMEOUTS.uneasy}), 0)
    membership.installed_at = 10
    due = membership.installed_at + TIMEOUTS.suspect
    assert [len(membership.overdue(membership.placement, ticks)) for ticks in (due - 1, due)] == [0, 2]


@pytest.mark.parametrize(
    ("silences", "serving"),
    [
        ({"a": {"b": TIMEOUTS.uneasy}}, "abcde"),
        ({"a": {"b": TIMEOUTS.uneasy}, "d": {"e": TIMEOUTS.suspect}}, "abcd"),
        ({"a": {"b": TIMEOUTS.uneasy, "c": TIMEOUTS.suspect}, "b": {"d": TIMEOUTS.uneasy}}, "bcde"),
    ],
)
def test_a_short_silence_moves_work_only_beside_a_long_one_at_the_same_machine(silences, serving):
    membership = Sealed("abcde")
    for name, silent in silences.items():
        membership.note(membership.find(name), m.Reach(silent=silent), 0)
    assert membership.serving() == serving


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
        return "".join(worker.id for worker in self.absences.awaited(self.placement))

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
    assert [round(silence.seconds) for silence in missing.absences.silences()] == [600, 600]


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
        after = replace(placed(names), run=Leg(run))
        before = replace(after, departed=departed_workers(before, after))
        assert before.departed == [member(name).name for name in departed]
