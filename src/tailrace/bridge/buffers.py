"""The memory behind a rank's yes votes.

`put` only copies. Whatever else can be slow is a chore, which the background thread does without the
lock: working a contract out, and touching fresh pages, which has taken 0.5 s for 11 MB on a busy machine.
"""

from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np

from tailrace.bridge.cutting import Contract, Cut
from tailrace.net.pool import Buffer, Pool
from tailrace.protocol.arrays import Block
from tailrace.protocol.messages import Term


class Reservation(NamedTuple):
    cut: Cut
    piece: memoryview


class Buffers:
    def __init__(self, blocks: Mapping[str, Block]) -> None:
        self.terms: list[Term] = []
        """The latest that the rank has heard of. `contract` follows after a chore."""
        self.contract = Contract(self.terms, blocks)
        self.pool = Pool(0, touched)
        self.reserved: dict[int, Reservation] = {}
        """For each future step that the rank has voted for."""
        self.chore: Callable[[], object] | None = None
        """What the last refusals were for want of."""
        self._blocks = blocks
        self._outdated: list[int] = []

    @property
    def is_current(self) -> bool:
        """Whether the contract is that of the latest terms."""
        return self.contract.terms is self.terms

    def reserve(self, step: int) -> bool:
        """Whether the step now has a buffer for the latest terms. If not, it keeps any that it had."""
        held = self.reserved.get(step)
        if not self.is_current:
            return False
        if (cut := self.contract.known(step)) is None:
            self.chore = self.chore or partial(self.contract.at, step)
            return False
        if held and cut.size_bytes <= len(held.piece):
            piece = held.piece
        elif not cut.size_bytes:
            piece = memoryview(b"")
        elif self.pool.idle:
            piece = self.pool.take(self.pool.size_bytes)
        else:
            self.chore = self.chore or self.pool.grow
            return False
        self.reserved[step] = Reservation(cut, piece)
        return True

    def renew(self) -> bool:
        """Brings the reservations up to the latest terms. Returns whether all of them are."""
        if not self.is_current:
            self.chore = self._work_out
            return False
        self._outdated = [step for step in self._outdated if step in self.reserved and not self.reserve(step)]
        return not self._outdated

    def _work_out(self) -> None:
        self.contract = Contract(self.terms, self._blocks)
        self._outdated = list(self.reserved)
        if self.pool.size_bytes != self.contract.buffer_bytes:
            self.pool = Pool(self.contract.buffer_bytes, touched)


def touched(size_bytes: int) -> Buffer:
    """Has its pages faulted in now, so that `put` does not pay for them."""
    return np.full(size_bytes, 0, np.uint8)
