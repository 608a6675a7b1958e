# Failovers, pulses and rebuilt averages

The failover tester, a model, had about half an hour, and four cores of a busy machine.

## What held

Six workers on three network namespaces took four steps a second from eight ranks, each with two arrays of 1.2 MB. The jobs were a real and a complex `time_average`, a window, a scan, a sum and an alert.
Three runs had 50 faults, one at a time. Workers, machines, executors and the scheduler were killed or paused, machines were cut off both ways or one way, and UDP alone was blocked or lost 70%.

- All 1,010 steps were accepted, and each was published once and in order. The five numerical analyses agreed with NumPy to a relative 1e-5.
- Trouble with UDP alone evicted nobody.
- A pause or a cut delayed the alert by at most 0.63 s. A cut in one direction took up to 2.1 s, and killing all of a worker's child processes took 3.9 s. Neither was compared with 0.7.0.

## Beside 0.7.0

| Case | 0.7.0 | This round |
|---|---|---|
| 4,096 ranks on four cores, without a fault | It did not begin in 70 s, with 19 evictions. | Likewise with 15. After the fix of 6721, it began in 15 s with none. |
| 64 busy processes on two cores, five times | No eviction or takeover, and no skipped step | No eviction or takeover, and two skipped steps |
| 512 ranks in two processes, with the scheduler's machine cut off: the latest alert in two runs | 5.5 and 5.2 s | 4.4 and 2.7 s |

The last two rows are from before that fix. The 30 s without an alert, which the author of the pulses had seen, did not come again.

## Finds

- [6720](../bugs/6720-a-joined-step-goes-back-to-its-old-price.md), fixed: why the generator's seed 13 broke `bounded`.
- [6721](../bugs/6721-busy-workers-are-evicted-one-after-another.md), fixed: busy workers were evicted one after another.
- [6722](../bugs/6722-ranks-leave-a-busy-primary.md), open: ranks still leave a busy primary.

## Not tried

Two faults at once, restarts, the recorder, redistribution, particles, old releases' files, the old cases, further seeds of the generator, and the whole suite.
