# A put states its step

This supersedes the fixes of [5148](bugs/5148-refused-put-without-a-time-mixes-steps.md) and [5424](bugs/5424-refused-put-at-a-repeated-time-mixes-steps.md).

## The problem

A refused put uses up no step. The rank's next put is either another try or the simulation's next step, and a wrong choice joins different steps for the rest of the run.
Release 0.7.0 went by the two times, and had the other ranks confirm each second try. A clock that stands still made the next step look like a try (5148), and a wall clock made a try look like the next step (6010).
Each pair of stories makes the very same calls, so no rule about times can end both.

## The rule

`put(step=)` states it. After a put that raised on one of several ranks, a put without it aborts the run. Times, the withheld steps and the fields in three messages are gone.

| Option | Verdict |
|---|---|
| Such a put only raises, and the run goes on. | No. A C code that checks nothing would fail on that rank for good, while the analysts waited without a cause. |
| Only a put that has used up no step counts as refused, as before. | No. A put that is interrupted in its copy has used its step, and a second try would run one ahead. So every put that raises counts. |
| `redistribute` leaves a refused step open. | No. The ranks whose puts passed are a step further, and it has no argument to say so (5149, 5235). It gives the step up as before, and the scheduler refuses ranks that then disagree. |
| A put may leave out any number of steps. | No. Each takes about 10 µs (8 to 11 ms for 1,000), so a solver's iteration, given by mistake, could break the bound. The limit is 100. |
| A new argument of `tailrace_put`. | No, since old programs must compile. `tailrace_step` comes before the put. |

A stated step is believed. A rank that counts from 1 where the others count from 0 is a step ahead, and nothing can show that.

## Cost

A C or Fortran code that ignores a failed put used to lose one step. It now loses the rest of the run's analysis, until it states its steps.

A default put does less. One that is skipped ran 15 Python functions and 501 bytecodes, and now runs 12 and 457. Its time could not be told apart on a busy machine: the best of three runs was 3.8 µs before, and 3.4 after.
