"""Each value has the steps of its own past, and names those that it lacks."""

import pytest

from tailrace.protocol.state import parents
from tailrace.protocol.state.coverage import Coverage
from tests.simulated.coverage import JudgedCampaign
from tests.simulated.seeds import mostly_slow

SEEDS = [52, 0, 1, 2, 3, 114]
"""In 52, a closed trial follows a run whose last states were never saved."""


@pytest.mark.parametrize("seed", mostly_slow(SEEDS, quick=1))
def test_a_value_covers_just_the_steps_that_it_says(seed, tmp_path):
    JudgedCampaign(seed, tmp_path).play()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("owner", "name", "bug", "verdict"),
    [
        (Coverage, "without", lambda self, steps: self, "hides a gap"),
        (Coverage, "with_last_gap_up_to", lambda self, step: self, "hides a gap"),
        (parents, "candidates", lambda earlier, new: [run.run for run in earlier[-1:]], "another run's step"),
    ],
)
def test_a_planted_bug_is_found(monkeypatch, tmp_path_factory, owner, name, bug, verdict):
    monkeypatch.setattr(owner, name, bug)
    with pytest.raises(AssertionError, match=verdict):
        for seed in SEEDS:
            JudgedCampaign(seed, tmp_path_factory.mktemp("states")).play()
