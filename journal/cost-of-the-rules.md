# Did the rules that replaced the guesses slow the main job?

They were not meant to change its speed, but they touch `put`, the executor's messages and every reader. So 0.7.0 and the new source ran in turn, three times each, on a 32-core EPYC that ran nothing else.

```sh
python -m benchmarks.live --pin --shape S --steps 30 --warm 3 --period 0.3
python -m benchmarks.live --pin --shape L --steps 7 --warm 2 --period 2.5
```

Every answer was right, and no step was skipped. Each figure is one run's median, in the order of the runs. "Waits" is how long the machine's cores waited for their host in a run of about a minute.

| | 0.7.0 | `6079c30e` | 0.7.0, later | `78774a08` |
|---|---|---|---|---|
| Waits, s | 187, 98, 106 | 112, 127, 103 | 89, 12, 132 | 241, 64, 110 |
| S: stall, ms | 19.5, 4.4, 6.5 | 9.2, 5.3, 5.8 | 0.60, 0.59, 22.8 | 23.4, 0.89, 8.2 |
| S: last result, ms | 71, 48, 49 | 56, 52, 53 | 39, 38, 71 | 80, 41, 59 |
| S: workers' CPU a step, ms | 288, 247, 256 | 260, 257, 258 | 217, 206, 275 | 287, 231, 265 |
| L: stall, ms | 44, 44, 36 | 34, 43, 44 | 103, 37, 46 | 43, 75, 37 |
| L: last result, ms | 801, 703, 647 | 676, 690, 697 | 718, 573, 566 | 555, 607, 513 |
| L: GB/s a worker core | 0.47, 0.75, 0.79 | 0.79, 0.75, 0.78 | 0.50, 0.88, 0.87 | 0.90, 0.81, 0.92 |

The host was very busy, and the figures follow its waits more than the version. On L there is no loss to be seen. On S the stall varied fortyfold for one version, so it says nothing.
In the first series, runs with like waits had S's last result 3 to 4 ms later on the new source. That may be real, and needs a quiet host. No figure of the manual was changed.
