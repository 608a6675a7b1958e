# The fixes to the recorder and to campaigns

A model that had not written these fixes ran small campaigns on real processes, each with one contact file.
Entry s of each sum was the tag of the run whose step s it had, and each `ok` row was compared with its `since` and its named gaps.

## Finds

| Bug | What | State |
|---|---|---|
| [9404](../bugs/9404-recorder-leaves-early-after-a-refused-replacement.md) | After a refused replacement, a recorder exited with 0 and lacked 44 of 50 rows. 0.8.0 has it too. | Fixed |
| [9402](../bugs/9402-refused-replacement-ends-the-recorder.md) | The old recipe went on after a refusal, as 8022 promises, but its recorder ended. | Fixed |
| [9401](../bugs/9401-old-state-goes-on-on-a-single-block.md) | A remainder of 8011: a state of 0.8.0, and a restart on one rank. | Open |
| [9403](../bugs/9403-new-cluster-promotes-an-untried-replacement.md) | A remainder of 8022: a new cluster between the replacement and its run. | Open |

None is a regression.

## What held

- Four orders of SIGTERM to the recorder, the cluster and the simulation, with a leg every four steps. Every accepted step was on disk.
- A backup that was restored in place, a deleted directory, a renamed one, another `--name`, and a stop of a cluster whose recipe was dormant.
- A simulation that outlived three clusters under `--keep-states 1MB`. Both true checkpoints stayed, and a restart went on from one.
- Directories of 0.8.0: with a rollback and a tight room, and with seven states that went on from two ranks to three and to one.
- Nine analyses of several types, with a leg every three steps. The recorder was killed three times and paused once, and each step had one row, also in plain xarray.
- A disk that filled five times among frequent legs.
- A growing capture at a time limit, which the next batch job left in place.
- A recorder that outlived its cluster, and woke its recipe for a new start.
- Replacements between two runs, with a save, a `forget`, a cancel of either job, and a second replacement.
- The scripts of 9205, 9210, 9211, 9214 and 9217. So did the cases of 8006 to 8009, 8029, 8405, 8951, 8952 and 8956.

## 9204, 9206 and 9215

All three are cured. Their scripts demand a job before the submit, which is now rightly absent. So each story was played again, with the simulation putting steps before the submit came.

- 9204: the edited analysis adopted its state, and named the steps before the submit as a gap.
- 9206: the job was refused with the remedy. After the submit its value had the first run's steps 0 to 39, and nothing of the undone run.
- 9215: the job was refused with the directory's name, and the recorder exited with 1. The repeated command went on from the state, and named the gap.

In each, the steps before the command are not analysed unless the simulation waits.

## Changed tests

| Test | Verdict |
|---|---|
| `test_sigterm.py` | The old test demanded 8002, so it had to go. Its successor had lost the exact exit code, and the check that the job outlives its recorder. The test of fast checkpoints no longer demanded a job for its first steps. All three are restored. |
| `test_termination.py`, `test_recording.py`, `test_recorders.py`, `has_recipes` | As strict, or stricter. |
| `test_parents.py` | As strict. The case that was edited now tests the veto by time, and an unknown id at a candidate's own step is still tested. |
| `test_side_states.py` | It demands less of a state that was rolled back and overtaken. That is the rule of 8007, and the manual says so. Otherwise it is stricter. |
| `test_coverage.py`, `test_rebuilt_jobs.py` | They still compare exact values, which 8011 has changed on purpose. |
| The judges and tests that use `without_parent` | As strict. It removes only that one remark, which thus excuses no lost state. |
| `test_backups.py` | The deleted test was new in this release. Two tests in `test_restored_recipes.py` cover both of its cases. |

## Leads

- A command whose own `--replace --keep` is refused at the next run exits with 1 or goes on, depending on how soon the old recipe is compiled. If it exits, the old recipe runs without a recorder.
- `--notify` was not tried with a replacement that is refused between two runs.
- After a kill among frequent legs, a recorder once said that a run "is not recorded to its end", although every row was there.
- With a hung analysis, SIGTERM no longer ends a recorder even after the run has closed. The manual's rule says so, but the recorder's notice names only the run and the workers.
- The recorder's `--replace` does not end its wait for a hung analysis of the run before. 0.8.0 does the same.
- Nine or more gaps, and recipes in a pool, were not tried.
