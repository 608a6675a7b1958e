"""No input from a rank or an analyst can end a scheduler or a store, or stop the job that is running."""

import random
import typing

import msgspec
import pytest
from msgspec import inspect
from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.net import frames
from tailrace.protocol.arrays.assembly import PackedDeclaration, pack
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import SCHEDULER, Machine
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tests.simulated import users
from tests.simulated.story import SIZE, Story

FROM_RANKS = (m.Attach, m.Detach, m.Complaint, m.RankStatus, m.Have, m.Lack, m.Replicate, m.Beat)
FROM_RANKS += typing.get_args(m.AnyCopy)
FROM_ANALYSTS = (m.Poll, m.Upload, m.Probe)
TO_SCHEDULERS = (m.ListWorkers, m.Describe, m.AskCounts, m.Fetch, m.Submit, m.Cancel, m.Steer, m.GiveUp)
NUMBERS = [0, 0, 1, 1, 2, 3, 4, 7, 100, 101, 200, -1, -2, -100, 2**31, 2**60, 2**63 - 1, -(2**63)]


class Fuzzer(Machine):
    """It keeps a link to each server, and sends whatever can be decoded."""

    def __init__(self, story, seed):
        super().__init__()
        self.story, self.rng, self.links = story, random.Random(seed), {}

    def receive(self, link, message, payload):
        pass

    def closed(self, link, ending):
        self.links = {address: own for address, own in self.links.items() if own != link}

    def watch(self, heard):
        pass

    def advance(self, now):
        pass

    def tell(self, address, message, payload=b""):
        try:
            frames.decode(memoryview(frames.head(message, 0))[frames.PREFIX.size :])
        except (ClusterError, OverflowError):
            return
        if address in self.links and self.rng.random() < 0.1:
            self.hangup(self.links.pop(address))
        if address not in self.links:
            self.links[address] = self.dial(address)
        self.send(self.links[address], message, payload)

    def draw(self, kind):
        rng, placement = self.rng, self.story.scheduler.placement
        match kind:
            case inspect.IntType():
                return rng.choice(
                    [*NUMBERS, placement.epoch, placement.epoch, self.story.simulation.position]
                )
            case inspect.FloatType():
                return rng.choice([0.0, 0.2, -1.0, float("nan"), float("inf")])
            case inspect.BoolType():
                return rng.random() < 0.5
            case inspect.StrType():
                return rng.choice(["", "x", "mesh", "worker0", "sim0", *[placement.run.whole_run] * 2])
            case inspect.BytesType():
                return rng.randbytes(3)
            case inspect.EnumType():
                return rng.choice(list(kind.cls))
            case inspect.LiteralType():
                return rng.choice(kind.values)
            case inspect.UnionType():
                return self.draw(rng.choice(kind.types))
            case inspect.ListType() | inspect.VarTupleType() | inspect.FrozenSetType():
                make = {inspect.ListType: list, inspect.VarTupleType: tuple}.get(type(kind), frozenset)
                return make(self.draw(kind.item_type) for _ in range(rng.randint(0, 2)))
            case inspect.TupleType():
                return tuple(map(self.draw, kind.item_types))
            case inspect.DictType():
                return {
                    self.draw(kind.key_type): self.draw(kind.value_type) for _ in range(rng.randint(0, 2))
                }
            case inspect.StructType(cls=cls) if cls is PackedDeclaration:
                length = rng.choice([1, 5, 2**40])
                block = Block((length,), (0,), (rng.choice([0, length]),), "f4", static=rng.random() < 0.2)
                return rng.choice([packed := pack({"x": block}), packed, self.mutate(packed)])
            case inspect.StructType(cls=cls) if cls is Leg:
                return Leg.named(self.draw(inspect.StrType()))
            case inspect.StructType():
                return kind.cls(**{field.name: self.draw(field.type) for field in kind.fields})
        return None

    def mutate(self, value):
        """Changes one thing, somewhere inside a valid value."""
        if isinstance(value, msgspec.Struct):
            field = self.rng.choice(inspect.type_info(type(value)).fields)
            inner = getattr(value, field.name)
            deeper = inner and isinstance(inner, msgspec.Struct | list | dict) and self.rng.random() < 0.8
            changed = self.mutate(inner) if deeper else None
            return replace(value, **{field.name: self.draw(field.type) if changed is None else changed})
        if isinstance(value, list | dict):
            key = self.rng.choice(list(value) if isinstance(value, dict) else range(len(value)))
            if (changed := self.mutate(value[key])) is not None:
                value = value.copy()
                value[key] = changed
                return value
        return None

    def message(self, kinds):
        return self.draw(inspect.type_info(self.rng.choice(kinds)))


