"""Trouble of the scheduler, which takes several events to act out.

Each outage counts as a single fault, since at most one machine's workers fail. Its method returns once it is
over.
"""

from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tests.simulated.world import KEEPALIVE_S, both_ways

APART_S = 6
"""Workers return up to this long after one another."""


class Outages:
    def __init__(self, cluster, simulation):
        self.cluster, self.world, self.rng = cluster, cluster.world, cluster.world.rng
        self.ranks = simulation.nodes
        self.had_late_returns = False
        """Whether several workers may have been paused for so long that the cluster went on without them."""

    def draw(self):
        of_machine = [self.lose_its_machine, self.kill_its_machine_behind_a_cut]
        return self.rng.choice([self.restart_scheduler, self.cut_scheduler_then_crash, *of_machine])

    def restart_scheduler(self):
        """The workers find the new one in any order, those that were already paused among them."""
        world, workers = self.world, self.cluster.live_workers()
        world.kill(self.cluster.scheduler)
        world.run(self.rng.choice([0, 0.5, 10]))
        self.cluster.restart_scheduler()
        for node in workers:
            node.paused = True
        paused_at = world.now
        self._one_by_one(workers, world.resume)
        self.had_late_returns |= world.now - paused_at > TIMEOUTS.rejoin * TICK_S

    def cut_scheduler_then_crash(self):
        """TCP retries each link in its own time, so the links come back one by one."""
        world, scheduler, workers = self.world, self.cluster.scheduler, self.cluster.live_workers()
        others = set(world.nodes.values()) - {scheduler}
        world.cuts |= both_ways([scheduler], others)
        world.run(self.rng.choice([2, 5, 20, 1.5 * KEEPALIVE_S]) * self.rng.uniform(0.7, 1.3))
        world.heal(both_ways([scheduler], others.difference(workers)))
        self._one_by_one(workers, lambda node: world.heal(both_ways([scheduler], [node])))
        world.run(self.rng.uniform(0, 1))
        world.kill(self.rng.choice(workers))
        world.run(self.rng.uniform(0, 4))
        self.cluster.add_worker()

    def lose_its_machine(self):
        """The scheduler's machine crashes, loses power or is cut off, and another scheduler is started."""
        world, cluster, rng = self.world, self.cluster, self.rng
        workers, lost = machine_with_scheduler(cluster, rng)
        rest = set(world.nodes.values()).difference(lost)
        way, cuts = rng.choice(["crash", "power", "cut", "cut from the cluster"]), set()
        if way in ("crash", "power"):
            for node in lost:
                world.lose_power(node) if way == "power" else world.kill(node)
        else:  # If the ranks still reach the machine, it may go on alone.
            cuts = both_ways(lost, rest if way == "cut" else cluster.live_workers()) - both_ways(lost, lost)
            world.cuts |= cuts
        world.run(rng.choice([0, 0.5, 10]))
        cluster.restart_scheduler()
        if cuts:
            cuts |= both_ways(lost, [cluster.scheduler])
            world.cuts |= cuts
        world.run(rng.choice([1, 4, 2 * KEEPALIVE_S]) * rng.uniform(0.7, 1.3))
        for node in lost[:1] if cuts else lost:
            world.reboot(node)
        world.heal(cuts)
        for _ in () if cuts else workers:
            cluster.add_worker()

    def kill_its_machine_behind_a_cut(self):
        world, cluster, rng = self.world, self.cluster, self.rng
        workers, lost = machine_with_scheduler(cluster, rng)
        kill_behind_a_cut(world, lost, rng.uniform(1, 20))
        world.run(rng.choice([0, 0.5, 10]))
        cluster.restart_scheduler()
        for _ in workers:
            cluster.add_worker()

    def _one_by_one(self, workers, bring_back):
        apart_s = self.rng.choice([0.5, APART_S])
        for node in self.rng.sample(workers, len(workers)):
            bring_back(node)
            self.world.run(self.rng.choice([0, 1]) * self.rng.uniform(0, apart_s))


def kill_behind_a_cut(world, lost, cut_s):
    """Their kernel lives on, so what they sent into the cut arrives after their death."""
    cuts = both_ways(lost, set(world.nodes.values()).difference(lost))
    world.cuts |= cuts
    world.run(cut_s)
    for node in lost:
        world.kill(node, silently=True)
    world.heal(cuts)
    world.run(0.5)
    for node in lost:
        world.reboot(node)


def machine_with_scheduler(cluster, rng):
    """Returns the workers of one machine or rack, and those with the scheduler first."""
    workers = cluster.live_workers()
    victim = rng.choice([node for node in workers if node in cluster.scheduler.keepers] or workers)
    beside = cluster.failing_with(victim)
    return beside, [cluster.scheduler, *beside]
