"""The seeded faults again, with state whose read-only arrays are kept over several steps as blobs."""

from collections import Counter
from functools import cache
from unittest import mock

import numpy as np
import pytest

import tailrace
from tailrace.executor import packing
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.wire.blobs import Blob
from tailrace.worker.state_machine import Store
from tests.simulated import scenario, users

BATCH = 4
NAMES = ("total", "second", "third")


def _frozen(array):
    array = np.array(array)
    array.flags.writeable = False
    return array


@tailrace.without_copies
def _keep(held, piece):
    """A running sum as a frozen total and the steps since, each salted anew whenever it is computed.

    The salts are in the entry, so an entry that met the blobs of another attempt would give a wrong sum.
    """
    salt = users.draws.randrange(1 << 30)
    entries = list(held or [])
    if len(entries) == BATCH:
        entries = [(_frozen(sum(values - own for values, own in entries) + salt), salt)]
    return [*entries, (_frozen(piece + salt), salt)]


@tailrace.without_copies
def _total(entries):
    return sum(values - salt for values, salt in entries).sum()


def _accumulate(state, step):
    state = tailrace.map_chunks(_keep, state, step, chunks=state.chunks, dtype=object)
    return state, tailrace.reduce_chunks(_total, lambda *totals: sum(totals), state, nbytes=8)


def _nothing(step):
    return tailrace.map_chunks(list, chunks=((1,) * step.numblocks[0],), dtype=object)


@cache
def _job_spec(size, names):
    """Every analysis is the running sum."""
    x = source("", assemble(users.declarations(size))["x"])
    return compile_job("", {name: tailrace.scan(_accumulate, _nothing, x) for name in names}, None)


def _models(*arguments, models=users.models):
    return dict.fromkeys(NAMES, models(*arguments)["total"])


def violations(seeds, received=None):
    def count(store, link, message, payload, receive=Store._from_peer):
        if received is not None and isinstance(message, Blob):
            received["blobs"] += 1
        elif received is not None:
            received["named"] += len(getattr(message, "blobs", ()))
        receive(store, link, message, payload)

    with (
        mock.patch.object(packing, "APART_BYTES", 8),
        mock.patch.object(users, "job_spec", _job_spec),
        mock.patch.object(scenario, "ANALYSES", NAMES),
        mock.patch.object(users, "models", _models),
        mock.patch.object(Store, "_from_peer", count),
    ):
        return {seed: found for seed in seeds if (found := scenario.run(seed))}


@pytest.mark.parametrize("first", [0, pytest.param(10, marks=pytest.mark.slow)])
def test_the_promises_hold_and_kept_blobs_are_not_sent_again(first):
    received = Counter()
    assert violations(range(first, first + 10), received) == {}
    assert 0 < received["blobs"] < 0.7 * received["named"]
