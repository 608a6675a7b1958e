"""The simulated network keeps the order within a link, and lets a newer link overtake an older one."""

import random

from tailrace.protocol.state_machine import Machine
from tailrace.protocol.wire import messages as m
from tests.simulated.world import World, both_ways


class Peer(Machine):
    def __init__(self):
        super().__init__()
        self.heard = []

    def receive(self, link, message, payload):
        self.heard.append(bytes(payload).decode())

    def closed(self, link, ending):
        self.heard.append("closed")

    def watch(self, heard):
        pass

    def advance(self, now):
        pass

    def say(self, link, *words):
        for word in words:
            self.send(link, m.Ping(), word.encode())


def linked_pair(seed):
    world = World(random.Random(seed))
    sender, receiver = world.start("sender", Peer()), world.start("receiver", Peer())
    link = sender.machine.dial("receiver")
    world.run(1)
    return world, sender, receiver, link


def heard_after_a_cut(seed, delivers_late):
    world, sender, receiver, old = linked_pair(seed)
    world.delivers_late = delivers_late
    world.cuts |= (cuts := both_ways([sender], [receiver]))
    sender.machine.say(old, "first", "second")
    world.run(9)
    world.heal(cuts)
    sender.machine.say(sender.machine.dial("receiver"), "new")
    world.run(10)
    assert not world.held
    return tuple(receiver.machine.heard)


def test_a_link_may_sleep_on_after_a_cut():
    orders = {heard_after_a_cut(seed, True) for seed in range(20)}
    assert orders == {("first", "second", "new"), ("new", "first", "second")}
    assert {heard_after_a_cut(seed, False) for seed in range(20)} == {("first", "second", "new")}


def test_a_held_link_delivers_long_after_its_sender_has_closed_it():
    world, sender, receiver, old = linked_pair(0)
    world.hold(end := sender.ends[old].other)
    sender.machine.say(old, "first", "second")
    sender.machine.hangup(old)
    sender.machine.say(sender.machine.dial("receiver"), "new")
    world.run(100)
    world.release(end)
    world.run(1)
    assert receiver.machine.heard == ["new", "first", "second", "closed"]
