# The tests that changed from `0c6e186c` to `c3cea4ab`

I am the reviewer, a model, and wrote none of these changes. I read each change to an existing test, harness or checker, apart from `tests/known`.
A verdict comes from reading unless it names a run. I did not run the whole suite, nor any long check.

## Changed tests

| File | Verdict |
|---|---|
| `cluster/client/test_captures.py` | As strict. The limit rose from 270 to 320 MB, and the field by 15%. I ran the old form, and it is refused, since it now needs 297.7 MB. The new form needs 313.1 MB, so it has 7 MB to spare. The capture must still exceed a worker, and the faults are the same. The cause is the 40 MiB of bug 5343. The journal had noted it under 5204, and I moved the note. |
| `cluster/campaign/test_batch_jobs.py` | Justified. By the rule of 5121 the last restart starts afresh, which the changelog lists as an upgrade step. An exact value still rules out the blown-up state. But nothing checked the earlier rows after that restart any more. I made it demand that they are hidden, and that all ten rows are kept. |
| `unit/campaign/test_lineage.py` | As strict for trials. The trial of no steps has its own test since 5563, and one of a single step took its place. The original stories of 5323 and 5324 lost their marks, and got them back when parts of their fixes were undone. Two tests of the undone part went with it. |
| `cluster/memory_sampler.py` | As strict, with the same limits. It holds the arena's file itself, where it lost all samples once the worker closed that descriptor. I checked that such a handle shows what is written afterwards. |
| `simulated/world.py`, `recovery/test_splices.py` | Stricter. `Node.skew_s` is 0 by default, and draws no random number. The old stories keep their ages and timing, and their ranks' clocks now differ from the workers'. |
| `promises/harness/chain.py` | Justified. The manual of `b4ebbfcf` already says that a lost step counts in a lag, so the checker was wrong. It still demands one exact value, and still rejects the loss of a step that all ranks had accepted. As before, it does not notice a lag that is `warmup` without need. |
| `unit/client/test_saved_formats.py` | **Looser, by a decision that I agree with.** Three tests of the `valid_range` of xarray's arrays are gone, and a fourth lost xarray's openers. The answer is now that of the analyst's own Python. New tests demand that exactly, and the other readers must still mask. |
| `unit/dashboard/test_dashboard_board.py` | **A test was deleted with no replacement,** as its fix moved into the page. I added a check of the stalls' CSV file to the browser's test, and saw it fail without that fix. |
| `simulated/jobs/test_borders.py` | **The workload changed, with a sound reason.** The test of 4111 was an expected failure. Its ranks no longer wait in the uneven leg, since the job is now refused there. The entry records that cost. With the fix undone, the new form still fails on the lost capture. |
| `simulated/jobs/test_clocks.py`, `cluster/campaign/test_campaigns.py`, `test_coverage.py` | Stricter. The average must begin with the new clock's first step. The last file no longer checks a restart's first value, but the model does. |
| `simulated/placement/test_capacity.py`, `recovery/test_stories.py`, `coverage.py` | Stricter. All old forms remain with their limits. |
| `cluster/client/test_legs.py`, `own_code/test_quantities.py` | Stricter. The marks of 5405 and 5402 are gone. |
| `cluster/campaign/test_trials.py` | Justified. It waits for the rollback's one result before it saves, and checks that value too. |
| `cluster/worker/test_planned_limit.py` | As strict. The SVD now asks for its vectors, so it stays the heavy case. I ran the old form, and it passes too. |
| `unit/executor/copies/test_generators.py` | Sound. With the fix of 5521 undone, the changed test gives 210 for 30. |
| `unit/campaign/test_identity.py` | As strict on Python 3.11. Numba's tests are skipped where it is missing, as from 3.12 on. |
| The rest | As strict. They have more cases, a moved helper or import, or a new argument. |

## Nine tests without their fixes

I undid each fix's essential lines by hand. All these tests pass on the unchanged source.

| Bug | What I undid | What the test did |
|---|---|---|
| 4218 | The rivals | It followed the trial, in 8 of 8 forms. The cluster test failed in 4 of 4. |
| 5121 | The same, with the superseded run offered again | It followed the abandoned run, in 8 of 8 forms. The cluster test failed in 4 of 4. |
| 5162 | The texts, and then the digests | It lost its job at the broken edit. With only the valid edit, the sums were 1, 1001, 2001 and 3001. The test of the digests got no error. |
| 5167 | An analysis being its own copy | It had no job after the redistribution. A probe showed the reported abort. `deepcopy` raised. |
| 5442 | The renewal of a rank's age | The ranks were not refused. |
| 4120 | A stream ending only with its chain | The rank waited in vain for a job. A probe showed that the stream had ended after step 0. |
| 4129 | Leaving analyses out | The rest of the job skipped step 9. |
| 4132 | Letting programs go | The client held 52, where 39 are allowed. |
| 4107 | Both causes | **It passed.** |

The recorder hears of the checkpoint again only once the next leg accepts a step, and the test's one step there was skipped.
A second form now waits for an accepted one. It failed on the early announcement in 3 of 3 runs, and passed in 4 of 4 with the fix.
It passes if only the announcer's half of the fix is undone. The test also once read an empty list of runs and raised, which I mended.

## The arguments that no fix is possible

- **4213 (a) holds.** Two simulations within the manual make the same calls and need different values. Each later value says so.
- **5148 holds.** The entry argues only from receipts. One could give the receipt and hold back the result, but a program that waits for that result before its next put would then hang in the same way.
- **5322 and 5323 hold in a narrower sense.** No rule can both resume the ordinary story (G7) and never guess (K6). The wrong `ok` could be avoided by starting afresh, as was chosen for 5121. Here that would reset common restarts, so I agree with the choice. But it is a guess, and the manual still says that Tailrace never guesses. The entry of 5323 also leaves a member wrongly followed "once either run has been restarted from", and gives no such argument for that.
- **5324 holds only without times, and only for an unbounded number of runs.** The room is a count of three states, so more small ones could be kept. With times, four mistaken runs that each go on from the one before push the true state out. I confirmed that in the unit tests' model, where three do not. The times do tell that story, so a fix is left to try, as the entry admits.
- **4508 holds until the other halves join,** short of refusing every unnamed simulation. Its last paragraph is not covered: a new scheduler misses a rival that started between the run's forming and its first step. I confirmed that in the simulator, and the control without the scheduler's loss is refused. A worker could report when it last saw the run unstarted, so a fix is left to try.

I saw no expected failure for either of these last two remainders, and did not try them on real processes.
