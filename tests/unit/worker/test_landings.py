"""The store vouches for a landing only if its bytes have come intact, and only as they arrive."""

from unittest import mock

import pytest

from tailrace.protocol.wire import tasks
from tailrace.worker.execution.landings import LandingTiles
from tailrace.worker.storage.arena import Arena

RANK, ENGINE = 1, -1


@pytest.mark.parametrize(("progress", "is_flushed"), [(100, False), (-1, False), (100, True)])
def test_only_an_intact_landing_is_vouched_for(progress, is_flushed):
    arena, links = Arena(1 << 24), {RANK: mock.Mock(), ENGINE: mock.Mock()}
    landings, buffer, arrived = LandingTiles(arena, links), arena.take(100), tasks.Arrived(0, 0, [])
    landings.begin(RANK, buffer, {ENGINE: arrived})
    (landing, _, offset), (word, _) = links[ENGINE].send.call_args.args, links[RANK].publish.call_args.args
    assert (offset, landing.progress) == (arena.offset(buffer), arena.offset(word))
    assert not landings.vouched(arrived, offset).landing
    word.cast("q")[0] = progress
    landings.end(RANK, buffer)
    if is_flushed:
        landings.forget_landed()
    assert landings.vouched(arrived, offset).landing == landing.tile.landing * (
        progress > 0 and not is_flushed
    )
    arena.close()
