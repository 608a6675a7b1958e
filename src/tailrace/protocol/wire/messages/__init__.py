"""Every message that crosses the network. Each module holds those of one pair of roles."""

# ruff: noqa: F403, F405

from typing import TypeAlias

from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.wire import campaign_messages, tasks
from tailrace.protocol.wire.messages.bounds import *
from tailrace.protocol.wire.messages.copies import *
from tailrace.protocol.wire.messages.joining import *
from tailrace.protocol.wire.messages.members import *
from tailrace.protocol.wire.messages.peers import *
from tailrace.protocol.wire.messages.ranks import *
from tailrace.protocol.wire.messages.reading import *
from tailrace.protocol.wire.messages.requests import *
from tailrace.protocol.wire.messages.shell import *
from tailrace.protocol.wire.messages.stand_ins import *

Wire: TypeAlias = (
    AboutCopies
    | AboutJoining
    | AboutLobbies
    | AboutRanks
    | AmongPeers
    | AboutMembers
    | AboutRequests
    | AboutReading
    | AboutStandIns
    | Schedule
    | RunState
    | ProgressReport
    | campaign_messages.Wire
    | tasks.Input
    | tasks.Output
    | tasks.AboutSeats
    | tasks.AboutMemory
    | tasks.AboutRebuilding
)
