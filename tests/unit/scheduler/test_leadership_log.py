"""The leadership log on a real file system."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from tailrace.errors import ClusterError
from tailrace.protocol.control.failure_groups import failure_groups
from tailrace.protocol.control.placement import Member
from tailrace.scheduler.leadership import succession
from tailrace.scheduler.leadership.entries import Leader, Roster
from tailrace.scheduler.leadership.folder import KEPT_ENTRIES, LogFolder
from tests.unit.machines import member


def leader(name):
    return Leader(str(name), f"tcp://{name}:1", None, 50)


@pytest.fixture
def contact_file(tmp_path):
    (path := tmp_path / "contact.json").touch()
    return path


@pytest.fixture
def folder(contact_file):
    succession.claim(contact_file, None, leader("first"))
    return LogFolder(contact_file)


def claim(folder, known, name):
    return folder.append(known, known.claimed_by(leader(name)))


def test_of_many_claims_one_wins_and_all_learn_which(folder):
    with ThreadPoolExecutor(8) as pool:
        for _ in range(10):
            outcomes = list(pool.map(claim, [folder] * 8, [folder.read()] * 8, range(8)))
            assert outcomes == [folder.read()] * 8
    assert sorted(map(int, os.listdir(folder.path))) == list(range(1, 12))


def test_a_link_that_nfs_repeats_still_wins(folder, monkeypatch):
    link = os.link
    monkeypatch.setattr(os, "link", lambda *paths: [link(*paths) for _ in range(2)])
    assert claim(folder, folder.read(), "second").leader.id == "second"


def test_a_scheduler_that_wakes_late_with_a_stale_listing_never_wins(folder, monkeypatch):
    first = folder.read()
    for name in range(2 * KEPT_ENTRIES):
        claim(folder, folder.read(), name)
    assert sum(path.stat().st_size > 0 for path in folder.path.iterdir()) == KEPT_ENTRIES
    with monkeypatch.context() as patch, pytest.raises(ClusterError):
        patch.setattr(folder, "list_numbers", lambda: [1])
        claim(folder, first, "sleeper")
    assert claim(folder, first, "sleeper").leader == leader(2 * KEPT_ENTRIES - 1)


def test_a_cache_that_hides_the_winner_makes_nobody_else_one(folder, monkeypatch):
    first, read_file = folder.read(), folder.read_file
    claim(folder, first, "winner")
    monkeypatch.setattr(folder, "read_file", lambda number: None if number > 1 else read_file(number))
    with pytest.raises(ClusterError, match="does not yet show"):
        claim(folder, first, "loser")


def test_a_leader_goes_on_after_its_folder_was_removed_unless_another_has_begun_one(folder, contact_file):
    own = folder.read()
    shutil.rmtree(folder.path)
    assert folder.append(own, own.next()) == own.next() == folder.read()
    shutil.rmtree(folder.path)
    other = succession.claim(contact_file, None, leader("other"))
    assert folder.append(own.next(), own.next().next()) == other == folder.read()


def test_only_removing_the_contact_file_begins_another_cluster(folder, contact_file):
    cluster = folder.read().cluster
    assert succession.claim(contact_file, None, leader("second")).cluster == cluster
    contact_file.unlink()
    assert succession.claim(contact_file, None, leader("third")).cluster != cluster


def test_another_users_log_is_refused(folder, monkeypatch):
    monkeypatch.setattr(os, "getuid", lambda: folder.path.stat().st_uid + 1)
    with pytest.raises(ClusterError, match="another user"):
        folder.read()


@pytest.mark.parametrize(("behind", "never_began"), [("", False), ("a", False), ("ab", False), ("ac", True)])
def test_an_epoch_never_began_if_one_of_every_two_holders_was_sealed_without_it(behind, never_began):
    roster = Roster(5, [member(name) for name in "abcd"], standbys=[1, 0, 3, 2])
    assert roster.never_began({"d": 5, "stranger": 0} | dict.fromkeys(behind, 4)) is never_began


@pytest.mark.parametrize(("workers", "racks", "most"), [(256, 0, 256), (4096, 8, 259), (4096, 0, 515)])
def test_a_stand_in_calls_few_of_many_workers_but_some_in_every_failure_group(workers, racks, most):
    members = [
        Member(
            f"w{n}", f"w{n}", f"m{n // 8}", 1, stand_in=f"s{n}", rack=f"r{n // 8 % racks}" if racks else ""
        )
        for n in range(workers)
    ]
    roster = Roster(1, members)
    assert 256 <= len(roster.sample) <= most
    assert set(failure_groups(roster.sample)) == set(failure_groups(members))
    assert all(host in roster.sample for host in roster.stand_in_hosts)