def fuzz(seed, rounds, poses_as_a_rank):
    story = Story(workers=3)
    node = story.world.start("fuzzer", Fuzzer(story, seed))
    fuzzer, rng = node.machine, node.machine.rng
    spec = replace(users.job_spec(SIZE, ("chunked", "rare")), run=story.scheduler.placement.run)
    for number in range(rounds):
        worker = rng.choice(story.cluster.workers).name
        if poses_as_a_rank and rng.random() < 0.2:
            placement = story.scheduler.placement
            fuzzer.tell(
                worker, m.Attach(placement.run, placement.epoch, rng.randrange(SIZE + 1), rng.random() < 0.5)
            )
        elif poses_as_a_rank and rng.random() < 0.2:
            fuzzer.tell(worker, fuzzer.message([m.Join]))
        kinds = FROM_RANKS + FROM_ANALYSTS if poses_as_a_rank else FROM_ANALYSTS
        fuzzer.tell(worker, fuzzer.message(kinds), rng.randbytes(rng.choice([0, 8])))
        request = fuzzer.message(TO_SCHEDULERS if poses_as_a_rank else TO_SCHEDULERS[1:-1])
        if not (isinstance(request, m.Cancel) and request.job == 100):
            fuzzer.tell(SCHEDULER, request, rng.choice([b"", b"junk"]))
        if number % 4 == 0:
            job = 1000 + 10 * number
            packed = documents.pack(fuzzer.mutate(replace(spec, name=str(job))))
            fuzzer.tell(SCHEDULER, m.Submit(job, -1), packed)
            story.world.after(rng.uniform(0, 1), story.cluster.cancel, job)
        story.world.flush(node)
        story.world.run(0.03)
    story.world.kill(node)
    story.world.run(5)
    return story


def test_every_kind_of_message_that_is_fuzzed_can_cross_the_network():
    assert {m.Join, *FROM_RANKS, *FROM_ANALYSTS, *TO_SCHEDULERS} <= set(typing.get_args(m.Wire))


@pytest.mark.parametrize("seed", range(4))
def test_an_analysts_requests_and_lower_jobs_leave_the_running_job_whole(seed):
    story = fuzz(seed, 200, poses_as_a_rank=False)
    seen = story.simulation.position
    assert story.world.run(10, lambda: any(got.status == "ok" and got.step > seen for got in story.results))
    assert {got.status for got in story.results} <= {"ok", "skipped"}


@pytest.mark.parametrize("seed", range(6))
def test_a_rank_that_talks_nonsense_can_spoil_its_own_run_and_nothing_else(seed):
    story = fuzz(seed, 200, poses_as_a_rank=True)
    story.cluster.cancel(100)
    for node in story.simulation.nodes:
        story.world.kill(node)
    following = users.Simulation(story.world, SIZE, 0.2, name="next")
    assert story.world.run(60, lambda: all(node.machine.session for node in following.nodes))
    following.start()
    reader = story.submit(500_000, "total")
    assert story.world.run(10, lambda: any(got.status == "ok" for got in reader.reading.results))
