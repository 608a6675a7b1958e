# Second review of the changed fault tests

By the tester `redistribution`, a model, who wrote none of these changes. It covers `b64b1551` to `12721ed0`, in `tests/promises`, `tests/simulated` and `tests/cluster`.
I read the hunks of changed, deleted and renamed files, but for those that only add imports or definitions. I ran only the story of point 1.

## Looser, or gone

1. **`simulated/jobs/test_borders.py::test_a_recipe_that_is_replaced_before_it_has_started_in_a_leg_serves_until_the_takeover`: `[40:]` became `[50:]`** (`9abdffca`). The commit gives no reason, and step 5 forbids such a change.
   I ran its story by itself on `03bda0c3`, `9abdffca` and `32bd8e5d`. With its seed, the last step that is not `ok` is 16 on all three, so the old limit held. I did not run it under pytest.
   Other seeds gave different steps on each commit, and those with tasks of 0.3 s skip steps until the end.
   *To restore:* put `[40:]` back. If that ever fails, find out why 23 more steps were skipped.
2. **`promises/hanging.py` and both `tight-memory` checks take their limit from a refusal.** That keeps them at the least limit, as the first review suggested. But the fixed 527 and 530 MB also failed if the plan grew, and nothing does so now. The spares of 170 and 245 MB are unchanged.
   *To restore:* give `least_limit` an upper bound for each story, and record each rise as a cost.
3. **`cluster/campaign/test_starting.py::test_a_recipe_that_is_refused_before_all_workers_have_joined_is_tried_again`: 640 MB became 720 MB** (`5c08fc78`), since the plan counts intermediate values. The refusal and the retry are checked as before.
   After `12721ed0`, the limit in `test_waiting_and_backlogs.py::test_a_static_array_waits_for_the_room...` rose likewise, from 336 to 357 MB. By its comment it is still 1 MB above the need.
   *To restore:* take the limit from the refusal, with a bound, and record that this job needs more.
4. **`simulated/jobs/test_missing_modules.py`.** Workers without a module now give up their work, so several expectations had to change. Three checks went with them:
   - The first test no longer asserts that installing the module starts no new epoch. *To restore:* assert that before `time_steps`, or bound the epochs. Its worker fault now kills an unfit joiner, and a new test kills a fit worker.
   - `test_a_job_whose_submit_has_returned...` no longer installs the module afterwards, so that recovery is not run with a held GIL and 35 s steps. *To restore:* clear `unfit` at its end, and demand that the joiner gets work.
   - In `test_campaigns.py`, `test_a_recipe_that_joiners_cannot_load_serves_the_run_after_the_module_is_installed` had all workers but one lack the module, and a third run after the installation. Its successor has only the four joiners lack it, waits 30 and 20 s for 15 and 10, and has no third run. *To restore:* add `cluster.workers[1:]` as a parameter, with the third run and the old waits.
5. **`cluster/campaign/test_coverage.py`:** `test_format_1_gives_the_same_first_step_each_time_that_it_is_resumed` gave way to a unit test (`86ed7588`), which does not resume the real sample twice. And `submit` now adds an analysis of every step to all of that file's recipes. Neither is a fault test. *To restore:* put the test back, and add that analysis only where it is needed.

## The first review's points

| Point | Now |
|---|---|
| 1. Paused stand-ins | Restored. There are tests with awake stand-ins and with `tailrace stop`. Workers that were given an address have no such form, though the old one passed. |
| 2. `CARRYING_BYTES` | Restored as suggested. See point 2 above. |
| 3. The sampler | **In part.** It sees new processes at once, and a gap fails the test. But the bound is 5 s, in which a whole step's peak fits. A new process' memory counts only above its parent's, until the next survey, and the lesser of two readings still counts. *To restore:* a bound near the old sampler's period, or a least share of kept samples in each step. |
| 4. `test_a_stream_goes_on` | Restored, with legs of (2, 5, 1, 4). |
| 5. Two stream tests | Both are restored. |
| 6. An old contact file | Restored, as `..._is_replaced_by_whoever_wakes_first`. |
| 7. The dashboard's token | Restored. The old scheduler is paused only until the new one leads, and then lives on. |
| 8. "The value lacks" | Restored by `_check_gaps`. |
| 9. Full disk and quota | Both are parameters. The full disk has no 3 s of warning, which is harder. |

## As strict, or stricter

`test_particles.py` and `test_sharing.py` no longer allow a failed step. `window.c` checks receipts. `test_redistribution.py` has two more seeds, and `test_legs.py` one more assertion.
`test_communicators.py`, `test_clocks.py` and the engine's `Interval` expect changed behaviour, and check it as exactly. The simulator's additions are off by default, and draw no further numbers.

## Since this review

Point 1 is restored, and passes. Points 2 to 5 and the sampler are not.

Point 4 was restored later. Installing the module now starts one epoch, in 8 of the 9 stories, so the test allows one and no more. The recipe that only one worker can load is no longer refused for its second run, and its test demands that.
