# 4533

State: open. Harm: promise. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A large job that starts can cost a top-priority alert steps: six in 1 of 16 submits (journal/ledger.md:153), and 7 s for a recipe of 60 MB on links of 1 Gbit/s (scheduler/broadcast.py:62), which the tester `core` saw once.

## Fix

None has landed.

## Test

None yet.
