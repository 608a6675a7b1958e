# One engine for the built-in analyses

It supersedes [executors.md](executors.md) for analyses without any code of an analyst's. [one-scan.md](one-scan.md) builds on it.

## Problem

Each pipeline had a process on each worker. So every tile was announced, decoded and read from memory once for each job, and 100 tiny jobs meant 100 processes.
A profile of the target gave the executors' Python 15% of the workers' time, and showed that the kernels read each byte nine times. No pass can be shared between processes.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Who may share? | A program whose pickles name only Tailrace, NumPy and Python's own helpers. The pickler sees every function and class, so nothing can be overlooked. | `runs_own_code` misses elementwise functions and foreign ufuncs. It serves the plan of memory, where a miss is harmless. |
| What is short? | It is measured. A pipeline leaves after two steps with 0.1 s of CPU outside the scan, or one with 1 s. An engine that fills one thread sheds its costliest. | A list of transforms and the POD: an FFT of 16 kB is short, and a PCA of 2,000 features is not. `working_bytes` is largest for the PCA and the average, which gain most from sharing. |
| How is an alert kept quick? | Pipelines that read only summaries have an engine of their own. | Putting their tasks first in one engine: a partial result from another worker would still wait behind a scan of 48 MB, and the alert would lose its lead in niceness. |
| Where are the seats told apart? | In the state machine, by a `Seat` message whenever the addressee changes. The simulator runs the same code. | Virtual links in the shell would have changed less, but no seed would have tried them. |
| Who pays for a death? | Nobody. All pipelines go on apart, and no try is counted. | Blaming the pipeline that was running: a kill for memory or a stray write says nothing about that one, and 100 wrong guesses would be 100 restarts. |
| Whose time is it? | A pipeline pays for its turns, and for its kernels' share of a scan. Its wait for the others counts as a wait for a core. | Without that wait, a worker whose engine is full would show ten pipelines at a tenth each, and never be found slow. |

An engine takes no part in the order of claims for temporary memory (`scratch.py`), since it could wait for a claim that only it can end.
If it runs short of memory it exits before it reports any failure, and the step is tried apart.

## What it gained alone

Little. The machine was shared, with 20 to 100 runnable threads on 32 cores, so these single runs only show that nothing large changed.

| Executors' CPU ms a step | 0.7.0 | Engines alone | With everything in one-scan.md, and the new kernels |
|---|---|---|---|
| The second mix, 64 ranks of 8 x 8 x 64 cells, one worker | 102 | 125 | 54 |
| The target's ten jobs, 32 ranks, one worker | 296 | 336 | |

We had expected a seventh less, as in the study. **That guess was wrong.** Ten processes on two cores are starved, so each finds a batch of tiles when it wakes.
One engine is woken for every tile, and gave every pipeline a turn each time. It took the gathering of small pieces to win that back.
(The second row is from before we noticed that cloudpickle's helper for bound methods kept most programs out of the engine. It shows the noise.)

100 tiny jobs on one worker now take five processes and 210 MB in all. The store then spent 28% of its time looking for the lost pieces of steps that its executors had finished, and no longer looks for those.

A new epoch reopened every program in the engine's one thread: 110 ms for nine jobs on 64 ranks. A built-in program has no variables, so its partitions that stay are now kept, with their kernels.

## What is left

- A pipeline that has gone apart stays apart until its run or leg ends, even if the cause has passed.
- A long pipeline delays its neighbours for its first two steps. A task of 2 s breaks the whole engine up.
- An engine's memory is measured as a whole, and divided by the compiler's estimates.
- All of an engine's pipelines wait while it waits for the store to allocate a buffer.
