# Are the changed fault tests still as strict?

A fault test that fails calls for a fix of the system. One that is itself wrong may be replaced by one as strict, and then needs a check by somebody who did not write the change.
A model that wrote none of these changes read every test that has lost a line since 0.5.0 (7ae73ce). Where a change looked looser, it ran the old form on the new code.

## Looser, and restored

| Change | What was done, and what then failed |
|---|---|
| `checker/ranks.py` turned the garbage collector off in timed calls. | It runs again. The short tests only freeze what earlier tests left. This had hidden a real overrun: [1661](bugs/1661-full-collection-in-put.md). |
| `checker/judge.py`: `_since` passed over results without a value. | They are checked again. Nothing failed, since the client gives `since` only with `ok`. |
| `invariants.py`: `_lost_since_offers` counts machines where it counted workers, which is stricter. But a worker that joined no longer made up for a lost one. | The smaller of the two counts now holds. No seed of the crowds that was tried fails for it. |
| `hanging.py` and `company.py` moved the hang behind the lag. | Since [206](bugs/206-lag-of-noise-is-drawn-again.md), the old jobs need 413.5 MB and are refused at all three limits. The moved hang keeps those limits on a leased lag. The old jobs are back as `hanging --carry`, with 184 MB more. Seeds 1 to 4 pass, and seed 5 fails for [1301](bugs/1301-uneven-backlog-overfills-a-worker.md). |
| `tight-memory` went from 248 to 266 MB. | Its job is now refused below 264.9 MB, rightly: two workers share a machine ([408](bugs/408-machine-loss-overfills.md)). So 266 MB is as tight. The old limit is back as `tight-memory-spread`, with a machine for each worker, where the least is 247.4 MB. It passed one round of every fault. |
| `test_seeds.py` showed the planted bug "silent workers are not waited for" by a story, so nothing showed that the seeds still find it. | The same 400 seeds must find it again. The search begins at 188, the first that does. |
| `test_recording.py`: the recorder that wakes was paused after an array had grown, and no longer before. | It is paused at both places. Nothing failed. |
| `test_admission.py` expected one offer, not two, while a lower recipe is compiled. | The old demand is back, as an expected failure: a higher job can really skip steps there ([1662](bugs/1662-lower-recipe-costs-the-second-step.md)). |
| `test_analyses_pca.py`: one tolerance went from 1e-6 to 5e-6, in twelve cases. | Ten have 1e-6 again. For the two wide float32 fields the old test was wrong: on one thread, 0.5.0 itself is off by 1.2e-6 with OpenBLAS' Sandybridge kernels, and 0.6.0 by 1.3e-6 with Haswell's. |

## The old test was wrong, and the new one is as strict about the promise

