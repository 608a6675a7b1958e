"""What the status makes of the scheduler's and the workers' answers."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tailrace.client.status.survey import Survey
from tailrace.errors import ClusterError
from tailrace.protocol.control.status import Silence
from tests.unit.scheduler.test_budget import MB, placed


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_worker_that_was_found_dead_after_the_placement_degrades_nothing(is_silent):
    placement, _ = placed(limits=[1000 * MB] * 2, machines="bb")
    gone = replace(placement.members[0], id="gone", machine="a")
    silent = [Silence("worker", gone.name, 1.0)] * is_silent

    async def probe(address):
        raise ClusterError("no answer")

    async def describe_once(with_run_state):
        return SimpleNamespace(run_state=None, waiting_for="", absent=silent)

    placement = replace(placement, absent=[gone], run="")
    directory = SimpleNamespace(timeout_s=0, placement=placement, probe=probe, describe_once=describe_once)
    assert ("are silent" in asyncio.run(Survey(directory).status()).degradation) == is_silent
