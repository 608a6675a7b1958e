"""Choosing the host name or address to give to others."""

import ipaddress
import os
import socket
from contextlib import suppress

import psutil

WILDCARDS = {"0.0.0.0": (socket.AF_INET,), "::": (socket.AF_INET, socket.AF_INET6)}
"""The hosts that mean all interfaces, with the kinds of address that each of them serves."""


def advertised(host: str, candidate: str) -> str:
    """What others should dial to reach a listener on `host`.

    For a wildcard that is `candidate`, unless it leads to loopback, as a machine's own name does on Debian,
    or to no address that the wildcard serves. Then it is the first interface that other machines can reach.
    """
    if host not in WILDCARDS:
        return host
    families = WILDCARDS[host]
    with suppress(OSError):
        for kind, _, _, _, target in socket.getaddrinfo(candidate, None):
            if kind in families and _is_outward(str(target[0])):
                return candidate
    up = {name for name, state in psutil.net_if_stats().items() if state.isup}
    addresses = [entry for name, listed in psutil.net_if_addrs().items() if name in up for entry in listed]
    for family in families:
        for entry in addresses:
            if entry.family == family and _is_outward(entry.address):
                return entry.address
    return "127.0.0.1"


def own_loopback() -> str:
    """Names this process' loopback interface, of which each machine and network namespace has its own."""
    return f"{socket.gethostname()} {os.path.basename(os.path.realpath('/proc/self/ns/net'))}"


def route_to(host: str, port: int) -> str:
    """The local address that leads to a peer. It consults the routing table, and sends nothing."""
    family, _, _, _, target = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, socket.SOCK_DGRAM) as probe:
        probe.connect(target)
        return str(probe.getsockname()[0])


def _is_outward(address: str) -> bool:
    parsed = ipaddress.ip_address(address)
    return not (parsed.is_loopback or parsed.is_link_local)
