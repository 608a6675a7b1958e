"""The leadership protocol never loses or changes a published result, in any order of events."""

import pytest

from tests.model.leadership import Model


@pytest.mark.parametrize(
    "model",
    [
        Model(entries=3),
        pytest.param(Model(entries=4), marks=pytest.mark.slow),
        pytest.param(Model(machines=3, entries=3), marks=pytest.mark.slow),
    ],
    ids=["two machines", "a longer log", "three machines"],
)
def test_every_epoch_builds_on_all_that_was_published(model):
    states = list(model.reachable())
    assert not any(state.is_broken for state in states)
    assert any(len(set(state.published)) > 1 and state.log[-1].leader[0] for state in states)


@pytest.mark.parametrize(
    ("error", "entries", "crashes"),
    [
        ("rename in place of link", 3, 0),
        ("an existing name passes for a repeated link", 3, 0),
        ("a stale entry is appended at the end", 4, 0),
        ("install before the append", 4, 0),
        ("a late install undoes a seal", 4, 0),
        ("any worker can show that an epoch never began", 4, 0),
        pytest.param("the base is not kept", 5, 0, marks=pytest.mark.slow),
        ("a worker that returns empty keeps its id", 3, 1),
    ],
)
def test_a_planted_error_is_caught(error, entries, crashes):
    assert any(state.is_broken for state in Model(entries=entries, crashes=crashes, error=error).reachable())


@pytest.mark.parametrize("entries", [3, pytest.param(4, marks=pytest.mark.slow)])
def test_nothing_passes_from_a_fenced_cluster_into_the_one_that_has_replaced_it(entries):
    states = list(Model(entries=entries, replaces=True).reachable())
    assert not any(state.is_broken for state in states)
    assert any(state.published == (0, state.log[-1].roster.fence) != (0, 0) for state in states)


@pytest.mark.parametrize(("error", "entries"), [("no fence", 3), ("a new cluster takes a stale worker", 4)])
def test_a_planted_error_in_a_replacement_is_caught(error, entries):
    assert any(state.is_broken for state in Model(entries=entries, replaces=True, error=error).reachable())


@pytest.mark.parametrize("entries", [3, pytest.param(4, marks=pytest.mark.slow)])
def test_a_fence_erases_no_holder_without_evidence_or_consent(entries):
    states = list(Model(entries=entries, results=0, replaces=True, waits=True).reachable())
    assert not any(state.is_broken for state in states)
    assert any(state.given_up and state.log[-1].roster.fence for state in states)


@pytest.mark.parametrize(
    "error",
    [
        "silence gives a worker up",
        "benched holders are not awaited",
        "absent holders are not awaited",
    ],
)
def test_a_planted_error_in_the_wait_is_caught(error):
    model = Model(results=0, replaces=True, waits=True, error=error)
    assert any(state.is_broken for state in model.reachable())


def can_publish(model, state, side):
    return any(later.published != state.published for later in model.reachable(state, side))


def test_either_machine_can_go_on_alone_until_the_log_drops_it():
    roomy = Model(entries=6, crashes=0)
    for state in Model(entries=3, results=1, crashes=0).reachable():
        entry = state.log[-1]
        for side in (0, 1):
            if (side, 0) in entry.roster.members & entry.base.members and not state.schedulers[side].plan:
                assert can_publish(roomy, state, side)


def test_a_machine_that_goes_on_alone_stops_the_other_for_as_long_as_they_are_apart():
    """This is the limit of two machines.

    Machine 0 takes the same steps whether machine 1 is dead, or cut off and slow to reach the log. If it
    publishes, as it must in the first case, then machine 1 cannot in the second.
    """
    model = Model(entries=6, crashes=0)
    gone_on = [state for state in Model(results=1, crashes=0).reachable(side=0) if state.published]
    assert gone_on
    assert not any(can_publish(model, state, side=1) for state in gone_on)
