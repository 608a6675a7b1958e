# Redistributing blocks in the middle of a run

WarpX and other codes on AMReX move their boxes between ranks every hundred steps or so. They had to close the bridge and open another
with `first_step`. That blocked the solver, ended every dict, stream and `--keep` command, and dropped the steering values.
Each such restart also counted as a checkpoint, and so pushed the true ones out of memory.

## What changes on the cluster

We built the last of these options, and only reasoned about the others.

| Option | Consequence |
|---|---|
| One run, with a decomposition for each revision | Programs, contracts, state maps and the ledger all assume one layout. Each would need a second, and a way to re-cut states. |
| The bridge closes and opens again in the background | It needs the least code on the rank. But the run is `closed` between the two, so a rank that dies there leaves a run that looks complete. Calls in quick succession queue up without bound. |
| A new **leg**, which is a run to the cluster, opened by the install that ends the old one | Restarts already carry states and lags. The rank stays in the old leg until then, so a death or a close is judged as ever. |

The rank's `Join` takes the place of its end marker: it sends that only once no step is pending. Its report stays at the step where it
stopped. Otherwise the steps that it had voted for would be `lost`, although it told the simulation `skipped`.

A rank keeps its name from leg to leg, and counts its calls. So one that redistributes again before the leg has formed needs no queue.
Either the scheduler sees only its latest blocks, or the rank learns from the count in its `Directions` that the leg is outdated, and stops there at once.

Every rank must call. One that did not would put the step under the old contract, and might hear `accepted` for a step that the others never deliver.

## Dicts

A virtual array has its blocks built in from its first call, so a compiled dict cannot be moved. Again we built only the last option.

| Option | Consequence |
|---|---|
| The analyst's client compiles it again | Jobs are meant to outlive their clients. |
| Keep the program, and join the new pieces into the old blocks | After a few redistributions nearly all input crosses the network twice. |
| Submit every dict as a recipe | All dicts would lose sharing for their lags, large constants and their quick errors, whether or not the run ever redistributes. |
| Note the public calls, send them along, and make them a recipe at the first redistribution | Until then the client compiles it, so it keeps its large constants and its quick errors. |

Noting costs the client CPU time: 8.8 → 12 ms for a derivative, a PCA and an alert, and 179 → 287 ms for a hundred masks.
Their transcripts have 393 bytes and 262 kB. The same transcript rebuilds a peek, a stream, or arrays that an analyst got in an earlier leg.

At first a dict's first leg kept its lags as leased pieces, so they warmed up once, and a state behind them lacked steps ([3421](bugs/3421-a-dicts-lags-warm-up-again.md)).
A dict is now compiled as a recipe is. Doing so only for the lags that feed a scan would have spared small lags their costs, but left dicts with a rule of their own, and with one warm-up.

## Streams

| Option | Consequence |
|---|---|
| The readers submit a new job for each leg | We built this first. States started afresh, and nothing waited for the stream ([3422](bugs/3422-a-streams-state-starts-afresh.md)). |
| The same, but the scheduler awaits the readers' next job | It would save the steps, but not the states. We did not build it. |
| The cluster carries it on as a dict, at once | A paused reader would hold one more leg's memory at each redistribution. We did not build it. |
| The cluster carries it on as a dict, once the last leg is read | This is what it does. A slow reader delays `wait_for_analysis`, for 30 s at most. |

## Figures

[The benchmarks](figures-of-0.7.md#redistributions) have the times. They come from a busy machine, since no quiet one was free.
In one trace of 64 ranks and 134 MB, the new leg was open 1.9 s after the last put. The backlog and the compile then took 7.2 s, and loading with the state 3.7 s.
So the switch itself is the smaller part. The next gain would be to load the new job while the old one catches up.

## What went wrong

- A rank that closed just as the next leg formed had sent its end marker to the old leg, so the run ended `unconfirmed`. Seed 7 of
  `tests.simulated.redistribution` found it. The rank now follows the run into the new leg.
- A worker can report a leg's end before the client knows of the next leg, so `job.ending` was `closed` for a moment. The client now asks again.
- `nodal` was first put among the fields of `Block`, which broke stored pickles. It is now the last.

## Large lags still warm up

A lag or window of over 1 MiB that feeds no state reads leased pieces, and those have the old leg's blocks. So it is `warmup` again at each redistribution.
A code that rebalances every ten steps loses a tenth of such derivatives, and an alert on one is blind on those steps. We built none of these options.

| Option | Cost of a calm step | Obstacle |
|---|---|---|
| Later legs carry such lags as state | A copy of the field to a second worker. For the derivative of 34 MB, one run on a busy machine took 36 ms of CPU time in place of 21. | The job needs 1.6 to 3.3 times the limit in the middle of its run, and may be refused. The first redistribution still costs a warm-up. |
| The simulation declares that it will redistribute, and all legs carry them | The same | Every analyst pays, and each language and the engine needs the option. A scan that passes its value through already gives this for one analysis. |
| The old job runs its last leased steps again with a program that saves them as state | None | The new job needs a program that reads either a piece or a slot, and then drops the slot. Room for that state must be reserved by every job with a lag, or may be lacking when it is due. |
| A helper cuts the old leg's leased pieces into the new leg's | None | It fills room that is reserved already, so it is the best for memory. But the old pieces must outlive their job, and the new leg's schedule must hold steps and timestamps from before its first. No rank can resend such a piece after a crash, so it needs a second copy before the leg's first step. |
| The ranks offer their last pieces to the new leg as static arrays, with the old blocks | A lag's memory once more, for the whole leg | Static arrays have their own blocks, a reservation and a way back after a fault. But a rank has handed a long lag's pieces to the workers, and may have sent only summaries. Programs again need two sources for each lag. |

These are the limits that `submit` asks of each of 3 workers, for a field of 1.07 GB on 8 ranks. They come from its refusals, and are not measured use.

| Analysis, reduced over space | Leased | Carried, because it feeds a scan |
|---|---|---|
| `abs(derivative(x))` | 5.5 GB | 8.6 GB |
| `x.window(8).std(axis=1)` | 13.0 GB | 43.1 GB |

## Left open

Captures do not span two legs, because their pieces have the old blocks.

A capture whose condition stays true begins again in each job, be that after a redistribution, a replacement or a restart. Whether the condition was true is in the watermark, which no later job inherits.
As a scan it would change the saved state of every capture that has another scan. Copying it in the scheduler would make stateless jobs wait for their backlog, and would not serve a restart from a checkpoint. We built neither.

`put` on irregular steps did not fall out of this design.
