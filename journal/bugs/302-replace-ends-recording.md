# 302: A replacement ends the recording

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

During a batch job, the analyst changed a threshold with `tailrace submit --replace`, as the manual advises. The recorder exited with 0. The rest of the run had no rows and no saved states.

## Cause

The command followed one recipe, by its id, and one job at a time. The end of that job's results was taken for the end of the run.

## Fix

`recording/keeper.py` replaces that loop. It watches the placement, and starts a thread for each piece of work: one analysis of one job, the list of runs, a job's captures, and a save.

- It follows every recipe that has inherited the directory (the same `Campaign.cluster` and `Campaign.saved`). If a job that is not kept there takes the name, it records what is left and exits with 1.
- A run ends the command only once all of its jobs are over and on disk. If the replacement is refused, the old job goes on, and so does the recording.
- The states are saved whenever the recipe, the run, the passed checkpoint or the set of finished pipelines changes. So no save waits for a reader.
- Recording is idempotent: a result is appended if it comes after its run's last row, fills its row if that is `missed`, and is otherwise dropped. A failed write is repeated from the batch in memory, and a restarted command follows all retained jobs again.

## Test

`test_the_recording_goes_on_through_replacements_even_a_refused_one` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

The command asks the root worker five times a second between runs too, where it asked the scheduler.

## What did not work

The first draft made every error of a reader fatal. But a job is discarded and made again under one id if its compiler's worker dies. So a reader now tries again for as long as its job is listed, and only the main loop decides that the cluster is gone.
