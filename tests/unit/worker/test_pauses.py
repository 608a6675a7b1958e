"""A rank is told to proceed once every reader of summaries has committed its step."""

from types import SimpleNamespace
from unittest.mock import Mock, call

from tailrace.protocol.wire.messages import Concluded, Key, Kind, Proceed
from tailrace.worker.ingest.pauses import Pauses


def test_only_a_rank_whose_elements_are_still_to_come_is_told_and_only_after_the_last_alert():
    view = SimpleNamespace(summary_readers={1, 2, 3}, readers_of=lambda _: {1, 2, 4})
    pauses = Pauses(machine := Mock())
    for rank, step, link in [(0, 6, None), (0, 7, 10), (1, 7, None), (1, 7, 11), (2, 7, 12), (2, 8, 12)]:
        pauses.note_tile(Key(Kind.PIECE, step, rank), link)
    for pipeline, told in [(1, []), (2, [call(10, Proceed())])]:
        pauses.note_concluded(Concluded(pipeline, 7))
        pauses.end_if_due(view)
        pauses.end_if_due(view)
        assert machine.send.mock_calls == told
