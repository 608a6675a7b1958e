"""Keys and certificates that follow from the cluster's token, so that nobody has to handle any.

They use ECDSA on P-256, which FIPS mode allows. Its signatures are random, so two ends never make the same
certificate. Each therefore trusts an authority with the derived key, and shows a certificate issued by that.
"""

import hmac
from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

AUTHORITY, END = "CN=tailrace authority", "CN=tailrace"
SECRETS = (1 << 256) - (1 << 224)
"""The keys are drawn from 1 up to this number, which is just below the order of the curve."""


def derive(token: str, name: str) -> tuple[bytes, bytes]:
    """Returns as PEM: a key with its certificate, and the authority. They hold whatever the clocks say."""
    drawn = int.from_bytes(hmac.digest(token.encode(), f"key {name}".encode(), "sha384"))
    key = ec.derive_private_key(1 + drawn % SECRETS, ec.SECP256R1())
    private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return private + _certificate(key, END), _certificate(key, AUTHORITY)


def _certificate(key: ec.EllipticCurvePrivateKey, subject: str) -> bytes:
    return (
        x509.CertificateBuilder()
        .subject_name(x509.Name.from_rfc4514_string(subject))
        .issuer_name(x509.Name.from_rfc4514_string(AUTHORITY))
        .public_key(key.public_key())
        .serial_number(1 + (subject == END))
        .not_valid_before(datetime(1970, 1, 1))
        .not_valid_after(datetime(9999, 12, 31))
        .add_extension(x509.BasicConstraints(ca=subject == AUTHORITY, path_length=None), critical=True)
        .sign(key, SHA256())
        .public_bytes(Encoding.PEM)
    )
