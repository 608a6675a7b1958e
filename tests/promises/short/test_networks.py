"""Networks as sites have them: one forwarded port for the analyst, or machines with no default route."""

import asyncio
import os
import select
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest

import tailrace
from tailrace.net import contact
from tests.promises.harness.processes import Python, paused
from tests.promises.harness.site import Site
from tests.system import PATIENCE_S, eventually
from tests.unit.wires import pump

FIELD = np.random.default_rng(0).random(1 << 20)
"""As weights, it makes a program so large that it goes straight to a worker."""
FORWARDED_PORT = 7000


async def forward(host: str, port: str) -> None:
    async def relay(from_analyst, to_analyst):
        from_scheduler, to_scheduler = await asyncio.open_connection(host, int(port))
        await asyncio.gather(pump(from_analyst, to_scheduler, bytes), pump(from_scheduler, to_analyst, bytes))

    await (await asyncio.start_server(relay, "0.0.0.0", FORWARDED_PORT)).serve_forever()


def simulate(address: str) -> None:
    block = tailrace.Block(FIELD.shape, (0,), FIELD.shape, "float64")
    with tailrace.Bridge(address, rank=0, size=1, arrays={"x": block}) as bridge:
        while bridge.wait_for_analysis(PATIENCE_S):
            bridge.put({"x": FIELD}).wait(PATIENCE_S)
            time.sleep(0.2)


def analyse(address: str, scheduler_pid: str, worker_host: str, *cut_gateway_off: str) -> None:
    scheduler = psutil.Process(int(scheduler_pid))
    with tailrace.Client(address) as client:
        x = client.array("x", timeout=PATIENCE_S)
        event = tailrace.capture(x, when=tailrace.alert(x, above=0.5)["fired"], before=0, after=1)
        job = client.submit({"squares": x * FIELD, "event": event})

        def read_latest(timeout_s=PATIENCE_S):
            results = job.results("squares", start=-1, timeout=timeout_s)
            assert np.array_equal(next(got.value for got in results if got.status == "ok"), FIELD * FIELD)

        read_latest()
        assert np.array_equal(client.peek(x, timeout=PATIENCE_S), FIELD)
        (capture,) = eventually(lambda: job.captures()["event"])
        assert np.array_equal(capture.read(PATIENCE_S), [FIELD, FIELD])
        assert [worker.state for worker in client.status().workers] == ["serving"] * 2

        traffic = client.scheduler_statistics()
        assert traffic.bytes_in + traffic.bytes_out < FIELD.nbytes / 4
        with paused([scheduler.pid]):  # Open connections do not need the scheduler's process at all.
            assert next(job.results("squares", start=-1, timeout=PATIENCE_S))
        (forwarder,) = scheduler.children()
        forwarder.kill()
        read_latest()

        subprocess.run(cut_gateway_off, check=True)
        with pytest.raises(TimeoutError, match=f"waiting for the worker at tcp://{worker_host}:"):
            read_latest(1)


def test_one_port_serves_jobs_results_peeks_and_captures(network, stack, tmp_path, monkeypatch):
    site = stack.enter_context(Site(tmp_path, ["node", "node"], network))
    scheduler, module = contact.read(site.address), ("-m", "tests.promises.short.test_networks")
    login, laptop = network.on("login"), network.on("laptop")
    stack.enter_context(Python(*module, "simulate", site.address, prefix=network.on("ranks")))
    stack.enter_context(Python(*module, "forward", scheduler.host, scheduler.port, prefix=login))
    stack.enter_context(network.cut([("laptop", "scheduler"), ("laptop", "node"), ("login", "node")]))
    monkeypatch.setenv("TAILRACE_TOKEN", scheduler.token)
    firewall = (
        "add table ip wall; add chain ip wall out { type filter hook output priority 0; }; "
        f"add rule ip wall out tcp sport != {scheduler.port} drop"
    )
    tunnel = contact.join(network.ips["login"], FORWARDED_PORT)
    details = (site.scheduler.process.pid, network.ips["node"], *network.on("scheduler"), "nft", firewall)
    assert stack.enter_context(Python(*module, "analyse", tunnel, *details, prefix=laptop)).wait() == 0

    (forwarder,) = psutil.Process(site.scheduler.process.pid).children()
    ended = os.pidfd_open(forwarder.pid)
    stack.callback(os.close, ended)
    site.scheduler.process.kill()
    assert select.select([ended], [], [], PATIENCE_S)[0], "the forwarder outlived its scheduler"


USER = f"""
import sys, numpy as np, tailrace

block = tailrace.Block((4,), (0,), (4,), "float64")
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={{"x": block}}) as bridge:
    with tailrace.Client(sys.argv[1]) as client:
        job = client.submit({{"total": client.array("x", timeout={PATIENCE_S}).sum(axis=1)}})
        assert bridge.wait_for_analysis({PATIENCE_S})
        bridge.put({{"x": np.arange(4.0)}})
        assert next(job.results("total", timeout={PATIENCE_S})).value == 6
        assert client.status().workers[0].address.startswith(f"tcp://{{sys.argv[2]}}:")
"""


def test_a_step_flows_between_three_machines(network, stack, tmp_path):
    path = tmp_path / "contact"
    for role, *words in [("scheduler", "--contact-file", path), ("worker", path)]:
        command = Python("-m", "tailrace", role, *words, "--interface", "eth0", prefix=network.on(role))
        stack.enter_context(command)
    with Python("-c", USER, path, network.ips["worker"], prefix=network.on("user")) as user:
        assert user.wait() == 0
    assert network.ips["scheduler"] in path.read_text()


if __name__ == "__main__":
    roles = {"simulate": simulate, "analyse": analyse, "forward": lambda *to: asyncio.run(forward(*to))}
    roles[sys.argv[1]](*sys.argv[2:])
