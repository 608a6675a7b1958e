# The changed fault tests, file by file

By the reviewer, a model, who wrote none of these changes. I read the whole diff of each file that lost a line:
since `b4ebbfcf` in `tests/checker`, `tests/model`, `tests/promises` and `tests/simulated`, and since `194d68c4` in `tests/cluster`.
The tables go up to `83433c43`, and the last section has later commits.

Up to that commit no seed was dropped or changed, `tests/checker` has no new excuse, and each looser test has a sound reason. The later commits needed two repairs.

## What is looser

1. **Memory limits rose with the plan, so the old ones are now refused.** Four checks take the least limit from a refusal, under a bound that is 2 to 3% above it.
   By [bug 5343](../bugs/5343-small-worker-passes-its-limit-after-a-loss.md), both `tight-memory` checks went from 527 to 647 MB, `hanging` from 530 to 585 MB, and `hanging-carried` from 660 to 796 MB. I did not run them.
   They are as tight against the plan as before. But they no longer show that these jobs fit in the old memory.
2. **A step without room for its particles is now skipped by their whole priority.** Before, it failed for their readers, and the tests demanded `ok` of an equal analysis that reads none.
   They now demand that only of a higher priority. The old behaviour lost an accepted step, and the changelog names the cost.
3. **Installing a missing module may start one epoch**, where the test allowed none. The worker now has to get its work back.
4. **Two ways to try a refused put again are gone:** after `redistribute`, and with another `time`. Either could put a rank out of step. The changelog names both.

## Marks of expected failure

I ran the 18 marked tests of `tests/simulated` without their marks. Each fails at the check that is meant to show its bug, and none in its set-up.
No test that passed at `b4ebbfcf` has gained a mark in the files below. The mark of 2964 is not strict, since the order of the ranks' puts is drawn.

**The mark in `tests/known/test_open_bugs.py` was too broad.** It took any failure for the bug, even a case that timed out or gave no verdict. The lead has made those a skip. A script that dies of an exception still counts as the bug.

## The checker, the model and the promises

| File | Verdict |
|---|---|
| `checker/analyst.py`, `judge.py`, `logs.py`, `report.py` | As strict. Variables are renamed. Where a new name hides an outer one, the comprehension does not use the outer one. |
| `model/leadership.py` | As strict. One function is renamed. |
| `promises/__main__.py`, `soak.py`, `harness/sizing.py` | Point 1. Three checks are new. |
| `promises/hanging.py` | Point 1. The spares and the draws are the same. |
| `promises/campaign.py`, `congested.py`, `neighbours.py`, `harness/chain.py`, `short/test_silence.py` | As strict. Variables are renamed. |
| `promises/kept.py` | As strict. An array replaces a set, and values must still be equal. |
| `short/test_chain.py` | As strict. It moved to `unit/test_checker.py`. |
| `short/test_damage.py`, `test_gil_failover.py`, `test_soak.py`, `test_saved.py` | As strict. The first three moved into the last, unchanged. |
| `short/test_interface.py`, `test_tunnel.py` | As strict. Both moved to `test_networks.py`. |
| `short/test_sharing.py` | Stricter. A joiner without a module may fail no step. The text of such a failure is now left to the unit tests. |

## The simulator

| File | Verdict |
|---|---|
| `__main__.py`, `crowds.py`, `maintenance.py`, `priorities.py` | As strict. A name chooses the scenario, where a range of seeds did. |
| `scenario.py` | Stricter. Each seed keeps its scenario and the order of its draws. Particles no longer excuse a failed step. The check that only a step beyond a limit is refused now reads the ranks' own lists, which keep 128 steps. On the suite's 20 seeds they had 4 steps at most, and lacked none that a reader saw refused. |
| `campaign.py` | Stricter. It accepts the remark "the value lacks", and checks the steps that it names. |
| `invariants.py` | Stricter. It compares the books with the stores. |
| `redistribution.py` | Stricter. A dict's lag is checked too. |
| `last_copies.py`, `world.py` | As strict. Variables are renamed, and a new fault is off by default. |
| `users.py` | As strict. The salt comes from the global generator, which is seeded by the same draw. |
| `jobs/test_campaigns.py` | Stricter. The old story keeps its waits and its third run, and no run may be refused. |
| `jobs/test_clocks.py` | As strict. The model had shared bug 4213. It now demands an exact value and `since` where it demanded a failure. |
| `jobs/test_excess.py` | Point 2, with eight cases for one and the whole judge added. A newer test demanded that particles wait on a rank for a suspended pipeline. It now demands the opposite, and that no accepted step is lost. |
| `jobs/test_missing_modules.py` | Point 3. The two checks that the second review missed are back. A fit worker is killed in a new test. |
| `jobs/test_recorders.py` | As strict. I ran the old form, and its case `twice` fails. The test was wrong: it confirmed step 117 unread, the store dropped it, and told the reader so. The limits and the exact sum are the same. |
| `jobs/test_recompiling.py`, `test_late_recipes.py` | As strict. The first moved into the second. One assertion on a private function went with that function, and one reason is reworded. |
| `jobs/test_crowds.py`, `test_priorities.py` | As strict. The same seeds are written out, and those on two machines still run there. |
| `jobs/test_redistribution.py` | Stricter. It has two more seeds. |
| `jobs/test_borders.py`, `test_shared_memory.py` | As strict. The bound of 40 steps is back, and the mark of 4412 is gone. |
| `jobs/test_draining.py`, `test_jobs.py`, `test_large_results.py`, `test_neighbours.py`, `test_reacting.py` | As strict. Variables are renamed, and one call has a new signature. |
| `placement/test_between_runs.py` | As strict. It moved to `test_machines.py`, unchanged. |
| `placement/test_broadcast.py`, `test_commit_tree.py` | As strict. The seeds and scenarios are the same. |
| `placement/test_capacity.py` | As strict. A helper moved, and a new delay is 0 in the old tests. |
| `recovery/test_blobs.py`, `test_seeds.py` | As strict. The first moved into the second. Seeds and planted bugs are the same. |
| `recovery/test_without_scheduler.py`, `test_takeover.py` | As strict. The first moved into the second, unchanged. |
| `recovery/test_clean_ends.py`, `test_closing.py`, `test_evidence.py`, `test_maintenance.py`, `test_silence.py` | As strict. Variables are renamed, and the seeds are the same. |
| `recovery/test_splices.py` | As strict. A rank gives its start in place of the same age. |

