"""When `watch --on-alert` runs its command, while one job takes over from another."""

import pytest

from tailrace import Result
from tailrace.analyses.values import Alert
from tailrace.cli.on_alert import AlertCommand

OLD, NEW = 1, 2


@pytest.mark.parametrize(
    ("results", "commands"),
    [
        ([(OLD, 0, True), (NEW, 1, True)], [0]),
        ([(OLD, 0, True), (NEW, 2, True), (OLD, 1, False), (NEW, 3, True)], [0, 2]),
    ],
    ids=["it fires throughout", "the old job is behind"],
)
def test_a_replacement_neither_repeats_nor_hides_an_alert(tmp_path, results, commands):
    command = AlertCommand(f"cat >> {tmp_path}/steps", ["hot"], {})
    for job, step, fired in results:
        command.see(job, "hot", Result(step, None, "ok", Alert(fired, int(fired), 1.0, ())), step)
    assert command.finish() == 0
    assert sorted(map(int, (tmp_path / "steps").read_text().split())) == commands
