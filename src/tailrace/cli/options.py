"""The arguments that several commands share, and their parsing."""

import re
import socket
from functools import partial
from ipaddress import ip_address

import click
from click import BadParameter, IntRange, UsageError

from tailrace.protocol.control import memory


def parse_seconds(text: str) -> float:
    if not re.fullmatch(r"(\d+\.?\d*|\.\d+)s?", str(text)) or not (value := float(str(text).rstrip("s"))):
        raise ValueError(f"{text!r} is not a positive number of seconds")
    return value


def parse_duration(text: str) -> float:
    """Returns the seconds of a text such as `90`, `10m` or `2h`."""
    unit_s = {"m": 60, "h": 3600}.get(text[-1:], 1)
    try:
        return unit_s * parse_seconds(text if unit_s == 1 else text[:-1])
    except ValueError:
        raise ValueError(f"{text!r} is no duration such as 30s, 10m or 2h") from None


def parse_axis(text: str) -> str | int:
    return int(text) if re.fullmatch(r"-?[0-9]+", text) else text


def listen_on(host: str | None, interface: str | None) -> str | None:
    """Reads the interface's own address, so no route is needed. IPv4 comes first."""
    if interface is None:
        return host
    if host is not None:
        raise UsageError("give either --host or --interface, not both")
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


flag = partial(click.option, is_flag=True)
seconds = partial(click.option, type=parse_seconds, metavar="SECONDS")
number = partial(click.option, type=IntRange(min=1), metavar="N")
size = partial(click.option, type=memory.parse_limit, metavar="SIZE")

host = click.option("--host", metavar="ADDRESS", help="The name or IP address to listen on.")
interface = click.option(
    "--interface", metavar="NAME", help="Listen on the address of this network interface, such as ib0."
)
memory_limit = size("--memory-limit", help="Each worker's memory, such as 4GB.")
port = partial(number, "--port", type=IntRange(0, 65535), help="The port to listen on; 0 takes a free one.")
workers = partial(number, "--workers", help="How many workers to start.")
timeout = partial(seconds, "--timeout", help="How long to wait for the cluster to answer.")
notify = click.option(
    "--notify",
    metavar="COMMAND",
    help="A shell command to run when an alert fires or is blind, a run stalls, aborts or closes, "
    "or the cluster is lost. It gets the event as JSON on standard input.",
)
quiet_for = click.option(
    "--quiet-for",
    type=parse_duration,
    default="10m",
    metavar="TIME",
    help="With --notify: an event's repeats within this time become one summary.",
)


def states_by_analysis(
    context: click.Context, option: click.Parameter, pairs: tuple[str, ...]
) -> dict[str, str]:
    states: dict[str, str] = {}
    for pair in pairs:
        analysis, _, state = pair.partition("=")
        if not (analysis and state):
            raise click.BadParameter(f"{pair!r} is not like modes=step-199-3f2a9c0d41be")
        if states.setdefault(analysis, state) != state:
            raise click.BadParameter(f"{analysis!r} can adopt only one state")
    return states


adopt = click.option(
    "--adopt",
    multiple=True,
    metavar="ANALYSIS=STATE",
    callback=states_by_analysis,
    help="That analysis goes on from this saved state, whatever made it. It may be repeated.",
)
