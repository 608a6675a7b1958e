"""A request that its analyst has given up must not take effect after a later one."""

import subprocess
from unittest import mock

import psutil
import pytest

import tailrace
from tailrace.net import contact
from tests.promises.harness.processes import Python
from tests.system import PATIENCE_S, eventually


def sockets_from(ports: set[int]) -> list:
    """The kernel goes on sending from a socket that its process has closed."""
    return [
        link for link in psutil.net_connections() if link.laddr.port in ports and link.status != "TIME_WAIT"
    ]


def drop(table: str, packets: str) -> None:
    chain = f"add table ip {table}; add chain ip {table} in {{ type filter hook input priority 0; }}"
    subprocess.run(["nft", f"{chain}; add rule ip {table} in {packets} drop"], check=True)


def steer_through_a_cut() -> None:
    block = tailrace.Block((4,), (0,), (4,), "float64")
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}) as bridge,
        tailrace.Client(cluster.address) as client,
    ):
        client.submit({"total": client.array("x", timeout=PATIENCE_S).sum(axis=1)})
        client.steer("drive", 0)
        scheduler_port = contact.read(cluster.address).port
        links = psutil.Process().net_connections()
        ports = {link.laddr.port for link in links if link.raddr and link.raddr.port == scheduler_port}
        placement = client._placement()
        drop("old_links", f"tcp sport {{ {', '.join(map(str, ports))} }}")
        drop("new_links", f"tcp dport {scheduler_port} tcp flags syn")  # The client may try once more.
        # The cut begins within the call, after it has asked for the run.
        with (
            mock.patch.object(client, "_placement", return_value=placement),
            mock.patch.object(client._directory, "timeout_s", 1),
            pytest.raises(tailrace.ClusterError),
        ):
            client.steer("drive", 1)
        subprocess.run(["nft", "delete table ip new_links"], check=True)
        client.steer("drive", 2)
        subprocess.run(["nft", "flush ruleset"], check=True)
        eventually(lambda: all(link.status == "ESTABLISHED" for link in sockets_from(ports)))
        client.steer("last", 1)
        eventually(lambda: "last" in bridge.steering())
        assert bridge.steering()["drive"] == 2


def test_a_steering_value_that_was_given_up_does_not_replace_a_later_one(network):
    with Python("-m", "tests.promises.short.test_late_requests", prefix=network.on("alone")) as user:
        assert user.wait() == 0


if __name__ == "__main__":
    steer_through_a_cut()
