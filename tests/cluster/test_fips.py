"""A cluster works under the TLS settings of Red Hat's FIPS policy, which are applied through OPENSSL_CONF."""

from tests.cluster.commands import Command, run
from tests.system import eventually

KINDS = ("ECDSA+SHA", "rsa_pss_pss_sha", "rsa_pss_rsae_sha", "RSA+SHA")
POLICY = f"""
openssl_conf = start
[start]
ssl_conf = ssl
[ssl]
system_default = policy
[policy]
SignatureAlgorithms = {":".join(f"{kind}{bits}" for kind in KINDS for bits in (256, 384, 512))}
Ciphersuites = TLS_AES_256_GCM_SHA384:TLS_AES_128_GCM_SHA256
Groups = secp256r1:secp384r1:secp521r1
"""


def test_a_worker_and_a_client_reach_the_scheduler(tmp_path):
    (policy := tmp_path / "openssl.cnf").write_text(POLICY)
    path, env = tmp_path / "contact.json", {"OPENSSL_CONF": str(policy)}
    with Command("scheduler", "--contact-file", path, env=env) as scheduler, Command("worker", path, env=env):
        scheduler.line("waiting for a simulation")
        assert eventually(lambda: run("status", path, env=env)[0] == 0)
