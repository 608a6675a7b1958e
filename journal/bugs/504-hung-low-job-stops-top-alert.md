# 504: A hung job of a lower priority stops the top alert

State: fixed. Harm: stops. Found by the review tester, with a standing check. It was new in 0.5.0.

This entry also has the design for [520](520-lower-job-shrinks-window.md) and for the slow links of [521](521-lower-priority-holds-back-higher.md).

## How it showed

A job that read one element hung, on ample memory. An alert of a higher priority then skipped every step from the 64th on, as a "late offer".

## Cause

A rank has two limits: its slots, for steps with elements, and 64 steps of all kinds. Summaries take no slot, so the first priority that is sent
elements has the slots as its window, and the ranks keep its steps. With small pieces there are 64 slots. The hung job's window therefore took all
64 places, and no rank could vote for the alert's next step. The tests had used four slots, which hid this.

The first guess was that the slots were full. They were on one rank, but the alert needs none. The other rank had sent the hung job nothing, and was just as full.

## Fix

Whatever a lower priority may hold on a rank has to leave the higher ones the room that they would have without it.

| Limit | Rule |
|---|---|
| 64 steps | Below a pipeline of summaries, steps with elements have at most 32 slots (`memory_plan._sharing_slots`). |
| The slots, on quick links | The top priority's window is the slots that its own pieces would give it. Where a lower job's pieces make the real slots fewer, ranks hand the steps over to the workers, as they do for a time window. |
| The slots, on slow links | Slots were counted only beside a time window. They now are whenever any priority could hold more steps than there are slots. A priority below the top leaves a quarter of them free. |
| The workers' memory | A step that costs no memory needs no room. It used to be refused once the steps of suspended analyses had overdrawn the budget. |

## Test

`test_the_steps_of_a_lower_job_with_small_pieces_do_not_fill_the_ranks` in `tests/simulated/jobs/test_summaries.py` fails in all six forms on 0.5.0.
So a slow job and slow links had the same effect as a hang. `tests/simulated/priorities.py` draws random jobs below an alert, and finds this bug on 0.5.0 with seed 3000010.

## Cost

Below an alert, a job with pieces of under 1 MiB may fall 32 steps behind before it skips, where it had up to 64.
With two priorities that read elements, ranks hand a lower one's backlog over earlier.

## What did not work

- Leaving the kept steps out of the rank's count of 64 was not built. It raises the rank's bound, where the scheduler can keep to it.
- Having ranks hand over the hung job's steps was not built, since it fails on slow links, where those steps cannot leave.
- A priority below the top first had to leave half of the slots free. But ranks hand steps over only beyond that half, so a merely slow job skipped early, and the reason blamed the ranks' buffers.
- The simulator's check of `accepted` raised a false alarm. It expected a hung pipeline to be safe for steps that had been withheld from it. A step that stayed pending had hidden that, by holding the check up.
