# 5270: `plan --keep` passes a directory that everybody may write to, which `submit` then refuses

State: fixed. Harm: promise. Found by the tester `operator`, a model.

## How it showed

With the kept directory at mode 777, `plan --keep` says "goes on from its state after step 4" and exits 0. `submit --keep` exits 1 (C4). So the plan does not warn of the new refusal before a batch job. It showed for each of eight files and folders that the guard covers. The control at 755 passes.

Also seen: under `umask 0` the stores `NAME.zarr` and a capture's store are still made writable for everybody, although the entry of 4511 says that Tailrace no longer gives that right. The guard does not look at them.

## Cause

By reading: `check_guarded` is called by cli/submit.py and the client, but not by the plan. `_request` (cli/recipe_file.py) swallows the error from the stored text.

## Fix

`plan` and `submit` call one guard. Stores and captures are no longer made writable for everybody.

## Test

`test_a_plan_refuses_a_directory_that_everybody_may_write_to` in `tests/cluster/cli/test_plan.py`. The modes of the stores have no test.

## Cost

None.
