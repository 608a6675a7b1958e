# 6018: A C code with the system's HDF5 cannot open a bridge from a conda Python

State: open. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

The code has loaded the system's OpenSSL through HDF5. The rank's Python then fails to import `ssl`, which needs a newer one.

## Cause

A rank imports `ssl`, although its own links carry no TLS.

## Test

It has no expected failure yet.
