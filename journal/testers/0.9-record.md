# The tester `record`: faults under load, and floods on slow links

A model tested `cb506f52` for 40 minutes, and then `8a58561c` for 12, on four cores. Each machine was a network namespace. It found bugs 10000 to 10003, which developers took on at once.

## Finds

All four use four workers on links of 40 Mbit/s. Six ranks put 2.8 MB every 0.15 s, and a job of priority 1, the flood, reads all of it. Each showed on both commits.

| Number | Harm | In 0.8.0 | What happens | Control |
|---|---|---|---|---|
| 10001 | stops | yes, for 17 s | The top job reads a static array, and a worker retires. That job waits behind the lower flood for 10 to 14 s, and on `8a58561c` for up to over 70 s. | Without the flood it skips nothing, and is at most 1.6 s late. |
| 10002 | stops | no | A higher flood starves the second copies of a lower job. After 120 s a retiring worker had not left, and the status was `recovering`. | It leaves in 3 s if the flood's priority is 0, and in 9 s on 0.8.0. |
| 10000 | untold | yes | With no fault, an alert below another job and above the flood skips 47 to 97% of its steps. | As the top job it skips none. |
| 10003 | promise | yes | With no fault, a top job that reads a fortieth of the field with `lag(20)` skips about 90% of its steps. | Without the lag it skips 2 to 5 of about 115. |

The causes come from reading the code.

- **10001.** A static tile's key has no readers. So it takes the lowest job's lane in `Links.link_for`, and gets priority 0 in `View.priority_of`. On `8a58561c` two of eight runs passed.
- **10002.** Since `1bc08287`, copies between workers wait for grants by priority, and an overloaded job always has a request.
- **10000.** `windows.levels` has every level but the first give way, even one that sends only summaries. The rank then counts the flood's slots against it.
- **10003.** The lagged steps stay in the rank's three small buffers, which `RunSession._make_room` does not hand over.

## The record

Ranks were processes in lockstep. My own checker compared each value with NumPy, exactly except for the time average. It also checked order, gaps, the ranks' verdicts, equal verdicts within a priority, and that only accepted steps were used.
It complained as it should when three of four workers were killed together. I planted no wrong value to test it.

Twelve runs had 11,569 steps, of which 10,922 were accepted, with 187 faults, 34 redistributions and 209 jobs. The checker compared 68,706 values.

- **Faults:** killed, paused and retired workers, killed and paused machines and schedulers, lost power, cuts in both directions or one, resets, damaged bytes, lost packets, links that turn slow, and killed executors. Submits, cancels and paused ranks raced them.
- **Loads:** stencils, rolls and reductions over static arrays, running sums and averages of up to 32 MiB, lags, particles, a stream, ten jobs, and floods. Steps came every 0.02 to 0.5 s, on two to four machines. Four runs had skewed monotonic clocks.

| Promise | Verdict |
|---|---|
| B1, B2, G1, G2, S4, X3, T1, Q1 | They held. No step was lost, failed or doubled, and no value was wrong. |
| B3, G3, S8 | No put took over 0.2 s, all ranks and equal jobs agreed, and no `close` left a step. |
| F3, O1 | Thousands of damaged frames changed no value, and a stand-in always took over. I did not time it. |
| G6, G8, O4, O7, O12 | The finds above break them. |

I did not try recipes, restarts, `--keep`, giving workers up, racks, skewed wall clocks, or clusters large enough to relay placements. I did not check memory or the contract.

## Leads

- The top job of 10003 skips a few steps beside the flood even without a lag, which O12 does not allow.
- On links of 80 Mbit/s, amid short faults, `wait_for_analysis` took 33 s after a redistribution, although the top job was only an alert. A lower job with large states had not started.
- A worker has one link to each peer for tiles, so a higher job's copy may wait behind a lower one's that gets no grant.
- 10001 may need two fixes. With the flood at priority 0 it showed on `cb506f52`, and not in one run on `8a58561c`.
