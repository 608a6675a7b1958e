"""Looks again at what the earlier states of an analysis have read."""

import os
from functools import partial

from tailrace import storage
from tailrace.executor.reads.fingerprints import FROM_START, Fingerprints
from tailrace.protocol.restarts import reads
from tailrace.protocol.wire.campaign_messages import Compile

READ_PATIENCE_S = 20.0
"""A file counts as unreadable once the disk has failed for this long. Its job waits meanwhile."""


def changed_reads(analysis: str, order: Compile, fingerprints: Fingerprints) -> bytes:
    """As in `Signature`."""
    compare = partial(_compared, analysis, order, fingerprints)
    return storage.despite_disk_faults(compare, "A file cannot be read", READ_PATIENCE_S)


def _compared(analysis: str, order: Compile, fingerprints: Fingerprints) -> bytes:
    """What a job has read earlier in the same run is data, and a redistribution does not compare it."""
    own = (state for state in order.earlier if order.goes_on and state.run.is_same_run(order.run))
    data = {subject for state in own for subject in reads.unpack(state.signature.reads)}
    earlier = {state.signature.reads for state in order.earlier if state.analysis == analysis}
    before = {entry for old in earlier for entry in reads.unpack(old).items() if entry[0] not in data}
    compared = [(subject, fingerprint) for subject, fingerprint in before if reads.is_compared(fingerprint)]
    now = {subject: _present_fingerprint(subject, fingerprints) for subject, _ in compared}
    changed = {subject: now[subject] for subject, old in compared if not reads.agrees(old, now[subject])}
    return reads.pack(changed | {subject: old for subject, old in before if subject == reads.OVERFLOW})


def _present_fingerprint(subject: reads.Subject, fingerprints: Fingerprints) -> str:
    """If a path may mean either of two files and those differ, the result matches no earlier read."""
    names, old_place = {subject.name}, subject.name.replace(FROM_START, "/")
    if subject.kind == "file" and os.path.isfile(old_place):
        names.add(old_place)
    found, *others = {fingerprints.of(subject._replace(name=name)) for name in names}
    return "ambiguous" if others else found
