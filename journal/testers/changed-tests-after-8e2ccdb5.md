# The tests that changed after 8e2ccdb5

A reviewer, a model that wrote none of the code, read the changes to the tests and the source from 8e2ccdb5 to **5fd7e69a**. It ran the old `test_pulses.py`, `test_grants.py` and `test_step_timer.py` against the source of 9a50803b, with only their fixtures adapted.
Of their 87 cases, 17 failed and two expected failures passed. None of the failures showed a loss or a wrong answer. The other changed tests were judged by reading.

## Looser

| Test | The old test on the new source | Verdict, and what was done |
|---|---|---|
| Busy workers keep their work, now with half-busy peers | Five of its six cases with a lone busy worker fail. | With turns of 9 s the eviction is right. With 0.3 and 1.9 s it saves no step, which is [7531](../bugs/7531-a-lone-busy-worker-that-keeps-up-loses-its-work.md). Those four cases are back, three as expected failures. `docs/guarantees.md` now names the exception. |
| A seal waits for a busy worker | It fails, with one eviction. | Justified by 7160, since a worker that stays 3 s late after the repair is meant to go. The new test adds turns of 9 s. |
| A busy worker pauses, and ranks are cut off from a busy primary | Both pass. | There was no need to drop the calm peers. Each test now has both workloads. |
| An earlier step goes first, with six ranks a step in place of four | It fails. | The new workload hid a small loss, [7530](../bugs/7530-a-later-piece-overtakes-an-earlier-step.md). The old case is back as an expected failure. |
| The queue's bound, from 40 to 70 ms | The queue is 66 ms, and was 20. | It is the stated cost of the fix of 7230. With a round trip of 20 ms the old bound of 80 ms still holds, at 53 ms, so it is back in place of 110. |
| A higher priority's margin, from 60 to 105 ms | It takes 61 and 91 ms, and took 19 and 29. | It follows from the same queue, and stays. |
| 7230's expected failure | It passes, in 1.2 s of 1.5. | Its replacement asks for more of the link, but ignores the first 4 s. The old test is back beside it. |
| 7160's expected failure | It passes. | Its replacement asks for 90% of the steps in place of half, but ends after 16 s in place of 56. The old test is back beside it. |

Neither form of the test of an earlier step notices if grants ignore the step, since its earlier step also asks first. A new test lets that ask last, and fails with the step taken out of the order.

## As strict, or stricter

| Test | Verdict |
|---|---|
| `test_step_timer.py` | As strict. Two exact counts rose by one, since a link is now tested twice. |
| `flow_invariants.py`, `test_maintenance.py`, `test_ledger.py` | As strict. The checks moved unchanged, and each new plan still begins the audit of the balance again. |
| The judge's `_is_joining` | Stricter. It keeps both old conditions, and also demands that no incumbent has started. |
| `test_starting.py` | Stricter. A wait that hid 7410 is gone. |
| The generator's readers | Justified. A reader that used to give up silently now reads once more, and only if its submit was still unconfirmed. |
| 4129's test | Stricter. The old case must now pass, and a paused worker is the expected failure. |
| `test_channel.py`, `test_rest.py`, `test_summaries.py`, `test_pushdown.py` | As strict, with new tests. The lent piece keeps its 4 MiB under a new name. |
| `test_capacity.py`, `test_pool.py` | Stricter, with a further rate and members of unequal length. |
| The dashboard's old refusal | Justified. Its input is now what the status gives once a replacement has succeeded. |
| Tests that use `rank_boxes` | As strict. The helper moved to the tests. |

The new expected failures of 7320 and 7411 compare times and are not strict, so they will not announce a fix.

## The source

Reading found no wrong answer or loss. Renamings outside the worker, the scheduler, the bridge, the network and the analyses were read without their context, and a few hunks of `jobs/registry.py` were not read.
A submitted job's `latest()` has lost the `timeout` that it had in 0.7.0. Neither that release's manual nor its examples call the method.

## From ea56b25a to cb0e0705

The tester of [the promises](promises-0.8.md), a model, read the lead's two changes, and ran their four cases once on cb0e0705. They passed. It did not run the old forms.

| Test | Verdict |
|---|---|
| A cancel during a failover keeps the results | As strict. `Pipelines.commit` now returns whether it has news, and the caller joins that with an or, which None cannot take. The stub still commits nothing, and the assertions are unchanged. |
| A submit resumes while the restored recipe of its name is starting | Stricter. The edit and the restored recipe shared one gate, so either could be ready first. Each order is now forced, with its own exact note. In both, every state's value must still equal that of an unbroken run. |

## The judge of the combined check

A further reviewer, a model, read the changes up to `4ea7817f`. No check that existed at `5fd7e69a` is looser, and the campaign test now forces both of its orders.

The new `mixed.combined` excuses three things. Two follow the guarantees, though the first covers all steps since the last save, which is more than it needs.
**The third is too wide, and was not narrowed.** On a new cluster it excuses all steps between the alert's first and the lower job's first, without a bound, for both jobs, and also after SIGTERM.
So it could hide a lost step there, though no wrong value. The tester had seen a gap of one step. The manual did not say that a lower recipe can begin later than a higher one, and now does.
