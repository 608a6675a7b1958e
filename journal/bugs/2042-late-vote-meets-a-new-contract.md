# 2042: With two buffers and the GIL held, a new lower job costs an alert a step

State: fixed. Harm: promise. Found by fresh seeds of the simulator's priority stories. It was not tried on real processes.

## How it showed

In seed 3000326 the alert skipped one of 30 steps, as `late offer`. The ranks held the GIL and had two buffers each. One lower job hung on lean memory, and another was submitted just before that step.

## Cause

The step was offered with elements while a rank's two buffers were taken, so its vote had to wait for its next `put`. By then a buffer was free, but the new job's contract had come too.
The rank put the step before it had worked that contract out, and it casts no vote meanwhile. That is the rest of [503](503-working-out-a-cut-blocks-the-rank.md).

## Fix

The alert has [an offer of its own](../offers.md), which needs no slot. An offer names the revision that its readers came with, so a rank votes for it under the old contract.

## Test

`tests/simulated/jobs/test_priorities.py` replays the seed. Its timing has shifted, so the two causes also have a test each in `tests/unit/bridge/test_rank.py`:
`test_an_offer_without_a_slot_holds_up_only_those_that_share_its_id` and `test_a_rank_votes_for_an_alerts_steps_before_it_works_out_the_cut_of_a_job_that_starts_later`.
