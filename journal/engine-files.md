# Which files make one run?

Without openPMD a step has no number of its own, and the engine has no communicator. So each rank counts files and steps alone.
That joined what did not belong together: two outputs (8610), and different files on different ranks (9101, 9109).

## Two outputs

| Option | Why, or why not |
|---|---|
| Refuse only a second file that is open at the same time | Two IOs that each append one step in turns would still be mixed. |
| An address belongs to its first IO for good | A process could no longer run two cases, one after the other. |
| **A run belongs to its `Output`, or else to its IO** | Chosen. A later run of another IO begins at its own first step. A code with a new IO for each file says so with `Output`. |

## A file that some rank has put nothing into

| Option | Why, or why not |
|---|---|
| Every file is a step | A code that creates its file empty would declare no arrays (4719). |
| Refuse every empty file on several ranks | Such codes have worked, and are right if the file is empty on all ranks. |
| A leg for each such file, and nothing else | Built first. The guess was that the scheduler refuses ranks that have begun different numbers of legs. It waits for them to catch up, so the ranks waited out their patience, and nobody was told why. |
| **Each rank states how many such files it has met, in its next leg** | Chosen. Ranks with as many legs must have the same count. A rank that begins a leg alone aborts the run, as it always has. |

A code that calls `BeginStep` may close any number of empty files at no cost. There the doubtful file is one with a `Put` and no `BeginStep`.
