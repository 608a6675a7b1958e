"""A simulation as a member of a pool: where its ranks find its cluster, and how rank 0 asks for one."""

import asyncio
import json
import os
from collections.abc import Callable, Coroutine, Mapping
from contextlib import suppress
from functools import partial
from math import isfinite
from numbers import Integral, Real
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

from msgspec import Struct

from tailrace import storage
from tailrace.bridge.names import as_utf8
from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.locator import FIRST_PAUSE_S, LONGEST_PAUSE_S, Locator
from tailrace.protocol.state_machine import TICK_S

Parameters: TypeAlias = dict[str, bool | int | float | str]

PARAMETERS_VARIABLE = "TAILRACE_PARAMETERS"
MEMBERS, QUEUE = "members", "queue"
RENEWAL_TICKS = 10
MOST_PARAMETERS = 1000
READS_PER_S = 400
"""About how often all ranks of a waiting member together look for its cluster."""


class Description(Struct, frozen=True):
    """What a simulation has stated about itself."""

    name: str
    parameters: Parameters = {}


class MemberFiles(NamedTuple):
    pool: Path
    key: str
    """The member's name, as a file's name."""

    @classmethod
    def named(cls, pool: Path, name: str) -> "MemberFiles":
        """The name is UTF-8 on disk, whatever this process' locale."""
        return cls(pool, os.fsdecode(storage.file_name(name).encode()))

    @property
    def folder(self) -> Path:
        return self.pool / MEMBERS / self.key

    @property
    def request(self) -> Path:
        """An empty file that rank 0 keeps fresh for as long as it is in no run, or has lost its cluster."""
        return self.pool / QUEUE / self.key

    @property
    def cluster(self) -> Path:
        """A link to the folder of the member's cluster. It is made once that cluster has all its jobs."""
        return self.folder / "cluster"

    @property
    def contact_file(self) -> Path:
        return self.cluster / "contact.json"

    def launch(self, launch: str) -> Path:
        """The description that the bridge of this id has given. It counts once that has begun a run."""
        return self.folder / f"launch-{launch}.json"


def checked_parameters(stated: Mapping[str, Any] | str | None) -> Parameters:
    """A text is JSON, as C and Fortran give it. None stands for the environment variable."""
    given: object = os.environ.get(PARAMETERS_VARIABLE, "") if stated is None else stated
    if isinstance(given, str):
        with suppress(ValueError):
            given = json.loads(given or "{}")
    if not isinstance(given, Mapping):
        source = PARAMETERS_VARIABLE if stated is None else "parameters"
        raise TypeError(f'{source} must be a dict, or JSON such as {{"drive": 3.5}}, not {given!r}')
    if len(given) > MOST_PARAMETERS:
        raise ValueError(f"a simulation may have {MOST_PARAMETERS:,} parameters at most")
    checked: Parameters = {}
    for name, given_value in given.items():
        value = given_value.item() if getattr(given_value, "ndim", None) == 0 else given_value
        if not (isinstance(name, str) and name):
            raise TypeError(f"a parameter's name is a text, not {name!r}")
        name = as_utf8(name, "a parameter's name")
        if isinstance(value, bool | str):
            checked[name] = as_utf8(value, f"the parameter {name!r}") if isinstance(value, str) else value
        elif isinstance(value, Integral) and -(2**63) <= int(value) < 2**63:
            checked[name] = int(value)
        elif isinstance(value, Real) and isfinite(value):
            checked[name] = float(value)
        else:
            raise TypeError(f"the parameter {name!r} must be a finite number or a text, not {value!r}")
    return checked


class Applicant:
    """One rank's dealings with its address, if that turns out to be a pool's folder.

    The folder may not exist yet when the simulation starts, and its file system may stall. So this looks
    only from other threads, and only while the rank has no cluster.
    """

    def __init__(self, address: str, description: Description, ranks: int, launch: str | None) -> None:
        """`launch` is the id of rank 0's bridge. The other ranks have none, and ask for nothing."""
        self._address, self._description, self._launch = address, description, launch
        self._files = MemberFiles.named(Path(address), description.name)
        self._longest_pause_s = min(LONGEST_PAUSE_S, max(FIRST_PAUSE_S, ranks / READS_PER_S))
        self._is_asking = self._is_described = False

    def guide(self, locator: Locator) -> None:
        locator.present_address = partial(self._contact_file, locator)

    def _contact_file(self, locator: Locator) -> str:
        if not os.path.isdir(self._address):
            return self._address
        locator.longest_pause_s = self._longest_pause_s  # A place may be free at any moment.
        has_place = contact.has_appeared(self._files.contact_file)  # From then on the pool removes no launch.
        if launch := self._launch:
            is_forgotten = self._is_asking and not storage.exists(self._files.launch(launch))
            if is_forgotten or not self._is_described:
                self._describe(launch)
        if not has_place:
            raise ClusterError(
                f"the pool has yet to give {self._description.name!r} a place. "
                f"`tailrace status {self._address}` shows its queue"
            )
        return os.fspath(self._files.contact_file)

    def _describe(self, launch: str) -> None:
        """This comes before rank 0 dials, so that no run begins without its parameters."""
        try:
            self._files.folder.mkdir(storage.FOLDER_MODE, exist_ok=True)
            contact.write(self._files.launch(launch), self._description)
        except FileNotFoundError:
            raise ClusterError(f"{self._address} is no pool's folder yet") from None
        except OSError as error:
            raise ClusterError(f"the pool's folder cannot be written: {error}") from None
        self._is_described = True

    @property
    def may_ask(self) -> bool:
        return self._is_described and not self._is_asking

    def ask_while(self, is_needed: Callable[[], bool]) -> Coroutine[Any, Any, None]:
        self._is_asking = True
        return self._ask_while(is_needed)

    async def _ask_while(self, is_needed: Callable[[], bool]) -> None:
        ticks = 0
        while is_needed():
            if ticks % RENEWAL_TICKS == 0 and not await loops.in_daemon_thread(self._renew):
                ticks -= 1
            await asyncio.sleep(TICK_S)
            ticks += 1
        await loops.in_daemon_thread(self._withdraw)
        self._is_asking = False

    def _renew(self) -> bool:
        with suppress(OSError):
            self._files.request.touch()
            return True
        return False

    def _withdraw(self) -> None:
        with suppress(OSError):  # The pool drops a request that is no longer renewed.
            self._files.request.unlink()
