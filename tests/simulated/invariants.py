"""What must hold inside the state machines after every event, whatever the faults."""

from collections import Counter, defaultdict

import numpy as np

from tailrace.bridge.state_machine import Rank
from tailrace.protocol.control import memory
from tailrace.protocol.wire.documents import sent_bytes
from tailrace.protocol.wire.messages import Kind
from tailrace.scheduler.phases import Running
from tailrace.scheduler.state_machine import Scheduler
from tailrace.worker.state_machine import Store
from tests.checker.judge import Violation
from tests.simulated import flow_invariants
from tests.simulated.last_copies import LastCopies


class Invariants:
    def __init__(self, cluster, simulation, storm, is_memory_least=False, may_outgrow_cover=False):
        """`is_memory_least` says that the workers may have no more than `submit` demands.

        With `may_outgrow_cover`, more workers may go than the plan has room for. Losing nothing comes first.
        """
        self.violations = []
        self.left_behind = [set() for _ in range(simulation.size)]
        """By rank: the steps that it had pending, or had voted for, when it left a run."""
        self.awake = defaultdict(set)
        """By pipeline: the steps that were decided while it was not suspended."""
        self._schedule = self._audited = self._compared_at = None
        self._ledger_audits = defaultdict(flow_invariants.LedgerAudit)
        self._in_run = {}
        self._is_memory_least, self._workers_at_offer = is_memory_least, {}
        self._cluster, self._simulation, self._storm = cluster, simulation, storm
        self._may_outgrow_cover, self._offers = may_outgrow_cover, {}
        """By pipeline and step: who served when it was offered, and whether the plan had cover."""
        self.last_copies = LastCopies(cluster, self._require)
        self._holders = defaultdict(set)
        """By kind, step and rank: the workers that have ever held such a copy, twice if one was alone."""
        self._committed = {}
        """By pipeline: the furthest that any coordinator has committed."""
        self._judged = [0] * simulation.size
        self._watermarks, self._cancelled = {}, set()
        self._leases = set()
        """Each pipeline and step that has ever been admitted for it."""
        self._run_states = {}
        """By scheduler's admission: its run state after the last event."""
        self._checks = {Rank: self._check_rank, Store: self._check_store, Scheduler: self._check_scheduler}
        cluster.world.check = self._check

    def _check(self, node):
        is_of_next_run = isinstance(node.machine, Rank) and node not in self._simulation.nodes
        if not is_of_next_run and (check := self._checks.get(type(node.machine))):
            check(node.machine)

    def _require(self, holds, promise, step, what):
        if not holds and len(self.violations) < 10:
            self.violations.append(Violation(promise, step, f"at {self._cluster.world.now:.3f} s, {what}"))

    def _check_rank(self, machine):
        rank = machine.join.rank
        if self._in_run.get(rank) not in (None, machine.session):
            self.left_behind[rank].update(machine.outbox.abandoned, machine._owed, machine.outbox.parked)
            self.left_behind[rank].update(machine.parked.buffers.reserved if machine.parked else ())
        self._in_run[rank] = machine.session
        if session := machine.session:
            buffers = session.buffers
            self._require(
                min(buffers.reserved, default=machine.position) >= machine.position,
                "bounded",
                None,
                "a buffer is reserved for a past step",
            )
            self._require(
                len(machine.outbox.held()) + len(buffers.reserved) <= 64,
                "bounded",
                None,
                "a rank holds too many steps",
            )
        receipts = self._simulation.receipts[rank]
        while self._judged[rank] < len(receipts):
            receipt, _ = receipts[self._judged[rank]]
            if receipt.status == "pending" and receipt.step in machine.outbox.entries:
                break
            self._judged[rank] += 1
            has_piece = receipt.nbytes or (rank, receipt.step) in self._simulation.with_particles
            if receipt.status == "accepted" and has_piece:
                self._check_accepted(Kind.PIECE, receipt.step, rank)
            if receipt.status == "accepted" and not (rank and has_piece):
                self._check_accepted(Kind.EMPTY if rank else Kind.TIMESTAMP, receipt.step, rank)

    def _check_accepted(self, kind, step, rank):
        """It no longer needs its rank: two workers have had it, or the lasting job has committed it.

        Every pipeline needs rank 0's timestamp, and the evidence that a rank without bytes has put the step.
        """
        pipelines = self._cluster.scheduler.machine.placement.pipelines()
        waiting = [
            pipeline
            for pipeline, (watermark, reads) in self._committed.items()
            if pipeline < 200
            and pipeline in pipelines
            and pipeline not in self._cancelled
            and (pipeline, step) in self._leases
            and watermark <= step
            if step in pipelines[pipeline].steps and (rank in reads or kind is not Kind.PIECE)
            if len(self._holders[kind, step, rank]) < 2
        ]
        self._require(
            self._storm or not waiting,
            "saved",
            step,
            f"rank {rank} was told accepted before pipelines {waiting} were safe",
        )

    def _check_store(self, store):
        view, size_bytes, steps = store.view, 0, set()
        for key, item in store._replicas.items.items():
            if key.kind is Kind.PIECE and key.step >= 0:
                # The plan of memory leaves summaries out, as it does the items' own bookkeeping.
                size_bytes += len(item.payload) * any(not part.summary for part in item.copy.parts)
                steps.add(key.step)
            if key.kind in (Kind.PIECE, Kind.TIMESTAMP, Kind.EMPTY):
                self._holders[key.kind, key.step, key.partition].add(store.member.id)
                if view.serving and view.placement.standbys[view.me] == view.me:
                    self._holders[key.kind, key.step, key.partition].add("alone")
        self.last_copies.check(store)
        for pipeline, coordinator in store.pipelines.coordinators.items():
            if coordinator.committed and pipeline in view.analyses:
                watermark = max(coordinator.committed.step, self._committed.get(pipeline, (0,))[0])
                self._committed[pipeline] = (watermark, view.analyses[pipeline].spec.reads)
        if store.running and view.serving and view.run_state.complete and not self._storm:
            room_bytes = memory.divide(view.workers[view.me].memory_limit_bytes).data_bytes
            if self._is_memory_least:
                room_bytes *= max(1, self._lost_since_offers(steps, view.placement.members))
            fits = size_bytes <= room_bytes or (self._may_outgrow_cover and self._is_past_cover(store))
            self._require(fits, "bounded", None, f"a store holds {size_bytes} bytes of pieces")

    def _is_past_cover(self, store):
        """Whether the store holds a step since whose offer more workers have gone than it had cover for."""
        serving = {member.id for member in store.view.placement.members}
        for lease in {(pipeline, key.step) for key in store._replicas.items for pipeline in key.readers}:
            members, is_covered = self._offers.get(lease, ((), True))
            gone = [member for member in members if member.id not in serving]
            # Where all workers share a machine, the cover is for one of them.
            is_one_machine = len({member.machine for member in members}) == 1
            if len(gone if is_one_machine else {member.machine for member in gone}) > is_covered:
                return True
        return False

    def _lost_since_offers(self, steps, serving):
        """How many machines have lost workers since the latest of these steps was offered.

        Workers that have joined since then make up for as many.

        A step that is offered cannot be taken back, and `submit` demands room for the loss of only one
        machine. So each further loss may overfill a store, until it holds a step that was offered afterwards.
        """
        ids = {member.id for member in serving}
        then = [self._workers_at_offer.get(step, ()) for step in steps]
        lost = ({member.machine for member in members if member.id not in ids} for members in then)
        return min([*map(len, lost), *(len(members) - len(serving) for members in then)], default=0)

    def _note_decisions(self, run_state):
        """A step is decided when it is offered, and when the ranks pass it unadmitted. So not in order."""
        old, new = self._schedule or run_state.schedule, run_state.schedule
        self._schedule = new
        passed = range(old.decided, new.decided)
        offered = {offer.step for offer in {*new.offers} - {*old.offers}}
        decided = offered | {*range(old.reached, new.reached)} | {*passed} - {*old.admitted, *new.admitted}
        for pipeline, cursor in run_state.cursors.items():
            if not (cursor.suspended or cursor.is_draining):
                self.awake[pipeline] |= decided

    def _compare_books_with_stores(self, scheduler):
        """No store may hold more of a rank's leased elements than the books say, under any scheduler."""
        placement, admission = scheduler.placement, scheduler.registry.admission
        if not isinstance(scheduler.phase, Running) or placement.running() != placement.fed():
            return
        run_state = admission.run_state
        booked = sum(admission.ledger.backlog(run_state), np.zeros(len(placement.primaries)))
        leases = {
            (pipeline.id, step)
            for job in placement.fed()
            for pipeline in job.pipelines
            for step in run_state.steps_of(pipeline.id)
            if step < run_state.end_of(pipeline)
        }
        for store in (node.machine for node in self._cluster.live_workers()):
            held = Counter()
            for key, item in store._replicas.items.items() if store.view.epoch == placement.epoch else ():
                if not key.particle_tile and any((reader, key.step) in leases for reader in key.readers):
                    parts = (part for part in item.copy.parts if not part.summary)
                    layouts = store.view.run.layouts
                    held[key.partition] += sum(sent_bytes(part, layouts[part.array].dtype) for part in parts)
            for rank, size_bytes in held.items():
                what = f"a store holds {size_bytes} bytes of rank {rank}, and the books say {booked[rank]}"
                self._require(size_bytes <= booked[rank], "bounded", None, what)

    def _check_scheduler(self, scheduler):
        run_state = scheduler.registry.admission.run_state
        schedule = run_state.schedule
        self.last_copies.follow(scheduler)
        self._leases.update((n, step) for n, cursor in run_state.cursors.items() for step in cursor.leased)
        for step in (offer.step for offer in schedule.offers):
            self._workers_at_offer.setdefault(step, scheduler.placement.members)
            for pipeline in (pipeline for job in scheduler.placement.fed() for pipeline in job.pipelines):
                self._offers.setdefault(
                    (pipeline.id, step), (scheduler.placement.members, run_state.is_covered)
                )
        admission = scheduler.registry.admission
        before, self._run_states[admission] = self._run_states.get(admission, run_state), run_state
        for what in flow_invariants.broken(before, run_state, scheduler.placement.fed(), admission.progress):
            self._require(False, "bounded", None, what)
        self._cancelled.update(
            n.id for job in scheduler.placement.jobs if job.state != "running" for n in job.pipelines
        )
        if not scheduler.epochs:  # It is still learning from the workers.
            return
        self._note_decisions(run_state)
        ledger = scheduler.registry.admission.ledger
        if self._compared_at != (compared_at := (scheduler.placement.version, int(self._cluster.world.now))):
            self._compared_at = compared_at
            self._compare_books_with_stores(scheduler)
        if self._audited != (audited := (run_state, scheduler.placement.version, {*ledger.waiting})):
            self._audited = audited
            for violation in self._ledger_audits[ledger].violations(ledger, run_state):
                self._require(False, "bounded", None, violation)
        for pipeline, cursor in run_state.cursors.items():
            before = self._watermarks.get((scheduler, pipeline), 0)
            self._require(
                self._storm or cursor.watermark.step >= before,
                "whole",
                before,
                f"pipeline {pipeline} went back",
            )
            self._watermarks[scheduler, pipeline] = cursor.watermark.step
