# Only evidence or consent gives a worker up

## The problem

0.8.0 let a new cluster go on after 16 s without silent old workers, so that a loss of power needed nobody. On default settings that erased paused workers' states and jobs (7540, 8001).
It also waited only for the workers that had served last (8046), and after an early `give-up` it set no fence unless it had restored recipes.

## The rule

A scheduler whose reports do not tell of the log's latest epoch waits for that epoch's holders. A holder is dead once its machine refuses a connection. Otherwise `give-up` or `--lost-timeout` ends the wait.
If no report tells of a job either, its first entry is a fence.

| Option | Why not |
|---|---|
| A longer wait | It only moves the line. |
| Tell a pause from a loss of power, since a paused process' kernel accepts connections | A cut still looks like a loss of power. |
| Go on from the disk, and merge when the old workers return | Once both have published, the two histories cannot be merged. |
| Fenced workers save their states for `--adopt` | It is a new feature, and saves no dict and no result. |
| Wait for every worker of the epoch before the latest too | That includes workers which have handed everything over, and whose machines may be switched off. |
| Append an entry when the copies have been made again, to shorten the list of holders | It would cost a write after every fault, to spare a wait after two. |

A worker that was dropped two epochs ago, and whose copies were made again, is not waited for. Its state is out of date, so the fence erases it.

## A day with nobody there

`side_by_side.sbatch` already gave nodes up on Slurm's word, and each of its jobs has its own contact file. A pool relied on the 16 s when all of a member's machines were lost.
So `scan.sbatch` now asks Slurm too, and `tailrace pool` passes `--lost-timeout` on to its schedulers.

## The model

`tests/model/leadership.py` has benched and absent holders, and an operator. It checks that no fence erases a living worker of the latest epoch that has begun, unless that worker was given up.
It catches three planted errors: silence gives a worker up, benched holders are not awaited, and absent ones are not.
