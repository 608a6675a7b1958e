"""A state of Tailrace 0.5.0 does not say which files its functions have read."""

import pytest
from msgspec.structs import replace

from tailrace.protocol.state.snapshots import History, Segment, Snapshot
from tailrace.scheduler.jobs.restore_sources import restore_source_of
from tests.unit.campaign.test_identity import submitted


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_an_edited_file_resets_a_state_that_has_grown_from_an_older_one(tmp_path, is_upgraded):
    def version(gain):
        (file := tmp_path / "gain.txt").write_text(gain)
        return submitted(tmp_path / gain, f"def f(x): return np.loadtxt({str(file)!r})")

    second = version("1").states.signature
    first = replace(second, inputs="", blocks="") if is_upgraded else second
    history = History(
        [Segment("a", 0, 5), Segment("b", 5, 10, "a"), Segment("c", 10, 10, "b")],
        [
            Snapshot("x", first, 1, "a", 1, 1, 4, 5, True, since=0),
            Snapshot("x", second, 1, "b", 2, 2, 9, 10, True, since=0),
        ],
    )
    assert "that it reads has changed" in restore_source_of(3, version("1000"), history, None, 10).note
