# 5067: A state of the last release starts afresh if its function calls `import_module`

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

A recipe's function calls `import_module("model")`, and the module is on the workers' `PYTHONPATH`. `b4ebbfcf` recorded ten steps under `--keep`. With nothing changed, the restart under the newest code gave 10 since step 10 for 55 since step 0, "since its definition has changed" (U2, K7). The changelog has no such exception. With `job.save` and `resume=` the same happens for `importlib.import_module`, `__import__` and `find_spec`, and `find_spec` needs no `PYTHONPATH` for it. It repeats every time. The control with `import model` passes, and so do the same states of 0.5.0 and 0.6.0. The case needs `PYTHON_070`, the Python of `b4ebbfcf`.

## Cause

By reading: since `b4ebbfcf`, `searched_modules` (executor/copies/variables.py) imports each module of `Names.looked_up`, so it is copied and enters the digest. `b4ebbfcf` copied it only if something else had imported it. Nothing in campaign/identity recognises that release's digest.

## Fix

The digests of format 4 are now one more earlier way (`DigestsOfFormat4`). A state does not say which looked-up modules that release left out, so up to 16 sets of them are tried, all and none first. Today's marks include a constant, so that no earlier way is ever tried on a state that this release has saved. [5073](5073-upgrade-mixes-a-fallback-with-its-module.md) has the condition under which such a match counts.

## Test

`test_after_an_upgrade_and_a_failed_job_just_those_states_go_on_that_mean_the_same` in `tests/cluster/campaign/test_recognition.py` resumes samples that 0.6.0 and `b4ebbfcf` wrote. The analyses `on_path`, `partly_imported` and `searched` are this bug.

## Cost

One more run of `analyses` for each set, at the first restart after the upgrade. A state with over four looked-up modules, of which only some were also imported, may still start afresh, and can be adopted.
