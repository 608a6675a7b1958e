# The operator's tools, tested at 194d68c4

The finds are 5261 to 5273. Each has a case that fails and a control that passes. Eleven concern the rule for when a state goes on. The causes of 5268 and 5271 were checked in part or whole, and the others come from reading.

## Upgrades

One recipe of 33 analyses ran ten steps under each old release, and then two batch jobs under the newest code, on other numbers of ranks. Its numbers were compared with a run that never stopped, and its captures were opened.

| Release | Verdict |
|---|---|
| `b4ebbfcf` | All 33 agree, also with three redistributions and a restart from an earlier leg. Of 107 further states, 9 started afresh: four by 5271, and five that call a `numba.vectorize`. Those five presumably share the cause of 5268, and have no case of their own. |
| 0.6.0 and 0.5.0 | All 33 agree. 21 further states went on under each. |
| 0.4.0 | The values agree, but for three with lags or windows, which warm up as the manual says, and the PCA's `n_mode_samples`, which was not looked into. That release has no `version=`, and its recorder saves no captures. |

The old examples are the same files as today's, but for the Slurm script and the `restarting.py` of 0.4.0, which were not run. `analyses/run.py`, `drift.py` and `follow.py` ran. The compiled examples were not tried.

## What held

- A run of 2,165 steps met 28 kills of the recorder, 10 full disks and 2 moves or copies of the directory. Every row and all 44 captures were right, and so was the restart.
- The earlier disk chaos gave no fault in 820 steps, 41 captures and 2 backups. Three seeds of the campaign chaos gave none either.
- A checkpoint on a step that was skipped after one or two redistributions served a restart.
- 14 kinds of state, such as quantities, masked arrays and fractions, came back right.
- About 110 ways to use a constant or a file went through batch jobs with no edit, a comment or a real edit. All that failed are in the finds.
- Eleven kinds of change on a standing cluster were each refused or noticed.
- Two campaigns of three runs had redistributions, rollbacks, and killed workers and recorders, and one had a replacement. 18 CSV files from Chromium agreed with the steps that were put: from a live page, a late one, and a recording's. So did the counts of steps in `/metrics` and `status`. The live `fired_steps` of `/state` is higher than the recording's after a rollback. By the code it counts superseded steps on purpose.
- A proxy on every link changed, doubled, replayed, reflected, swapped, cut or dropped about 1,370 segments. All 1,700 steps were accepted and right. One save waited 60 s, at about the time that the proxy began to hold a segment until the next. That did not recur without holding and dropping.
- A token of 31 characters was refused by three commands. Each of eight open files or folders was refused by `submit --keep`. The dashboard refused the cluster's token from an address that is not loopback.

## Earlier leads

- Steps of a last leg without a row: not aimed at. It is 4139.
- The swallowed further runs of a recipe with Numba: true, and that is 5271.
- A backup by `cp` while the recorder writes, a read-only remount, states of gigabytes, `give-up`, Slurm and the leads on lineage got no verdict here.

## Seen, with no case

- Under `umask 0` the Zarr stores are writable for everybody. It is noted in 5270.
- Two runs of the campaign chaos ended with no checkpoint called saved. Its checker may read the log too early. A rerun of one seed had its saves.
- `tailrace cluster` prints a traceback before its message for a short token.
