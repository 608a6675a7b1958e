"""What a scheduler takes over from the one before it."""

import asyncio
import socket

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.locator import Locator
from tailrace.net.system import hosts
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.wire import messages as m
from tailrace.scheduler import history, succession
from tailrace.scheduler.recovery import epochs
from tailrace.scheduler.recovery.reports import age
from tailrace.scheduler.recovery.takeover import Predecessor
from tailrace.scheduler.state_machine import Scheduler
from tests.cluster.cli.test_startup import peer_of_version
from tests.unit.machines import RANK_TIMEOUT_TICKS, DrivenScheduler, Driver, member

marks = st.integers(0, (1 << epochs.MARK_BITS) - 1)


@given(marks, marks, st.integers(0, (1 << epochs.COUNT_BITS) - 2))
def test_a_successors_epochs_exceed_all_that_its_predecessor_goes_on_to_make(old, new, count):
    first = epochs.new_term(0, old)
    assert epochs.after(first + count) < epochs.new_term(first, new)


@given(marks)
def test_a_scheduler_whose_count_runs_out_keeps_its_mark(mark):
    last = epochs.new_term(0, mark) + (1 << epochs.COUNT_BITS) - 1
    assert epochs.after(last) > last
    assert epochs.have_one_maker(epochs.after(last), last)


def test_a_scheduler_without_the_contact_file_takes_the_term_after_a_workers():
    theirs = epochs.new_term(epochs.new_term(0, 1), 2) + 5
    scheduler = Driver(Scheduler(epochs.new_term(0, 3), None, RANK_TIMEOUT_TICKS))
    scheduler.hear("a", m.Register(member("a"), theirs, False))
    assert scheduler.take("a", m.Seal)[-1].epoch > theirs + 1000


def test_a_newer_recipe_outranks_an_older_run_but_a_newer_run_without_jobs_does_not():
    old = age(Placement(epoch=1, run="old", revision=9), RunState())
    assert (
        age(Placement(epoch=2, run="new"), RunState()) < old < age(Placement(epoch=2, revision=1), RunState())
    )


@pytest.mark.parametrize(("listens", "fate"), [(False, Predecessor.ENDED), (True, Predecessor.SILENT)])
def test_a_port_that_takes_a_connection_and_says_nothing_is_no_sign_of_an_end(tmp_path, listens, fate):
    with socket.socket() as port:
        port.bind(("127.0.0.1", 0))
        if listens:
            port.listen()
        contact.write(path := tmp_path / "contact.json", contact.Contact(*port.getsockname(), "token"))
        assert asyncio.run(succession.find_predecessor(path)) is fate


def test_a_living_scheduler_of_another_version_keeps_its_file(tmp_path):
    with peer_of_version("0.5.0") as port:
        contact.write(path := tmp_path / "contact.json", contact.Contact("127.0.0.1", port, "token"))
        with pytest.raises(ClusterError, match="still running"):
            asyncio.run(succession.find_predecessor(path))


def test_only_a_file_that_no_scheduler_wrote_begins_a_new_cluster(tmp_path):
    path = tmp_path / "contact.json"
    assert succession.read_earlier(path) is None
    path.touch()
    assert succession.read_earlier(path) is None
    with pytest.raises(ClusterError, match="cannot be read"):
        succession.read_earlier(tmp_path)


def test_a_worker_of_another_cluster_is_dismissed_once_this_one_has_had_a_job():
    cluster = DrivenScheduler()
    cluster.start_run()
    cluster.start_job(1)
    cluster.hear("old", m.Register(member("old"), epochs.new_term(0, 1), False, cluster="ended"))
    assert cluster.take("old", m.Dismissed)
    assert not cluster.take("worker a", m.Seal)


def test_the_jobs_of_a_schedulers_own_cluster_outrank_anothers_whatever_the_epochs():
    own, other = (
        Placement(epoch=1, revision=1, cluster="own"),
        Placement(epoch=2, revision=1, cluster="other"),
    )
    assert age(own, RunState(), "own") > age(other, RunState(), "own")


@pytest.mark.parametrize(
    ("begins_empty", "cluster_in_file", "answer"),
    [(True, "new", m.Dismissed), (True, "old", m.Wait), (True, "", m.Seal), (False, "new", m.Seal)],
)
def test_only_a_removed_file_empties_a_worker_and_only_one_that_has_read_the_new_file(
    begins_empty, cluster_in_file, answer
):
    scheduler = Driver(Scheduler(100, None, RANK_TIMEOUT_TICKS))
    scheduler.machine.cluster, scheduler.machine.begins_empty = "new", begins_empty
    scheduler.hear("a", m.Register(member("a"), 5, False, "old", cluster_in_file))
    assert scheduler.take("a", answer)


@pytest.mark.parametrize(
    ("starts", "ended"),
    [("A B", "a"), ("A B b b", "a"), ("A B C", "ab"), ("A b", ""), ("A B a", ""), ("A B a b", "")],
)
def test_a_cluster_has_ended_only_if_the_present_one_has_had_the_file_since_its_removal(
    tmp_path, starts, ended
):
    """Each letter is a scheduler of that cluster, and a capital is one that found no file."""
    for epoch, name in enumerate(starts.split()):
        own = contact.Contact("head", 1, "token", cluster=name.lower(), epoch=epoch, path=f"{tmp_path}/file")
        found = history.add(own, found_no_file=name.isupper())
    assert found == set(ended)


@pytest.mark.parametrize("is_here", [False, True])
def test_nobody_leaves_a_scheduler_for_one_on_another_machines_loopback(tmp_path, is_here):
    first = contact.Contact("127.0.0.1", 1, "token", loopback=hosts.own_loopback())
    second = contact.Contact("127.0.0.1", 2, "token", loopback=first.loopback if is_here else "elsewhere")
    contact.write(path := tmp_path / "contact.json", second)
    locator = Locator(str(path))
    locator.known = first
    assert asyncio.run(locator.find_again()) == (second if is_here else first)
