"""Checks after every event that no worker drops, or leaves with, the last copy of something that is needed.

What is needed is taken from the schedulers and the coordinators, and never from the worker that drops it.
"""

from itertools import product

from tailrace.bridge.state_machine import Rank
from tailrace.client.status.survey import degradation_of
from tailrace.protocol.control import memory
from tailrace.protocol.control.placement import FORFEIT
from tailrace.protocol.wire.messages import Kind
from tailrace.scheduler.state_machine import Running


class LastCopies:
    def __init__(self, cluster, require):
        self._cluster, self._require = cluster, require
        self._stores, self._retired = {}, set()
        """By store: its run and the keys that it held, after its latest event."""
        self._piece_bytes = {}
        """By key: the size of every piece that a store has ever held."""
        self._scheduler, self._cursors, self._jobs = None, None, None
        self._leases, self._ended = set(), set()
        """Pairs of a pipeline and a step: those that are leased, and those whose leases have ended."""
        self._committed = {}
        """By pipeline: the furthest watermark of any coordinator."""
        self._witnesses = {}
        """By pipeline: the ids of the workers that have been its coordinators at that watermark."""
        self._last_coordinators = {}
        """By pipeline: the latest epoch in which it had its state, and the ids of its coordinators then."""
        cluster.check_exit = self._check_exit

    def follow(self, scheduler):
        """Takes the leases from the scheduler that acted last, unless a successor has begun an epoch."""
        if self._scheduler and scheduler.placement.epoch < self._scheduler.placement.epoch:
            return
        cursors, jobs = scheduler.registry.admission.run_state.cursors, scheduler.placement.jobs
        if not isinstance(scheduler.phase, Running) or (cursors is self._cursors and jobs is self._jobs):
            return
        running = {pipeline.id for job in scheduler.placement.running() for pipeline in job.pipelines}
        leases = {
            (pipeline, step) for pipeline in running & cursors.keys() for step in cursors[pipeline].leased
        }
        if scheduler is self._scheduler:
            self._ended |= self._leases - leases
        self._scheduler, self._cursors, self._jobs = scheduler, cursors, jobs
        self._leases = leases - self._ended

    def check(self, store):
        for pipeline, coordinator in store.pipelines.coordinators.items():
            if coordinator.committed:
                self._note_commit(store.view, pipeline, coordinator.committed)
        run, before = self._stores.get(store, ("", set()))
        self._stores[store] = (store.view.placement.run, held := set(store._replicas.items))
        new = (key for key in held - before if key.kind is Kind.PIECE and key.step >= 0)
        self._piece_bytes |= {key: len(store._replicas.items[key].payload) for key in new}
        self._check_gone(store, run, before - held, "dropped")

    def _note_commit(self, view, pipeline, watermark):
        known = self._committed.get(pipeline)
        if known is None or watermark.step > known.step:
            self._committed[pipeline], self._witnesses[pipeline] = watermark, set()
        elif watermark.step < known.step:
            return
        coordinators = {view.workers[worker].id for worker in view.pipelines[pipeline].coordinators}
        self._witnesses[pipeline] |= coordinators
        epoch, last = self._last_coordinators.get(pipeline, (0, set()))
        if watermark.state_version != FORFEIT:
            if view.epoch >= epoch:
                self._last_coordinators[pipeline] = view.epoch, coordinators
        elif self._are_dead(last):  # Nobody knows what they have published, so the state is rightly given up.
            self._committed[pipeline] = watermark

    def _are_dead(self, workers):
        return workers.isdisjoint(node.machine.member.id for node in self._cluster.workers if node.alive)

    def check_machines(self):
        """Call it once the cluster has recovered: no machine alone has something that is needed."""
        stores = [node.machine for node in self._cluster.live_workers() if node.machine.view.serving]
        for store in stores if len({store.member.machine for store in stores}) > 1 else ():
            if self._outgrows_other_machines(store, stores):
                continue
            elsewhere = [other._replicas for other in stores if other.member.machine != store.member.machine]
            for key, item in store._replicas.items.items():
                if item.waiting or not self._is_needed(key, store.view.placement.run):
                    continue
                is_safe = self._is_on_a_rank(key) or any(replicas.get(key) for replicas in elsewhere)
                self._require(is_safe, "saved", key.step, f"only {store.member.machine} has {key}")

    def _outgrows_other_machines(self, store, stores):
        """Whether the needed pieces would not fit elsewhere, and the status says that they have one machine.

        The bytes are counted here, so a plan that gives up too soon is still caught.
        """
        needed = {
            key: len(item.payload)
            for store in stores
            for key, item in store._replicas.items.items()
            if key.kind is Kind.PIECE and self._is_needed(key, store.view.placement.run)
        }
        others = [member for member in store.view.placement.members if member.machine != store.member.machine]
        room_bytes = sum(memory.divide(other.memory_limit_bytes).data_bytes for other in others)
        said = degradation_of(store.view.placement, store.view.run_state)
        total_bytes = sum(needed.values()) + self._coming_bytes()
        return total_bytes > room_bytes and "have too little memory" in said

    def _coming_bytes(self):
        """What the ranks have yet to send of the admitted steps, which can no longer be refused.

        A rank's piece counts as large as its latest one for the same readers.
        """
        total_bytes, sent = 0, self._piece_bytes
        for step, rank in product({step for _, step in self._leases}, {key.partition for key in sent}):
            own = [key for key in sent if key.partition == rank]
            alike = [key for key in own if any((reader, step) in self._leases for reader in key.readers)]
            if alike and (latest := max(key.step for key in alike)) < step:
                total_bytes += sum(sent[key] for key in alike if key.step == latest)
        return total_bytes

    def _check_exit(self, store):
        self._retired.add(store)
        # A worker that has only just started may be unknown to everybody.
        if any(node.machine.view.epoch and not node.machine.leaving for node in self._cluster.live_workers()):
            self._check_gone(store, *self._stores.get(store, ("", set())), "left with")

    def _check_gone(self, store, run, keys, verb):
        for key in sorted(keys) if self._scheduler else ():
            if self._is_needed(key, run) and not self._is_elsewhere(key, run, store):
                self._require(False, "saved", key.step, f"{store.member.id} {verb} the last copy of {key}")

    def _is_needed(self, key, run):
        jobs = self._scheduler.placement.running()
        match key.kind:
            case Kind.PIECE:
                return any((pipeline, key.step) in self._leases for pipeline in key.readers)
            case Kind.TIMESTAMP:
                return any(
                    (pipeline.id, key.step) in self._leases and key.step not in _carried_timestamps(pipeline)
                    for job in jobs
                    for pipeline in job.pipelines
                    if job.run == run
                )
            case Kind.STATE if key.step >= 0 and key.pipeline in self._committed:
                is_running = any(pipeline.id == key.pipeline for job in jobs for pipeline in job.pipelines)
                is_current = key.step in self._committed[key.pipeline].state_versions
                return is_running and is_current and not self._is_commit_forgotten(key.pipeline)
        return False

    def _is_commit_forgotten(self, pipeline):
        """Whether both workers with the record of the furthest commit died before a scheduler heard of it."""
        cursor = (self._cursors or {}).get(pipeline)
        if cursor and cursor.watermark.step >= self._committed[pipeline].step:
            return False
        return self._are_dead(self._witnesses[pipeline])

    def _is_elsewhere(self, key, run, store):
        """A worker that has crashed in this epoch counts, since it may have confirmed its copy before."""
        return self._is_on_a_rank(key) or any(
            key in other._replicas.items
            for node in self._cluster.world.nodes.values()
            if (other := node.machine) in self._stores and other is not store and other not in self._retired
            if node.alive or other.view.epoch >= store.view.epoch
            if key.kind is not Kind.TIMESTAMP or other.view.placement.run == run
        )

    def _is_on_a_rank(self, key):
        nodes = self._cluster.world.nodes.values()
        outboxes = [node.machine.outbox for node in nodes if node.alive and isinstance(node.machine, Rank)]
        entries = (outbox.entries.get(key.step) or outbox.parked.get(key.step) for outbox in outboxes)
        return any(entry and key in (entry.copies or ()) for entry in entries)


def _carried_timestamps(pipeline):
    """The steps whose timestamps a draining pipeline has taken along in the placement."""
    return {timestamp.step for timestamp in pipeline.draining.timestamps} if pipeline.draining else set()
