# Testing the fixes that came with the speed work

A model that wrote none of these changes tested them for 30 minutes, with real processes on four cores of a busy machine.

## The find

[9965](../bugs/9965-a-sound-state-starts-afresh-for-an-undivided-axis.md) came with the fix of 9401, and is fixed. At a restart from two ranks to three, a sound state started afresh if its recipe used `map_blocks` along an axis that no run divided. 0.8.0 resumed it.

## What held

| Change | What was tried | Outcome |
|---|---|---|
| States on other blocks (9401, 9965) | 0.8.0 saved 15 kinds of sound state, most of them behind `map` or `map_blocks`. The restarts went from two ranks to three, and from four to one. | After the fix of 9965, all 15 resumed both times. |
| SIGTERM as the recorder starts (9502) | It came at 13 random moments of a start, while the job ran. A last trial signalled the workers too. | Each recorder went on to save. In the last trial, the last save and the last row were those of the last accepted step. |
| A pool's changed job (9212) | A kept job with a quick and a slow state was changed six times. Five times a worker was killed or paused just then. | Every `ok` step was in its state once, and each gap was named. |
| Stand-ins (9960) | The scheduler was killed as soon as one or three workers served, and then its successor. The contact file's path was absolute, relative or through a link. | A stand-in answered within 0.2 s each time. |
| Clocks (8013) | 26 random campaigns had four runs each, with reversals, rollbacks and redistributions. Averages and two orders of derivative, with strides of 1, 3 and 4, were compared with a model. | No average was wrong. The derivative's misses are below. |
| The thread for sums, and the queue of tiles | In 15 runs, three ranks put bursts with sums at two priorities. Other jobs came and went, workers were killed and paused, and the scheduler was restarted. The ranks forked, reset their own links just after a put, changed layouts, lent buffers, held the GIL or redistributed. They ended by `close`, `close(0)`, an exit, an exception or SIGKILL. | Every value matched NumPy's. The ranks agreed on each verdict, and the higher job used each step that all had accepted. Only steps that were pending on a killed rank were `lost`. |
| A fork during sums | The child opened a bridge to another cluster, and summed too. | Both processes' values were right. |
| Grants | `tests.promises.congested` ran twice with a killed worker, on links of 100 and 50 Mbit/s. Two more runs moved states and results of 8 to 25 MB between workers that were killed and paused. | The judge found every promise kept, and every value was right. |
| Grants and epochs | `tests.promises.soak` ran three times, with 26 faults in all. Two of the runs had the cheaper epochs, and one of those had `--lend --hold-gil`. | The judge found every promise kept. |
| Engines that keep their tasks | Six built-in analyses with a static array, lags and states went through 59 visiting jobs and six faults. | All 314 steps were right. |

Of five more runs of that last check, one lost its verdict in a shortened log. Four ran out of time, because the whole suite had begun on the same cores. The two of those that printed their progress were still publishing, and had no wrong value.

## Known misses that were seen

Both are in [8013](../bugs/8013-a-clock-goes-back-in-skipped-steps.md). A derivative gave an `ok` slope across a new clock:

- after a restart, when the time had gone back in the old run's last unused steps;
- within one run, when the time went back a second time, by less, before the next used step.

## Leads

- A few steps after a reversal has made a derivative fail, it can give a `warmup` with no `reason`. 0.8.0 did so too, in the one case that was compared.
- Each time that a pool's job is changed, its new recorder logs the gaps of all earlier changes again.
- The fix of 8038 was only read. It drops second copies first, so a crash may cost a reader large results that the coordinator still had. Nobody has compared that with 0.8.0.
- `by_block_on_halves` traces the whole recipe. So one analysis that raises on an axis' halves takes that axis out of every analysis' verdict.
- No sums were made in C or Fortran, on a device, or with a small `buffer_bytes`. No particles were put.
