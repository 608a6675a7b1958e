"""Faults and changes on a cluster as wide as the target's, with what each costs.

`python -m tests.simulated.wide rack-joins 32` tells one story on 32 machines, with the scheduler's news.
An install keeps a worker busy for as long as on machines whose cores are shared, and a first one for longer.
"""

import random
import sys
from collections import deque
from typing import NamedTuple

from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.messages import TileCopy
from tailrace.scheduler.state_machine import Running
from tailrace.worker.state_machine import Store
from tests.checker.judge import USED, judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.scenario import Cluster
from tests.simulated.unattended import befall
from tests.simulated.world import World

RACKS, WORKERS_EACH = 4, 8
PERIOD_S = 2.0
INSTALL_S, FIRST_INSTALL_S = (0.2, 0.8), (0.5, 2.2)
"""The least and the most."""
SLOW_S, QUEUE_S, LOSS = 20, 1.0, 0.1
"""For how long a link is slow, how deep its queue is, and the share of messages that a full one drops."""


class WideWorld(World):
    def __init__(self, rng):
        super().__init__(rng, delay_s=0.0005)
        self.installs_take_time = False
        self.behind_slow_link, self.tile_s = set(), 0.0
        """The nodes of one machine, and how long each tile to or from them takes up its link."""
        self.queue_s, self.loss = QUEUE_S, LOSS
        self.slow_end_sends = False
        self._last_tiles, self._delayed, self._backs_off_until, self._epochs = {}, {}, {}, {}

    def flush(self, node):
        if isinstance(node.machine, Store) and not node.paused:
            before, self._epochs[node] = self._epochs.get(node, 0), node.machine.view.epoch
            if self.installs_take_time and before != node.machine.view.epoch:
                node.paused = node.is_busy = True
                self.after(self.rng.uniform(*(INSTALL_S if before else FIRST_INSTALL_S)), self._wake, node)
        super().flush(node)

    def _wake(self, node):
        node.paused = node.is_busy = False
        self.flush(node)
        if node.alive:
            self.give_turn(node)

    def mend_link(self):
        """Whatever was on its way arrives now."""
        for end in self._delayed:
            end.inbox, end.due = deque((self.now, item) for _, item in end.inbox), self.now
            self.after(0, self._deliver, end)
        self.behind_slow_link, self._last_tiles, self._delayed = set(), {}, {}

    def tick(self, node):
        """The tiles on a slow link share it, so bytes of each keep coming, except while it backs off."""
        for end in [end for end in self._last_tiles if end.node is node and end.inbox]:
            if self.now >= self._backs_off_until.get(end, 0):
                node.heard.add(end.link)
                if self.rng.random() < TICK_S / self.queue_s:
                    self._backs_off_until[end] = self.now + self._after_losses(self.queue_s) - self.queue_s
        super().tick(node)

    def _close(self, end):
        """What is not yet in the queue is never sent."""
        if end.other in self._last_tiles:
            self._last_tiles[end.other] = min(self._last_tiles[end.other], self.now + self.queue_s)
        super()._close(end)

    def _after_losses(self, delay_s):
        while delay_s >= self.queue_s and self.rng.random() < self.loss:
            delay_s = 2 * delay_s + 0.2
        return delay_s

    def _post(self, end, item):
        """TCP keeps the queue full while tiles wait, and all else that goes their way stands in it too."""
        sender = end.other.node
        near, far = (sender, end.node) if self.slow_end_sends else (end.node, sender)
        if near in self.behind_slow_link and far not in self.behind_slow_link and not far.host:
            free_at = max([self.now, *self._last_tiles.values()])
            if type(item) is tuple and isinstance(item[0], TileCopy):
                self._last_tiles[end] = end.due = max(end.due, free_at + self.tile_s)
            delay_s = self._after_losses(min(self.queue_s, free_at - self.now))
            self._delayed[end] = end.due = max(end.due, self.now + delay_s)
        super()._post(end, item)


class Cost(NamedTuple):
    epochs: int
    evicted: set[str]
    """The workers that lost their place, although the story did nothing to them."""
    delay_s: float
    """How much later the latest alert came after its step than the quickest."""
    skips: int


