"""Nothing that an analyst has written or published is passed over or rounded in silence."""

import pytest

import tailrace
from tailrace.cli.recipe_file import load_recipe
from tests.unit.campaign.test_recording import Job, ok, record


def test_a_large_integer_beside_a_float_in_a_tuple_stays_exact(tmp_path):
    record(tmp_path, Job("first", {"x": ok([(2**60 + 1, 0.5)])}))
    fields = tailrace.open_results(tmp_path)["x"].data_vars.values()
    assert [field.values[0].item() for field in fields] == [2**60 + 1, 0.5]


def test_a_file_that_exits_as_it_is_loaded_is_an_error(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (path := tmp_path / "recipe.py").write_text("import sys\nsys.exit(0)\n")
    with pytest.raises(ValueError, match="line 2: SystemExit"):
        load_recipe(path)
