"""A rank's shell between steps, on a clock that the test moves."""

import threading
from unittest import mock

import pytest

from tailrace.bridge.machine import Rank
from tailrace.bridge.shell import RankShell
from tailrace.protocol import messages as m
from tailrace.protocol.machine import BEAT_TICKS, SCHEDULER, SUSPECT_TICKS


class Clocked:
    """A rank that has its route. Time counts in ticks, and the shell's wakings are counted."""

    def __init__(self, monkeypatch):
        self.now = self.wakings = 0
        self.beats, self.complaints, self.timers, self.links = [], [], [], {}
        loop = mock.Mock(call_later=self.call_later)
        loop.call_soon = lambda work: self.call_later(0, work)
        monkeypatch.setattr("asyncio.get_running_loop", lambda: loop)
        monkeypatch.setattr("tailrace.bridge.shell.perf_counter", lambda: self.now)
        for module in ("bridge", "net"):
            monkeypatch.setattr(f"tailrace.{module}.shell.TICK_S", 1)
        self.shell = RankShell(Rank(m.Join("a", "", 1, 2, {}, None, 0.2), "here"), "", threading.Lock())
        self.shell.dial = self.dial
        self.shell.start()
        self.hear(SCHEDULER, m.Directions("run", 1, "worker"))
        self.hear("worker", m.Route(1, "worker"))

    def call_later(self, delay_s, work):
        self.timers.append(timer := (self.now + delay_s, work))
        return mock.Mock(cancel=lambda: timer in self.timers and self.timers.remove(timer))

    def dial(self, link, address):
        self.links[address], self.shell.connections[link] = link, mock.Mock(send=self.sent)

    def sent(self, message, payload):
        if isinstance(message, m.Beat):
            self.beats.append(self.now)
        elif isinstance(message, m.Join) and message.suspect:
            self.complaints.append(self.now)

    def hear(self, address, message):
        self.shell.received(self.links[address], message, b"")
        self.run_timers()

    def run_timers(self):
        while due := [timer for timer in self.timers if timer[0] <= self.now]:
            self.timers.remove(due[0])
            due[0][1]()

    def live(self, ticks, beating=True):
        for _ in range(ticks):
            self.now += 1
            beat = beating and self.now % BEAT_TICKS == 1
            self.wakings += beat or any(due <= self.now for due, _ in self.timers)
            self.run_timers()
            if beat:
                self.hear("worker", m.Beat())


@pytest.fixture
def rank(monkeypatch):
    made = Clocked(monkeypatch)
    made.live(4 * BEAT_TICKS + 1)
    yield made
    made.shell.stop()


def test_an_idle_rank_wakes_only_for_its_primarys_beats_and_answers_each(rank):
    began, rank.wakings, rank.beats = rank.now, 0, []
    rank.live(10 * BEAT_TICKS)
    assert rank.wakings == 10
    assert rank.beats == [began + n * BEAT_TICKS for n in range(1, 11)]


def test_it_misses_its_primary_no_later_for_having_rested(rank):
    began, rank.beats = rank.now, []
    rank.live(SUSPECT_TICKS, beating=False)
    assert rank.complaints == [began + SUSPECT_TICKS]
    assert len(rank.beats) == SUSPECT_TICKS // BEAT_TICKS


def test_it_does_not_blame_its_primary_for_its_own_pause(rank):
    rank.now += 1000
    rank.live(BEAT_TICKS, beating=False)
    assert not rank.complaints


def test_a_new_primary_is_not_charged_with_the_rest(rank):
    rank.live(BEAT_TICKS - 1)
    rank.hear("worker", m.Route(2, "successor"))
    began = rank.now
    rank.live(SUSPECT_TICKS, beating=False)
    assert rank.complaints == [began + SUSPECT_TICKS]


def test_a_put_does_not_set_the_phase_of_the_ticks(rank):
    rank.now += 1.25
    with mock.patch("os.read"):
        rank.shell._ring()
    rank.run_timers()
    assert [due for due, _ in rank.timers] == [rank.now + 0.75]


def test_a_rest_is_not_taken_for_starvation_at_any_pace(rank):
    for ticks in [*range(1, 30)] * BEAT_TICKS:
        assert not rank.shell.was_starved(rank.now), ticks
        with mock.patch("os.read"):
            rank.shell._ring()
        rank.live(ticks)
