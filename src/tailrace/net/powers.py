"""What a link may carry, by the use that its dialler has proved in the handshake.

Every link is authenticated. Only those of analysts, and between a worker and the scheduler, are encrypted.
The others carry the simulation's data, and may carry only what their use needs.
"""

from tailrace.protocol.state_machine import SCHEDULER, Message, Use
from tailrace.protocol.wire import campaign_messages as campaigns
from tailrace.protocol.wire import messages as m

ENCRYPTED = (Use.ANALYST, Use.SCHEDULER_LINK)
_RANK_TO_WORKER = (Use.CONTROL_LINK, Use.BULK)
_FROM_RANKS = m.AboutRanks | m.AboutCopies
_ONLY_ENCRYPTED = (
    m.AboutRequests
    | m.Register
    | m.Fetch
    | m.Poll
    | m.ProbeGroup
    | m.Take
    | campaigns.Propose
    | campaigns.Pin
    | campaigns.Forget
    | campaigns.Follow
    | campaigns.Recorded
    | campaigns.Write
)


def uses_under(name: str, *, is_scheduler: bool) -> list[Use]:
    """The uses for which a process takes links under one of its names.

    The name `SCHEDULER` is that of every scheduler, so a proof for it is the easiest to pass on.
    """
    if name == SCHEDULER:
        return [Use.LOOKUP, *ENCRYPTED]
    return [Use.PLAIN, Use.LOOKUP, *ENCRYPTED, *(() if is_scheduler else _RANK_TO_WORKER)]


def may_send(use: Use, kind: type[Message]) -> bool:
    """Whether the dialler of a link for this use may send this kind of message."""
    if use in _RANK_TO_WORKER:
        return issubclass(kind, _FROM_RANKS)
    if use is Use.LOOKUP:
        return issubclass(kind, m.AboutJoining)
    return use in ENCRYPTED or not issubclass(kind, _ONLY_ENCRYPTED)
