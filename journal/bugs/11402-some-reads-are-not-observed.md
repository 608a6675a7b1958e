# 11402: A state goes on although a file that it read unobserved has changed

State: partly fixed. Harm: wrong. Found by a model that read the manual of 0.8.0.

## How it showed

Compiled code takes a file's size by `fstatat` or `statx`. No read is noted, so a restart goes on from the state although the size has changed. The same call by `stat` is noted.

The reference lists the other reads that are not observed, all by a program that a step starts: its environment, a static binary's reads, and a Python's listings.

## Cause

Reads are observed by stand-ins for the C library's functions. These two have none, since older C libraries lack them ([3601](3601-size-taken-through-a-runtime.md)). A static binary loads no stand-in.

## Fix

`fstatat`, `statx` and the older `__fxstatat` have stand-ins, which note what that of `stat` notes. This also cures Python's `os.stat` with `dir_fd`, which was unobserved for the same reason.

- `__xstat` and `__fxstatat` pass their call on to whichever of `fstatat` and `__fxstatat` the running C library has. `__xstat` used to call plain `fstatat`, which would now be a stand-in that takes the observer for the caller. Every `stat` of a Python that was built for an old library, as conda's are, would then have counted as compiled code's.
- Where the library has no `statx`, the stand-in fails with `ENOSYS`, as on an old kernel.
- The first idea was to make the system calls directly. That would bypass a site's own preloaded library, such as a file system's, so it was not built.

The observer was built against glibc 2.17, with and without optimisation. A small C program got the right answers and one pair of events for each call, under both 2.17 and 2.36. No Python was run under 2.17.
Twenty lines of shell tools and Python libraries were observed before and after. Only `ls -l`, `stat`, `tar` and `rm -f` of a missing file had other reads.

## What is still open

A program that a step starts notes only paths. It does not note these three calls at all ([11650](11650-a-tool-asks-about-its-own-output.md)), so `stat -c %s gain` is not observed. Noting its `stat` results was not tried: the date of every file that a tool walks past would then reset states.
A static binary loads no stand-in, and would take tracing.

## Test

`test_a_size_that_compiled_code_asks_for_is_observed` in `tests/unit/executor/test_reads.py` failed for each of the new calls without the fix. `test_a_size_that_a_started_program_asks_for_is_observed` is an expected failure. A static binary has no test.

## Cost

While reads are observed, each such call writes up to two events, as a `stat` does.
