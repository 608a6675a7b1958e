# An analyst's code is traced once for each run

This supersedes [first builds](first-builds.md).

## The problem

Up to 0.7.0, each leg ran a recipe and the functions of `map` and `scan` again, and then tried to prove that they had built the same as at first. No such proof is complete.
Where it erred towards "the same", values were wrong (4116, 5164, 5629, 5836). Where it erred towards "changed", accepted steps failed (5621, 5832), and three such bugs were still open:
[5634](bugs/5634-another-dask-fails-after-a-redistribution.md), [5758](bugs/5758-scan-over-a-set-fails-after-a-redistribution.md) and [5840](bugs/5840-timed-function-fails-after-a-redistribution.md). The fix of 5629 had caused 5840.
A job with over 1 MiB of code and constants had no transcript at all.

## The rule

1. Tailrace's own calls are made again in each leg, with copies of their arguments. So alerts keep their summaries, and averages and the PCA follow the new blocks.
2. A call that is given an analyst's function is kept as what it has made: the tasks of a `map` or a `scan`, and the copy of an `apply` or an elementwise `map`. Only its inputs are exchanged. The copy stays bytes, so a later leg's compiler neither opens it nor tries it.
3. Kept tasks ask for the chunks that they were traced on, and those are joined from the new pieces.
4. A recipe has a transcript as a dict does, with the signatures and definitions of its first leg. The signature's digest of the blocks is the first leg's too. So a restart on a later leg's blocks still knows that a state of single blocks does not fit.
   If a partial state has kept the blocks of the run before, the transcript has that analysis from the build that was chosen.
5. A transcript over 1 MiB goes as fragments of the first job's first pipeline. Its two coordinators keep those until the run ends, and each leg's job reserves the room. A table that the program has too is kept once.

## Options

The first three were tried in a study before this work, and their results are the study's.

| Design | Result |
|---|---|
| Pickle whole expressions, and compute them on the new blocks | It broke the exact PCA, since fields fix their edges as they are made. |
| Pickle whole expressions, and keep the old grid everywhere | An alert sent its whole field in place of summaries. |
| Keep the tasks of `map` and `scan`, and copy other functions again | One of 2,256 unit tests got a wrong value. So rule 2 covers every call with a function. |
| Put a `Regridded` field between the input and the kept tasks, as that prototype did | Not built. From reading: a field can get a carried past of its own, and enters the digests that name lags, so lags might not match across a border. The trace joins its inputs itself. |
| Send a transcript of any size as a document | Not built. It would pass through the scheduler to every worker, which no reservation counts. |
| Let each leg's job carry the fragments on | Not built. A leg can end before its job starts, so the older copy would have to stay anyway. |

## Cost

These are counts in compiled programs, and we measured no times. The field has 512³ values, and was first in 512 cubes. Each of 32 workers has 16 ranks in a row.
The table has the bytes that cross between workers in a later leg, as a share of one step's field. When traced anew, each of these rows has 0.0%.

| Analysis | Same boxes, shuffled owners | Edges moved by up to 6 of 64 | Slabs |
|---|---|---|---|
| `map`, `map_blocks`, or a `scan` of the whole field | 0.0% | 6.2% | 75% |
| `u.map(np.tanh) * u` | 0.0% | 12.3% | 150% |
| Elementwise `map`, time average, alert | 0.0% | 0.0% | 0.0% |

A PCA moves the same bytes as when it is traced anew (97.8%, 12.1% and 12.1%). The second row pays twice, since it works on the edges of both grids. We had not expected that.

The transcript of one analysis, in kB, with its program beside it:

| Analysis | 4,096 ranks | 16,384 ranks |
|---|---|---|
| `map` with a sum | 42 (63) | 129 (109) |
| `map_blocks` | 21 (51) | 66 (96) |
| `scan` of the whole field | 62 (104) | 193 (210) |
| Elementwise `map` | 1.4 (36) | 1.4 (46) |
| Time average, alert or PCA | 0.6 to 0.7 (38 to 132) | 0.6 to 0.7 (51 to 371) |

A transcript goes to the scheduler once for each run, inside its job's document, and grows no faster than the ranks. A large operand, as in `u * weights`, is in both the program and the transcript.

## What we checked

For one run of the unit tests of `graph`, `analyses` and `executor`, each analysis whose values a test asks for was traced on the test's blocks, and run from its pickled transcript on random others. That made 3,780 replays, and none failed its test.
A second run replayed every analysis that those tests compile on its own blocks, with particles too. All 4,515 tests passed, and no call lacked a line in its transcript.
The simulator's redistributions send the transcript as fragments for a third of their seeds.

## What we had not foreseen

- **Peeks.** A peek borrows a state only if its tasks equal the job's. In a later leg, a peek's `scan` is traced on other blocks than the job's was. So the client copies the function of a call on a later leg's array, and traces it on the job's first blocks if it must.
- **A removed table.** The deleted check had noticed that a module's table was gone. The [pins](pinned-imports.md) did not, if the module asked `exists()` and fell back to a default. A file's presence is now pinned with its contents.

## What remains

- A recipe that counts the blocks keeps the count of its first leg.
- A recipe whose first program never started, because its leg was too short, is traced again in the next. No step has used the first trace.
- A dict with a large transcript that has not started when its leg ends is refused, and its client builds it for the new blocks and submits it again.
- If both copies of a large transcript are lost, the job is refused for the later legs, and says why.
- An analysis that uses an array which no public call has made, or an operand that cannot be copied, fails in later legs. A recipe with one used to go on.
