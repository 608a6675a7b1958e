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
- The tests' judge leaves out the time in which the kernel says that other programs had a rank's core. A longer allowance would have hidden real waits too.
- Linux shares cores between sessions first. Each worker of a test has its own, so its niceness counts only among its own executors.

## Checking the changed tests with planted bugs

The first rule for the judge subtracted every wait for a core, of the caller and of the bridge's thread. That hid two kinds of fault.
These calls ran on one crowded core, and a `put` may take 0.45 s in a test.

| The call | It took | Judged by the first rule (5bf70bf) | Judged now |
|---|---|---|---|
| It sleeps, while the bridge's thread waits for the core | 0.50 s | 0.24 to 0.27 s | 0.50 s |
| The process's own threads crowd it out | 0.70 to 0.83 s | 0 s | 0.70 to 0.76 s |
| It computes for 0.08 s among other programs | 0.52 to 0.57 s | 0 s | 0.13 to 0.15 s |

Now only the caller's wait counts, less the CPU time of the process's other threads.

The tests of solvers that hold the GIL lift the limits on the catch-up. So they cannot notice a limit that is too small, or a catch-up that waits for a timer.
`tests/unit/bridge/test_catch_up.py` catches both, without real time.

The test of a failover under the GIL passed without `finish_failover`, because a handshake over loopback fits into the ordinary turn.
Its rank now ends that turn amid the handshake, as a slow link would, and the test fails without the longer wait.

## Ranks that outlive their run

The test in which an operator gives up silent ranks failed in one whole run of three, and in one of eight runs alone.
If the test was slow to stop the woken ranks, they caught up past the end of the aborted run, and the judge wanted results for those steps too.
A pause of 0.3 s there made it fail each time. The judge is now told that the run was given up, and the test itself demands a result for every step that the run had reached.

## Where the suite's time went

`PYTHONDONTWRITEBYTECODE` was set where the suite ran, and uv compiles nothing when it installs. So every process of every test compiled NumPy, Dask and our source anew.
`conftest.py` now drops that variable. Three tests on real processes went from 50 CPU seconds to 29, in one run of each. The tests of an analyst's own modules
then meet cached bytecode, as most users do, and they passed.

The simulator has no such waste. In a profile of five seeds, the invariants took a third of the time, and the rest was spread thin. A slow seed is just long: 53 has 160,000 events.

Every sixth file of a plain `pytest` took 1,610 s in all, at loads of 100 to 190 on 32 cores. That suggests 11 to 14 minutes for the whole on 14 processes, so it now uses up to 18.
On two cores that others used too, the 73 tests that we thought most likely to need more all passed.

## Naming the simulator's scenarios

A seed's range used to select its kinds of trouble. To show that names changed no story, we took a digest of the time, the receiver and the message of every event, before and after.
All 437 seeds that the tests list gave the same digests, over 7.0 million events. They ran without the patches that some tests add.
