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
| Note the public calls, send them along, and make them a recipe at the first redistribution | Until then the job is compiled and run as before. |

Noting costs the client CPU time: 8.8 → 12 ms for a derivative, a PCA and an alert, and 179 → 287 ms for a hundred masks.
Their transcripts have 393 bytes and 262 kB. The same transcript rebuilds a peek, a stream, or arrays that an analyst got in an earlier leg.

The price is that a dict's first leg keeps its lags as leased pieces, or without a map, so they warm up once. Compiling dicts with `is_recipe=True` should end that.
It would make small derivatives carry state in every run, which we did not measure.

## Figures

[The benchmarks](../benchmarks/README.md#redistributions) have the times. They come from a busy machine, since no quiet one was free.
In one trace of 64 ranks and 134 MB, the new leg was open 1.9 s after the last put. The backlog and the compile then took 7.2 s, and loading with the state 3.7 s.
So the switch itself is the smaller part. The next gain would be to load the new job while the old one catches up.

## What went wrong

- A rank that closed just as the next leg formed had sent its end marker to the old leg, so the run ended `unconfirmed`. Seed 7 of
  `tests.simulated.redistribution` found it. The rank now follows the run into the new leg.
- A worker can report a leg's end before the client knows of the next leg, so `job.ending` was `closed` for a moment. The client now asks again.
- `nodal` was first put among the fields of `Block`, which broke stored pickles. It is now the last.

## Left open

Large lags that feed no state warm up again, as at a restart, because leased pieces have the old blocks. Captures do not span two legs, for the same reason.
The warm-up is a choice. Behind a scan that only passes its value through, the derivative of a 34 MB field went on exactly. In one run on a busy machine that raised its CPU time from 21 to 36 ms a step,
and its memory from 13 to 44 MB. We did not make that the rule for later legs, since a job whose reservation grows in the middle of a run may be refused.
`put` on irregular steps did not fall out of this design.
