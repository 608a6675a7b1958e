# Legs, reasons and formats have types

Three things were texts or numbers that many places interpreted for themselves. About ninety calls took `"run+3"` apart. Whether a run was aborted depended on how its reason began.
And the numbers of stored formats were compared in four packages. Besides, 87 names belonged to two or more classes, such as `Span`, `Seat` and `Output`.

## What was chosen

| What | Now |
|---|---|
| A leg | `Leg(whole_run, number)` in the protocol, the three state machines and the feed. `Result.run`, the status, the leadership log and stored files keep the text. So the recorder's stores and the dashboard's model, which work on those, still read it with `legs.whole_run`. |
| A run's end | `EndReason` has the kind beside the text. The status has `is_unconfirmed`. |
| An overrun, and a pipeline that waited for workers | A field of `Died`, which was already there under another name, and one of `Skip`. |
| Stored formats | `tailrace/formats` has every number. The digests of earlier releases stay in `campaign/identity`, since they are made again from the recipe and cannot be converted when a file is read. They are named for what they lack. |

`tests/unit/test_layers.py` holds all of this but the first row, which mypy does. Two looks at a text remain: `net/shell.py` logs a failed TLS handshake by its words, and the dashboard finds a changed definition in a recorded row's reason.

A subclass of `str` with the two parts as attributes would have left the tests and the public names alone. We did not build it: every decoder would need a hook, and a plain text would still pass for a leg.

## How it was checked

One simulated story has two recipes, three redistributions, a replacement, a kill and a restart. We hashed the time and the type of each of its 4,700 deliveries.
The hash is the same before and after the renames, before and after the pair, and before and after the reasons and formats.

Strict mypy found about 200 places, but we were wrong to trust it for all. It does not check `x in ("", leg)`, which a search found, nor a dict that is inferred with two types of key.
The second broke `tailrace plan`. Nor does it check `issuperset`, which made `--keep` take a directory's copy for an outdated one. The whole suite showed both, after the change had landed.
We then listed every comparison and set operation with a leg on only one side, from mypy's inferred types, and found no third. That audit should have come first.

## What it did not gain

The source grew: the conversions at the edges and the imports cost more lines than the parsing had.
We looked for what the record and the feed had left unused, with vulture and a search for repeated lines. Those found nothing in the scheduler's jobs, the client, the recorder or the commands but callbacks and declarations.
Reading found one unused method and one doubled error. The rest carries behaviour that the manual documents, so 1,500 lines can go only together with some of that.

## Old legs, again

We profiled the simulator with 25 time averages, in legs 3 and 4 and in legs 35 and 36. All processes together took 1.2 s of CPU time for the fifth leg, and 1.5 s for the 34th, on a busy machine.
The largest part of the difference is that each store decodes the 800 pipelines of the 32 retained legs for every amendment. Next, it looked at all their logs for each new result and each report, which it now does less.
The scheduler's pruning of states, which walks the history for each analysis, comes third. The cure is to take ended programs out of the placement, which every reader and the failover would have to follow. It is not built.

On real processes, with those 25 analyses recorded, two workers and four cores of a busy machine, we ran 48 legs once. From the ninth on, the median pause of each eight was 0.94, 0.90, 1.10, 1.04 and 1.02 s, and the worst 1.16 s.
So the goal of under a second is missed once about 25 legs are retained. On two cores each and side by side, 16 legs paused for 1.2 s now and 3.1 s in 0.7.0, most of which is due to earlier changes.
With a leg after every step, the recorder falls behind in both: it ended 27 s after the close now, and 14 s after it in 0.7.0, whose run had taken 30 s longer. Every row that we looked at was `ok`, and the last value right.
