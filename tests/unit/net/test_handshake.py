"""A proof of the token is good only for the peer that it was meant for."""

import pytest

from tailrace.errors import ClusterError
from tailrace.net import handshake


def relay(meant, names):
    """Passes every byte on between a dialler and a listener, as one who holds a dead process' port could."""
    asked, answered = [], []
    dialler = handshake.shake(b"token", asked.append, [meant], dialled=True)
    listener = handshake.shake(b"token", answered.append, names, dialled=False)
    next(dialler), next(listener)
    dialler.send(answered[0]), listener.send(asked[0])
    for end, heard in ((listener, asked), (dialler, answered)):
        with pytest.raises(StopIteration):
            end.send(heard[1])


@pytest.mark.parametrize("meant", ["tcp://head:1", "scheduler"])
def test_a_scheduler_answers_to_its_address_and_to_its_role(meant):
    relay(meant, ["tcp://head:1", "scheduler"])


@pytest.mark.parametrize(
    ("meant", "names"),
    [
        ("scheduler", ["tcp://node:2"]),
        ("tcp://head:1", ["tcp://node:2"]),
        ("tcp://head:1", ["tcp://spare:3", "scheduler"]),
    ],
)
def test_a_proof_that_is_passed_on_to_another_process_is_refused(meant, names):
    with pytest.raises(ClusterError):
        relay(meant, names)


@pytest.mark.xfail(strict=True, reason="bug 402")
def test_a_proof_for_a_plain_address_is_no_good_at_another_scheduler():
    """One who has only `tcp://host:port` names just "scheduler", and every scheduler answers to that."""
    with pytest.raises(ClusterError):
        relay("scheduler", ["tcp://spare:3", "scheduler"])
