"""`--interface` on machines that share a network, and have no default route."""

from tests.promises.harness.processes import Python
from tests.system import PATIENCE_S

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
