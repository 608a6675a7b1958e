"""The schedulers that have written one contact file, in their order.

The list lies in a hidden file beside the contact file. So it outlasts that file's removal, and its
replacement with an old copy, and it orders clusters that have handed nothing on to each other.
"""

import logging
from pathlib import Path

import msgspec

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.contact import Contact

logger = logging.getLogger("tailrace")

REMEMBERED = 100


class Start(msgspec.Struct, frozen=True):
    cluster: str
    epoch: int
    began_empty: bool
    """Whether the cluster began with no contact file, and no other cluster has had that file since."""


def add(own: Contact, *, found_no_file: bool) -> frozenset[str]:
    """Enters a scheduler that is about to write its file. Returns the clusters that an operator has ended."""
    starts = _read(own)
    began_empty = found_no_file or any(
        last.cluster == own.cluster and last.began_empty for last in starts[-1:]
    )
    try:
        contact.write(_path(own), [*starts, Start(own.cluster, own.epoch, began_empty)][-REMEMBERED:])
    except ClusterError as error:
        logger.warning("%s", error)
    return frozenset(each.cluster for each in starts if began_empty) - {own.cluster}


def count_successors(own: Contact) -> int | None:
    """Returns how many schedulers have started since this one, or None if the list no longer has it."""
    latest_first = [(each.cluster, each.epoch) for each in reversed(_read(own))]
    return latest_first.index(entry) if (entry := (own.cluster, own.epoch)) in latest_first else None


def _path(own: Contact) -> Path:
    return Path(own.path).with_name(f".{Path(own.path).name}.history")


def _read(own: Contact) -> list[Start]:
    try:
        return msgspec.json.decode(_path(own).read_bytes(), type=list[Start])
    except (OSError, msgspec.DecodeError):
        return []
