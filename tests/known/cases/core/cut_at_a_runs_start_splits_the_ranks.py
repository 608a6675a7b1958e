"""A short cut of the scheduler's machine, just as a run is installed, keeps that simulation out for good.

Three machines have a worker each, and the first has the scheduler too. For 5 s the others hear nothing of
that machine, from the packet on that brings them a new run. Needs root, ip, nft and unshare. Expected (G8,
O1): the run starts, at the latest once the cut has healed. In the control the same cut begins a second
later.
"""

import time

import numpy as np
from common import CONTROL, run, until
from extra import Cluster, Network, shell

import tailrace

network = Network()


def case(folder):
    cluster = Cluster(folder, "--port", 7100, network=network, head="node0")
    [cluster.worker(f"node{n}") for n in range(3)]
    cluster.wait_until_serving(3)
    cluster.client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)}, name="sum")
    time.sleep(5)  # The stand-ins start.
    first, others = network.host("node0"), ("node1", "node2")
    for node in others:
        shell(
            f"ip netns exec {node} nft 'add table ip f; add set ip f cut {{ type ipv4_addr; flags dynamic; }}'"  # noqa: E501
        )
        if (
            not CONTROL
        ):  # The run's document is the scheduler's first large message, since it has coordinates.
            network.filter(node, "tcp sport 7100 ip length gt 1400 add @cut { ip saddr }")
        network.filter(node, "ip saddr @cut drop")

    labels = {"dims": ("x",), "coords": {"x": np.random.default_rng(0).random(600).cumsum()}}
    blocks = [tailrace.Block((600,), (100 * rank,), (100,), "int64", **labels) for rank in range(6)]
    bridges = [
        tailrace.Bridge(cluster.address, rank=n, size=6, arrays={"u": own}) for n, own in enumerate(blocks)
    ]
    if CONTROL:
        assert until(lambda: cluster.status().run)
        time.sleep(1)
        [shell(f"ip netns exec {node} nft add element ip f cut {{ {first} }}") for node in others]
    assert until(lambda: "taking over" in cluster.log())
    time.sleep(3)
    [shell(f"ip netns exec {node} nft flush ruleset") for node in others]
    cluster.wait_until_serving(3)

    expected = "the run to start"
    if all(bridge.wait_for_analysis(60) for bridge in bridges):
        return True, expected, "that"
    status = cluster.status()
    return (
        False,
        expected,
        f"no run 60 s after the heal: the status is {status.state}, waiting for {status.waiting_for}",
    )


run(case)
