# Racks, as failure groups

## Problem

A second copy went to any other machine. So when three machines of nine lost power together, some data usually lost both holders.
The load was 32 uneven ranks with a step every 5 s, an alert, and a job with a running sum, a derivative, an average and a PCA. Each machine was a network namespace.

| Three machines of nine lose power | Skipped | Lost | Latest result | Somebody must act |
|---|---|---|---|---|
| No racks named | 11 of 23 | 4 | 68 s | Yes, to give them up |
| With `--rack` | 0 of 20 | 0 | 1.9 s | No |
| With `--rack`, and the scheduler in that rack (two runs) | 0 of 20 | 0 | 3.0 s, 2.7 s | No |
| A rack of five of the nine, with the scheduler | 0 of 16 | 0 | 3.7 s | No |

## Decision

One function, `failure_groups`, says what one fault may take. Standbys, the ledger, the bench, the weighing of sides, the stand-ins and the status all ask it.
It takes all workers and not one, because a lone rack must fall back to its machines. These options were reasoned about, and not built:

| Option | Why not |
|---|---|
| Give a whole rack one `--machine` name. | Its workers would split one machine's memory, and the last rack would put both copies on one machine. |
| A property `Member.group`: the rack, or else the machine. | The last rack has the same flaw. Two workers of one machine, of which one names the rack, would stand by for each other. |
| All workers without a rack form one group. | One named machine would hold the second copies of all the others. |
| Refuse a worker whose machine has another rack. | A drill on one machine needs just that. So racks that share a machine are merged, and the status says if none is left. |
| Go on counting machines for a majority. | The cluster would wait for ever for a silent rack that has most of them. |

Blame, detours, witnesses and the probes of a benched worker still go by machine. They ask who shares a link, and not who fails together.

## What it costs

This is the memory limit that the ledger asks for one job that reads 48 MB from each of 4,096 ranks, with no lag or state, on 256 workers in 32 machines.

| Machines in each rack | 32 | 8 × 4 | 4 × 8 | 16, 16 | 16, 15, 1 | 31, 1 |
|---|---|---|---|---|---|---|
| GB for each worker | 6.4 | 7.0 | 8.1 | 12.0 | 93 | 185 |

Unequal racks were dear at first ([2571](bugs/2571-a-small-rack-limits-every-job.md)). The first idea for the Slurm script was to pass each node's leaf switch as its rack.
But the last nodes of an allocation may well lie 31 to 1, and a chain would then be refused in one link of many. So the script picks equal shares from the racks, or names none.

## Placing 4,096 workers

Finding the groups takes 2 ms. Placing was already slow, though, since it searched all workers in Python for each worker. The same searches in NumPy made exactly the same choices in these three cases.
The figures are processor seconds for `arrange` with 16,384 uneven ranks, from one run each on a busy machine.

| | Afresh | 512 workers are lost | They return |
|---|---|---|---|
| Python, no racks | 4.0 | 1.5 | 1.0 |
| Python, 8 racks | 4.6 | 2.7 | 2.1 |
| NumPy, no racks | 0.40 | 0.39 | 0.40 |
| NumPy, 8 racks | 0.53 | 0.41 | 0.49 |

## A test that proved too little

The first simulated stories used a running total, and their control survived without any racks. That state lies only with the two coordinators.
They now use a state that lies with every rank's holders, and the control loses a pair on purpose.
