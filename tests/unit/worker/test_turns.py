"""How many small pieces a store reads in one turn of its event loop."""

import asyncio
from unittest import mock

import uvloop

from tailrace.worker.ingest.turns import TURN_BYTES, Turns


def test_pieces_that_come_together_are_read_a_few_in_each_turn_and_summaries_never_wait():
    links = [mock.Mock() for _ in range(11)]

    def held():
        return [number for number, link in enumerate(links) if link.hold.call_args == mock.call(True)]

    async def read_two_steps():
        turns = Turns()
        for _ in range(2):
            for link in links[:10]:
                turns.begin(link, TURN_BYTES // 4)
            turns.begin(links[10], 100)
            for expected in ([4, 5, 6, 7, 8, 9], [8, 9], [], []):
                assert held() == expected
                await asyncio.sleep(0)

    uvloop.run(read_two_steps())
