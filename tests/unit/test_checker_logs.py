"""The checker reads logs that other processes are still writing."""

from contextlib import nullcontext
from types import SimpleNamespace

from tests.checker import logs


def test_a_line_that_is_finished_between_two_reads_is_left_for_the_next_time(tmp_path):
    logs.Log(path := tmp_path / "log").write(entry := logs.Read("rate"))
    line = path.read_bytes()
    growing = SimpleNamespace(open=lambda mode: nullcontext([line, line[:3], line[3:]]))
    assert list(logs.entries(growing)) == [entry]
