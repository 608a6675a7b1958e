# 615: `watch` ends silently when its job is replaced

State: fixed. Harm: stops. Found by the operator's tester.

## How it showed

`watch --on-alert` exited 0 at a `submit --replace`, and the alert of a later step ran no command.

## Cause

`watch` found its job once, by name, and then read that job to its end.

## Fix

`watch` follows the name through replacements. It looks for one every 2 s and at the end, and reads it beside the old job, which may hang. Whether an alert is firing is kept for each job, and a successor starts from its predecessor's state if that is known for the step before. Otherwise it starts from quiet, so an alert that fires throughout may run the command once more. A replacement that has none of the watched analyses is an error.

## Test

`test_watch_follows_a_replacement_at_once_though_the_old_job_hangs` in `tests/cluster/client/test_runs_and_outages.py`, for a dict and a recipe, and `tests/cluster/cli/test_submit.py`.

## Cost

One small question to the scheduler every 2 s for each `watch`.

## What did not work

Reading the successor only after the old job's end would have passed the case. It was not built, because a hung analysis is a common reason to replace a job, and that one never ends.

At first a successor always took the old job's latest state. If that job was behind, and had yet to report its quiet steps, a new alert ran no command.
