"""The seeded faults again, with readers who ask either coordinator, and with pages of a few records."""

from unittest import mock

import pytest

from tailrace.worker.results import log
from tests.simulated import scenario
from tests.simulated.seeds import mostly_slow
from tests.simulated.users import Reader


def _ask_either_coordinator(reader, ask_the_coordinator=Reader.question):
    if (question := ask_the_coordinator(reader)) is None:
        return None
    placement = reader.overview.placement
    coordinator = reader.world.rng.choice(placement.pipelines()[reader.pipeline].coordinators)
    return placement.members[coordinator].address, *question[1:]


@pytest.mark.parametrize("seed", mostly_slow(range(40)))
def test_the_promises_hold(seed):
    with (
        mock.patch.object(Reader, "question", _ask_either_coordinator),
        mock.patch.object(log, "PAGE_RECORDS", 3),
    ):
        assert scenario.run(seed) == []
