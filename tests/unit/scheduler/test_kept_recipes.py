"""The file in which a scheduler keeps its recipes for the next cluster."""

import errno
from dataclasses import replace
from unittest import mock

import pytest

from tailrace.campaign import submitted
from tailrace.net import contact
from tailrace.protocol.control.job_records import JobRecord, JobVersion, Span
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.leadership.recipes import KeptRecipes, RecipeFiles


def kept(name):
    return KeptRecipes([JobRecord(name, [JobVersion(1, name)])], {"1-recipe": name.encode()})


@pytest.fixture
def files(tmp_path):
    contact.log_folder(path := tmp_path / "contact.json").mkdir()
    return lambda epoch: RecipeFiles(path, Entry(1, "cluster", Leader("", "", None, 0), epoch))


def test_a_scheduler_that_wakes_does_not_overwrite_its_successors_recipes(files):
    old, new = files(9), files(10)
    old.keep(kept("first"))
    new.keep(kept("second"))
    old.keep(kept("late"))
    assert files(11).read() == kept("second")


@pytest.mark.parametrize("ending", ["stopped", "cancelled"])
def test_a_scheduler_that_wakes_does_not_bring_back_what_its_successor_has_ended(files, ending):
    old, new = files(9), files(10)
    old.keep(kept("first"))
    new.keep_none() if ending == "stopped" else new.keep(KeptRecipes())
    old.keep(kept("first"))
    assert files(11).read() == KeptRecipes()


def test_a_stop_on_a_full_disk_removes_the_recipes(files):
    (own := files(1)).keep(kept("first"))
    with mock.patch("os.fsync", side_effect=OSError(errno.ENOSPC, "No space left on device")):
        own.keep_none()
    assert files(2).read() == KeptRecipes()


def test_a_removed_file_is_written_again_and_only_its_owner_can_read_it(files, tmp_path):
    (own := files(1)).keep(kept("first"))
    (path,) = tmp_path.glob("*/*")
    path.unlink()
    own.keep(kept("first"))
    assert (files(2).read(), path.stat().st_mode & 0o077) == (kept("first"), 0)


def test_a_file_that_is_cut_short_or_of_another_release_is_left_out_with_a_warning(files, tmp_path, caplog):
    files(1).keep(kept("first"))
    (path,) = tmp_path.glob("*/*")
    whole = path.read_bytes()
    with mock.patch("tailrace.scheduler.leadership.recipes.__version__", "9.9"):
        assert files(2).read() == KeptRecipes()
    for size in range(len(whole)):
        path.write_bytes(whole[:size])
        assert files(2).read() == KeptRecipes()
    assert caplog.text.count("submit them again") == 1 + len(whole)


def test_only_living_recipes_are_kept_and_nothing_of_their_programs():
    versions = [
        JobVersion(1, "edge", ending="replaced"),
        JobVersion(2, "edge", 5, saved="/kept", spans=[Span(0, "run", 0, job=7)], recorded=[1, 2], line=1),
        JobVersion(3, "edge", is_dict=True),
    ]
    left = JobVersion(2, "edge", 5, saved="/kept", recorded=[2], line=1)
    assert JobRecord("edge", versions).for_next_cluster() == JobRecord("edge", [left])


@pytest.mark.parametrize(("saved", "left"), [("", ["by path"]), ("/kept", ["by name", "by path"])])
def test_a_state_that_was_only_in_memory_is_not_to_be_adopted_on_the_next_cluster(saved, left):
    adopt = {"by name": "step-1-000000000000", "by path": "/other/step-1-000000000000"}
    (version,) = (
        JobRecord("edge", [JobVersion(1, "edge", saved=saved, adopt=adopt)]).for_next_cluster().versions
    )
    assert list(version.adopt) == left


@pytest.mark.parametrize("mode", [0o620, 0o602, "another owner's"])
def test_a_file_that_another_user_may_have_written_is_left_out_with_a_warning(files, tmp_path, caplog, mode):
    files(1).keep(kept("first"))
    (path,) = tmp_path.glob("*/*")
    path.chmod(0o644)
    assert files(2).read() == kept("first")
    if isinstance(mode, int):
        path.chmod(mode)
    with mock.patch("os.getuid", return_value=path.stat().st_uid + isinstance(mode, str)):
        assert files(2).read() == KeptRecipes()
    assert "submit them again: another user may have written" in caplog.text


def test_the_same_recipe_is_another_one_on_another_python():
    recipe = submitted.of(lambda arrays: {"all": arrays["u"]})
    own = recipe.digest()
    assert replace(recipe, recorded={}).digest() == own
    with mock.patch("tailrace.protocol.pythons.VERSION", "3.99"):
        assert recipe.digest() != own
