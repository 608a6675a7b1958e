"""What the imports of an analyst's modules have read. It must stay the same for a whole run.

Each executor imports those modules for itself, so a crash, a new worker or a new leg imports them again. The
first fingerprint of each file is its *pin*, and stays in the analysis' watermark. A step fails if an executor
whose import has read other contents took part in it. All sets here are packed as in `restarts.reads`.
"""

from functools import lru_cache

from tailrace.protocol.restarts import reads
from tailrace.protocol.restarts.reads import Subject


@lru_cache(64)
def merged(first: bytes, later: bytes) -> bytes:
    """Adds the reads that have no pin yet."""
    return reads.pack(reads.unpack(later) | reads.unpack(first)) if first and later else first or later


@lru_cache(64)
def conflicts(pins: bytes, imports: bytes) -> tuple[Subject, ...]:
    """What the imports have read with other contents than the pinned ones."""
    pinned = reads.unpack(pins)
    return tuple(read for read, found in reads.unpack(imports).items() if pinned.get(read, found) != found)


def refusal(pins: bytes, imports: bytes) -> str:
    """Why a step that rests on these imports fails. Empty if it does not."""
    changed = conflicts(pins, imports)
    if not changed:
        return ""
    return (
        f"a module that the workers import reads {' and '.join(map(str, changed[:3]))}, with other contents "
        "than at its first import in this run. Put those back on every worker, or replace the job"
    )
