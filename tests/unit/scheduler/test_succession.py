"""What a scheduler takes over from the one before it."""

import asyncio

import pytest

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.locator import Locator
from tailrace.net.system import hosts
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.leadership import succession
from tailrace.scheduler.recovery.reports import age
from tests.cluster.cli.test_startup import peer_of_version
from tests.unit.machines import DrivenScheduler, Driver, member, new_scheduler


def test_a_scheduler_whose_log_is_behind_seals_beyond_a_workers_epoch():
    scheduler = Driver(new_scheduler(epoch=3))
    scheduler.hear("a", m.Register(member("a"), 50, False))
    assert scheduler.take("a", m.Seal)[-1].epoch == scheduler.machine.log.latest.epoch == 51


def test_a_newer_recipe_outranks_an_older_run_but_a_newer_run_without_jobs_does_not():
    old = age(Placement(epoch=1, run=Leg("old"), revision=9), 0)
    assert age(Placement(epoch=2, run=Leg("new")), 0) < old < age(Placement(epoch=2, revision=1), 0)


def test_a_living_scheduler_of_another_version_keeps_its_file(tmp_path):
    with peer_of_version("0.5.0") as port:
        contact.write(path := tmp_path / "contact.json", contact.Contact("127.0.0.1", port, "token"))
        with pytest.raises(ClusterError, match="still running"):
            asyncio.run(succession.check_vacant(path))


def test_a_contact_file_that_cannot_be_read_is_not_replaced(tmp_path):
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
    cluster.hear("old", m.Register(member("old"), 7, False, cluster="ended"))
    assert cluster.take("old", m.Dismissed)
    assert not cluster.take("worker a", m.Seal)


def test_the_jobs_of_a_schedulers_own_cluster_outrank_anothers_whatever_the_epochs():
    own, other = (
        Placement(epoch=1, revision=1, cluster="own"),
        Placement(epoch=2, revision=1, cluster="other"),
    )
    assert age(own, 0, "own") > age(other, 0, "own")


@pytest.mark.parametrize(
    ("has_ended_another", "cluster_in_file", "answer"),
    [
        (True, "cluster", m.Dismissed),
        (False, "cluster", m.Seal),
        (True, "old", m.Wait),
        (True, "", m.Dismissed),
        (False, "", m.Seal),
    ],
)
def test_a_worker_is_emptied_only_if_the_log_shows_that_its_cluster_was_ended(
    has_ended_another, cluster_in_file, answer
):
    scheduler = Driver(new_scheduler(has_ended_another=has_ended_another))
    scheduler.hear("a", m.Register(member("a"), 5, False, "old", cluster_in_file))
    assert scheduler.take("a", answer)


@pytest.mark.parametrize("is_here", [False, True])
def test_nobody_leaves_a_scheduler_for_one_on_another_machines_loopback(tmp_path, is_here):
    first = contact.Contact("127.0.0.1", 1, "token", loopback=hosts.own_loopback())
    second = contact.Contact("127.0.0.1", 2, "token", loopback=first.loopback if is_here else "elsewhere")
    contact.write(path := tmp_path / "contact.json", second)
    locator = Locator(str(path))
    locator.known = first
    assert asyncio.run(locator.find_again()) == (second if is_here else first)


def test_a_stale_contact_file_does_not_undo_what_the_cluster_has_said(tmp_path):
    given = contact.Contact("head", 1, "token").at("tcp://head:1")
    contact.write(path := tmp_path / "contact.json", given)
    locator = Locator(str(path), longest_pause_s=0)
    locator.others = ["tcp://head:1", "tcp://a:2", "tcp://b:3"]

    async def try_in_turn():
        tried = []
        for _ in range(5):
            locator.pass_over(known := await locator.find_again())
            tried.append(known.host)
        contact.write(path, given.at("tcp://next:4"))
        return [*tried, (await locator.find_again()).host]

    assert asyncio.run(try_in_turn()) == ["head", "a", "b", "head", "a", "next"]
