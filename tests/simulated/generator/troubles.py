"""One fault at a time, each after the repair of the last, and workers that are replaced meanwhile."""

from tailrace.errors import ClusterError
from tests.simulated.folder import LOG_FAULTS, set_log_fault
from tests.simulated.generator.solver import Stuck
from tests.simulated.outages import machine_with_scheduler
from tests.simulated.scenario import LONG_S, Cluster, Faults
from tests.simulated.successions import Successions
from tests.simulated.unattended import WAYS, befall
from tests.simulated.world import both_ways

REPAIR_S = 300
PAST_REDIAL_S = 10
"""A rank whose primary has been silent for this long has dialled new links."""


class Troubles:
    def __init__(self, day, rng):
        self.day, self.world, self.cluster, self.rng = day, day.world, day.cluster, rng
        self.faults, self.outages = Faults(day.cluster, day.solver), Successions(day.cluster, day.solver)
        self.faults.rng = self.outages.rng = rng
        self.cluster.restart_scheduler = self._restart_scheduler_once_there_is_room
        self.is_under_way = False
        self.owed = 2 * bool(day.features & {"faults", "outages", "maintenance", "late-links"})
        """How many more there must be before the day may end."""

    def go_on_until(self, is_enough):
        world, rng, features = self.world, self.rng, self.day.features
        kinds = [self._fault, self._fault, self._fault, self._cut_off_a_rank] * ("faults" in features)
        kinds += [self._let_old_links_sleep] * ("late-links" in features)
        kinds += [self._outage] * ("outages" in features)
        kinds += [self._lose_scheduler_with_nobody_there] * ({"outages", "stand-ins"} <= features)
        while not world.run(rng.choice([1, 4]) * rng.random(), is_enough):
            self._await(self.cluster.is_repaired, "the cluster's repair")
            self.is_under_way = True
            leaving = self._replace_workers() if rng.random() < 0.4 and "maintenance" in features else []
            if rng.random() < 0.6 and "failing-log" in features and "outages" not in features:
                self._put_log_out_of_order()
            if kinds:
                rng.choice(kinds)()
            world.run(0.5)
            self._await(lambda: not any(node.alive for node in leaving), "the workers leave")  # noqa: B023
            self._await(self.cluster.is_repaired, "the cluster's repair")
            self.is_under_way, self.owed = False, self.owed - 1

    def _await(self, holds, what):
        if not self.world.run(REPAIR_S, holds):
            raise Stuck(
                f"never saw {what}: the scheduler waits for {self.cluster.scheduler.machine.waiting_for}"
            )

    def _replace_workers(self):
        """New workers join, and as many get SIGTERM, which may come just before or after the next fault."""
        rng, cluster = self.rng, self.cluster
        leaving = rng.sample(cluster.live_workers(), rng.choice([1, 2]))
        for node in leaving:
            cluster.add_worker(machine=node.machine.member.machine)
        self._await(cluster.is_repaired, "the new workers serve")
        for node in leaving:
            self.world.after(rng.choice([0, rng.uniform(0, 2)]), self._retire, node)
        self.world.run(rng.choice([0, rng.uniform(0, 0.3)]))
        return leaving

    def _retire(self, node):
        if node.alive:
            self.day.note(f"SIGTERM for {node}")
            self.cluster.retire(node)

    def _last(self, name, undo, for_s):
        self.day.note(name)
        self.world.run(for_s * self.rng.uniform(0.8, 1.3))
        self.day.note(f"end of {name}")
        if undo:
            undo()

    def _fault(self):
        name, undo = self.faults.draw()
        # A lasting cut between any two sides may silence both holders of something, which is two faults.
        lengths_s = [0.05, 1.5, 3] * 3 + [PAST_REDIAL_S, PAST_REDIAL_S, LONG_S] * ("partition" not in name)
        self._last(name, undo, self.rng.choice(lengths_s))

    def _cut_off_a_rank(self):
        world, rank = self.world, self.rng.choice(self.day.solver.nodes)
        cuts = both_ways([rank], [node for node in world.nodes.values() if node.alive and node is not rank])
        world.cuts |= cuts
        self._last(
            f"cut off {rank}", lambda: world.heal(cuts), self.rng.choice([2, PAST_REDIAL_S, PAST_REDIAL_S])
        )

    def _let_old_links_sleep(self):
        """A cut has ended for new connections. Each direction of each old one wakes in its own time."""
        world, rng = self.world, self.rng
        victim = rng.choice(
            [*self.day.solver.nodes, *self.day.solver.nodes, rng.choice(self.cluster.live_workers())]
        )
        for end in [end for end in victim.ends.values() if not end.other.node.host]:
            asleep_s = PAST_REDIAL_S * rng.uniform(1, 1.6)
            for side in end, end.other:
                world.hold(side)
            world.after(asleep_s, world.release, end)
            world.after(asleep_s + rng.uniform(-1, 3), world.release, end.other)
        self._last(f"the links of {victim} sleep", None, 2 * PAST_REDIAL_S)

    def _put_log_out_of_order(self):
        """The folder of the contact file fails for a while, which may delay a failover and nothing else."""
        world, fault = self.world, self.rng.choice(LOG_FAULTS)
        self.day.note(f"the log's folder {fault}")
        set_log_fault(world, fault, True)
        world.run(self.rng.choice([0, 3.5]))
        world.after(self.rng.uniform(0.3, 6), set_log_fault, world, fault, False)

    def _restart_scheduler_once_there_is_room(self):
        try:
            Cluster.restart_scheduler(self.cluster)
        except ClusterError:
            self.world.after(0.5, self._restart_scheduler_once_there_is_room)

    def _outage(self):
        outage = self.outages.draw()
        self.day.note(outage.__name__)
        outage()
        self.day.note(f"end of {outage.__name__}")

    def _lose_scheduler_with_nobody_there(self):
        world, cluster, rng = self.world, self.cluster, self.rng
        world.run(1)  # The stand-ins start.
        lost, way = machine_with_scheduler(cluster, rng)[1][: rng.choice([1, None])], rng.choice(WAYS)
        workers, old = len(cluster.live_workers()), cluster.scheduler
        self.day.note(f"{way} of {lost}, with nobody there")
        undo = befall(world, lost, way)
        has_successor = world.run(
            40, lambda: cluster.scheduler is not old and cluster.scheduler.machine.epochs
        )
        if not has_successor and (len(lost) == 1 or way == "crash"):  # A whole machine may go on alone.
            raise Stuck("never saw a stand-in go on")
        self._last(f"the {way}", undo, rng.choice([1, 4]))
        for _ in range(workers - len(cluster.live_workers())):
            cluster.add_worker()
