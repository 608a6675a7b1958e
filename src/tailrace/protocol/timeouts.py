"""How long the roles wait for each other, in ticks. `docs/reference.md` lists those that users notice.

A timeout may move work to another worker. It never gives up data, ends a run or changes a result.
"""

from dataclasses import astuple, dataclass

ROUND_TRIPS = 3
"""Timeouts for a silent worker grow by this many of its round trips, as TCP needs to replace a packet."""
PULSES_PER_TICK = 4
DOUBTFUL_PULSES = 6
"""The scheduler hears of a worker that has missed this many pulses in a row, and asks it for an echo."""
STOPPED_PULSES = 11
"""A worker that has missed this many, and has sent no echo, loses its work."""
EXCUSED_TICKS = 2
"""A busy worker sends an excuse for every so many ticks that it falls behind."""


def less_excused(silent_ticks: int, excused_ticks: int) -> int:
    """A silence counts in the silent worker's own ticks. Its excuses earn nothing for a later one."""
    return max(silent_ticks - excused_ticks, min(silent_ticks, 0))


@dataclass(frozen=True)
class Timeouts:
    """The fields are in ascending order, and each relies on being no shorter than those above it."""

    retry: int = 2
    """Between two dials of a peer that did not answer."""
    regroup: int = 2
    """While no job gets steps, a new worker waits this long for others that join with it."""
    suspect_report: int = 3
    """A seal waits this long for a worker that another has found silent."""
    beat: int = 4
    """Between two heartbeats on a link."""
    witness: int = 7
    """A worker whose peer has been silent for this long probes others, to show which is cut off."""
    report: int = 8
    """A seal stops waiting once no report has come for this long."""
    download: int = 8
    """A worker that hears nothing from the peer that it downloads from asks the scheduler instead."""
    uneasy: int = 10
    """A worker reports a silence of this length. It moves no work, but bears out a longer one."""
    root_beat: int = 10
    """Between two heartbeats from the root of the relay tree to the scheduler."""
    suspect: int = 15
    """A silence of this length moves work."""
    bulk_beat: int = 20
    """Between two heartbeats on a rank's bulk link."""
    round_trip: int = 20
    """The longest round trip that the timeouts allow for."""
    log_read: int = 20
    """Between two reads of the leadership log, by which a scheduler learns that it has been replaced."""
    failover: int = 30
    """A failover has normally ended by now, so a rank that has heard of none asks the scheduler."""
    silent_rank: int = 30
    """The status names a rank that has been silent for this long."""
    reader: int = 30
    """A worker tells the scheduler of a stream's reader for this long after it has heard from that."""
    hold_down: int = 30
    """A worker that was lost gets no work for this long, and ranks keep away from one that they lost."""
    reminder: int = 30
    """Between two answers to a rank that waits for its run, and at most between two of its questions."""
    install: int = 50
    """A worker sends heartbeats for this long to a peer that has the next placement before it does."""
    held_schedule: int = 50
    """A primary holds a rank's schedule back for this long at most, while the rank's standing vote lasts."""
    stall: int = 75
    """One link is silent, while others to the same peer are heard. This allows TCP five timeouts in a row."""
    end_marker: int = 90
    """A closing rank waits this long to deliver its end marker: enough for a complaint to be acted on."""
    lookup: int = 90
    """A waiting rank that has had no reminder for this long takes its link to the scheduler for dead."""
    rejoin: int = 100
    """A side that may itself be cut off leaves nobody out until no worker has returned for this long."""
    minority: int = 160
    """A side with less than half waits this long, by when a stand-in among the others would have led."""
    stuck: int = 200
    """A task that has run or slept for this long may be suspended, and a store's turn gets no excuse."""
    abandon: int = 300
    """A closing rank that hears no worker gives up its pending steps."""
    late_report: int = 300
    """A seal waits at most this long for a worker that is still receiving a large message before it."""
    damaged_path: int = 300
    """Two machines count as cut apart for this long, once a link between them has damaged every try."""
    relapse: int = 450
    """What is lost again within this time of its return is held down for twice as long."""
    firewall: int = 600
    """A replaced scheduler believes the refusals of most machines after this."""
    hung_scheduler: int = 600
    """A scheduler that has been busy with one event for this long lets a stand-in take over."""
    drain: int = 6000
    """A closing rank gives up its pending steps even though a worker is still taking them."""

    def __post_init__(self) -> None:
        assert list(astuple(self)) == sorted(astuple(self))
        assert self.failover >= self.suspect + self.report + self.beat
        assert self.bulk_beat % self.beat == 0  # They share a wake-up.
        assert self.stall >= self.suspect + ROUND_TRIPS * self.round_trip
        assert self.lookup >= 3 * self.reminder
        assert self.end_marker >= self.stall + self.suspect


TIMEOUTS = Timeouts()
