"""Which results begin an alert, and what becomes of a command that cannot be started."""

import errno
import json
import subprocess
from contextlib import nullcontext
from unittest import mock

import pytest

from tailrace import ClusterError
from tailrace.analyses.values import Alert
from tailrace.cli.notify import notices
from tailrace.cli.notify import notifier as notifying
from tailrace.cli.notify.notifier import Notifier, Notify, WatchedMember
from tailrace.cli.on_alert import AlertCommand, Firings
from tailrace.client import Result
from tailrace.protocol.control.status import RunStatus
from tests.system import eventually
from tests.unit.client.test_notices import status


def result(step, is_fired, run="a"):
    if is_fired is None:
        return Result(step, None, "skipped", None, run=run)
    return Result(step, None, "ok", Alert(is_fired, int(is_fired), 1.0, ()), run=run)


@pytest.mark.parametrize(
    ("stride", "results", "commands"),
    [
        (1, [(0, True), (1, True)], [0]),
        (1, [(0, True), (1, None), (2, True), (3, False), (4, None), (5, True)], [0, 5]),
        (1, [(0, True), (2, True), (1, False), (3, True)], [0, 2]),
        (1, [(0, True), (8, True, "a+1"), (1, True), (9, True, "a+1"), (2, False)], [0, 8]),
        (5, [(0, True), (5, True, "b"), (10, True, "b"), (5, True, "c")], [0]),
        (1, [(0, False), (1, False), (2, True), (1, True, "b")], [2, 1]),
    ],
    ids=["throughout", "skips", "a replaced job is behind", "a hung leg", "restarts", "a rollback"],
)
def test_a_firing_is_judged_against_the_step_before_it(stride, results, commands):
    firings = Firings()
    assert [own[0] for own in results if firings.begun("hot", result(*own), own[0] - stride)] == commands


@pytest.fixture
def refusals(monkeypatch):
    """No process starts while this list has an error."""
    errors, start = [OSError(errno.EMFILE, "Too many open files")], subprocess.Popen

    def start_unless_refused(*arguments, **options):
        if errors:
            raise errors.pop()
        return start(*arguments, **options)

    monkeypatch.setattr(subprocess, "Popen", start_unless_refused)
    return errors


def test_a_notice_is_kept_until_its_command_has_started(refusals, tmp_path):
    log = tmp_path / "told"
    with Notifier(Notify(f"cat >> {log}", 600), str(tmp_path / "no-cluster.json"), "job") as notifier:
        notifier.see_result("hot", result(0, True), [()])
        assert not refusals
        eventually(lambda: log.exists() and '"fired"' in log.read_text())


def test_an_alerts_command_is_tried_until_it_has_started(refusals, tmp_path):
    command = AlertCommand(f"cat > {tmp_path / 'told'}", ["hot"])
    command.see("hot", result(0, True), True, {})
    eventually((tmp_path / "told").exists)
    assert command.finish() == 0 and not refusals


def test_a_notifier_whose_thread_has_died_fails_its_command(monkeypatch, tmp_path):
    def has_failed():
        try:
            notifier.check()
        except ZeroDivisionError:
            return True

    notifier = Notifier(Notify("true", 600), str(tmp_path / "no-cluster.json"), "job")
    with pytest.raises(ZeroDivisionError), notifier, monkeypatch.context() as patch:
        patch.setattr(notifier, "look", lambda: 1 / 0)
        eventually(has_failed)


@pytest.mark.parametrize(("state", "told"), [("ended", "closed"), (None, "cluster-lost")])
def test_a_cluster_that_its_pool_has_ended_is_not_lost(monkeypatch, tmp_path, state, told):
    monkeypatch.setattr(notices, "SILENT_S", 0)
    last_run = state and RunStatus("a", state, 1, [], 0, 0, 0, 0.0, "")
    notify, member = Notify(f"cat >> {tmp_path / 'told'}", 600), WatchedMember("m", lambda: last_run)
    with Notifier(notify, str(tmp_path / "no-cluster.json"), "job", member):
        pass
    assert [json.loads(line)["event"] for line in (tmp_path / "told").read_text().splitlines()] == [told]


@pytest.mark.parametrize("answer", [status(step=1), ClusterError("no answer")], ids=["answered", "silent"])
@pytest.mark.parametrize("is_paused", [True, False])
def test_time_counts_against_a_run_unless_it_passes_amid_one_look(monkeypatch, answer, is_paused):
    clock, client, told = mock.Mock(return_value=0), mock.MagicMock(), []
    monkeypatch.setattr(notifying, "time", mock.Mock(monotonic=clock))
    monkeypatch.setattr(notifying, "Client", lambda *_: nullcontext(client))
    notifier = Notifier(Notify("true", 600), "no-cluster.json", "job")
    monkeypatch.setattr(notifier, "_send", told.extend)
    monkeypatch.setattr(notifier, "_endings_in", lambda _: {})
    client.status = ask = mock.Mock(side_effect=[answer, answer])
    notifier.look()

    def ask_for_a_minute():
        clock.return_value = 60
        return ask()

    clock.return_value, client.status = 1 if is_paused else 60, ask_for_a_minute
    notifier.look()
    assert len(told) == (not is_paused)
