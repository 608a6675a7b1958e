"""A file that another machine makes is found at once, although NFS remembers that it was missing."""

import io
import os
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from tailrace.bridge.pool_member import Applicant, Description, MemberFiles
from tailrace.errors import ClusterError
from tailrace.net import contact

SCHEDULER = contact.Contact("127.0.0.1", 1, "token")


@pytest.fixture
def nfs(monkeypatch, tmp_path):
    """Imitates nfs(5): a failed look-up holds until its folder is opened. Returns the missing paths."""
    missing = set()

    def cached(call):
        def look_up(path, *arguments, **options):
            if isinstance(path, str | Path) and Path(path).is_relative_to(tmp_path):
                for level in [*reversed(Path(path).parents), Path(path)]:
                    if level in missing or not os.access(level, os.F_OK):
                        missing.add(level)
                        raise FileNotFoundError(2, "No such file or directory")
                if call is real_open:
                    missing.difference_update([child for child in missing if child.parent == Path(path)])
            return call(path, *arguments, **options)

        return look_up

    real_open = os.open
    for module, name in (os, "open"), (os, "stat"), (io, "open"):
        monkeypatch.setattr(module, name, cached(getattr(module, name)))
    return missing


def write_elsewhere(path):
    """The built-in `open` passes the imitated cache by, as another machine does."""
    with suppress(FileExistsError):
        os.mkdir(path.parent)
    with open(path, "w") as file:
        file.write('{"host": "127.0.0.1", "port": 1, "token": "token"}')


@pytest.mark.parametrize("name", ["run.json", "new/run.json"])
def test_a_contact_file_is_found_by_a_process_that_has_looked_too_early(nfs, tmp_path, name):
    with pytest.raises(ClusterError, match="No such file"):
        contact.read(tmp_path / name)
    assert nfs
    write_elsewhere(tmp_path / name)
    assert contact.read(tmp_path / name) == SCHEDULER


def test_a_waiting_member_of_a_pool_finds_the_cluster_that_it_is_given(nfs, tmp_path):
    files, locator = MemberFiles.named(tmp_path, "a"), SimpleNamespace()
    for folder in files.folder.parent, files.folder:
        folder.mkdir()
    Applicant(str(tmp_path), Description("a"), 2, None).guide(locator)
    with pytest.raises(ClusterError, match="yet to give"):
        locator.present_address()
    write_elsewhere(files.contact_file)
    assert locator.present_address() == str(files.contact_file)
