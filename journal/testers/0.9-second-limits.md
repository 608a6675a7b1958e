# The second tester of the limits: batches, slow machines and silences

A model read and tested the changes from `cb506f52` to `412ca52e` that concern who serves, for 45 minutes on four cores. In most runs each machine was a network namespace, and there were at most six workers.

## Finds

| Number | Harm | On `cb506f52` | What happens | Now |
|---|---|---|---|---|
| [10550](../bugs/10550-ranks-wait-in-a-held-workers-lobby.md) | stops | no | Ranks wait for seconds in the lobby of a worker that is held down. | It is fixed for a new run, but not for a redistribution. |
| [10551](../bugs/10551-a-reset-strands-a-step-behind-the-gil.md) | promise | no | A reset of a bulk link makes a step two periods late if the solver holds the GIL. | The fix held in two of two runs. |
| [10552](../bugs/10552-a-rank-that-holds-the-gil-notices-a-cut-late.md) | stops | yes | Such a solver's ranks need 13 puts to notice a cut from their primary. | It is open. |

## The record

I used [the record tester's](0.9-record.md) ranks and checker, with more faults. Workers joined and retired in waves, and were killed, paused or cut off as they retired. Schedulers died meanwhile.
Workers and machines flapped, and links of workers or ranks suddenly got deep queues. Submits, cancels and redistributions raced all that.

Six runs had 3,986 steps and 82 faults, and the checker compared 28,883 values. No step was lost, failed or doubled, no value was wrong, and every retirement ended. The last run was on `412ca52e`.

These stories cost about the same as on `cb506f52`, or less, in one run each.

- One of two machines got a slow link for 25 s.
- Two machines got full queues of 30 to 1,000 packets, seven times. Nobody was evicted.
- The ranks' links lost up to a twentieth of their packets, or were cut for 0.4 s within a step.
- Ranks behind another program's queue of up to 700 ms were cut off from their primary.

A machine that had been cut off from only one other had its ranks back within 8 s of the healing.

## Changed tests

No sentence of `docs/guarantees.md` had changed. I ran the old form of the first five tests on `59535560`, and each failed there.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `test_it_leaves_two_copies_though_the_second_holder_was_lost_a_moment_ago` | Only its set-up was. It waited for a bench that a held worker no longer gets. | Yes. It fails if a retiring worker does not hand over to a held one. |
| `test_a_long_time_on_the_bench_ends_once_the_second_copies_need_that_worker` | Only its set-up was, for the same reason. | Yes. It fails if the second copies recall nobody. |
| `test_a_primary_keeps_a_machine_while_any_of_its_ranks_delivers` | No, but it ran in an epoch's first 3 s, which now have their own rule and test. | Yes, by reading. It has the same cases and verdicts. |
| `test_a_slow_worker_that_keeps_up_is_not_relieved_over_full_links` | No. The manual promised relief for a worker that is several times as slow. | No. Its successor demands the opposite on ample links. This trade weakens promise O8, and the changelog names it. |
| `test_a_repair_waits_for_a_worker_that_alone_is_busy` | No, though the guarantees never promised that wait. | No. Its successor covers only a sole holder. One turn of 3 s in a repair can now cost another worker its work. This is the price of the fix of 7461. |
| The mock peers of `test_links.py` and `test_channel.py`, and `gauges.py` | They followed the old protocol. | Yes, by reading. No assertion changed. |
| `test_a_rack_of_256_workers_costs_no_more_than_its_loss_would` | Its name claimed too much. | Yes. Only the name changed. |
| The wait for the return in `test_a_worker_that_stays_late_ends_one_epoch_and_returns_once_it_keeps_time` | It was minutes old, and the rule changed with it. | No. It allows 4 s in place of 3, since the hold of 3 s now runs only after the lateness. |

The deleted cases of 7481, 8035 and 8101 each passed once in their old form, on `5d61649c` or later. That of 7481 got only 5 values beside 100 skips. I did not run that of 8702, which lost its line in the list of open bugs.

I agree that [8032](../bugs/8032-lately-busy-worker-loses-its-work-in-a-pause.md) is intended, and so are the two cases of [7531](../bugs/7531-a-lone-busy-worker-that-keeps-up-loses-its-work.md) with turns of 1.9 s.
The case with turns of 0.3 s is still a bug, since that worker holds nobody up.

## Leads

- With a solver that holds the GIL, a run's first step was a whole period late in two of five runs, and in none of three on `cb506f52`. A new bulk link now waits for its first grant, which may not come within that put.
- I starved no real worker of its core. So I did not test the new rules for late workers, the rule `starved`, or whether a large repair evicts the workers that take it over.
- Beside a flood on links of 80 Mbit/s, the top alert was 14.6 s late at a redistribution that followed a retirement.
- In the last record, a sudden deep queue in front of one machine delayed the top alert by 9 s. That is probably what is left of 8701.
- A leaver can wait 15 s for an epoch whose copies still move. That is longer than some containers get after SIGTERM.
- The epoch for the leavers now comes 1.5 s into a time limit's last save. I did not measure whether it delays a large save.
