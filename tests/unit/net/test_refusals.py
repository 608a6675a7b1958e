"""Only a reset shows that nothing listens. A firewall's ICMP message gives the same error number."""

import subprocess
import sys

import pytest

from tests.system import lacking, need

DIAL = """
import asyncio, sys
from unittest import mock
from tailrace.net.connection import Connection

listener = mock.Mock()
asyncio.run(Connection(listener, "token", dialled=True).open(sys.argv[1]))
print(listener.lost.call_args.args[1].name)
"""
IN_NAMESPACE = """ip link set lo up
nft add table inet t
nft add chain inet t input '{ type filter hook input priority 0; }'
nft add rule inet t input tcp dport 7001 reject
exec "$@"
"""


@pytest.mark.parametrize("host", ["127.0.0.1", "[::1]"])
@pytest.mark.parametrize(("port", "ending"), [(7000, "REFUSED"), (7001, "UNKNOWN")])
def test_a_firewalls_rejection_is_no_refusal(host, port, ending):
    need("unshare", "ip", "nft")
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        lacking("root, to make network namespaces")
    dial = [sys.executable, "-c", DIAL, f"tcp://{host}:{port}"]
    said = subprocess.check_output(["unshare", "--net", "sh", "-ec", IN_NAMESPACE, "sh", *dial], text=True)
    assert said.strip() == ending
