# The word to proceed, lent pieces and growing states

A model tested the changes to the ranks' and stores' data paths since 8e2ccdb5, on real processes with four shared cores. It found no loss and no wrong answer.

## Finds

Both came with aa7cb54f, both are delays, and both are fixed.

| Bug | What | Script |
|---|---|---|
| [7500](../bugs/7500-a-thinned-alert-delays-elements.md) | An alert on every n-th step never told the ranks to proceed. | [`paths-pace.py thin`](paths-pace.py) |
| [7501](../bugs/7501-lower-summaries-delay-a-higher-job.md) | A slow lower job that reads only summaries delayed a higher job. | [`paths-priorities.py slow-lower`](paths-priorities.py) |

## What held

- **26 stories** of [`paths-story.py`](paths-story.py), six of them with both fixes. Two to four ranks put 480 kB to 4 MB each, and overwrite their arrays at once. Every value is compared with NumPy's, and every verdict with the other ranks' and the results.
  They mix `bridge.buffer`, transposed views, ranks' sums, a solver that holds the GIL, uneven steps, waiting puts, priorities, a restart and a recorder.
  The faults are a killed or paused worker, executor or scheduler (killed only), a paused rank, a cancelled alert, and a higher job that comes and goes. The longest put took 156 ms, and was one that waits.
- **`time_statistics`** ([`paths-states.py`](paths-states.py)). A state that 8e2ccdb5 saved after 110 steps went on through two more clusters, other numbers of ranks, a redistribution, two killed workers and a jump in time.
  After 400 steps, all five fields of a large, a small and a complex series equalled those of one undisturbed run of 8e2ccdb5.
- **Delays of elements** were as on 8e2ccdb5 beside an alert on one rank's block, a summary with a static array, bursts of steps, and an alert above or beside a reader of particles. Beside a lag or an alert that begins late they were about 20 ms too.

## Left as it is

- A slow reader of summaries delays the elements of its equals and of lower jobs by up to a quarter of a step, or 0.2 s. That follows from the design, and was measured only for a lower reader.
- Some stories with short steps or large pieces skipped many steps, up to 133 of 180. The cores were shared, the host stole time, and these stories were not compared with 8e2ccdb5.

## False alarms

A story asked for an array after its run had ended, and so waited. Another left out `--until cancelled`, so its recorder ended with the first run. Both passed once the script was corrected.

## Not tried

C and Fortran ranks, pools (b62f208e), jobs that shrink in a leg (9379d019), recipes that compile for over 30 s (6ab93dac), and cut or damaged links. The diffs of those three commits were only read. No fix of 7411 had landed.
