"""Going ahead of the log, and mending it, lose and change no published result in any order of events."""

from dataclasses import replace

import pytest

from tests.model.failing_log import Model


def is_safe(model):
    return not any(state.is_broken for state in model.reachable())


@pytest.mark.parametrize("model", [Model(plans=3), pytest.param(Model(machines=3), marks=pytest.mark.slow)])
def test_a_successor_builds_on_what_was_published_ahead_of_the_log(model):
    states = list(model.reachable())
    assert not any(state.is_broken for state in states)
    assert any(state.confirmed and state.published == (1, 4) and state.log[1].leader for state in states)


@pytest.mark.parametrize(
    "model",
    [Model(may_restore=True), Model(may_restore=True, mends_in_time=False, has_cuts=False)],
    ids=["mended in time", "with no cut"],
)
def test_a_restored_backup_changes_no_result(model):
    states = list(model.reachable())
    assert not any(state.is_broken for state in states)
    assert any(state.erased and len(set(state.published)) > 1 and state.log[-1].leader for state in states)


def test_a_backup_that_is_restored_during_a_cut_can_let_both_sides_go_on():
    """This is the limit of mending: until then, the log is just as if the other side had never appended."""
    assert not is_safe(Model(may_restore=True, mends_in_time=False))


@pytest.mark.parametrize(
    "model",
    [
        Model(error="any epoch goes ahead"),
        Model(error="an epoch ahead of the log publishes at once", machines=3),
        Model(error="a leader mends over any other entry"),
    ],
    ids=lambda model: model.error,
)
def test_a_planted_error_is_caught(model):
    assert not is_safe(model)


@pytest.mark.parametrize("error", ["", "a claim takes the next epoch"])
def test_no_two_epochs_have_one_number(error):
    states = Model(plans=3, results=0, error=error).reachable()
    are_apart = all(
        len({epoch.number for epoch, _ in state.installs}) == len(state.installs) for state in states
    )
    assert are_apart == (not error)


@pytest.mark.parametrize("error", ["", "no trial write"])
def test_a_planned_change_stops_no_results_on_a_log_that_is_full(error):
    model = Model(may_fill=True, has_cuts=False, results=1, error=error)
    states = model.reachable(model.start()._replace(is_full=True))
    can_go_on = all(any(later.published for later in model.reachable(state)) for state in states)
    assert can_go_on == (not error)


def test_no_rule_lets_an_analysis_go_on_while_both_holders_of_its_results_are_silent():
    """The third machine and the log are the same, whether or not the holders have published a result.

    So whatever that machine publishes next either replaces a result, or follows one that nobody has.
    """
    model = Model(machines=3, plans=0, successors=0)
    states = list(model.reachable())
    assert len({(state.log, state.schedulers, state.workers[2]) for state in states}) == 1
    assert {len(state.published) for state in states} == {0, 1, 2}
    assert not is_safe(replace(model, plans=1, error="no holder is waited for"))
