"""More trouble of the scheduler: skewed clocks, successors to the living, and firewalls that refuse."""

from tailrace.net.locator import WATCH_S
from tailrace.protocol.control.failure_groups import failure_groups
from tests.simulated.outages import Outages, machine_with_scheduler
from tests.simulated.world import KEEPALIVE_S, both_ways

SKEWS_S = (-3600, -120, -5, 0, 120)


class Successions(Outages):
    def __init__(self, cluster, simulation):
        super().__init__(cluster, simulation)
        cluster.draw_skew_s = lambda: self.rng.choice(SKEWS_S)

    def draw(self):
        own = [self.replace_while_paused, self.replace_behind_a_cut, self.wall_off_a_machine]
        return self.rng.choice([*own, super().draw()])

    def replace_while_paused(self):
        """It freezes, perhaps with its machine's workers, and wakes to find a successor."""
        world, rng = self.world, self.rng
        frozen = machine_with_scheduler(self.cluster, rng)[1][: rng.choice([1, None])]
        for node in frozen:
            node.paused = True
        world.run(rng.choice([0, 2, 10]))
        self._replace(blind=())
        self._last_a_while()
        for node in frozen:
            world.resume(node)
        world.run(2 * WATCH_S)

    def replace_behind_a_cut(self):
        """The machine that is cut off may or may not see the new contact file before the cut heals."""
        world, cluster, rng = self.world, self.cluster, self.rng
        _, lost = machine_with_scheduler(cluster, rng)
        cuts = both_ways(lost, set(world.nodes.values()).difference(lost))
        world.cuts |= cuts
        world.run(rng.choice([0, 3, 10]))
        blind = set(lost if rng.random() < 0.7 else ())
        self._replace(blind)
        cuts |= both_ways(lost, [cluster.scheduler])
        world.cuts |= cuts
        self._last_a_while()
        world.heal(cuts)
        world.run(rng.choice([0, 5]))
        blind.clear()
        world.run(2 * WATCH_S)

    def wall_off_a_machine(self):
        """Its living processes seem dead to all others, and all others to them.

        A scheduler with half of the failure groups is spared. It would see just what it sees when the other
        group and the simulation have both crashed, and then it must go on.
        """
        workers, with_scheduler = machine_with_scheduler(self.cluster, self.rng)
        groups = set(failure_groups([node.machine.member for node in self.cluster.live_workers()]))
        cuts = self.world.wall_off(self.rng.choice([workers, with_scheduler if len(groups) > 2 else workers]))
        self._last_a_while()
        self.world.heal(cuts)

    def _last_a_while(self):
        self.world.run(self.rng.choice([1, 4, 12, 2 * KEEPALIVE_S]) * self.rng.uniform(0.7, 1.3))

    def _replace(self, blind):
        """Starts a successor. The others read of it within `WATCH_S`, once they are not among the `blind`."""
        self.cluster.restart_scheduler()
        for node in self.cluster.live_workers():
            self.world.after(self.rng.uniform(0, WATCH_S), self._read_contact_file, node, blind)

    def _read_contact_file(self, node, blind):
        if node.alive and (node.paused or node in blind):
            self.world.after(WATCH_S, self._read_contact_file, node, blind)
        elif node.alive:
            self.world.leave_old_schedulers(node)