## Real processes, in `tests/cluster`

| File | Verdict |
|---|---|
| `bridge/test_particles.py` | Point 2. The limits and rows are the same. |
| `bridge/test_refused_puts.py`, `native/beam.c` | Point 4. The test of a redistribution has a third rank and a second case. |
| `bridge/test_waiting_and_backlogs.py` | Point 1: 357 MB became 401 MB, which by its comment is still 1 MB above the need. |
| `campaign/test_absent_recorder.py` | Point 1: 520 MB became 564 MB, by the same 44 MB. |
| `campaign/test_saved_states.py` | Stricter. It has format 6 too. |
| `engine/conftest.py`, `test_engine_restarts.py`, `native/adios2_outputs.py` | As strict. A fixture moved, and new options default to the old values. |
| `engine/test_engine_steps.py`, `worker/test_ordinary_process.py` | Stricter. The marks of 4720 and 4526 are gone. |
| `memory_sampler.py` | Stricter. The longest gap is 1 s for 5 s, and gaps of over 50 ms may take a fifth of the time. A short peak can still fall in one. |
| `worker/test_large_results.py`, `test_planned_limit.py` | Stricter. The planned limits have bounds. |
| `own_code/test_noise.py` | Stricter. A seeded generator must give new numbers, where it had to fail. |

## Later commits, up to `0c6e186c`

| File | Verdict |
|---|---|
| `cluster/client/test_legs.py` | **It was looser without a sound reason.** One more leg dodged a race of the system. The lead filed that as bug 5405, and put the old form back as an expected failure. The race is wider: if the waiting simulation stays, the table may wait for that run too. It timed out in 1 of 2 such tries. |
| `simulated/coverage.py` | **Looser.** A restart may start afresh if a later run stopped short of its step. That is sound, since a trial and an unrecorded rollback make the same calls. But a silent reset passed too, so I made it demand a state to adopt. It still excuses a reset where the time could have decided. |
| `simulated/jobs/test_judged_campaigns.py` | The seeds are the same, and a planted bug follows the new rule. But see the failure below. |
| `cluster/campaign/test_trials.py`, `unit/campaign/test_lineage.py` | Looser for the same reason: production needs an `adopt` after an unnamed trial. Both choices are checked by exact sums. |
| `cluster/own_code/test_quantities.py` | A test went with the fix that was undone. Bug 5402 is open again, with a strict mark. |
| `cluster/engine/test_engine_restarts.py`, `memory_sampler.py` | As strict. There are more stories, and the sampler asks for a higher priority. |

### A failure that a change of draws has hidden

On `d0eb2e37`, seed 0 of `test_a_value_covers_just_the_steps_that_it_says` failed in 3 of 3 runs. On `767de741` it passes, but it tells another story, and `protocol/state` is unchanged.

The runs put steps 0 to 24, 7 to 15, 14 to 27, 14 to 38 and 12 to 25. A restart at 36 was undecided and started afresh. It closed after step 44, with its checkpoint for 44 saved.
An ordinary restart at 44 then started afresh again, "since 3 earlier runs may have led up to step 44", although only the latest had come that far. It named the right state to adopt.

I saw this only in the simulator, and did not find the cause. A shorter history with even times follows the right run.
My guess from `parents.choose` is that the time step changed at the checkpoint, and that an older run's pace fitted by chance.
