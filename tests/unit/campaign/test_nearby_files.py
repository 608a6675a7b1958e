"""Which files a job notes for the modules that workers import."""

import pytest

from tailrace.campaign.imports.nearby_files import NearbyFiles
from tailrace.executor.own_modules import Text


@pytest.mark.parametrize(
    ("place", "source"),
    [
        ("project/code/table1", "open(HERE / f'table{NUMBER}')"),
        ("project/data/fits/table", "open(HERE.parent / 'data/fits' / 'table')"),
        ("far/away/table", "open('ROOT/far/away/table')"),
        ("far/away/table", "open(os.environ['TABLES'] + '/away/table')"),
        pytest.param(
            "far/away/table",
            "open(library.find_table())",
            marks=pytest.mark.xfail(reason="bugs 5833 and 5835", strict=True),
        ),
    ],
)
def test_a_new_mode_is_told_from_another_file(tmp_path, monkeypatch, place, source):
    monkeypatch.setenv("TABLES", str(tmp_path / "far"))
    (table := tmp_path / place).parent.mkdir(parents=True)
    table.write_text("1")
    (other := tmp_path / "other").write_text("2")
    text = Text(str(tmp_path / "project/code/model.py"), source.replace("ROOT", str(tmp_path)).encode())
    version = NearbyFiles({"model": text}).version_at(str(table))
    table.chmod(0o600)
    assert version.is_at(str(table))
    other.replace(table)
    assert not version.is_at(str(table))
