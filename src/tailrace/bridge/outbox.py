"""The steps that a rank has put and still answers for.

The rank's buffer is a piece's second copy. It is kept until the step is spent, and handed over to the
standby only when an offer needs its place, or when the rank leaves.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from tailrace.bridge.receipt import PutStatus, Receipt
from tailrace.protocol.ledger import Notice
from tailrace.protocol.machine import Message, Payload
from tailrace.protocol.messages import Copy, Have, Key, Release

HANDOVER_BYTES = 32 << 20
"""A rank that leaves hands over no further step while this much is on its way."""


@dataclass(slots=True)
class Parcel:
    """What one step sends, or a job's static arrays, or the farewell."""

    receipt: Receipt | None = None
    copies: dict[Key, tuple[Copy, Payload]] | None = None
    """None while `put` is still copying."""
    unconfirmed: set[Key] = field(default_factory=set)
    admitted: bool = False
    sent: bool = False
    releasing: bool = False


class Outbox:
    def __init__(self, send: Callable[[Message, Payload], None]) -> None:
        self.parcels: dict[int, Parcel] = {}
        self.totals: dict[PutStatus, int] = {"accepted": 0, "skipped": 0}
        self.sent_bytes = 0
        self.abandoned: list[int] = []
        """Steps that were still pending when their run ended."""
        self._send = send

    def steps(self) -> list[int]:
        """Oldest first."""
        return [step for step, parcel in self.parcels.items() if parcel.receipt]

    def pending(self) -> list[int]:
        return [step for step, p in self.parcels.items() if p.receipt and p.receipt.status == "pending"]

    def undelivered(self) -> list[int]:
        return sorted(self.abandoned + self.steps())

    def fill(self, step: int, copies: list[tuple[Copy, Payload]]) -> None:
        if parcel := self.parcels.get(step):
            parcel.copies = {copy.key: (copy, payload) for copy, payload in copies}
            parcel.unconfirmed = set(parcel.copies)

    def judge(self, notice: Notice) -> None:
        """Applies the verdicts, and drops what is spent."""
        for step, parcel in list(self.parcels.items()):
            parcel.admitted = parcel.admitted or step in notice.admitted
            if parcel.receipt is None or parcel.copies is None:
                continue
            # An aborted run may have given up on this very piece.
            unsure = (
                notice.aborted and parcel.unconfirmed if parcel.admitted else step < notice.unknown_before
            )
            if notice.is_spent(step) and unsure:
                self.abandon([step])
            elif notice.is_spent(step) or (parcel.admitted and not parcel.copies):
                self._settle(parcel, "accepted" if parcel.admitted else "skipped")
                del self.parcels[step]

    def push(self) -> None:
        """In order, so that no step is accepted while one that it may lag to could die with the rank."""
        for _, parcel in sorted(self.parcels.items()):  # Static arrays have the lowest numbers.
            if parcel.copies and not parcel.admitted:
                break
            if parcel.copies and not parcel.sent:
                parcel.sent = True
                self.supply(list(parcel.copies))

    def rewind(self) -> None:
        """What a former link may have dropped goes again, ahead of any later step."""
        for parcel in self.parcels.values():
            parcel.sent = parcel.sent and not parcel.unconfirmed

    def supply(self, keys: list[Key]) -> None:
        for key in keys:
            if parcel := self._holding(key):
                assert parcel.copies
                copy, payload = parcel.copies[key]
                self.sent_bytes += len(payload)
                self._send(copy, payload)

    def offer_again(self) -> None:
        """After a change of placement the primary says which copies it lacks."""
        for parcel in self.parcels.values():
            parcel.releasing = False
        self._send(Have([key for p in self.parcels.values() if p.sent for key in p.copies or ()]), b"")

    def confirm(self, keys: list[Key]) -> None:
        for key in keys:
            if parcel := self._holding(key):
                parcel.unconfirmed.discard(key)
                if not parcel.unconfirmed:
                    self._settle(parcel, "accepted")

    def release(self, steps: list[int]) -> None:
        for parcel in map(self.parcels.__getitem__, steps):
            if parcel.copies and parcel.sent and not (parcel.unconfirmed or parcel.releasing):
                parcel.releasing = True
                self._send(Release(list(parcel.copies)), b"")

    def hand_over(self) -> None:
        """Newest first: the older steps are mostly spent before their turn, and so never have to travel."""
        moving_bytes = 0
        for step, parcel in sorted(self.parcels.items(), reverse=True):
            if parcel.sent and moving_bytes < HANDOVER_BYTES:
                self.release([step])
                moving_bytes += sum(len(payload) for _, payload in (parcel.copies or {}).values())

    def released(self, keys: list[Key]) -> None:
        for key in keys:
            if parcel := self._holding(key):
                assert parcel.copies
                del parcel.copies[key]
        self.parcels = {step: p for step, p in self.parcels.items() if p.copies or not p.sent}

    def abandon(self, steps: list[int] | None = None) -> None:
        """Gives up on these steps, or on everything. Those that are pending stay so."""
        for step in list(self.parcels) if steps is None else steps:
            receipt = self.parcels.pop(step, Parcel()).receipt
            if receipt and receipt.status == "pending":
                self.abandoned.append(step)
                receipt.settle("pending")

    def _holding(self, key: Key) -> Parcel | None:
        parcel = self.parcels.get(key.step)
        return parcel if parcel and parcel.copies and key in parcel.copies else None

    def _settle(self, parcel: Parcel, status: PutStatus) -> None:
        if parcel.receipt and parcel.receipt.status == "pending":
            self.totals[status] += 1
            parcel.receipt.settle(status)
