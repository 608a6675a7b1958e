# 8701: One slow link evicts living workers, and silences the top alert

State: partly fixed. Harm: stops. Found by the tester of the limits, a model.

## How it showed

With 4,096 ranks and 256 workers, one machine's link fell to 60 Mbit/s for 45 s. That gave 27 epochs. The alert came up to 18 s late and skipped 4 steps, and a sound machine's worker was benched. Cutting the same link costs 1.1 s and one epoch. It needs a deep queue: one of 0.1 s evicted nobody.

## Cause

No grant limits a link that was calm, nor each epoch's copies and dials. The tester confirmed the second. Heartbeats wait behind those bytes, and the silence is taken for a cut. Each worker has its own hold-down, so a machine's eight come back at eight times. Every epoch also clears the timings, so the balance never finds the machine slow.

## Fix

- Second copies of tiles [wait for grants](../one-control.md), and a test of the link [no longer runs on through an epoch](9800-a-link-test-runs-on-through-an-epoch.md). After those two, the tester's script still had its worst alert after 8 and 10 s, with 4 and 6 evictions.
- A worker [calls back the step](../calling-back.md) that free ranks have put into their sockets, and a new link sends nothing before its first grant.
- A machine is [relieved as a whole](../slow-machines.md), and its link's timings outlast an epoch. It is also [benched, held down and recalled as a whole](../batches.md).

The tester's script then passed in two of two runs on a busy machine. Each had one epoch and no eviction, and the worst alerts came after 0.5 and 1.0 s.
At full width, the slow link cost two epochs and 0.9 s, and its recovery one epoch and 1.9 s. No sound worker was benched.

**Three things remain.** With large packets, or with hundreds of ranks, the links' first windows alone fill the queue for about 2 s. The slow machine's workers may then be benched, as if it were cut off, and their return costs further epochs.
And steps that are too large to be free are not called back. A worker that had taken in 1.1 GB/s had granted 22 MB, which took 3 s to pass 60 Mbit/s. The alert stayed within 0.2 s in that one run, since TCP's windows kept the queue at 0.5 s.
Ranks whose solver holds the GIL [are not called back either](10551-a-reset-strands-a-step-behind-the-gil.md).

## Test

`tests/unit/worker/test_floods.py`, and `test_a_new_bulk_link_sends_no_piece_before_its_first_grant` in `tests/unit/net/test_links.py`.
`test_what_was_granted_before_the_link_slowed_down_is_called_back_too` in the first is an expected failure. `tests/known/cases/slow_machines.py deep-queue` stays one by chance.

## Cost

A reset throws away the unfinished pieces of one step. Each new bulk link has one more header.

## At the full width

[The runs on separate machines](../full-width.md#with-4096-ranks) have the figures after the fix, the worse ones too.
