# 6019: Nothing connects on a machine in FIPS mode

State: fixed. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

Under an imitated FIPS policy no link opens. The message named no cause, and now both ends give the reason of their TLS library.

## Cause

The certificates used Ed25519, which that policy lacks.

## Fix

The key is on P-256. ECDSA's signatures are random, and its deterministic form is not allowed by older FIPS modules, so two ends can no longer derive the very same certificate.
Each now trusts an authority with the derived key. The other primitives are AES-GCM, HMAC, SHA-2 and ECDH on P-256.

## Test

`tests/cluster/test_fips.py` applies the policy's lists of signatures, ciphers and groups. No machine in real FIPS mode, and no FIPS provider, has been tried. Nothing here claims that Tailrace complies with FIPS 140.
