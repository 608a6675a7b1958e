"""Trouble of the scheduler that nobody mends. A stand-in must have steps flowing again while it lasts."""

from tests.simulated.outages import machine_with_scheduler
from tests.simulated.successions import Successions
from tests.simulated.world import both_ways

WAYS = ("crash", "pause", "power", "cut", "one-way cut", "wall")


def befall(world, nodes, way):
    """Begins a fault, and returns what ends it. A cut leaves the log in reach, which is the harder case."""
    if way in ("crash", "power"):
        for node in nodes:
            world.lose_power(node) if way == "power" else world.kill(node)
        return lambda: [world.reboot(node) for node in nodes]
    if way == "pause":
        frozen = [*nodes, *(kept for node in nodes for kept in node.kept)]
        for node in frozen:
            node.paused = True
        return lambda: [world.resume(node) for node in frozen]
    cuts = both_ways(nodes, set(world.nodes.values()) - {*nodes, world.files})
    if way == "one-way cut":
        cuts = {cut for cut in cuts if cut[0] in nodes}
    world.cuts |= cuts
    world.walls |= cuts if way == "wall" else set()
    return lambda: world.heal(cuts)


class Unattended(Successions):
    def draw(self):
        return self.rng.choice([self.lose_it_with_nobody_there] * 2 + [super().draw()])

    def lose_it_with_nobody_there(self):
        world, cluster, rng = self.world, self.cluster, self.rng
        world.run(1)  # The stand-ins start.
        lost = machine_with_scheduler(cluster, rng)[1][: rng.choice([1, None])]
        workers, old = len(cluster.live_workers()), cluster.scheduler
        position = max(node.machine.position for node in self.ranks)
        epochs = old.machine.epochs
        undo = befall(world, lost, rng.choice(WAYS))

        def has_recovered():
            run_state = cluster.scheduler.machine.registry.admission.run_state
            is_ending = any(node.machine.closing or not node.alive for node in self.ranks)
            committed = min((cursor.watermark.step for cursor in run_state.cursors.values()), default=None)
            has_gone_on = is_ending or committed is None or world.hung or committed > position
            if cluster.scheduler is old:  # Without any rank, the scheduler's half of a cut goes on.
                return old.machine.epochs > epochs and not any(node.alive for node in self.ranks)
            return cluster.scheduler.machine.epochs and has_gone_on

        assert world.run(40, has_recovered), (
            f"no stand-in has gone on: {cluster.scheduler.machine.waiting_for}"
        )
        self._last_a_while()
        undo()
        for _ in range(workers - len(cluster.live_workers())):
            cluster.add_worker()
