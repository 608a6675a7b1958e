"""A worker's links to other workers."""

from unittest import mock

import pytest

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import PeerChannel
from tailrace.worker.cluster.peers import Peers
from tailrace.worker.view import View


@pytest.mark.parametrize("is_waiting", [False, True])
def test_a_silent_link_has_stalled_unless_it_waits_for_this_workers_grant(is_waiting):
    machine = mock.Mock(ticks=1, excuses={}, dial=mock.Mock(side_effect=[-1, -2]))
    view = View(Placement(1, members=[Member(name, name, name, 1) for name in "ab"]), RunState(), "a", {}, {})
    peers = Peers(machine, mock.Mock(round_trip_ticks=0), view)
    link, control = peers.link_on(1, PeerChannel.RESULTS), peers.link(1)
    for _ in range(TIMEOUTS.stall + 1):
        peers.excuse({link} if is_waiting else set())
        stalled = peers.watch({control}, has_piece=False, has_rank_beat=False)
    assert stalled == ([] if is_waiting else [link])
