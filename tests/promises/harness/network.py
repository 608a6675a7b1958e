"""A private network of namespaces round one switch, which can lose packets silently. It needs root."""

import ctypes
import secrets
import subprocess
from collections.abc import Collection, Iterable, Mapping
from contextlib import ExitStack, contextmanager

CLONE_NEWNET = 0x40000000


def _run(line: str) -> None:
    subprocess.run(line.split(), check=True)


class Network(ExitStack):
    def __init__(self) -> None:
        super().__init__()
        self._name = f"tailrace-{secrets.token_hex(4)}"
        self.ips: dict[str, str] = {}

    def __enter__(self):
        self._add_namespace(self._name)
        _run(f"ip -n {self._name} link add name switch up type bridge")
        return self

    def _add_namespace(self, name: str) -> None:
        _run(f"ip netns add {name}")
        self.callback(_run, f"ip netns delete {name}")

    def _nft(self, command: str) -> None:
        """Only cuts need the kernel's filter for bridges. Adding what is there already changes nothing."""
        hook = "{ type filter hook forward priority 0 ; }"
        chains = " ".join(f"add chain bridge cuts {chain} {hook} ;" for chain in ("forward", "waking"))
        _run(f"ip netns exec {self._name} nft add table bridge cuts ; {chains} {command}")

    def on(self, host: str) -> list[str]:
        """The words that run a command on `host`, which comes into being at its first mention."""
        name = f"{self._name}-{host}"
        if host not in self.ips:
            self.ips[host] = f"192.0.2.{len(self.ips) + 1}"
            self._add_namespace(name)
            self._plug_in(host)
        return ["ip", "netns", "exec", name]

    def _number(self, host: str) -> int:
        return list(self.ips).index(host) + 1

    def _plug_in(self, host: str) -> None:
        name, number = f"{self._name}-{host}", self._number(host)
        _run(f"ip -n {self._name} link add name port{number} type veth peer name eth0 netns {name}")
        _run(f"ip -n {self._name} link set port{number} master switch up")
        _run(f"ip -n {name} address add {self.ips[host]}/24 dev eth0")
        _run(f"ip -n {name} link set eth0 address 02:00:00:00:00:{number:02x} up")
        _run(f"ip -n {name} link set lo up")

    def reboot(self, host: str) -> None:
        """Gives `host` a new network stack. The old one would still send what its dead processes wrote."""
        _run(f"ip -n {self._name} link delete port{self._number(host)}")
        _run(f"ip netns delete {self._name}-{host}")
        _run(f"ip netns add {self._name}-{host}")
        self._plug_in(host)

    def move_to(self, host: str) -> None:
        """Puts this thread, and those that it starts from now on, on `host` for good."""
        with open(f"/run/netns/{self.on(host)[-1]}") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0

    @contextmanager
    def capped(self, host: str, mbit_s: float, *, inward: bool = True, queue_ms: float = 50):
        """Limits what `host` sends to this rate, and by default what it receives too.

        A packet that would wait for longer than `queue_ms` is dropped.
        """
        bucket = f"tbf rate {mbit_s}mbit burst 256kb latency {queue_ms}ms"
        ends = {f"{self._name}-{host}": "eth0"}
        if inward:
            ends[self._name] = f"port{self._number(host)}"
        for name, device in ends.items():
            _run(f"tc -n {name} qdisc add dev {device} root {bucket}")
        try:
            yield
        finally:
            for name, device in ends.items():
                _run(f"tc -n {name} qdisc delete dev {device} root")

    @contextmanager
    def cut(self, links: Iterable[tuple[str, str]]):
        """Drops what the first host of each pair sends to the second."""
        pairs = ", ".join(f"{self.ips[sender]} . {self.ips[receiver]}" for sender, receiver in links)
        self._nft(f"add rule bridge cuts forward ip saddr . ip daddr {{ {pairs} }} drop")
        try:
            yield
        finally:
            self._nft("flush chain bridge cuts forward")

    def connections(self, side: Collection[str], others: Collection[str]) -> list[tuple[str, str]]:
        """Both ends of each open connection from a host of `side` to one of `others`, as `ip:port`."""
        listing = ["ss", "--tcp", "--numeric", "--no-header", "state", "established"]
        lines = (
            line
            for host in sorted(side)
            for line in subprocess.check_output([*self.on(host), *listing], text=True).splitlines()
        )
        ends = (line.split()[2:4] for line in lines)
        return [(own, far) for own, far in ends if far.partition(":")[0] in map(self.ips.get, others)]

    @contextmanager
    def delayed(self, delays_s: Mapping[tuple[str, str], float]):
        """Drops the packets of each of these `connections` for its own time, both ways."""
        fields = "ip saddr . tcp sport . ip daddr . tcp dport"
        self._nft(f"add set bridge cuts asleep {{ typeof {fields} ; flags timeout ; }}")
        elements = [
            f"{':'.join(way).replace(':', ' . ')} timeout {1 + int(1000 * delay_s)}ms"
            for ends, delay_s in delays_s.items()
            for way in (ends, ends[::-1])
        ]
        if elements:
            self._nft(f"add element bridge cuts asleep {{ {', '.join(elements)} }}")
        self._nft(f"add rule bridge cuts waking {fields} @asleep drop")
        try:
            yield
        finally:
            self._nft("flush chain bridge cuts waking ; delete set bridge cuts asleep")

    @contextmanager
    def without_new_connections(self, links: Iterable[tuple[str, str]]):
        """The first host of each pair cannot dial the second, but their open connections work."""
        pairs = ", ".join(f"{self.ips[sender]} . {self.ips[receiver]}" for sender, receiver in links)
        self._nft(f"add rule bridge cuts waking ip saddr . ip daddr {{ {pairs} }} tcp flags syn drop")
        try:
            yield
        finally:
            self._nft("flush chain bridge cuts waking")
