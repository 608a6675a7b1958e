# 8701: One slow link evicts living workers, and silences the top alert

State: partly fixed. Harm: stops. Found by the tester of the limits, a model.

## How it showed

With 4,096 ranks and 256 workers, one machine's link fell to 60 Mbit/s for 45 s. That gave 27 epochs. The alert came up to 18 s late and skipped 4 steps, and a sound machine's worker was benched. Cutting the same link costs 1.1 s and one epoch. It needs a deep queue: one of 0.1 s evicted nobody.

## Cause

No grant limits a link that was calm, nor each epoch's copies and dials. The tester confirmed the second. Heartbeats wait behind those bytes, and the silence is taken for a cut. Each worker has its own hold-down, so a machine's eight come back at eight times. Every epoch also clears the timings, so the balance never finds the machine slow.

## Fix

Second copies of tiles [now wait for grants](../one-control.md), and a test of the link [no longer runs on through an epoch](9800-a-link-test-runs-on-through-an-epoch.md).
The tester's script still fails: in two runs the worst alert came after 8 and 10 s, with 4 and 6 evictions. Before, it came after 5 to 25 s.

What is left on the links is one step. Ranks need no grant while steps come quickly, so the first step after the slowdown is already in their sockets, and fills the queue for 7 s.
The scheduler's half is untried. The tester suggests holding down and relieving a machine as a whole, and keeping its timings across epochs.

## Test

`tests/known/cases/slow_machines.py deep-queue` is an expected failure. On one machine it shows by chance: one of its first two runs had five evictions and seven steps without an alert, and the other passed.