| Change | Why |
|---|---|
| `invariants.py` does not demand a second copy for a pipeline from which the step was withheld. | That pipeline never gets the step, and the judge checks who may be left out. The old rule raises a false alarm if a lower job hangs on lean memory. |
| `test_memory.py`: two tests demanded that a hung analysis' pending steps be dropped. They now demand every step, and for a while one of four forms was an expected failure ([515](bugs/515-hung-job-blocks-the-next-run.md)). | That form had passed only by losing steps. The product has since been fixed, and all four pass with every step kept. |
| `test_memory.py`, `test_neighbours.py`, `test_shared_memory.py`: three tests demanded that a higher priority be refused. | That broke promise 6. They now demand its steps. |
| `campaign.py` allows a gap at a step that was put just before a kill ([1291](bugs/1291-campaign-check-blames-an-unheard-step.md)). | It does so only if no rank had the step accepted, and it still works out every value exactly. |
| `hanging.py` takes `degraded` for recovered, if the reason is a pending step's single copy. | 0.5.0 called that same state healthy. Every other reason comes first in the status, and still fails the check. |
| `test_silence.py` waits for the other rank's put before it interrupts that rank. | Its assertions take that put for granted. |
| `logs.py` stops at a half-written line. | It used to decode the rest of that line as an entry. |
| `test_links.py` kills the forked child, and no longer waits for it to exit. | The assertion comes before that. |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `checker/__main__.py`, `records.py`, `promises/__main__.py`, `main_job.py`, `chain.py`, `run.py`, `restarting.py`, `test_soak.py`: the allowance of 0.25 s for `put` is gone. The long checks and the chain now leave out the measured wait for a core. | Stricter, except that a wait for a core of over 0.25 s no longer fails those. The promise excludes such a wait, and `main_job.py` still excuses nothing. |
| `judge.py`: promise 6, losses by the ranks that an analysis needs, and values after a loss or missed results. | Stricter. It used to stop looking there. |
| `ranks.py`, `restarting.py` and three tests of contracts read `distinct_bytes`. | The same figure under a new name. |
| `hanging.py` demands that the hung analysis use all of its steps. | Stricter. |
| `invariants.py` excuses parked steps. | The same steps: 0.5.0 abandoned what is now parked, and excused them as such, only in storms. 500 seeds also pass without this excuse. |
| `invariants.py` checks timestamps, empty copies and last copies. Its new excuse, and its passing over the next run's ranks, came with the new seeds. | Stricter. |
| `simulated/__main__.py`, `crowds.py`, `scenario.py`, `world.py`: new ranges of seeds, with new faults. | Stricter. The old ranges make the same draws, since the schedulers' marks have a generator of their own. |
| `users.py` gives a rank's thread a turn if it `needs_news`, and `world.py` lets the scheduler probe waiting ranks. | Both follow the product. |
| `test_maintenance.py` looks for a planted bug in seeds 38 to 77. | The test is newer than 0.5.0. Fewer seeds make it harder to pass. |
| `test_campaigns.py` takes a lost step as the sign of one planted bug. | The same seeds still catch it, by an earlier assertion. Another planted bug is now narrower, and the test of a hang demands more. |
| `test_memory.py`: one story has room for 4.6 steps, not 5.2. | At 5.2 it no longer reaches the state that it is about, and says so. All assertions are unchanged. |
| `test_memory.py`: `without_spare_cover` also takes the backups' room away. | Harder. Its tests of pending steps pass either way. |
| `test_takeover.py` has a second death of the scheduler, and no longer excuses undelivered steps. `test_crowds.py`, `test_jobs.py` and `test_seeds.py` have more cases. | Stricter. |
| `test_slurm.py` runs the script at its defaults, on nodes of four cores with their own names. | Stricter. The lists of states have the next link, which now waits in the queue. |
| `test_waiting_and_backlogs.py`: the test of [1323](bugs/1323-static-arrays-overfill-beside-a-backlog.md) watches for 3 s where it watched for 8, and has a second form. Another model checked this later change. | Stricter: it no longer accepts a refusal, and demands the new job's results. On the code before the fix, both forms failed in 6 of 6 runs on an overloaded machine, three of them on one core. In the 10 failures that were timed, the excess showed within 2 ms. Only arrays that are first sent 3 to 8 s after `submit` would now go unseen. |
| The tests of a restart's history, and of a scheduler's predecessor. | Moved to `test_lineage.py` and `test_succession.py`. |

Other tests that lost lines have no faults. They follow new formats, answers and sizes, and the bugs' entries give those costs.

The review itself changed the judge's rule for [1302](bugs/1302-checker-misjudges-a-waking-analysis.md), and two tests without faults for [705](bugs/705-tests-that-fail-now-and-then.md). Their entries say why those are as strict.

## Changed after that review

`test_campaigns.py` no longer looks in its seeds for the planted bug that ignores a partial state's coverage. They had stopped showing it, since it takes a wider slice at the right moment, and every change of the code moves their draws.
It now has a story that draws neither its blocks nor its edit: a run keeps four elements, and the next needs seven on one larger block. The seeds' own check must pass without the planted bug, and with it must find a wrong `ok`.
That is stricter, as a lost step no longer counts as a find. The seeds themselves and the other planted bugs are unchanged.

Another model checked those changes in turn, with the frozen objects in the short tests, and found them as strict. `Excuses.awake` frees a skip only if its step was decided while the blamed analysis was awake, which is what promise 6 says.
The traffic test chooses its stretch by the ranks' pace alone, and never by the traffic. It also checked the story that now shows the planted bug of partial states. That demands a wrong `ok`, where the seeds were content with a lost step.

A further model checked the tests that changed with the last fixes of the campaigns.

