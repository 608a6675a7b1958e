"""What a closing rank can learn of one step, if the scheduler, the root and the other rank all fall silent.

The root of the relay tree is the primary of the silent rank. The closing rank has voted yes, and a second
worker is its primary. Any enabled action may come next, or never. The model shares no code with the product.
"""

from typing import NamedTuple


class State(NamedTuple):
    vote: str = ""
    """That of the silent rank, which has reached the root."""
    scheduler: str = ""
    root: str = ""
    silent_rank: str = ""
    second_worker: str = ""
    """These four are the verdicts that each has heard."""


def following(state, root_waits):
    if not state.vote:
        yield state._replace(vote="yes")
        yield state._replace(vote="no", silent_rank="skipped")  # It puts the step without a promise.
    elif not state.scheduler:
        yield state._replace(scheduler="admitted" if state.vote == "yes" else "skipped")
    yield state._replace(root=state.scheduler)
    yield state._replace(second_worker=state.root)
    if state.root and (state.second_worker or not root_waits):
        yield state._replace(silent_rank=state.root)


def verdicts_unknown_to_the_survivors(root_waits):
    """Those that the silent rank may have, while the second worker has heard none."""
    seen, todo = {State()}, [State()]
    while todo:
        new = set(following(todo.pop(), root_waits)) - seen
        seen |= new
        todo += new
    return {state.silent_rank for state in seen if not state.second_worker} - {""}


def test_no_verdict_is_safe_for_the_survivors_to_give():
    assert verdicts_unknown_to_the_survivors(root_waits=False) == {"admitted", "skipped"}


def test_a_skip_would_be_safe_if_every_verdict_took_a_further_round_trip():
    assert verdicts_unknown_to_the_survivors(root_waits=True) == {"skipped"}
