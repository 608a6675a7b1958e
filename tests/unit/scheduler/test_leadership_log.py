"""The leadership log on a real file system."""

import errno
import os
import resource
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.protocol.control.failure_groups import failure_groups
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.wire.messages import Dismissed, Register
from tailrace.scheduler.leadership import succession
from tailrace.scheduler.leadership.entries import Leader, Roster
from tailrace.scheduler.leadership.folder import KEPT_ENTRIES, LogFolder
from tailrace.scheduler.leadership.log import LogOperation
from tailrace.scheduler.membership.applicants import refusal_of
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


def grow(folder, entries):
    for _ in range(entries):
        folder.append(latest := folder.read(), latest.next())
    return folder.read()


def contact_of(entry, contact_file):
    return contact.Contact("first", 1, "token", cluster=entry.cluster, path=str(contact_file))


@pytest.mark.parametrize("is_exchanged", [False, True])
@pytest.mark.parametrize("old_entries", [1, 3, 30])
def test_an_earlier_clusters_log_deposes_nobody(folder, contact_file, tmp_path, old_entries, is_exchanged):
    grow(folder, old_entries)
    folder.path.rename(tmp_path / "backup")
    succession.claim(contact_file, None, leader("living"))
    own = grow(folder, 3)
    if is_exchanged:
        shutil.rmtree(folder.path)
    shutil.copytree(tmp_path / "backup", folder.path, dirs_exist_ok=True)
    assert folder.catch_up(own) == own
    succession.mend(contact_of(own, contact_file), own)
    assert (folder.read().leader, folder.read().epoch) == (own.leader, own.epoch)
    successor = claim(folder, own, "successor")
    assert successor.leader.id == "successor"
    assert folder.append(own, own.next()) == successor


def test_a_leader_puts_back_its_contact_file_and_the_end_of_its_log(folder, contact_file):
    own = grow(folder, 3)
    for path in (contact_file, folder.path / "3", folder.path / "4"):
        path.unlink()
    succession.mend(contact_of(own, contact_file), own)
    assert (folder.read(), contact.read(contact_file)) == (own, contact_of(own, contact_file))


def test_a_claim_in_a_copy_of_the_folder_begins_another_cluster(folder, contact_file, tmp_path_factory):
    earlier = contact_of(folder.read(), contact_file)
    copy = shutil.copytree(contact_file.parent, tmp_path_factory.mktemp("trial") / "copy")
    assert succession.claim(copy / contact_file.name, earlier, leader("trial")).cluster != earlier.cluster
    assert succession.claim(contact_file, earlier, leader("second")).cluster == earlier.cluster


def test_a_backup_by_hard_links_stays_whole(folder, tmp_path):
    os.link(folder.path / "1", backup := tmp_path / "backup")
    content = backup.read_bytes()
    grow(folder, KEPT_ENTRIES)
    assert (backup.read_bytes(), (folder.path / "1").read_bytes()) == (content, b"")


@contextmanager
def no_room_for_files():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_a_read_finds_out_that_the_log_can_no_longer_be_written(folder):
    read = LogOperation(folder.read(), None, tries_write=True)
    with no_room_for_files():
        outcome = read.run(folder)
    assert "cannot be written" in str(outcome)
    assert read.run(folder) == folder.read()


def test_a_plain_read_sees_a_full_disk_without_writing(folder, monkeypatch):
    read = LogOperation(folder.read(), None)
    with no_room_for_files():
        assert read.run(folder) == folder.read()
    monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result((4096, 4096, 9, 0, 0, 9, 9, 9, 0, 255)))
    assert "No space left" in str(read.run(folder))


def test_a_failed_write_of_the_contact_file_leaves_no_draft(contact_file):
    with pytest.raises(ClusterError, match="cannot be written"), no_room_for_files():
        contact.write(contact_file, "content")
    assert list(contact_file.parent.iterdir()) == [contact_file]


def test_the_log_of_a_later_cluster_in_another_folder_deposes_nobody(contact_file, tmp_path):
    folder, trial = LogFolder(contact_file), tmp_path / "trial.json"
    own = succession.claim(contact_file, None, replace(leader("living"), contact_file=str(contact_file)))
    succession.claim(trial, None, replace(leader("trial"), contact_file=str(trial)))
    grow(LogFolder(trial), 3)
    shutil.copytree(LogFolder(trial).path, folder.path, dirs_exist_ok=True)
    assert folder.catch_up(own) == own
    succession.mend(contact_of(own, contact_file), own)
    assert folder.read().leader == folder.append(own, own.next()).leader == own.leader


def test_a_leader_puts_back_a_removed_folder(folder, contact_file):
    own = folder.read()
    shutil.rmtree(contact_file.parent)
    succession.mend(contact_of(own, contact_file), own)
    assert LogOperation(own, None, tries_write=True).run(folder) == own == folder.read()
    assert contact.read(contact_file) == contact_of(own, contact_file)


@pytest.mark.parametrize("size_bytes", [0, 10])
@pytest.mark.parametrize("has_leader", [False, True])
def test_the_log_goes_on_behind_files_that_were_cut_short(folder, contact_file, size_bytes, has_leader):
    own = grow(folder, 3)
    for path in (contact_file, *folder.path.iterdir()):
        os.truncate(path, size_bytes)
    if has_leader:
        succession.mend(contact_of(own, contact_file), own)
        assert (folder.read().epoch, contact.read(contact_file)) == (own.epoch, contact_of(own, contact_file))
    successor = succession.claim(contact_file, None, leader("successor"))
    assert folder.append(own, own.next()) == successor


def test_a_second_mount_of_the_folder_is_no_copy(folder, contact_file, tmp_path_factory, monkeypatch):
    earlier = contact_of(folder.read(), contact_file)
    (mount := tmp_path_factory.mktemp("second") / "mount").symlink_to(contact_file.parent)
    monkeypatch.setattr(os.path, "samestat", lambda *_: False)  # It has another device number.
    assert succession.claim(mount / contact_file.name, earlier, leader("second")).cluster == earlier.cluster


def test_on_a_full_disk_each_entry_takes_the_room_of_an_older_one(folder, monkeypatch):
    grow(folder, 2)
    link_file = folder.link_file

    def link_if_there_is_room(number, content):
        if sum(path.stat().st_size > 0 for path in folder.path.iterdir()) >= 3:
            raise OSError(errno.ENOSPC, "No space left on device")
        link_file(number, content)

    monkeypatch.setattr(folder, "link_file", link_if_there_is_room)
    assert grow(folder, 2 * KEPT_ENTRIES).number == 3 + 2 * KEPT_ENTRIES


def test_no_worker_of_a_later_cluster_is_dismissed_even_once_another_has_raised_the_epoch(
    folder, contact_file
):
    contact_file.unlink()
    restored = succession.claim(contact_file, None, leader("restored"))
    earlier, later = (Register(member("a"), restored.epoch + age, False, "other") for age in (-1, 1000))
    entry = restored.next(beyond_epoch=later.epoch)
    assert [refusal_of(register, entry, Placement()) for register in (earlier, later)] == [Dismissed(), None]
