# 4145

State: open. Harm: promise. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Legs are shown as runs: this run's captures say "(earlier run)", a recording of one run says "42 runs", and the label `run` in `/metrics` changes while its counters go on. Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