| Change | Verdict |
|---|---|
| `test_rates.py` lost the expected failure of [874](bugs/874-derivative-after-a-stray-time.md), in which an executor got the leased step alone. | The old test was wrong: without being told, no executor can tell that step from a run's first. But its replacement checked only what the store tells, and no longer the result. `test_stray_times.py` now demands the result again, after every worker has been replaced. With a wrong time in the watermark, that story gives a wrong `ok`. |
| `test_pipeline.py`: `test_a_new_executor_is_told_the_times_from_before_its_lease` became `test_a_new_executor_is_told_the_time_before_a_stray_one`. | As strict about the promise. It demands only the earlier times that can fail a slope, but exactly those, and of a worker that has never seen them. Another test still demands the leased steps' times. |
| `test_slurm.py` kills the scheduler too, between the recorder and the script. | Stricter: every old kill, wait and assertion is still there. It passed in 103 s on two cores of an overloaded machine, and once reached pytest's 300 s on one. It now has 900 s in all, and each of its waits still has 60 s. |
| `test_slurm.py`: the test of a forgotten link has a form with `sacct`, which must pass. | Stricter. The form without it is the old test, and is still expected to fail. The other uses a stand-in, so no test meets a real accounting database. |
It read the later changes to `test_benching.py`, `test_lost_workers.py`, `test_membership.py` and the test of a save that fails. They drop an expected failure, add cases or demand a narrower error, and keep their assertions.

The lead checked these changes, which others wrote.

| Change | Verdict |
|---|---|
| `Run.flows` stops its clock while a higher job runs and the lasting job skips for memory ([2081](bugs/2081-idle-buffers-get-an-executor-killed.md)). | The old test was wrong, since promise 6 lets a higher job take all the memory. The new one can wait longer than 60 s in all. It still counts all time in which no higher job runs, or in which any analysis gives another reason or none. |
| `check_machines` accepts a backlog that does not fit on the other machines. | The old check demanded more than the manual promises. The new one counts the bytes itself, and demands that the status says so. |
| `test_idle_lower_job.py` gave way to a unit test ([1882](bugs/1882-lower-job-costs-steps-as-it-starts.md)). | The old test passed without the fix where fresh pages are quick. The new one shows the cause on any machine, but no test now has that story on real processes. |
| `test_fuzz.py` draws one more kind of message. | Stricter. |

Another model checked the tests that changed with the fixes of partial states and of carried times.

| Change | Verdict |
|---|---|
| `test_campaigns.py`: the planted bug that drops the lags takes any number of arguments. | As strict. It plants the same bug, and the seeds and assertions are unchanged. |
| `test_stray_times.py`: the story of a restart asked that the stray step fail, and no longer that the next have no value. | Weaker by itself, since only a unit test then checked the slope after the restart. That fix was undone ([1977](bugs/1977-clock-reset-costs-an-average-two-steps.md)), and the old test is back word for word. |
| Two unit tests demanded that a long lag is never padded, in `test_earlier_lags.py` and `test_blanks_after_an_edit.py`. | They asserted a means, which cost steps. Their aim, that no edit reads a saved blank, is now checked through files and on values, one step before and just when the blanks are gone. As strict about that. The second one's analysis, a partial state whose own chunks stay the same, has no test of its own any more. |

## Since 0.6.0: memory, parent runs, links and the analyst's code

A model that wrote none of these changes read them against 082635d1. The changes to how an analyst's code is copied and recognised touched no test with a fault in it.

### Looser, and restored

| Change | What was done, and what then failed |
|---|---|
| The stories of `test_stranded_steps.py` moved to `test_memory.py`. Three no longer checked the sums, and the crash during `close` had four moments in place of six. | The sums and the moments are back, and so is a next run of twice as many ranks. Nothing failed. |
| `test_memory.py` lost four stories that do not depend on lean memory: a second loss beside a suspended analysis, a crash while a hung lag waits beside the next run, a rank with nothing to send, and the backlog of a replacement. | All are back, on the ledger's limits. Nothing failed. |
| Beside ranks that hold the GIL, the hang began later than the job. After the loss of the root and the scheduler, no next run was opened. | The first runs both ways, and the second opens that run again. Nothing failed. |
| `close` beside a suspended analysis and without a scheduler had no test any more. | It is back, and now demands that no step stay pending. At the old moment it failed: `close` took 30 s, for two later steps whose verdicts had died with the scheduler. Version 0.6.0 does the same 0.3, 1 or 3 s later, and without any hang, so the old moment was luck. The test now lets those verdicts arrive first. |
| "A failed handshake proves nothing" no longer ran for links between workers, which now dial twice. | A new case fails both tries. It passes. |

### Following from a changed promise

