# The tester `record`: a recorded campaign, and the time between two legs

A model tested `f548b603` for 50 minutes on four cores, which other work shared at times. It found bugs 5601 to 5609.

## Finds

Each repeats, and its control passes. The causes come from reading.

| Number | Harm | What happens |
|---|---|---|
| 5601 | lost | A running job's only capture is gone after 32 redistributions. |
| 5604 | lost | A cut of 45 s just after a rank's `redistribute` aborts a living run. |
| 5606 | lost | Retiring workers leave with a stream's unread steps. |
| 5609 | wrong | `cancel` returns None if the job's first leg ends meanwhile. |
| 5607, 5608 | stops | A refused lower recipe takes a higher job's `put_timeout` or memory at a redistribution. |
| 5605 | stops | A scheduler that takes over from a stand-in strands `tcp://` clients. |
| 5603 | stops | Zipped shards hang if the ranks redistribute before the last reader comes. |
| 5602 | stops | An idle client's `job.captures()` raises after 32 redistributions. |

Most have one theme: some code takes a leg's end for the job's end, or its start for a new run.

## The record

I took the earlier testers' driver of faults and namespaces, and added faults to it. The ranks, analysts, analyses and the NumPy checker are my own. The checker caught all 14 errors that I planted.
Eleven soaks had 157 faults, 7,459 steps, 248 redistributions and about 33,000 checked values. No value was wrong, doubled or out of order.

| Soak | Faults | Steps | Values |
|---|---|---|---|
| All features together | 12 | 335 | 4,027 |
| 14 short runs, with quick legs, replacements and killed ranks | 6 | 280 | 1,575 |
| Two or all machines killed, paused or cut off | 12 | 507 | 3,067 |
| Two of four machines killed at once | 24 | 610 | 2,589 |
| `wants`, `buffer`, large lags, damaged bytes and resets | 20 | 578 | 1,908 |
| A solver that holds the GIL | 22 | 231 | 1,461 |
| Two with faults of 38 to 55 s at redistributions | 15 | 1,115 | 6,400 |
| Steps of 40 ms, with `tcp://` ranks and clients | 26 | 2,818 | 7,824 |
| 4 and 64 ranks, without faults | 0 | 104 | 414 |
| A slow analysis, and lost racks | 20 | 881 | 3,926 |

The jobs had derivatives, PCAs, alerts, lags, windows, particles, captures, sharded streams, steering, peeks and a recording, on a moving window.
One further soak used the earlier checker, with 20 faults and 7,929 right values, and led to 5609. I stopped another once 5605 had cut its clients off.
The first soak's last run stalled while my cores were full, and so gave no verdict on times.

## The promises

"Held" covers only what the record can show.

| Promise | Verdict |
|---|---|
| B1, B2, G1, G2, S4 | Held in the record. |
| B3, G3 | The longest `put` took 159 ms, and all ranks agreed. Once, in the further soak, a new lower dict got a step that higher jobs skipped. |
| B4, O6, O7 | Whole steps were skipped, and workers stayed under 38%. Memory was never tight. See 5608. |
| B5, G4, Q2 | Held: no canary of an unread cell or column in 276 MB. Selections of rows were not checked. |
| B6, G5 | A step took 13.5 messages with 4 ranks, and 14.7 with 64, polling included. Submits and failovers were not checked. |
| G6 | Broken: 5607, 5608. |
| G7, K1 to K4 | Held, through restarts, rollbacks and killed recorders. |
| G8, F1, F5, O10 | Held in the record, without timing F1's seconds or checking that ranks are named. Broken by 5604. |
| F2, F3, F6 | Held. After double kills, losses and gaps were reported. One value after a gap was beyond my checker, and was right by hand. `damaged_frames` was not read. |
| S1, S2, S3, S8, S9, S10 | Held. `unconfirmed` was not tried. |
| X1, X2, X5 | Held, for a few blocks on each rank. Nodal faces and the dashboard were not checked. |
| X3, X4 | Held for results, states, steering and recordings. Broken by 5601 to 5604, 5607 and 5608. |
| T1, T2, T4 | Held in the record. Broken by 5603 and 5606. |
| Q1, Q3, Q4 | Held for sums, a selection, a histogram, a PCA and `top`. |
| L3, A1 to A4 | Held, with alerts' counts, places and coordinates, and PCAs' variances. |
| R1, R2, R4 | Held: 7,459 readings of steering, about 270 captures, and 16 peeks. |
| R3 | Broken: 5601, 5602. |
| P1, P3, P4 | Replacements, statuses and reading again held. |
| P2 | Broken: 5609. Two sets of dicts began two and eight steps late, as it allows. |
| O1, O2 | Held with a contact file. Broken by 5605. |
| O3, O4 | Lost racks and retirements cost no result. O4 is broken by 5606. |
| B7 to B9, F4, S5 to S7, S11 to S14, T3, Q5, the other L, A5, A6, K5 to K11, O5, O8, O9, O11, and all of E, Y, C, Z, D, J and U | Not checked. |

## Single tries that held

- Peeks at seven kinds of state, and shards built from different legs' arrays.
- Stray and repeated times with a redistribution at every step. An average's new clock began one step later, as the manual says of restarts.
- Five whole clusters killed and replaced at different points of a redistribution.
- A redistribution at every step, and then clashing blocks, beside submits, cancels and steering.
- 55 legs with a sparse state, an idle stream and a rollback to the first leg. A hang through 36 legs.
- Four pauses of a rank for 53 s between legs, each with a rival or a further fault.
- Six pauses of a worker beside a `deadline`. A delayed steering request never came back.

## Earlier leads

- An idle client's `job.runs()` has only the first leg: confirmed, in 5602.
- One of two equal recipes skips after `wait_for_analysis`: not seen. The inversion above is close to it. Its put came 25 ms after the leg's first.
- A recipe that is replaced while it has no job in the leg: not seen.
- A rank takes `Got` from a link that it has let go: the code now checks that. It was not run.
- A draining pipeline loses `concurrent=`, earlier legs' results give way first, and `watch --on-alert`: not tried.

## Not followed up

- An analyst who was cut off from the scheduler's machine alone, at a redistribution, got alerts 42 s late. Seen once.
- Retiring all workers between legs should lose a job's captures, as in 5606. Retiring one may leave too little memory, as in 5608.
- 5607 and 5608 should also strike at a restart, and for the limits on boxes and steering names.
