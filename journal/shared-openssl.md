# Tags use a shared OpenSSL

This supersedes the choice of library in [cheap-tags.md](cheap-tags.md).

## Problem

The native threads called the OpenSSL inside the wheel of `cryptography`, at addresses that they read from its symbol table. Nobody has promised that table, and the check read memory at a computed address in the simulation's process.
An upgrade that replaced the file could have crashed a rank. A library also counted as working if its calls merely succeeded.

## Choice

They call the exported functions of the library behind `hashlib`, or else of the system's `libcrypto`. A library is used only if it gives a known tag. A rank no longer imports `cryptography`.

| Option | Verdict |
|---|---|
| Keep the wheel's copy for its faster GMAC. | No. Since NH, GMAC sees a 32nd of the bytes. Tagging 48 MB took 2.17 to 2.20 ms with it, and 2.26, 2.48 and 4.63 with Debian 12's OpenSSL 3.0, in turn on a shared machine. |
| Ship our own AES-GCM. | Not built. It would ignore a site's policy, and be ours to keep right. |

## Cost

A machine needs a shared `libcrypto` if its Python has OpenSSL built in. The error names the package.