| Change | Verdict |
|---|---|
| Memory limits rose in `test_memory.py`, `test_summaries.py`, `test_static_arrays.py`, `test_shared_memory.py`, `test_late_recipes.py`, `test_starting.py`, `test_waiting_and_backlogs.py`, `tight-memory` and `hanging`. | The old limits are below the reservations. Most stories now have just the reservations and a quarter of a step, and the invariants still count each store's bytes. The review did not search for the long checks' least limits again. |
| The tests of [515](bugs/515-hung-job-blocks-the-next-run.md) and 521 expect a refusal. Those in which a higher job took a lower one's room are gone, as is the case of 350 bytes in `test_neighbours.py`. | Promise 6 now refuses such a job. The new tests demand the name of the job to cancel, and that cancelling it helps. Five jobs, of which four hang, run on the least memory. |
| The tests of backups that give way, of `degraded` for single copies, of the spare step, `test_backlogs.py` and `without_spare_cover` are gone. | Their mechanisms are gone. Every story of `close` beside a hang now demands that no step stay pending, and `hanging` excuses neither that nor `degraded`, which is stricter. |
| `test_large_results.py` has a result of 25 steps, not 15, and another bound on a lower job's backlog. | A backlog borrows only half of what floats, so 15 would show nothing. The new bound is narrower. |
| `test_clocks.py`, `test_campaigns.py` and two cluster tests expect a fresh start where a restart's time goes back, or where two runs could be its parent. | That is promise 7. The oracle allows it only at a run's first step, if the time did go back and the reason says so. Seeds and workloads are unchanged, and a sole candidate with NaN times must still go on. |
| The expected failure of 402, that a relayed proof is refused, is deleted. | It would forbid tunnels. What it stood for is tested directly: the holder of the port reads nothing, and the four old forgeries fail even with valid checksums. Ranks' links to a `tcp://` address lost their signing, and the manual says what that allows. |

### As strict

| Change | Verdict |
|---|---|
| `test_quiet.py` allows an answer 152 bytes, not 100. | The difference is the segment's fixed header. |
| `test_links.py` and `test_strangers.py` speak in segments. | Bad frames must lie in whole segments, or the checksum would hide them from the parser that is under test. |
| `test_maintenance.py` plants a ledger that always finds room, in place of one that overrates it fourfold. | A coarser bug, but the stores must show it with the ledger's own check off, and `test_ledger.py` plants finer ones. It is marked slow, so only the full checks run it. |
| The planted bug of partial states switches off two guards. `test_stray_times.py` lost an expected failure. | The first still demands a wrong `ok`. The second is stricter. |

## Since 0.6.0: ends, launches and retiring workers

Another model that wrote none of these changes read them, and changed none.

| Test | Verdict |
|---|---|
| `test_clean_ends.py`, `test_startup.py` | As strict, or stricter. |
| `test_exits.py`, `test_runs_and_outages.py` | As strict on data, and exact on the new endings. An exception in a multiprocessing child outside `with` no longer gives its cause, which the manual says. |
| `test_launch.py` | Stricter for MPICH. The case of ranks started by hand now pins a limit, and protects nothing. |
| `test_slurm.py` | A little weaker, since it waits for the script's own sign before the cancel. Without that wait, and without accounting, the chain ended in 2 of 2 runs. |
| The simulated `test_leaving.py` | Stricter for states and live runs. Weaker, by the changed promise, for a finished job's unrecorded results: nothing keeps them if both coordinators retire while the taker or the scheduler is silent. The case of a taker that the scheduler is still checking has no exact successor. |
| The cluster's `test_leaving.py` | Weaker on real processes. A paused peer and a dead scheduler are now only simulated. SIGTERM to a whole idle cluster lost its test. By hand, all exited with 0. |

## Since 0.6.0: tests that the redesigns left failing

