"""Under the TLS signature list of Red Hat's FIPS policy, no worker or client can reach the scheduler.

Only that one line of the policy is applied, through OPENSSL_CONF. Exits 1 if the fault shows.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

FIPS = ":".join(
    f"{kind}{bits}"
    for kind in ("ECDSA+SHA", "rsa_pss_pss_sha", "rsa_pss_rsae_sha", "RSA+SHA")
    for bits in (256, 384, 512)
)
COMMAND = [sys.executable, "-m", "tailrace"]


def works(signatures):
    with tempfile.TemporaryDirectory() as folder:
        policy = Path(folder, "openssl.cnf")
        policy.write_text(
            "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n"
            f"[c]\nSignatureAlgorithms = {signatures}\n"
        )
        options = {"cwd": folder, "env": os.environ | {"OPENSSL_CONF": str(policy)}}
        servers = [
            subprocess.Popen([*COMMAND, "scheduler", "--contact-file", "run.json"], **options),
            subprocess.Popen([*COMMAND, "worker", "run.json", "--memory-limit", "1GB"], **options),
        ]
        try:
            return not subprocess.run(
                [*COMMAND, "status", "run.json", "--timeout", "20"], **options
            ).returncode
        finally:
            for server in reversed(servers):
                server.terminate()
                server.wait()


assert works(FIPS + ":ed25519"), "the control does not work"
print("--- without Ed25519", flush=True)
sys.exit(not works(FIPS))
