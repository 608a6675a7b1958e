"""A proxy that flips bits in all TCP connections of its network namespace, which must be a private one."""

import asyncio
import os
import random
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

from tailrace.net.handshake import GREETING, PROOF_BYTES
from tests.unit.wires import pump

SO_ORIGINAL_DST = 80
GAP_S = 1.0


class Flipper:
    """Damages one direction of a link: the first read after the handshake, and then one read in `GAP_S`."""

    def __init__(self) -> None:
        self._passed_bytes, self._due_at = 0, 0.0

    def __call__(self, data: bytes) -> bytes:
        changed = bytearray(data)
        if self._passed_bytes >= GREETING.size + PROOF_BYTES and time.monotonic() >= self._due_at:
            changed[random.randrange(len(data))] ^= 1 << random.randrange(8)
            self._due_at = time.monotonic() + GAP_S
        self._passed_bytes += len(data)
        return changed


async def relay(from_dialler: asyncio.StreamReader, to_dialler: asyncio.StreamWriter) -> None:
    meant = to_dialler.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
    port, host = struct.unpack("!2xH4s8x", meant)
    onward = socket.socket()
    onward.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
    onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    onward.connect((socket.inet_ntoa(host), port))
    from_peer, to_peer = await asyncio.open_connection(sock=onward)
    await asyncio.gather(pump(from_dialler, to_peer, Flipper()), pump(from_peer, to_dialler, Flipper()))


async def serve(ready: Path) -> None:
    server = await asyncio.start_server(relay, "127.0.0.1")
    rules = (
        "add table ip flips; add chain ip flips out { type nat hook output priority -100; }; add rule ip "
        f"flips out ip protocol tcp meta mark != 1 redirect to :{server.sockets[0].getsockname()[1]}"
    )
    subprocess.run(["nft", rules], check=True)
    ready.touch()
    await server.serve_forever()


if __name__ == "__main__":
    assert not os.path.samefile("/proc/self/ns/net", f"/proc/{os.getppid()}/ns/net"), "enter a namespace"
    asyncio.run(serve(Path(sys.argv[1])))
