# 521: A lower priority holds a higher one back in three more ways

State: fixed. Harm: promise. Known in 0.5.0, and shown by the record tester.

## Since a lower job's steps take only half of the slots

A trace showed the lower job in three or all four of a rank's slots. It gives way once two of its steps are on their way, but by then it has been promised two more. The higher job then had one slot or none.
Where a higher priority needs a slot, a lower one's steps that are promised or on their way may now take only half (`_crowds_slots` in `bridge/run/voter.py`). That replaces the rule of the next section, and cures the last of the three ways. The refusal for a lower job's memory stays a changed promise, as told below.

These are the steps of 40 that a higher job skipped in the simulator, for six seeds. It reads three quarters of each block. The case with 2.2 had passed in the suite only by its seed.

| The lower job may hold | Links 2.2 times too slow | 2.4 times | What else it does |
|---|---|---|---|
| Any slot, as before | 0, 2, 2, 2, 3, 2 | 6, 6, 6, 7, 6, 6 | |
| All but one | 1, 0, 0, 0, 0, 0 | 4, 3, 3, 2, 3, 2 | |
| That, or half while its link is behind | 0, 0, 0, 0, 0, 1 | 1, 4, 0, 0, 0, 1 | |
| That, or a quarter while it is behind | None | 1, 1, 0, 0, 0, 2 | |
| Half | None | None | A lower job that is 5 s behind on quick links skips 4 or 5 steps, since nothing hands its steps over. |
| **Half, for steps that have yet to arrive** | None | None | That job skips none. |

The lower job pays for it: on the slower links it skips 21 to 27 steps, where it skipped 9 to 12. `test_a_higher_job_skips_no_step_while_a_lower_one_starts_on_a_slow_link` has the case, and is no longer an expected failure.

The sections below tell how things stood before that.

## Since a lower priority leaves a slot

A lower job whose link was one step behind was still promised two more, so its tiles could hold all four slots while the higher job's overtook them. It now leaves one.
In the simulator that ended the skips on links 2.1 and 2.2 times too slow. From 2.25 to 2.5 the higher job still skips 1 to 6 of 40 steps, where it needs nearly all of the link itself.

## Since parts are no longer whole pages

A slot was cut into parts of whole pages, so a job that read just half of a piece never got two. Parts now have the tiles' alignment, and the test with half of each block passes.
Steps that a higher job was promised before a lower one came now move into parts too. They had counted as whole slots, which cost a step or two. The real case skipped none of 25 steps in one run.
Counting every such promise by its bytes was rejected on paper. An equal job may be invited to the same steps, which would then pass `buffer_bytes`.

**What remains** is a higher job that reads over half of a rank's piece, with only four slots, on links too slow for the lower one. It gets no parts.
`test_a_higher_job_skips_no_step_while_a_lower_one_starts_on_a_slow_link` has it as an expected failure, which passes without the lower job.

## Since [grants](../grants.md)

The last row of the table below is cured, and its test passes. The worker grants the higher job's bytes first, and that job's steps share the rank's last slot.
**What remains** is a higher job that reads over a quarter of a rank's piece, with only four slots, on links too slow for the lower one. One slot then holds too few of its steps. The real case also still skipped one step in 25: the first after those that the higher job was promised before the lower one came, which still count as whole slots.
`test_a_higher_job_that_reads_half_of_each_block_skips_no_step_on_a_slow_link` in `tests/simulated/jobs/test_summaries.py` was the expected failure.

## Since [the ledger](../ledger.md)

The refusal is now a **changed promise**, and no fix: promise 6 covers running jobs, and a new one without room for its reservation is told which job to cancel. A higher job no longer takes a lower one's room, so the lower one never starves.
`test_a_job_without_room_for_its_reservation_is_told_which_job_to_cancel` in `tests/simulated/jobs/test_memory.py` has replaced the expected failure.

## Long tasks

A task now keeps its priority until its analysis is suspended, which is where promise 6 draws the line. This had been rejected, because a job of a few steps is never suspended, and its endless loop would then starve the lower ones on that core.
That is still so. But no promise protects a lower priority from a higher one, and a `deadline` ends such a loop.

## Slow links

Four workers' links carried a quarter of what a lower job read, for 49 steps of 1 s. A higher job summed a strided slice. Each row is one run.

