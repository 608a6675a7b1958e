# 11402: A state goes on although a file that it read unobserved has changed

State: open. Harm: wrong. Found by a model that read the manual of 0.8.0.

## How it showed

Compiled code takes a file's size by `fstatat` or `statx`. No read is noted, so a restart goes on from the state although the size has changed. The same call by `stat` is noted.

The reference lists the other reads that are not observed, all by a program that a step starts: its environment, a static binary's reads, and a Python's listings.

## Cause

Reads are observed by stand-ins for the C library's functions. These two have none, since older C libraries lack them ([3601](3601-size-taken-through-a-runtime.md)). A static binary loads no stand-in.

## Fix

None was tried. Stand-ins that make the system call themselves should cure the first two. A static binary would take tracing.

## Test

`test_a_size_that_compiled_code_asks_for_is_observed` in `tests/unit/executor/test_reads.py` has both calls as expected failures. The reads of a started program have no test.
