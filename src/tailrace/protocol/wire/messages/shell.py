"""From a process' own shell to its state machine. These never cross the network."""

from tailrace.protocol.state_machine import Message


class Stuck(Message):
    """From a worker's shell: whether an executor's task has gone on for so long that it is stuck."""

    stuck: bool


class Unanswered(Message):
    """From a process' own shell: whether the machine at the other end of a link has stopped answering."""

    is_unanswered: bool


class Died(Message):
    """From a worker's shell, before it reports an executor's link closed."""

    step: int | None
    cause: str
    has_overrun: bool
    """The step overran its deadline, so it gets no second try."""
