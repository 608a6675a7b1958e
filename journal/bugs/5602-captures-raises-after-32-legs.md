# 5602: `job.captures()` raises `CaptureLost` for an idle client after 32 redistributions

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed

R3, X3. No fault. An analyst submits a dict with a capture, and leaves the client idle through 34 redistributions. The job then makes its first capture, at step 35. `job.captures()` raises `CaptureLost`, "the cluster no longer retains the job of 'event', or its captures", although the cluster holds that capture. It is a relative of 4125.
It showed in 3 of 3 runs, of three scripts. The control, with 3 redistributions, passes.
On such a handle `job.runs()` also gives one leg, the forgotten first, where a recipe's gives 34 (seen once, and an earlier tester's lead).

## Cause

From reading: `DictJob._has_campaign` (client/recipes/dicts.py) looks at the client's last placement, so `chain()` asks nobody. `ChainedJob.captures` (client/recipes/runs.py) then asks the first leg's program, and does not pass over one that the cluster has forgotten. A leg that is forgotten during the call should raise likewise, for a recipe too.

## Fix

If a program cannot give its captures, `captures` asks the scheduler, and passes over the program if the cluster has forgotten it. It still raises if no program of the job is left.

`job.runs()` is unchanged. A dict's handle asks no scheduler until it has heard of a redistribution.

## Test

`test_a_capture_outlasts_any_number_of_legs_and_an_idle_client_finds_it` in `tests/cluster/client/test_legs.py`.

## Cost

One more question to the scheduler in that case.
