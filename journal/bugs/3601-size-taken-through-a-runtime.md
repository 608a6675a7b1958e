# 3601: A state goes on although C++ has taken another size from a file

State: fixed. Harm: wrong. Found by [the newcomer's test](../a-newcomers-test.md).

## How it showed

An analyst's library called `std::filesystem::file_size` for a file that it never opened. The file grew between two batch jobs, and the average went on with no `reason`.

## Cause

The fix of [3262](3262-size-or-date-of-an-unread-file.md) counted a `stat` only from the analyst's own library or a Fortran runtime. Here the caller was `libstdc++`.

## Fix

The list of callers is gone. A `stat` by any machine code but Python's counts, if the file is never opened.
`fstatat` and `statx` got no stand-ins, since older C libraries have no such functions to pass the call on to. They have some since [11402](11402-some-reads-are-not-observed.md).
