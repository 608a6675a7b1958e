# Keeping one job from hurting another

## Problem

In 0.3.0 all analyses shared one verdict and one buffer for each piece. Beside a one-element job that hung, an alert saw 2.5% of the steps.
A lag of 40 on one element held 4.8 GB, because that element kept its whole piece alive.

## Verdicts

| Option | Outcome |
|---|---|
| A vote for each job | Not built. The ranks' messages and buffers would grow with the jobs, and jobs of one priority would skip different steps. |
| **One vote, on an offer that names the lanes left out** | The ranks vote as before. Ten jobs on three levels cost 12.4 scheduler messages a step. |

Each priority has a window of steps. A step goes down the levels as far as the first that is full, so a lower job never has a step that
a higher one skipped. A lane whose task has stood for 20 s leaves its level, but only once the window is full.

| Beside the alert, a job that | The alert's steps, with real processes |
|---|---|
| hangs, at a lower priority | 451 of 451 |
| hangs, at the same | 308 of 451, and all from 25 s on |
| is five times too slow, lower | 301 of 301 |
| is five times too slow, the same | 60 of 301, as that job has |

## Memory

| Option | Outcome |
|---|---|
| A piece for each job | Not built. The main job's three analyses in two jobs would cross the network twice. |
| The worker cuts a lagged element out of its piece | Not built. It puts copying into the store's loop, and the second copy would have to be cut too. |
| **The rank cuts its piece into tiles, by who reads them** | Each element travels once, and each tile is dropped when its readers are done. |

Tiles alone do not help a one-element job beside one that reads everything: its element lies inside the large tile, and cutting it out
would split the large job's array. So a lane that reads 1/64 of the largest or less gets its own copy. With lags of 40 and 512 on one element the
workers grew by 38 and 32 MB, with the executor. Tiles are divided by reader only. A 48 MB piece with one reader is one tile.

## What we got wrong

The seeded simulator passed throughout. It judges values and verdicts, and nearly all of these are about who gets *served*. A review that
wrote a story for each suspicion found them, and `tests/simulated/jobs/test_neighbours.py` has the stories.

| Guess | What happened | Now |
|---|---|---|
| Two credits in reserve are enough, and a lone job needs none | A job that hung while alone left no room for a later one, even a higher one. A second hang took the reserve. | Each level leaves a quarter of what it could take, and at least a step. |
| A backlog costs what a step costs today | 64 slivers were priced as a newcomer's whole pieces, and it never got a step. | A step is charged under the budget that it was cut for. |
| Lags and buffers can come off everybody's room | A lower job's lag of 9 left the top job one credit of ten, and it skipped 26 steps of 203. | If a job would leave a higher one fewer than four, the later of the two is refused. We first checked only a lower newcomer, and a later alert skipped 35 of 199. |
| A new job can have every step on offer | Under overload it got steps that its equals had to skip. | It inherits their verdicts. |
| A replaced job stops asking by itself | Its elements left the ranks for as long as it hung. | It is withheld from its end on. |
| A worker that cannot load a job is unfit | One job whose module had been deleted benched healthy workers, one an epoch. | If two that were already serving fail, the job's steps fail instead. |

## A stuck job and the next run

The brief wants a suspended analysis to keep its accepted steps, and also not to delay the next run.

| Option | Outcome |
|---|---|
| Cancel it when the next run is waiting (`5399d13`) | We wrote this down as a limit. The checker then showed it with no fault at all: an analysis with tasks of 45 s lost all its accepted steps at the border between two batch jobs. |
| Let the next run wait | Not built. One hung probe would blind every later run. |
| **Let the job outlive its run** (`9eaf075`) | Its lanes see their run frozen at its end, with its time labels. Their tiles lie with the new run's ranks of the same numbers. |

It took about 150 lines, far fewer than we had feared, since a tile's key already names its readers and so cannot clash with the next run's.
A job that is merely slow, with tasks of under 20 s, still makes the next run wait for its backlog.
