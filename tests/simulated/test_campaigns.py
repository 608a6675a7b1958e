"""Campaigns in the simulated world."""

import pytest

from tailrace.protocol import snapshots
from tailrace.worker.keeper import Keeper
from tests.simulated.campaign import Campaign

SEEDS = range(4)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_surviving_step_counts_once(seed):
    Campaign(seed).play()


@pytest.mark.parametrize(
    ("owner", "name", "bug"),
    [
        (Keeper, "_noting_checkpoints", lambda self, head, step: head),
        (snapshots, "surviving", lambda legs: {leg.run: 1 << 60 for leg in legs}),
    ],
)
def test_a_planted_bug_is_found(monkeypatch, owner, name, bug):
    monkeypatch.setattr(owner, name, bug)
    with pytest.raises(AssertionError, match=r"goes on from|starts afresh"):
        for seed in SEEDS:
            Campaign(seed).play()