The model that wrote the first two rows made those changes, and [another checked them](#since-060-a-second-reading-of-the-last-changes). It only read the last two.

| Test | Change, and why |
|---|---|
| The unsaved capture in `test_absent_recorder.py` | The worker has 520 MB, not 600. The next run needs 595 MB beside the capture, so it rightly started whenever the first job had ended in time. The test now waits for that end, since only then could the capture be dropped. |
| The planted memory bug in `test_maintenance.py` | It searches only the seeds with the smallest stores, of which 9 in 92 show the bug. A search of all kinds of seed timed out on a busy machine. The bug and the assertion are the same. |
| The replacement in `test_recorders.py` | The other analysis must come within two steps during half a second, not at one instant. Its lag varies with the phase of a step. One that is held up still fails. |
| The pieces before their verdict in `test_memory.py` | The rank pauses at a chosen step, which sets up the same case. The assertions are the same. |

## Since 0.6.0: offers and leadership

A model that wrote none of these changes read them. It ran the old forms of five stories on the new code, and judged the rest by reading.

### Looser

| Change | Verdict |
|---|---|
| `test_static_arrays.py` gave a new job 11.5 s for its first result, not 5 s. | The two cases of summaries pass in 5 s, and have that again. The two of elements do not. They follow from final offers, and the manual gives the delay. What the story demands for the alert is unchanged. |
| `test_summaries.py` lost the story that a job starts as soon beside summaries as beside elements. | The old form fails: 11 steps against 0. No promise covers a job that has yet to start, and `test_offers.py` bounds the delay by 6.5 s. It is a real price of final offers. |
| In `test_takeover.py`, two stories in which all workers lose power now need a `give-up`. | Version 0.6.0 began an empty cluster by itself, which could lose jobs ([1728](bugs/1728-another-job-ends-the-recorders-wait.md)). Now new workers serve no run until a person acts, or `--lost-timeout` passes. That is beyond a single fault, but short of the aim that only the analyses whose data is missing wait. |
| `neighbours.py` gives the workers 3 GB, not 2 GB. | One case needs that for its reservation. The others got it too, and were not run at 2 GB. |
| `invariants.py` also counts an analysis as awake for the steps that the ranks pass, which can excuse more skips. | A lower job's verdict now stays open until then, so that is when its step is decided. |

### Following from a changed promise or a deleted mechanism

| Change | Verdict |
|---|---|
| `test_cancelling.py` lost the stories of recalls. A test in `test_waiting_and_backlogs.py` first puts the promised steps. | Promise 3 now says that a cancel takes no offer back. The new story demands the same as the old from the step that `cancel` returns, bounds that step, and adds a rank that is cut off. |
| Three stories in `test_takeover.py` and `test_stories.py` wait longer for an offered step. `test_sharing.py` and `test_bounded.py` put more steps. | Those waits only set the scene. The faults and assertions are unchanged. |
| `invariants.py` demands two copies for the pipelines that were leased a step, in place of those from which it was not withheld. | The same set under the new design. The rules for offers that it now checks are stricter, and each has a planted bug. |
| `test_lost_workers.py`, `test_evidence.py` and one story in `test_takeover.py` no longer wait for a machine that is cut off to begin an epoch. | It cannot reach the log. They demand the same results, and `test_stand_ins.py` has cuts that leave the log in reach. |
| Two stories in `test_takeover.py` also erase the log. | Harder. Only so does the empty cluster form that they are about. |
| The tests of terms, the history file, the predecessor and the doubt are gone, and so is the planted bug of a clock that gives epochs. | Their mechanisms are gone. The stories of a skewed clock and of a replaced side remain, and the model has planted errors of its own. |
| `test_slurm.py` expects a takeover in place of a restart. | It follows the new promise that the cluster goes on by itself. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The expected failures of 112, 503, 1088, 1682, 1728, 2042, 2121 and 2122 must now pass. That of 1662 became a case of `test_late_recipes.py`, which demands more. | Stricter. |
| Six tests of an absent scheduler pause the stand-ins. | As strict. Otherwise the scheduler would not be absent. |
| `test_succession.py` races three real schedulers, and a replaced one must exit at once. | Stricter. |
| `test_clean_ends.py` always drops what a dead rank sent into a cut. `test_jobs.py` waits for the first skip. | As strict. Both old forms still pass. |
| `test_recorders.py` waits for an analysis to catch up, and gives another 0.5 s to be within two steps. One story in `test_memory.py` chooses the step at which its rank halts. | The old form sampled a lag that varies, and saw three steps. The exact sum is still demanded. |

The older stories and seeds run without stand-ins, although real clusters now have them. Only the newer stories, the seeds from 1,950,000 and the checks on real processes cover that.

## Since 0.6.0: a second reading of the last changes

A model that wrote none of these changes read them, and changed no test.

| Change | Verdict |
|---|---|
| The unsaved capture in `test_absent_recorder.py` (1903760d) | As strict. The assertions are the same, and waiting for the first job's end leaves the capture as the only cause of the refusal. It passes. The figures of 435 and 595 MB were not measured again. A run that opens while that job still drains is no longer covered here. |
| The planted memory bug in `test_maintenance.py` (1903760d) | Sound, and it passes. The bug and the assertion are the same. It searches about 90 chosen seeds in place of 40 consecutive ones, so it shows that the check can catch the bug, and not that a short range of seeds will. |
| The new test of [2591](bugs/2591-refused-beside-its-own-last-run.md) in `test_late_recipes.py` (971d876a) | It only adds a case. It passes, and fails with the fix switched off. It frees the room by cancelling another job, so the bug's own story, in which the recipe's last job finishes, has no test. |
| `test_close_leaves_a_suspended_analysis_no_pending_step_without_a_scheduler` | Stricter in what it demands, but at a chosen moment. Of ten moments for the crash, from 0 to 3 s after the suspension, it fails at 0, 0.1 and 1 s: `close` takes over 12 s, and one or two of the steps 24 to 26 stay pending. The suspended analysis' own steps, 3 to 5, were pending at none of the ten, so what the test is about holds. Asserting only that, at all moments, would not depend on the phase. |
| `test_a_rank_that_is_cut_off_during_the_cancel_accepts_only_the_steps_offered_before`, in place of the expected failure of 116 | Not vacuous, and weaker only as promise 3 is. The cancel comes at step 70, and the offers end at 101. Steps 70 to 101 are accepted and unused, 102 to 107 are skipped, and 108 to 111 are accepted and used. So the bound is exact, and the assertion covers four steps. Nothing demands that it cover any, and the cut heals at step 72, long before the bound. It also held with cuts of 4 and 10 s, which pass the bound. |
| `test_busy_core.py` is deleted. | No protection is lost. It was an expected failure that was not strict, so it could never fail, and the manual of 0.6.0 already stated the limit. `put` still overruns on such a core. |

## Since 0.6.0: who serves, stragglers and joining

A model that wrote none of these changes read every change to an existing test between e20ea7eb and 571ddda2.

### Looser, and restored

| Change | What was done, and what then failed |
|---|---|
| Promise 3 excused any analysis that "waits for silent workers". | Promise 8 allows that only after more than one fault, and promise 3 now says so. A story with a single cut passes with stand-ins, and fails without: [2961](bugs/2961-lone-scheduler-splits-a-priority.md). |
| The seeds excused such a wait after a cut of the scheduler alone, which is one fault. One wait also excused that analysis' suspensions for any other reason. | Neither is excused now. Storms, long cuts between arbitrary sides and long pauses of several workers still are. There the checker takes the skip's reason on trust, so only the stories show that no other analysis waits. Of 286 seeds that were run again, none failed or needed the excuse. |
| The story of two silent holders dropped every violation that was not about a used step, and never judged the other analysis. | Both analyses get the whole checker. Nothing failed. |
| The ledger's model no longer lost a worker that is its own standby, which made seed 342 pass. | The old model was wrong, since it charged the survivors for tiles that had died with that worker. But the new one left out all that follows such a loss. The loss is back, without those tiles. Only then may a step be refused, and only while the reservations do not fit, as in seed 546. Seeds 0 to 39 and 300 to 532 pass. |
| `test_budget.py` lets the survivors of a lost machine be arranged for the backlog, and so no longer demanded that the copies fit apart. | It demands that again, unless a machine has a single worker. There the old form fails, with 960 and 1,200 MB for a room of 581. That is the price of [2571](bugs/2571-a-small-rack-limits-every-job.md), so the test demands two copies and a status of `degraded`. |
| A seal's short wait for a suspected worker lost its test along with blame, but still exists. | It has one again in `test_scheduler.py`, which passes. |

### Following from a changed promise

| Change | Verdict |
|---|---|
| The tests of unfit workers are gone. They demanded that a joiner without a module fail no step. | A missing module now fails its own job and benches nobody, which brings [901](bugs/901-unfit-joiners-fail-steps.md) back on purpose. A recipe even loses the whole of a run that begins meanwhile. The new story never judged the failing job. It now demands that job's exact sums across the failed steps, and passes. |
| The tests of blame and of the timeout factor gave way to those of `who_is_benched` and of measured round trips. | Each criterion has a case. The stories of cuts keep their faults and bounds, and the expected failure of 129 must now pass. |
| An epoch begins without a pipeline's two coordinators. | That is promise 8. The test still demands that nothing be forfeited until both are known to be dead. |
| `test_capacity.py` gives a relieved worker 20 s to get its ranks back, not 10. | Looser. Both cases of links fail at 10 s, since a recovered link now waits out the manual's 30 s. |
| `test_observed_reads.py` no longer demands that a state go on in a new folder if its function holds `__file__` or `Path.cwd()`. Two states of `test_upgrades.py` start afresh for that reason. | Users lose that, and [2624](bugs/2624-use-of-the-working-folders-name.md) says why. The samples of released versions still go on. Three expected failures must now pass. |
| `test_limits.py` demotes an analysis once it is suspended, and no longer for a long task. | A hung analysis that is never suspended keeps its core. That holds back no higher priority. |

### As strict

| Change | Verdict |
|---|---|
| `test_identity.py` lost the case of `__config__.py`. | Stricter about wrong states, since machine code now counts. A named library's build still must not. |
| `unattended.py` lets the old scheduler go on. | Only if every rank is dead and it has begun an epoch. The manual has that limit. |
| A suspended analysis' lags are worked out from its own steps, and a tile without particles counts as a piece. | Every value is still exact, and every skip is judged. |
| `test_fuzz.py` sends joins to workers, `test_evidence.py` counts them in the lobbies' reports, and `world.py` lets workers probe waiting ranks. | They follow the product, with the same bounds. |
| `test_large_results.py` samples until every step is committed. `test_memory.py`, `test_broadcast.py` and `chain.py` have harder cases. | Stricter. |

The review itself changed `test_recorders.py`, which demanded a lag of two steps at most at one instant, and saw three. The system had not become slower: over 5 s that lag averaged 1.55 steps, against 1.84 at e20ea7eb.
It was above two for 4% of the time, against 18%. The test now demands the same bound of the mean over 2 s from that instant. The next section has another model's check of it.

## Since 0.6.0: a rank's cost, long turns and long tasks

A model that wrote none of these changes read every change to an existing test after 571ddda2.

### Looser, and restored

| Change | What was done, and what then failed |
|---|---|
| `test_two_priorities.py` let the recipe compile as soon as the alert had its first step. It used to be late by more than the ranks wait, which is the case that the first fix of [1608](bugs/1608-lower-recipe-omits-a-runs-first-steps.md) missed. | The old form is back beside the new one, marked as slow. It passes. |
| `test_collector.py` watched only `Bridge._put`, during which the collector is off. Work that moved out into `put` would have gone unseen. | A second test watches the whole call again, for full passes on the solver's thread. It passes. A pass that another thread starts as `put` begins or returns is still excused, since `put` cannot prevent it. |
| `test_replay.py` no longer forbade coordinates on an axis that has none in its file. It has no fault. | It does again, except for openPMD's moving window. Nothing failed. |
| `test_stand_ins.py` demands `ok` for the steps that every rank had accepted, which is the promise about dead ranks. But it no longer demanded any result for a step that only some had accepted. | The old test was wrong to expect that while the ranks were merely silent. Such a step must now have a result once their machine has rebooted. It passes at all four moments, two of which have such a step. |
| `test_starting.py` gave its workers 760 MB, not 620, since a large `time_average` has a larger state. | The job needs 623.4 MB, so they have 640. It passes. The changelog has that cost. |

### Following from a changed design

| Change | Verdict |
|---|---|
| `test_capacity.py`: a hang that goes with the work is put down to the analysis within 28 s, not 10. | As strict. The old model reported a hang at once, and the new one takes the manual's 10 s at each of two workers. |
| The same test cuts the relieved worker's wait from 300 s to 40. | Looser, as the manual is: the old test had that worker back within 50 s at the defaults. At today's defaults we saw four moves and four starts of the task within 298 s, and then every worker was back. No test has that story at the defaults. |
| `benchmarks/scale/metered.py` does not count a thread's work as a block of the loop. | Fair. Such a thread shares the GIL, so we timed it beside a polling thread, at 65,536 ranks. The two tasks took 0.14 and 0.28 CPU seconds, and kept the other thread waiting for 0.014 at most. Workers defer no work. The loop is slower meanwhile, and older figures of a run's forming include the thread's work. |

### As strict

| Change | Verdict |
|---|---|
| `test_recorders.py` bounds the mean lag over 2 s. | As strict about a lag that lasts or grows. It would miss a brief one, but so would one instant. |
| `test_seeds.py` begins its search for a planted bug at seed 247. | The same 400 seeds. They still find it. |
| `test_stand_ins.py` plants its crash in `Admission.install`, and `test_links.py` asks the present scheduler about timeouts. | The same faults and assertions. |
| `users.py` lets a `put` make room before it notes an overfull step, and `world.py` says that stand-ins can write. | They follow the product. The same steps are excused as before. |
| `campaign.py` puts the rank first in an instance's name, and `neighbours.py` lets the next run's time go on. | The old tests were wrong. Real instances differ in their first 16 characters, and a leap in time starts a state afresh on purpose. |
| `test_large_results.py` no longer holds a stand-in to an executor's bound. | The old test was wrong. The stand-in still counts towards its worker's limit. The test now also demands that some executor be left to look at. |
| `test_memory.py` passes its pieces to `Loads`, and `test_cancelling.py` plants a `commit` that takes any arguments. | The pieces are equal, so the limits are the same. So is the planted fault. |
| `test_benching.py` has five moments, `test_late_recipes.py` has restarts, and the expected failure of 2923 must pass. | Stricter. The old cases are among the new. |

The review itself gave each seed a test of its own, with the same seeds, patches and assertions: see [705](bugs/705-tests-that-fail-now-and-then.md).

### A second reading

Another model read these two changes, and wrote neither.

| Change | Verdict |
|---|---|
| The recorder in `test_a_replacement_counts_the_steps_that_waited_for_the_recorder` confirms only what it has read (49a9f47b). | The old test was wrong: it confirmed results that it had not read, which lets a store drop them. The 20 s and the exact sum are unchanged, and all three cases pass. The old form first fails at 13365597, which sends small second copies sooner. |
| Each seed has a test of its own (eb1f11e1). | As strict in `.ci/run`, with the same seeds, patches and assertions. A plain `pytest` now runs only 10 of the main 250 seeds, one or two of each other kind, and none of the campaigns' planted bugs. This change was read, and not run. |

## Since 0.6.0: named scenarios, streams through legs, and the store's speed

A model that wrote none of these changes compared every function and constant of the tests, from `b4ebbfcf` on, by their syntax trees with the local names left out. That sets moves and renamings aside, and leaves these.

| Change | Verdict |
|---|---|
| The simulator's scenarios have names, where a seed's range used to select them. | As strict. Every test has its old seeds. One seed of each of seven scenarios played the same kinds of events at the same times before and after. |
| Tests that had a file of their own have moved, and some constants were renamed. | As strict. The memory limits have their old values. |
| `test_an_old_copy_of_a_contact_file_ends_nothing_and_is_replaced` keeps the stand-ins paused until the scheduler has mended the file. | The assertions are the same. It no longer covers a stand-in that wakes first, which may rightly take over from a scheduler that was paused. |
| Three tests of streams that rejoin after a redistribution are gone, with the rejoining. | Stricter. Four new tests demand a result for every step, and keep the readers that meet in different legs and the run that ends while one is away. |
| The tests of dicts through redistributions now include their lags, in the simulator too. | Stricter. |
| `test_a_failed_step_counts_for_a_lag_and_not_for_a_scan` expects a dict's small lag to have no value after a failed step. | It follows a changed rule, and asks less of small lags than 0.6.0 did. The old values are still demanded of a large lag. |
| The tests of damage and of the receiving thread lower the size from which a thread receives. | As strict, since their payloads would otherwise no longer reach that thread. Those of damage now run with both receivers. |

Another model read the change to the test of an old contact file, and agrees. The scheduler itself must now mend the file, where a stand-in's doing so used to pass.
`test_strings_hash_alike_in_every_executor` has no fault, and still demands the exact hash on its new cluster. The scenarios and the moves were not compared a second time.
| `tests.promises.hanging --carry` gives its workers 35 MB more. The reviewer made this change itself. | The least limit for its two dicts rose from 657.1 to 690.8 MB, so the check was refused. It has 695 MB for 660, and is still within 1% of the least. |
| `test_a_rank_votes_only_with_a_buffer_in_hand` now holds for large steps alone. | It follows a changed design, in which a small step gets its buffer once it is near. A new test demands that a burst of small puts finds its buffers. |
| `test_reacting.py` and the tests of the arena and of deposits follow changed calls. | The same faults and assertions. |
| `test_idle_buffers_go_before_any_executor_is_killed` first waits for the threads that fault its buffers in. | As strict. A buffer that a thread still holds is not idle, and the limits and assertions are the same. |
| The judge of `tests.promises.kept` holds its possible sums in an array. The reviewer made this change itself, and another model read it. | The same sums are allowed. With 295 missed rows, the old judge took almost ten minutes and the new one takes 18 s. Both pass that record. |
