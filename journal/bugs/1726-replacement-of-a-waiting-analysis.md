# 1726: A replacement leaves out the steps that wait for a recorder

State: fixed. Harm: lost. Found by a tester of the campaigns' fixes.

## How it showed

The recorder was dead for 33 s, so a large scan was suspended at step 7. The command was run again with `--replace` during the run. The old job then finished the accepted steps 7 to 26, but the new one went on from step 6: 122 for 452. Its first `reason` says so.

## Cause

Since the fix of [326](326-results-never-recorded.md) such an analysis counts as hanging, and a replacement does not wait for one that hangs.

## Fix

A replacement waits for an analysis that only waits for its recorder, within a run and across runs. It still goes on without one that hangs in a task.

The scheduler remembers that an analysis waited for its recorder until it commits or hangs. A replacement that waits for its state counts as waiting for the recorder too.
So it is suspended in the same way, the other analyses go on, and a second replacement waits for it in turn.

## Test

`test_a_replacement_counts_the_steps_that_waited_for_the_recorder` in `tests/simulated/jobs/test_recorders.py` replaces once, twice and between runs. The tester's case is now exact.
Seeded stories with a fault, a new scheduler or a recorder that returns just then were exact too. In one, the run ended before the replacement's first step, and the next `reason` spoke of steps left out although none was.

## Cost

While the recorder stays away, that analysis of the new recipe has no results either, even if it publishes less. Bringing the recorder back ends that, and so does a change of what feeds the state.

## What did not work

The first version overlooked a waiting replacement once its run had ended, so the next run was not served until the recorder returned. Seeded stories found that before it landed, and it has a test.

These were rejected on paper.

- The command could record the old job until it has caught up, and only then replace it. That would not cover a replacement from another client.
- The workers' latest report is not enough to tell the two kinds of wait apart. When the recorder returns, the analysis no longer waits for it, but stays suspended until it commits.
