# Finding the tests that fail by chance

## The problem

One test failed in CI and nowhere else: a rank had been told `skipped` while the status said `healthy`. Running it 27 times on a crowded core never repeated that.

## What found such faults

| Method | Runs | What it found |
|---|---|---|
| The whole suite, repeated | 3 | Nothing. |
| The whole suite in shards of 2 shared cores | 4 | A `put` that waited 0.5 s for a core, and a demoted executor that other processes starved. |
| A sleep of up to 0.15 s at random in each `Shell.flush` of the workers and the scheduler | 1 | Nothing. |
| The same with 0.35 to 0.5 s, in the ranks too | 4 | Three faults of the product: `client.array` gave the arrays of a run that had just closed, `cancel` named too late a step, and the demo's page missed the last captures. |
| Nine tests at a time on 3 cores | 1 | The real-process test of the scheduler's traffic fails there, and so does the run of 64 ranks. Both need more than a third of a core. |

The random sleep is a patch of ten lines, and is not in the source. It is the method to try first.

## Decisions

- A rank decides a skip alone, so the status can only follow. Tests wait for a status that covers their latest put.
- The tests' judge leaves out the time that the kernel says a rank waited for a core. A longer allowance would have hidden real waits too.
- Linux shares cores between sessions first. Each worker of a test has its own, so its niceness counts only among its own executors.
