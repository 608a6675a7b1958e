# 6018: A C code with the system's HDF5 cannot open a bridge from a conda Python

State: fixed. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

The code has loaded the system's OpenSSL through HDF5. The rank's Python then fails to import `ssl`, which needs a newer one.

## Cause

A rank imports `ssl`, although its own links carry no TLS. uvloop needs that module's names.

## Fix

A Python that the library has started itself imports the bridge with a module of empty names in the place of `ssl`. A host's own Python is left alone.
Falling back on asyncio's loop was not chosen, since those ranks would then run on a loop that nothing else tests. A namespace of its own by `dlmopen` would bring a second C library.
Conda's build of `cryptography` links conda's OpenSSL too, but [a rank no longer imports it](../shared-openssl.md). A C++ rank with Debian's libcurl ran on conda's Python 3.13 and `cryptography`.

## Test

`test_a_host_may_have_loaded_an_openssl_that_is_too_old_for_python` in `tests/cluster/bridge/test_native.py`. The finder's case, with conda's Python 3.13 and Debian's libcurl, passes too.
