# Does a pool lose or mix results while members, machines and its own processes fail?

The scans tester, a model, had not written the pool. It later added `watch`, `plan` and the page for pools, so its checks of those are not independent.

## What it tried

Three agents with different `--machine` names had room for three members, and six members came, so half of them queued. Four were in Python. Two were in C under `mpiexec`, with two or three ranks in turn.
Their names included `../b <i>`, `c d%s`, `é*`, `zarr.json` and `recording.json`, and each had its name as a parameter too. Each put values that only it could have, marked a checkpoint every ten steps, and restarted from there when it was killed.
The kept job had a sum over the grid and a running total. Every step of both was compared with NumPy, in `Pool.table` and in `open_results`.

Seven runs of one to three minutes drew faults at random, one at a time: a killed or paused simulation, a killed worker, scheduler or recorder, a killed agent, SIGTERM for an agent, and a whole machine killed or paused for 1 to 16 s.
Each run had about 5 to 50 faults, and pauses and SIGTERM were the rarest. The last run also had `watch` and the dashboard attached.

## What held

In the six runs that ended, every step of every member was `ok` and right, with its own parameters. `watch` printed each step, and none twice in one run.

## What it found

| Bug | How |
|---|---|
| [6660](../bugs/6660-a-member-has-another-launchs-parameters.md): results carry another launch's parameters | One member was restarted with a new parameter each time. |
| [6661](../bugs/6661-a-parameter-keeps-a-member-waiting.md): a parameter keeps a member waiting | A text was not UTF-8. |
| [6662](../bugs/6662-a-member-that-rolled-back-keeps-its-place.md): members that had rolled back kept all places | The remaining run, which killed simulations often, never ended. |

Once, two machines were killed 8 s apart, just as a member had finished. Its results were whole, but the status said that it had ended before it had a place. It now says that its cluster was lost.

## What it did not try

More than six members, separate hosts, NFS, a full disk, racks, a member that floods, Fortran, the ADIOS2 engine, redistribution and particles in a member, and faults under Slurm.
