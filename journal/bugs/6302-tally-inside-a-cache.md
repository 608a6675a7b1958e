# 6302: A tally or a generator inside a `functools.cache` is not watched

State: fixed. Harm: wrong. Found by the tester of noise and fresh copies.

## How it showed

A function drew from a seeded generator that a cached helper had made, which is an obvious way around the refusal of copied generators. Executors reported no change, so a fresh copy would repeat its numbers without a `reason`. So it was with a cached list.

## Cause

The digest of a copy's variables left out the entries of caches altogether.

## Fix

Only a new entry is no change. The results that a cache held at the last look are digested again.

## Test

`test_a_new_entry_of_a_cache_is_no_change_but_a_write_to_an_old_one_is` in `tests/unit/executor/copies/test_changes.py`.

## Cost

Cached results are read on each step, as other variables are. A write in the very call that makes the entry is taken for a part of making it.
