"""How long the roles wait for each other, in ticks. `docs/reference.md` lists those that users notice.

A timeout may move work to another worker. It never gives up data, ends a run or changes a result.
"""

from dataclasses import astuple, dataclass


@dataclass(frozen=True)
class Timeouts:
    """The fields are in ascending order, and each relies on being no shorter than those above it."""

    retry: int = 2
    """Between two dials of a peer that did not answer."""
    regroup: int = 2
    """A new worker waits this long for others that join with it, so that one epoch serves them all."""
    suspect_report: int = 3
    """A seal waits this long for a worker that another has accused."""
    beat: int = 4
    """Between two heartbeats on a link."""
    witness: int = 7
    """A worker whose peer has been silent for this long dials a third, to show which of them is cut off."""
    report: int = 8
    """A seal stops waiting once no report has come for this long."""
    download: int = 8
    """A worker that hears nothing from the peer that it downloads from asks the scheduler instead."""
    uneasy: int = 10
    """A silence that is too short for an accusation, but long enough to bear out another worker's."""
    root_beat: int = 10
    """Between two heartbeats from the root of the relay tree to the scheduler."""
    suspect: int = 15
    """A peer that has been silent for this long is reported, and its work moves."""
    bulk_beat: int = 20
    """Between two heartbeats on a rank's bulk link."""
    log_read: int = 20
    """Between two reads of the leadership log, by which a scheduler learns that it has been replaced."""
    failover: int = 30
    """A failover has normally ended by now, so a rank that has heard of none asks the scheduler."""
    silent_rank: int = 30
    """The status names a rank that has been silent for this long."""
    first_term: int = 30
    """The first time that a worker is benched, or that ranks are kept away from it, lasts this long."""
    reminder: int = 30
    """Between two answers to a rank that waits for its run, and at most between two of its questions."""
    install: int = 50
    """A worker sends heartbeats for this long to a peer that has the next placement before it does."""
    storm: int = 60
    """Evictions that follow each other within this time, with no result between them, are a storm."""
    stall: int = 75
    """One link is silent, while others to the same peer are heard. This allows TCP five timeouts in a row."""
    end_marker: int = 90
    """A closing rank waits this long to deliver its end marker: enough for a complaint to be acted on."""
    lookup: int = 90
    """A waiting rank that has had no reminder for this long takes its link to the scheduler for dead."""
    rejoin: int = 100
    """A side that may itself be cut off leaves nobody out until no worker has returned for this long."""
    stuck: int = 200
    """An analysis whose task has run or slept for this long may be suspended."""
    abandon: int = 300
    """A closing rank that hears no worker gives up its pending steps."""
    longest_term: int = 450
    """The longest that a worker is benched, or that ranks are kept away from it, before another try."""
    calm: int = 600
    """The timeouts that a storm has lengthened return to normal after this."""
    hung_scheduler: int = 600
    """A scheduler that has been busy with one event for this long lets a stand-in take over."""
    drain: int = 6000
    """A closing rank gives up its pending steps even though a worker is still taking them."""

    def __post_init__(self) -> None:
        assert list(astuple(self)) == sorted(astuple(self))
        assert self.failover >= self.suspect + self.report + self.beat
        assert self.bulk_beat % self.beat == 0  # They share a wake-up.
        assert self.lookup >= 3 * self.reminder
        assert self.end_marker >= self.stall + self.suspect


TIMEOUTS = Timeouts()
