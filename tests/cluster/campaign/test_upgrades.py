"""An unchanged recipe goes on from the states that earlier releases saved of an analyst's own code."""

import shutil

import pytest

import tailrace
from tests.cluster.own_code_samples import RECIPE_FOLDER, RESTART, batch_job


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "format-4"])
def test_the_states_of_an_analysts_own_code_go_on_after_an_upgrade(tmp_path, release):
    folder = shutil.copytree(RECIPE_FOLDER, tmp_path / "recipe")
    sample = RECIPE_FOLDER.with_name(f"own-code-{release}.tar.xz")
    shutil.unpack_archive(sample, folder / "kept", filter="data")
    tables = batch_job(folder, [RESTART])
    rows = {name: table.sel(step=RESTART) for name, table in tables.items()}
    assert len(rows) == 31
    expected = dict.fromkeys(rows, ("ok", 0))
    if release == "0.5.0":  # It ignored what a recipe had changed in such a helper, and ran it as imported.
        expected |= dict.fromkeys(["subfolder_setting", "subfolder_memo"], ("ok", RESTART))
    if release == "format-4":  # These hold the recipe's absolute path, and the sample was written elsewhere.
        expected |= dict.fromkeys(["file_beside", "file_by_own_name"], ("ok", RESTART))
    assert {name: (row.status.item(), row.since.item()) for name, row in rows.items()} == expected
    recorded = tailrace.open_results(folder / "kept")
    redefined = {name for name, table in recorded.items() if len(set(table.definition.values)) > 1}
    assert redefined == {name for name, (_, since) in expected.items() if since}
    assert ("taken to be unchanged" in rows["file_beside"].reason.item()) == (release == "0.6.0")
    assert not rows["counter"].reason.item()
    assert (rows["sum"].value, rows["versioned"].value, rows["lagged"].value) == (14, 14, 36)
    mean = 19 / 6
    assert rows["file_beside"].value.item() == pytest.approx(3 * (9 if release == "format-4" else mean))
    assert rows["helper_setting"].value.item() == pytest.approx(4 * (6 + 4 * mean))
