"""Finding a cluster: `tcp://host:port` with TAILRACE_TOKEN, or the scheduler's contact file."""

import hashlib
import os
import shutil
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated, TypeAlias
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.net.system import hosts
from tailrace.protocol import paths
from tailrace.protocol.state_machine import SCHEDULER

TOKEN_VARIABLE = "TAILRACE_TOKEN"
LEAST_TOKEN_LENGTH = 32
"""Whoever has seen one handshake can test guesses of the token at leisure."""

Address: TypeAlias = str | os.PathLike[str]


class MalformedError(ClusterError):
    """The contact file can be read, but no scheduler has written it."""


class Contact(msgspec.Struct, frozen=True):
    """How to reach a scheduler. An address that is no file gives only the first three fields."""

    host: str
    port: Annotated[int, msgspec.Meta(ge=0, le=65535)]
    token: str
    name: str = SCHEDULER
    """Whom the token is proved to. It is a digest of the address, which stays right through a tunnel."""
    cluster: str = ""
    """The id that each scheduler hands on to the next. One that finds no file makes a new one."""
    epoch: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] = 0
    """The scheduler's first epoch, which no other scheduler has."""
    loopback: str = ""
    """Whose loopback interface the scheduler listens on, if it listens on no other."""
    path: str = ""
    """The file that the scheduler wrote this to, which tells it from a copy of another cluster's file."""

    def at(self, address: str) -> "Contact":
        """The contact of the same cluster's scheduler at another address."""
        host, port = split(address)
        return replace(
            self, host=host, port=port, name=hashlib.sha256(address.encode()).hexdigest()[:16], epoch=0
        )

    def is_unrelated_to(self, other: "Contact") -> bool:
        """Whether this comes from another cluster's own file, so that it cannot be the other's successor."""
        return self.cluster != other.cluster and self.path != other.path

    @property
    def is_out_of_reach(self) -> bool:
        """Whether the address holds only on another machine, so that nothing but a tunnel leads there."""
        return bool(self.loopback) and self.loopback != hosts.own_loopback()

    @property
    def address(self) -> str:
        return join(self.host, self.port)

    def __repr__(self) -> str:
        return f"Contact({self.address})"


def chosen_token() -> str:
    """The token that the user has chosen for a server, if any. Raises ValueError for a short one."""
    token = os.environ.get(TOKEN_VARIABLE, "")
    if 0 < len(token) < LEAST_TOKEN_LENGTH:
        raise ValueError(
            f"{TOKEN_VARIABLE} has fewer than {LEAST_TOKEN_LENGTH} characters, so it could be guessed: "
            "unset it, or make one with `openssl rand -hex 32`"
        )
    return token


def join(host: str, port: int) -> str:
    return f"tcp://[{host}]:{port}" if ":" in host else f"tcp://{host}:{port}"


def split(address: str) -> tuple[str, int]:
    url = urlsplit(address)
    if url.scheme != "tcp" or not url.hostname or url.port is None:
        raise ValueError(f"{address!r} is neither tcp://host:port nor the path of a contact file")
    return url.hostname, url.port


def check(address: Address) -> str:
    """Raises ValueError for an address that no amount of waiting would make good."""
    text = os.fspath(address)
    host, _, port = text.rpartition(":")
    if "://" in text:
        split(text)
        if not os.environ.get(TOKEN_VARIABLE):
            raise ValueError(f"{text} needs the cluster's token in {TOKEN_VARIABLE}")
        return text
    if host and port.isdigit() and "/" not in text:
        raise ValueError(f"{text!r} is ambiguous: write tcp://{text}, or ./{text} for a contact file")
    return os.path.abspath(os.path.expanduser(text))


def has_appeared(path: Path) -> bool:
    """Whether a file that another machine makes is there yet.

    NFS remembers a failed look-up for up to a minute, unless the folder in which it failed is opened.
    """
    if os.path.exists(path):
        return True
    for folder in path.parents:
        with suppress(OSError):
            os.close(os.open(folder, os.O_RDONLY | os.O_DIRECTORY))
            break
    return os.path.exists(path)


def read(address: Address) -> Contact:
    """Raises ClusterError while the contact file is missing or unfinished."""
    text = check(address)
    if "://" in text:
        return Contact(*split(text), os.environ[TOKEN_VARIABLE])
    try:
        return msgspec.json.decode(_content(Path(text)), type=Contact)
    except IsADirectoryError:
        raise ClusterError(
            f"the contact file {text} cannot be read: Is a directory. If it is a pool's, a simulation "
            "needs a name in TAILRACE_SIMULATION, and an analyst needs `tailrace.Pool`"
        ) from None
    except OSError as error:
        raise ClusterError(f"the contact file {text} cannot be read: {error.strerror}") from None
    except msgspec.DecodeError as error:
        raise MalformedError(
            f"the contact file {text} is empty, unfinished or not the scheduler's own: {error}"
        ) from None


def _content(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        if not has_appeared(path):
            raise
        return path.read_bytes()


def log_folder(contact_file: Path) -> Path:
    return contact_file.with_name(f".{contact_file.name}.log")


def is_same_folder(own: Path, other: Path) -> bool:
    """Two mounts of one folder may have different device numbers, so this looks for a mark of its own."""
    if own.samefile(other):
        return True
    try:
        with tempfile.NamedTemporaryFile(dir=own, prefix="draft-") as mark:
            return (other / Path(mark.name).name).exists()
    except OSError as error:
        raise ClusterError(f"the log {own} cannot be written: {error.strerror}") from None


def lies_in_a_copy(found: Contact, own: Path) -> bool:
    """Whether the contact file is seen to have been copied with its log, as for a cluster of its own."""
    with suppress(ClusterError, OSError):
        is_elsewhere = found.path and paths.path_of(found.path) != own.absolute()
        if is_elsewhere and read_workers(replace(found, path=paths.text_of(own))):
            return not is_same_folder(log_folder(own), log_folder(paths.path_of(found.path)))
    return False


def write_workers(own: Contact, addresses: list[str]) -> None:
    write(_workers_file(own), (own.cluster, addresses))


def read_workers(scheduler: Contact) -> list[str]:
    """The addresses at which ranks may join. There are none if this machine does not see that file."""
    with suppress(OSError, ValueError):
        content = _content(_workers_file(scheduler))
        cluster, addresses = msgspec.json.decode(content, type=tuple[str, list[str]])
        if cluster == scheduler.cluster:
            return addresses
    return []


def _workers_file(scheduler: Contact) -> Path:
    return log_folder(paths.path_of(scheduler.path)) / "workers"


def write(path: Path, content: object, *, is_update: bool = False) -> None:
    """Writes the contact file, so that only its owner can read it, and never half-written.

    An update keeps the mode of the file that it replaces.
    """
    try:
        with ExitStack() as cleanup:
            with tempfile.NamedTemporaryFile(dir=path.parent, prefix=path.name, delete=False) as draft:
                cleanup.callback(Path(draft.name).unlink, missing_ok=True)
                draft.write(msgspec.json.encode(content))
                draft.flush()
                os.fsync(draft.fileno())  # A file that a loss of power has left empty would end the cluster.
            if is_update and path.exists():
                shutil.copymode(path, draft.name)
            os.replace(draft.name, path)
    except OSError as error:
        raise ClusterError(f"the contact file {path} cannot be written: {error.strerror}") from None
