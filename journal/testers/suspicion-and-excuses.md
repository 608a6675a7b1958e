# Suspicion and excuses

The tester of suspicion and priorities, a model, had about half an hour on four cores of a busy machine. Three workers ran in private network namespaces, and the checker judged every value.

## What held

No run lost an accepted step or gave a wrong answer. Each line is one run, with the longest gap in the results.

| Fault | Gap (s) |
|---|---|
| UDP blocked throughout, and a solver that holds the GIL: a pause, each one-way cut, and a pause of the scheduler's machine | 1.2 to 1.9 |
| UDP blocked in the middle of a run, alone or after a one-way cut | 0.6 |
| Puts that never wait, so that votes may stand: ranks cut off from their primary, also with the scheduler paused, and a cut between two workers | 0.9 to 2.1 |
| A worker with turns of 1 s that also goes deaf, or loses its ranks | 11.8 and 19.5. The cuts were found, as slowly as that worker's clock ran. |

The old cases of 125, 504, 518 and 519 pass, and so do two of 521's three. The third, `higher_job_refused.py`, has no verdict, since its first job is refused for memory.

## What was found

- [7160](../bugs/7160-one-late-worker-holds-up-calm-ones.md): one worker that stays late holds up calm ones, which it did not in 0.7.0. It is open.
- [7161](../bugs/7161-the-stopwatch-misses-a-wait-for-a-core.md): the checker missed a put's wait for a core. It is fixed.

## The balance and equal workers

Beside a hundred small jobs on full cores ([6021](../bugs/6021-many-small-jobs-delay-an-alert.md)), one run had one move, off two of four equal workers. Their engines had really taken 2.3 and 1.5 s, and the yardsticks were 1.1 and 0.6 s.
The alert's longest delay in that run was 0.69 s, and it skipped nothing. The rule was left alone. Leaving out the waits for a core would also hide a starved machine, which only the balance relieves in 7160.

Six runs of about a minute had links that were too slow at the sender's end: all ranks' or a third of them, with or without the workers' own. None moved a rank.

## Not tried

Beyond those cases, a hung step's time and a rank's room for a higher priority. Nor large documents on slow links, C and Fortran ranks, or what 0.7.0 has stored.
