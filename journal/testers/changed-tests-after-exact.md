# The tests that changed from `ba52b9fb` to `ca142081`

I am the reviewer, a model, and wrote none of these changes. I read every removed or changed line under `tests`. Nothing under `benchmarks/tests` changed.
A verdict comes from reading unless it names a run. I did not run the whole suite. Nobody has checked my own edits, which are the last column below.

No remaining fault test has another limit, timing or seed. Their workloads changed in three ways: ranks have a launch id, restarts may pass `follows`, and a put after a refused one states its step.

## Two cured wrong answers had come back

Their tests had gone with the weighing of evidence. But those tests asserted no guess: they demanded a fresh start where two stories make the same calls.

| Bug | The story, without `follows` | 0.7.0 | Before this review | Now |
|---|---|---|---|---|
| [5121](../bugs/5121-rollback-is-taken-for-a-trial.md), and so 5561 | A run puts 0 to 39 and blows up. The rollback puts 10 to 19, no cluster sees 20 to 29, and the restart is at 30. | Afresh | `ok` 15,000,135, `since=0`, no `reason` | Afresh |
| [5565](../bugs/5565-second-restart-follows-a-trial.md) | Production puts 0 to 19 and 30 to 34, and a trial 20 to 22. Production restarts at 30 again. | Afresh | `ok` 3,000,220, with the trial's steps | Afresh |

I ran both on real processes. [The rule](../stated-parents.md) now has both runs as candidates. The price is that of 0.7.0: a return from a short trial needs `follows`, `forget` or `adopt`.
I found the second by running 0.7.0's `test_lineage.py` on the new rule, with every fresh start allowed. My first test of it passed wrongly, because it gave the parent a mark that the product does not leave there.
One relative stays: if production's earlier restart was at a later step than this one, the trial is still followed, with its gap named. Counting that would bring 5804 back.

## Looser without need, and restored

| Test | What was lost | Now |
|---|---|---|
| `test_trials.py`, `test_batch_jobs.py`, `test_parents.py` | The stories above. One was inverted, and one cut off. | They are back. The generator's judge and its story of a closed trial follow the rule. |
| `test_a_restored_list_of_states_neither_revives_...` | It forgot the blown-up run first, which then could not come back. | It also runs without `forget`. |
| `promises/{campaign,kept,mixed}` | Every restart passed `follows`, so no long check had the restart that older programs make. | A plain chain passes none. Each passed one short run: 3 runs, 3 runs and 2 runs. |
| `test_rebuilt_jobs.py` | Fifteen analyses of blocks' values moved from legs to restarts, and three stayed. | All fifteen run through legs too. |
| `own_code/test_noise.py` | Noise without a seed through a move | It is back. |
| `test_generators.py` | Noise that is added in place (5521), and slices of noisy blocks (5738) | They are in `test_noise_by_step.py`. |
| `test_transcripts.py`, `test_runs_and_outages.py` | The only tests of 5631 and 5720 | Each has a new one. I did not see these two fail. |
| `test_launch.py`, `test_backups.py` | Two variables of Flux and LSF, and four kinds of backup | They are back. |
| The generator's judge | Any closed run could end `unconfirmed`. | Only one in a story with faults may. |

## Looser, and left so

| Test | Verdict |
|---|---|
| `checker/judge.py`, `_lost_with_a_dead_rank` | Justified: such a step was never whole, or nobody can tell. A live rank's own failure to deliver it would pass too. That this caused the failure of seed 60288 is not proved. |
| The seeded drivers of coverage, legs, borders and the failing log | The generator replaces them. I ran their 15 seeds on the source of `4e180561`, and all passed. |
| The generator's judge | It excuses 4139 and 6240, steps before a replacement's first, a lag's warm-up in the three steps after a lost one, and a wrong parent that nobody could tell. With that last excuse taken out, 40 stories of restarts, rollbacks, trials, mistakes and kills still passed. It has no batch job that no cluster sees, so it could not find 5121. |
| `test_stray_times.py` | After a time that goes back, the average of a slope has one `warmup` where 0.7.0 had a value. The manual's rule for a failed step says so. |
| `test_leaving.py` | Its count of results now includes skipped steps, since workers that all retire take no more. |
| `tests/known`, 4508 | Halves of two simulations within one process still mix. The rule takes one process for one simulation. |
| `test_a_directory_of_each_release_...`, one story of the engine, and tests of adopting and backups | They need `forget` or `follows`, since each has two candidates. So do the stories of fifteen old bugs, whose entries say so. They start afresh and give no wrong value. |
| `test_plan.py` | It now gives `--first-step`. If the only run in the list of states is forgotten, the default is 0, although the recording knows a later run. |
| 5757 and 5837 | Their tests counted calls of deleted code. In one run the two submits took 0.02 s and 0.8 s, against 0.07 s and 0.9 s on 0.7.0. |

## As strict

`is_sum_of_some` decides the same predicate as the list of totals did, since every weight is a multiple of 1/128. `test_clocks.py` is stricter, as it allows no `failed` step.
The simulated network draws the same numbers as before unless it delivers late. The other edits are renames, or assert a deleted guess.

## A lost step in a lag

Seed 38 of `tests.simulated.campaign` failed, and seed 52 of the coverage had been given an excuse. Both times the model was wrong. The manual says that a lost step counts for a lag, and that the lag which needs it is `warmup`.
With step 5 lost, a restart at 6 and a lag of 3, this version and 0.7.0 both give 3, 4, `warmup`, 6, 7. The campaign's model now counts it, seed 38 passes, and `test_a_lost_step_counts_across_a_restart` has the story.

## Does each fix's test fail without it?

Yes, for all 38 bugs. Unless the row says otherwise, I changed a copy of the source, and a test that the entry names failed.

| Bugs | What I took out or put in |
|---|---|
| 6001, 6002 | Letting go of older links; the check that a job has started |
| 6003, 6004 | Passing over runs without a step or a result; a history for each name |
| 6005 | The recorder's handler, and then the end of offers |
| 6006, 6007, 5322, 5323 | The veto in a later leg; the name; following the latest of several candidates |
| 6008 | What earlier copies are known to have done |
| 6009, 6012, 119, 4508 | The name before the launcher; only the first launcher; one id for all lone processes |
| 6010, 5148 | A put without its step passes for another try. |
| 6011, 5833, 5835 | Comparing pins; a pin of the file's `ctime`. With only the executor's comparison out, both tests passed, since the coordinator compares too. |
| 6013 to 6017, 6023 | The lines of each fix, and for 6023 other wrong advice |
| 4213, 5324, 5523 | Noticing that the time went back; the places of other lines; seeding for each task |
| 5402, 5787, 5627, 5628 | All handling of Pint, and of lazy arrays |
| 5634, 5758 | Functions are traced again. |
| 220, 5522, 5721, 5840 | Nothing: the test, or for 5840 its story, fails on 0.7.0. |

Their `State:` lines are true. But 72 entries of bugs named tests that no longer exist, and now name today's.
I found no unused code that is new since 0.7.0, with Vulture and a count of names. The manual's rule for a run that has been left lacked one condition, and now has it.
