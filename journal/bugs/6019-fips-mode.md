# 6019: Nothing connects on a machine in FIPS mode

State: open. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

Under an imitated FIPS policy no link opens. The message named no cause, and now both ends give the reason of their TLS library.

## Cause

The certificates use Ed25519, which that policy lacks. Other primitives have not been checked.

## Test

An expected failure in `tests/known`.
