# An audit of the changed tests and of the lists

A model that had written none of it checked the work from `cb506f52` to `95e6eb4b`, on four cores of a busy machine. It changed no source.
[Two](0.9-second-saved.md) [testers](0.9-second-limits.md) have judged the other changed tests.

## Changed tests

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `test_workers_that_started_at_any_time_wake_their_ranks_at_the_same_moments` | **No.** `9962f1da` deleted it while rewriting its neighbour, and did not say so. | **There was none, so it is back.** It passes, and fails without `set_phase`. |
| The lulls' clock in `test_store_shell.py` | It demanded that the clock begin at the worker's own time, which was the cause of 8033. | Yes. It fails if the worker ignores the seal's time. |
| The clocks that differ in `test_path_budget.py` | Its expected failure left out the seal, which every worker hears before it gets ranks. | Yes, by reading, and the limit is the same. It assumes that all hear the seal within 40 ms, which nobody has measured. |
| `tests/simulated/gauges.py` | No, but workers now add their earlier pace. | Yes, by reading. It calls the same `Paces` as a real worker, and judges nothing. |
| `test_a_repair_waits_for_a_worker_that_alone_is_busy` | **In part.** A wait of any length was bug 7461. But it also showed that one short turn in a repair moves no work. | **No.** That part fails now, and is back as an expected failure of [7531](../bugs/7531-a-lone-busy-worker-that-keeps-up-loses-its-work.md). |
| `tests/promises/short/test_least_memory.py` | It excused one seed for bug 6761, for two hours. | Yes. The file is byte for byte as it was before that excuse. It was not run here. |
| `tests/promises/__main__.py` | No. | Each check is the same, and two more run. But fewer run at once, so they no longer overload each other. |
| `test_holds.py`, `test_membership.py`, `test_step_timer.py`, `test_replacing.py`, `test_troubles.py`, `story.py` and `users.py` | No. | Yes, by reading. Only imports and helpers changed in the old tests. |

The four cases that left the list of open bugs passed once each in their old form, on `412ca52e`. CI now has only simulated or unit tests for them.

| Bug | What the case got |
|---|---|
| 7481 | There were 5 values and 99 skips. |
| 8035 | There was no result, and the status named the rank and the damage. |
| 8101 | The alerts were at most 0.39, 0.37 and 0.33 s late. |
| 8702 | All ten slow workers lost ranks. |

## Intended or not

- **8032 is intended.** A pause is a fault, and the guarantees have the others take over. Nothing promises a longer wait for a worker that was busy before. The index has a new heading for it, so that it counts as no fix.
- **7531 is intended for turns of 1.9 s.** Such a worker runs for a twentieth of the time and delays every alert, and the guarantees name that exception. The test of 7160 demands the move, so the two expected failures that demanded the opposite are gone.
- **7531 stays open for turns of 0.3 s,** and for the single turn above.

## Tests whose fixes were taken out

Each rule was taken out of a copy of the source, one at a time. Every test that came with a fix failed without that fix's main rule. Eight lesser changes passed the unit tests, and each now fails one.

| Bug | Changes | What passed at first |
|---|---|---|
| 8505 | 9 | A cut that has healed still counts. A refused dial counts as a cut, which would hide every real one. |
| 8519 | 5 | A deserted cluster takes a spare place while a member waits. |
| 10453 | 3 | The home does not say which submit a start is for, which is the old bug. |
| 10450 | 7 | The notifier does not say how long a look took, with an answer or without. A silence counts from the last answer, or up to the end of a look. |
| 10051 | 4 | Nothing. |

## The lists

- [7461](../bugs/7461-a-starved-machine-is-excused-as-it-returns.md) was called fixed, and is partly fixed.
- So is [7481](../bugs/7481-window-never-fills-on-a-slow-link.md). The reference had gained a sentence for the window that still never fills. That case is now an expected failure.
- The crash of `plan --keep` had no entry, and is [10454](../bugs/10454-plan-with-keep-crashes.md).
- 8619 has gained an expected failure. The entries of 1366, 1455, 8003, 8005 and 8613 now say where theirs is, or why there is none.
- No caveat for a cured bug was found in `docs/`, by a search for their words.

The manual promises less in four more places. They were left as they are.

| Place | Verdict |
|---|---|
| A worker that is several times as slow keeps its ranks if it causes no skips. | It is a trade, and the changelog says so. |
| A worker needs about twice as many open files (10202). | Only the manual changed. The old figure was wrong, and no test guards the new one. |
| A stream's 30 s stand still on a side that may be cut off. | It is the price of the fix of 8028. |
| With two machines, the takeover after 0.4 s needs a rank that is heard. | It is the rule that fixed 8101. Without ranks it takes 2 s, as before. |

Some names of tests in the entries of 116, 515, 517, 521 and 982 match no test any more. They were not traced.
