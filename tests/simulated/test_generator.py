"""All features at once, under seeded draws. `python -m tests.simulated.generator SEED` replays a seed."""

import re

import pytest

from tests.simulated.generator import planted
from tests.simulated.generator.features import CHANCES, features_of
from tests.simulated.generator.judge import judge
from tests.simulated.generator.record import Job, Put, Record, Result, Run
from tests.simulated.generator.story import play
from tests.simulated.seeds import mostly_slow

SEEDS = range(24)
MIXTURES = [
    "legs dicts faults large-programs",
    "legs faults failing-log stand-ins",
    "legs replacements slow-starts priorities",
    "restarts rollbacks trials follows kills keep new-clusters",
]
PLANTED = {
    "6001": ("late-links visitors", 0, "it is lost"),
    "6002": ("keep legs priorities slow-starts", 5, "the steps between are left out|warms up again"),
    "6006": ("restarts legs mistakes slow-starts", 1, "another run's step"),
    "latest-run": ("restarts rollbacks trials", 15, "another run's step"),
    "guessed-parent": ("restarts rollbacks trials", 15, "another run's step"),
    "no-gaps": ("restarts rollbacks", 1, "hides a gap"),
    "short-gaps": ("restarts rollbacks kills", 20, "hides a gap|`since` is wrong"),
    "no-rollbacks": ("restarts rollbacks", 1, "another run's step"),
    "no-checkpoints": ("restarts rollbacks", 2, "has lost steps"),
    "any-definition": ("restarts replacements", 3, "two definitions"),
    "no-lags": ("restarts", 0, "warms up again"),
    "thin-directory": ("restarts rollbacks keep follows", 5, "has lost steps"),
}
"""By bug: the features that it needs, the first seed that shows it with those, and what the judge says."""
FURTHER_SEEDS = 60
"""Any change of the product's timing changes the stories, so a later seed may have to show a planted bug."""


@pytest.mark.parametrize("seed", mostly_slow(SEEDS, quick=1))
def test_the_promises_hold(seed):
    assert play(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(3), quick=1))
@pytest.mark.parametrize("features", MIXTURES)
def test_the_promises_hold_where_a_few_features_meet(features, seed):
    assert play(seed, features.split()) == []


@pytest.mark.slow
def test_the_analysts_read_a_recipe_whose_submit_a_lost_scheduler_had_listed():
    """This seed showed bug 7412."""
    assert play(741023, features_of(741023) | {"legs", "replacements", "slow-starts", "priorities"}) == []


def test_the_seeds_have_every_feature_on_and_off():
    drawn = [features_of(seed) for seed in SEEDS]
    assert frozenset.union(*drawn) == CHANCES.keys() and not frozenset.intersection(*drawn)


@pytest.mark.parametrize("bug", mostly_slow([*planted.BUGS], quick=3))
@pytest.mark.timeout(1200)
def test_a_planted_bug_is_found(bug):
    features, first_seed, complaint = PLANTED[bug]
    with planted.plant(bug):
        seeds = range(first_seed, first_seed + FURTHER_SEEDS)
        found = (violation.what for seed in seeds for violation in play(seed, features.split()))
        assert any(re.search(complaint, what) for what in found)


@pytest.mark.slow
@pytest.mark.parametrize("bug", planted.BUGS)
def test_the_story_that_shows_a_planted_bug_passes_without_it(bug):
    features, seed, _ = PLANTED[bug]
    assert play(seed, features.split()) == []


@pytest.mark.parametrize("has_started", [False, True])
def test_the_judge_excuses_a_replacements_late_start_only_if_its_incumbent_never_started(has_started):
    """Neither version has a result for step 1, which begins a leg. A stream has used every step."""
    run = Run(0, 0, "", 0, None, False, frozenset(), frozenset(), {"run"})
    for step in range(3):
        run.puts[step] = Put(step, step, min(step, 1), False, step > 0, False, ["accepted"])
    used = [Result("run", step, "ok", step, [step]) for step in run.puts]
    incumbent = Job("edge", "recipe", 0, 0, 0, results={"peak": []})
    replacement = Job("edge", "recipe", 0, 0, 1, run.puts[0], results={"peak": used[2:]})
    stream = Job("stream", "stream", 0, -100, 0, results={"token": used})
    run.puts[0].started = frozenset([incumbent] * has_started)
    found = judge(Record([run], [incumbent, replacement, stream]))
    assert [(violation.promise, violation.step) for violation in found] == [("saved", 1)] * has_started


@pytest.mark.slow
def test_a_seed_tells_the_same_story_again():
    def messages():
        heard = []
        play(3, trace=lambda now, end, item: heard.append((now, end.other.node.name, end.node.name)))
        return heard

    assert messages() == messages()
