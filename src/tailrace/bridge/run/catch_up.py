"""Offers a new cluster the steps that the rank has copied for the one before it, and could no longer send.

The rank tells the new run that it has come only as far as the first such step. It then gives each of them
its vote and its put together, as the offers come. A step counts only if the new readers ask for tiles that
it was cut into. The simulation's own puts are skipped until the last of these steps is passed.
"""

from functools import partial

from tailrace.bridge.arrays.buffers import Buffers
from tailrace.bridge.outbox import Outbox, OutboxEntry
from tailrace.bridge.run.voter import Voter
from tailrace.protocol.control.run_state import Schedule
from tailrace.protocol.wire import messages as m


def next_held_step(
    schedule: Schedule, outbox: Outbox, buffers: Buffers, voter: Voter, rank: int
) -> int | None:
    """Passes the outbox's parked steps as far as the schedule allows. Returns the first that is left."""
    latest = max([schedule.reached - 1, *schedule.admitted, *(offer.step for offer in schedule.offers)])
    for step, held in sorted(outbox.parked.items()):
        offers = [offer for offer in schedule.offers if offer.step == step]
        if step > latest or held.copies is None or any(offer.revision > buffers.revision for offer in offers):
            return step
        readers = frozenset(reader for offer in offers for reader in offer.readers)
        if (cut := buffers.contract.known(readers, buffers.lent)) is None:
            work_out = partial(buffers.contract.cut_for, readers, buffers.lent)
            buffers.deferred_task = buffers.deferred_task or work_out
            return step
        if not offers or (tiles := cut.tiles_among(held.copies.values(), step, rank)) is None:
            outbox.abandon_parked([step])
            continue
        assert held.receipt
        held.receipt.reopen()
        voter.promise(step, readers)
        outbox.entries[step] = OutboxEntry(
            held.receipt, takes_slot=held.takes_slot, buffer_bytes=held.buffer_bytes
        )
        del outbox.parked[step]
        timestamps = [own for key, own in held.copies.items() if key.kind is m.Kind.TIMESTAMP]
        outbox.fill(step, [*timestamps, *tiles] or [(m.ItemCopy(m.Key(m.Kind.EMPTY, step, rank)), b"")])
    return None
