"""The arguments that several commands share, and their parsing."""

import re
import socket
from ipaddress import ip_address
from typing import Annotated

from typer import Argument, BadParameter, Option

from tailrace.protocol import memory


def parse_size(text: str) -> int:
    try:
        return memory.parse_limit(text)
    except ValueError as error:
        raise BadParameter(str(error)) from None


def parse_seconds(text: str) -> float:
    if not re.fullmatch(r"(\d+\.?\d*|\.\d+)s?", str(text)) or not (seconds := float(str(text).rstrip("s"))):
        raise BadParameter(f"{text!r} is not a positive number of seconds")
    return seconds


def listen_on(host: str | None, interface: str | None) -> str | None:
    """Reads the interface's own address, so no route is needed. IPv4 comes first."""
    if interface is None:
        return host
    if host is not None:
        raise BadParameter("give either --host or --interface, not both")
    import psutil

    usable = {
        name: [
            entry.address
            for entry in sorted(entries, key=lambda entry: entry.family)
            if entry.family == socket.AF_INET
            or (entry.family == socket.AF_INET6 and not ip_address(entry.address).is_link_local)
        ]
        for name, entries in psutil.net_if_addrs().items()
    }
    if not usable.get(interface):
        real = ", ".join(f"{name} ({addresses[0]})" for name, addresses in usable.items() if addresses)
        cause = "has no IP address" if interface in usable else "does not exist"
        raise BadParameter(f"{interface!r} {cause}; this machine has {real}", param_hint="'--interface'")
    return usable[interface][0]


def seconds_option(meaning: str) -> object:
    return Option(parser=parse_seconds, metavar="SECONDS", help=meaning)


Address = Annotated[
    str,
    Argument(
        metavar="ADDRESS",
        help="The scheduler's contact file, or tcp://host:port with the token in TAILRACE_TOKEN.",
    ),
]
Host = Annotated[str | None, Option(metavar="ADDRESS", help="The name or IP address to listen on.")]
Interface = Annotated[
    str | None, Option(metavar="NAME", help="Listen on the address of this network interface, such as ib0.")
]
Port = Annotated[int, Option(min=0, max=65535, help="The port to listen on; 0 takes a free one.")]
Workers = Annotated[int, Option(min=1, help="How many workers to start.")]
MemoryLimit = Annotated[
    int | None, Option(parser=parse_size, metavar="SIZE", help="Each worker's memory, such as 4GB.")
]
Timeout = Annotated[float, seconds_option("How long to wait for the cluster to answer.")]
