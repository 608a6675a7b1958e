"""Keys and certificates that follow from the cluster's token, so that nobody has to handle any."""

import hmac
from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def derive(token: str, name: str) -> tuple[bytes, bytes]:
    """Returns a key and its self-signed certificate as PEM. They are valid whatever the clocks say."""
    key = Ed25519PrivateKey.from_private_bytes(hmac.digest(token.encode(), f"key {name}".encode(), "sha256"))
    subject = x509.Name.from_rfc4514_string("CN=tailrace")
    certificate = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(subject)
        .public_key(key.public_key())
        .serial_number(1)
        .not_valid_before(datetime(1970, 1, 1))
        .not_valid_after(datetime(9999, 12, 31))
        .sign(key, None)
    )
    private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return private, certificate.public_bytes(Encoding.PEM)
