# The speed goals of 0.9.0, and what stands in their way

Five measures were furthest from their limits in 0.8.0. **One goal is just reached, within the noise, and four are missed.** Each link has the runs, the account and the designs that lost.

| The goal | Where it stands | What is in the way |
|---|---|---|
| [A step at full size](where-the-time-goes.md) takes at most 1.25 times what sockets take. | 1.24, with single steps from 0.92 to 1.57. The step is no shorter: the limit is now measured in turn with it. | Slow machines stay slow for minutes, and a sender was last in every step. [No window of steps](the-tail.md) gains anything on such links. |
| [A flood](one-control.md) carries 90% of what streaming sockets do, with the alert within a second. | 92% on 16 machines, 77% with added delay, and 81% at full size. No alert was late. The bytes are no clear gain over 0.8.0. | The designs that carry more make alerts late. |
| [An epoch](an-epochs-second.md) of 256 workers takes half as long. | It is a tenth to a fifth shorter. | It is CPU time, and every rank wakes for every epoch. Ending that would change the fences. |
| [Shape S](small-steps-0.9.md) has its last result before SST does. | SST leads by 3 to 5 ms, and led by about 12. | A worker's step has 20 ms of Python with no hot spot, and the elements wait for the alert. |
| [Small ranks](many-small-ranks.md) cost the workers half as much. | They cost about a tenth less. | A third of the time does not depend on the ranks, and the rest is spread thinly. |

The last two have one cause. Python still runs for each rank and job, and only a native path from the socket to the scan would end that. It would be a second path beside the one that the simulator checks.

## Wrong guesses

- **That the simplest control would also be the best.** Grants of whole bodies bound a queue in bytes, and an alert needs it bounded in time.
- **That every bulk byte should wait for a grant.** Results that wait are uncommitted, and so [hold memory](bugs/9940-granted-copies-pass-the-memory-limit.md).
- **That heartbeats were a small rank's main cost.** They are a third of its calls, and 7% of the time.
- **That an epoch's second was some timer.** None was found.

## What the figures do not cover

The full size ran at `3432751d`, and the comparison with 0.8.0 at `126d5049`. Both are from before the cheaper epochs, and results and states still had grants in them.
The changes to an epoch were timed only together, in one or two runs each. No GPU could be borrowed, so none has run `put`.