| The higher job reads | Design | Its skips | Its median delay (s) |
|---|---|---|---|
| 1/128 | One bulk link for each rank | 35 | 5.8 |
| 1/128 | A bulk link for each priority (lanes) | 23 | 0.89 |
| 1/128 | That, and three small buffers beside the slots | 0 | 0.73 |
| 1/24 | The same | 0 | 1.4 |
| 1/8, or half of the link | One bulk link | 35 | 6.5 |
| 1/8 | Lanes, with pieces too large for a small buffer | 26 | 2.8 |

We expected lanes to be enough. But each small step still took a whole slot, and the lower job's pieces held three of the four while they drained.
A worker also reads large tiles by priority now, which these pieces were too small to show.

**What remains** is the last row: a higher job that reads over a sixteenth of a rank's piece, on links too slow for the lower one. It needs the rank to count bytes in place of slots, and the worker to stop reading the lower lane meanwhile.

The sections below tell how things stood before all that. Some of the tests that they name have gone since.

## How it showed

1. On slow links, with jobs at two priorities below it, an alert skipped 16 of 50 steps.
2. A higher job was refused because a lower one had come first. The property test found that this also hit alerts, in 20 of its first 60 seeds.
3. A higher job's task that needed 23 s of a shared core took 73 s.

## Cause

1. Only the first priority with elements was held to the ranks' slots.
2. Admission demanded four steps' room for the higher job, and a reserve for a hang, whichever job came first. It refused the newcomer.
3. After 20 s a task is taken for hung, and went last on the core.

## Fix

1. See [504](504-hung-low-job-stops-top-alert.md). With fewer than four slots they are always counted. A new lower job does not join steps that were withheld from others, since ranks may have no slot for those.
2. Those margins now refuse only a job that would hurt a higher one. A job that fits beside its equals and betters is admitted if the lower jobs' states and lags leave it one step, and the lower jobs skip. An alert needs not even that.
3. Such a task shares the core evenly with the next lower priority. Nothing tells it from an endless loop, so it can have neither all of the core nor none.

**What remains.** A lower job keeps its state and its lags, so a higher job that needs their memory is refused, with the name of the job to cancel.
On slow links a higher job that needs elements waits behind a lower one's tile that is already on its way. A long task takes up to twice its time.

The refusal has no fix. The lower job's state and lags come from accepted steps, which no rank has any more, and its later results need them. Taking their memory would lose them, and the higher job cannot run without it.
Nor has the long task. If it is an endless loop, it may cost the lower jobs no step, and if it is not, they may not hold it back. No program can tell which it is. The wait for a tile could be shortened by sending tiles in parts, which was not tried.

## Test

`test_two_lower_priorities_on_slow_links_cost_the_summaries_no_step`, `tests/simulated/priorities.py`, and `test_the_core_goes_by_priority_and_then_by_cost`.
Three tests asserted the refusal. They now demand that the higher job gets its steps: `test_a_higher_job_gets_its_steps_beside_the_lag_of_an_earlier_one`,
`test_a_higher_job_starts_though_an_earlier_one_leaves_it_few_buffers` and `test_a_higher_job_takes_the_room_of_a_lower_one_where_there_is_room_for_only_one`.

For what remains, `test_a_higher_job_is_not_refused_for_the_lag_of_a_lower_one` in `tests/simulated/jobs/test_memory.py` is expected to fail.
It has the refusal, and not the two delays.

Of the present state, the last row of the table has `test_a_higher_job_that_needs_half_of_a_slow_link_skips_no_step` in `tests/simulated/jobs/test_summaries.py`, as an expected failure. It passes without the lower job.

## Cost

A running job may get no more steps once a higher one comes. An endless loop at a high priority takes half of a core from the next one, until it is cancelled.

## What did not work

- Demoting a task only once it is suspended was not built. A job for a few steps never fills its window, so its endless loop would starve all below it for good.
- A new lower job at first kept out of every step that was withheld from any other. After a cancel, that made a peek start 27 steps late, and an example of the manual fail. It now does so only while slots are short.
- Slots went uncounted beside a suspended job, whose steps slow links had yet to carry away (seeds 3000477 and 3000587).
- Counting slots only once a step is late failed with one slot: two offers were out by then (seed 3000073).

Since the ranks sum after `put`, the test's link, which is 2.2 times too slow, happens to pass, and is a plain case. The bug still shows at 2.1 and from 2.3 to 2.5, so the expected failure has 2.4. All of those pass without the lower job.
