"""The scheduler's log of who changed what: each refusal, cancel and steering command. It only watches."""

import logging
from math import prod
from typing import TypeAlias

import numpy as np

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Link, Message, Payload
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Propose
from tailrace.scheduler.jobs import validation
from tailrace.scheduler.state_machine import Scheduler

logger = logging.getLogger("tailrace")

SHOWN_NUMBERS = 8
"""A larger steering value is only described, since an analysis may change it on every step."""

_Command: TypeAlias = m.Submit | Propose | m.Cancel | m.Steer | m.GiveUp


class AuditLog:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._unanswered: dict[Link, tuple[_Command, Payload]] = {}
        self._seen = Placement()
        self._refused: set[tuple[int, Leg]] = set()
        """Each recipe and run whose refusal is in the log."""
        self._steering: dict[str, Numbers] = {}

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        """A command is logged as it comes, since it takes effect even if its sender does not stay."""
        if isinstance(message, _Command):
            self._unanswered[link] = (message, payload)
        if isinstance(message, m.Cancel | m.Steer | m.GiveUp | Propose):
            logger.info("asked to %s", self._describe(message, payload))

    def sent(self, link: Link, message: Message) -> None:
        if isinstance(message, m.Reply) and (asked := self._unanswered.pop(link, None)) and message.refusal:
            logger.warning("refused to %s: %s", self._describe(*asked), message.refusal)

    def lost(self, link: Link) -> None:
        self._unanswered.pop(link, None)

    def tick(self) -> None:
        """Logs what nobody has asked the scheduler for: a recipe's refusal, and an analysis' steering."""
        placement, registry = self._scheduler.placement, self._scheduler.registry
        if placement is not self._seen:
            self._seen = placement
            self._log_refusals(placement)
        steering = registry.admission.run_state.schedule.steering
        for name, numbers in steering.items():
            if numbers != self._steering.get(name):
                logger.info("the steering value %r is now %s", name, _show(numbers))
        self._steering = dict(steering)

    def _log_refusals(self, placement: Placement) -> None:
        spans = ((version, span) for version in placement.job_versions() for span in version.spans[-2:])
        refused = {(own.id, span.run): (own.name, span.refusal) for own, span in spans if span.refusal}
        for (version, run), (name, reason) in refused.items():
            if (version, run) not in self._refused:
                logger.warning("refused job %r for run %s: %s", name, run, reason)
        self._refused = set(refused)

    def _describe(self, command: _Command, payload: Payload) -> str:
        match command:
            case m.Submit():
                spec = validation.open_job(payload, self._scheduler.registry.run)
                return "start a job" if isinstance(spec, str) else f"start job {spec.name!r}"
            case Propose():
                return f"start job {command.name!r}"
            case m.Cancel():
                names = {job.id: job.name for job in self._scheduler.placement.job_versions()}
                return f"cancel job {names.get(command.job, command.job)!r}"
            case m.Steer():
                return f"steer {command.name!r} to {_show(command.numbers)}"
            case m.GiveUp():
                return "give up the silent ranks" if command.worker is None else f"give up {command.worker!r}"


def _show(numbers: Numbers) -> str:
    if not numbers.is_valid:
        return "something that is no number"
    if prod(numbers.shape) > SHOWN_NUMBERS:
        return f"an array of {numbers.dtype} with the shape {numbers.shape}"
    return repr(np.asarray(numbers.decode()).tolist())