class Wide:
    """A run with an alert above a running sum, whose first results have come."""

    def __init__(self, machines, *, lacks_a_rack=False, seed=0):
        self.world = world = WideWorld(random.Random(seed))
        racks = [f"rack{number * RACKS // machines}" for number in range(machines)]
        self.cluster = cluster = Cluster(world, 0, racks=racks)
        self.machines = [f"machine{number}" for number in range(machines)]
        self.last_rack = self.machines[-machines // RACKS :]
        for machine in self.machines[: -len(self.last_rack) if lacks_a_rack else None] * WORKERS_EACH:
            cluster.add_worker(machine=machine)
        self.size = machines * WORKERS_EACH
        self.simulation = users.Simulation(world, self.size, PERIOD_S, spread=0.01, ranks_each=self.size // 2)
        jobs = [(100, "peak", 1), (200, "total", 0)]
        submitters = [cluster.submit(job, self.size, (name,), priority=level) for job, name, level in jobs]
        assert world.run(20, lambda: all(submitter.done for submitter in submitters))
        self.readers = [cluster.read(job, (name,))[0] for job, name, _ in jobs]
        self.simulation.start()
        assert world.run(10, lambda: self.simulation.position > 2 and cluster.is_repaired())
        world.installs_take_time = True
        self.begin_count()
        self.victims, self.evicted, self.tell = set(), set(), lambda news: None
        world.check = self._follow_news

    def begin_count(self):
        self._started_at = self.world.now
        self._epochs = self._told_epochs = self.cluster.scheduler.machine.epochs

    def workers_of(self, machines):
        return [node for node in self.cluster.live_workers() if node.machine.member.machine in machines]

    def run_until_calm(self):
        """That is until no epoch has ended for longer than a planned change waits."""
        scheduler, epochs = self.cluster.scheduler.machine, None
        while epochs != scheduler.epochs or not isinstance(scheduler.phase, Running):
            assert self.world.now < self._started_at + 200
            epochs = scheduler.epochs
            self.world.run(5)

    def cost(self):
        """Ends the run, and checks every answer."""
        world, simulation, readers = self.world, self.simulation, self.readers
        epochs = self.cluster.scheduler.machine.epochs - self._epochs
        simulation.last_step = simulation.position
        assert world.run(20, lambda: all(reader.done for reader in readers) and all(simulation.closed))
        alerts = readers[0].reading.results
        used = [got.step for got in alerts if got.status in USED]
        record = Record(simulation.logs(), [reader.reading for reader in readers])
        assert judge(record, users.models(self.size, used)) == []
        times_s = [got.at - got.step * PERIOD_S for got in alerts if got.status in USED]
        spared = {node.machine.member.name for node in self.cluster.workers if node not in self.victims}
        return Cost(epochs, self.evicted & spared, max(times_s) - min(times_s), len(alerts) - len(used))

    def _follow_news(self, node):
        if node is self.cluster.scheduler:
            scheduler = node.machine
            if self._told_epochs != scheduler.epochs:
                self._told_epochs, placement = scheduler.epochs, scheduler.placement
                counts = len(placement.members), len(set(placement.primaries)), len(placement.benched)
                scheduler.membership.news.append(
                    "{} workers serve, {} have ranks, {} are benched".format(*counts)
                )
            for news in scheduler.membership.news + scheduler.balance.news:
                self.tell(f"{self.world.now - self._started_at:5.1f} s, epoch {scheduler.epochs}: {news}")
                self.evicted |= {news.split()[1]} if "no longer serves" in news else set()
            scheduler.membership.news.clear()
            scheduler.balance.news.clear()


def rack_loses_power(wide):
    wide.victims = set(lost := wide.workers_of(wide.last_rack))
    wide.world.run(PERIOD_S - 0.1)
    befall(wide.world, lost, "power")
    wide.run_until_calm()


def rack_retires(wide):
    """The machines get their signals over more than a second."""
    wide.victims = set(wide.workers_of(wide.last_rack))
    for number, machine in enumerate(wide.last_rack):
        for node in wide.workers_of([machine]):
            delay_s = number / (len(wide.last_rack) - 1 or 1) + wide.world.rng.uniform(0, 0.3)
            wide.world.after(delay_s, wide.cluster.retire, node)
    wide.run_until_calm()
    assert not wide.workers_of(wide.last_rack) and not wide.cluster.scheduler.machine.placement.benched


def rack_joins(wide):
    """Each machine's workers come within a second, and the machines over three more."""
    for number, machine in enumerate(wide.last_rack):
        for _ in range(WORKERS_EACH):
            delay_s = 3 * number / (len(wide.last_rack) - 1 or 1) + wide.world.rng.uniform(0, 1)
            wide.world.after(delay_s, lambda machine=machine: wide.cluster.add_worker(machine=machine))
    wide.world.run(4)
    wide.run_until_calm()
    assert wide.cluster.is_repaired()


def machine_is_cut_off(wide):
    wide.victims = set(lost := wide.workers_of(wide.machines[-1:]))
    wide.world.run(PERIOD_S - 0.1)
    heal = befall(wide.world, lost, "cut")
    wide.world.run(6)
    heal()
    assert wide.world.run(20, wide.cluster.is_repaired)


def link_is_slow(wide):
    """One machine's link carries less than a third of what its ranks send."""
    world = wide.world
    wide.victims = world.behind_slow_link = set(wide.workers_of(wide.machines[-1:]))
    world.tile_s = 3.5 * PERIOD_S / WORKERS_EACH
    world.run(SLOW_S)
    world.mend_link()
    assert world.run(100, wide.cluster.is_repaired)


def ranks_are_slow(wide, queue_s=0.6):
    """The link out of one machine of ranks carries half of their pieces. Its ranks are on many workers."""
    world = wide.world
    world.behind_slow_link = {node for node in wide.simulation.nodes if node.machine.join.machine == "sim0"}
    world.slow_end_sends, world.queue_s, world.loss = True, queue_s, 3 * LOSS
    world.tile_s = 2 * PERIOD_S / len(world.behind_slow_link)
    world.run(SLOW_S)
    world.mend_link()
    wide.run_until_calm()


def scheduler_dies(wide):
    """One machine loses a second and a half at that moment, as to a hypervisor."""
    wide.victims = set(late := wide.workers_of(wide.machines[-1:]))
    wide.world.kill(wide.cluster.scheduler)
    wide.world.after(1.5, befall(wide.world, late, "pause"))
    wide.cluster.restart_scheduler()
    wide.begin_count()
    wide.run_until_calm()
    assert wide.cluster.is_repaired()


STORIES = {
    story.__name__.replace("_", "-"): story
    for story in (
        rack_loses_power,
        rack_retires,
        rack_joins,
        machine_is_cut_off,
        link_is_slow,
        ranks_are_slow,
        scheduler_dies,
    )
}


def cost_of(name, machines, seed=0, tell=lambda news: None):
    wide = Wide(machines, lacks_a_rack=name == "rack-joins", seed=seed)
    wide.tell = tell
    STORIES[name](wide)
    return wide.cost()


if __name__ == "__main__":
    print(cost_of(sys.argv[1], *map(int, sys.argv[2:]), tell=print))
