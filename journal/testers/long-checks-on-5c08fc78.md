# The long checks and the cases of 0.5.0, on `5c08fc78`

The lead ran both beside seven other models' tests, at a load of 50 to 160 on 32 cores.

## `python -m tests.promises`

22 of the 28 checks kept every promise, `endings` and `kept` among them. These six failed.

| Check | Why |
|---|---|
| `hanging`, `hanging-carried` | A job was refused. Their limits were within 1% of the old plan, which this commit has raised. |
| `tight-memory`, `tight-memory-spread` | The analyst ended at the start. Their limits are as tight, so it was probably the same refusal. |
| `neighbours --cases hangs-beside` | The alert got 191 of 201 steps. That is bug 3528. |
| `endings-slow-links`, seed 123302 | A stand-in took over while a rank was paused, and six ranks named step 15 as undelivered. That matches what is left of bug 3522. |

## The cases of 0.5.0

169 of 191 passed.

| Bugs | Why not |
|---|---|
| 115, 116, 213, 219, 313, 512 | As on `b4ebbfcf`. |
| 119, 220 | They are what is left of 4508 and 4213. |
| 110, 329, 330, 418, 419 | They need `faketime` or other Pythons, and were not run. |
| 207, 517, 521 | The higher plan refuses their jobs at the cases' fixed limits, so they gave no verdict. |
| 515 | The next run's job was refused for a hung analysis' memory, at the case's fixed limit. The owner of the memory plan saw that on `e4abf3c4` too. |
| 131 | The case stops the scheduler and removes its file, while stand-ins live on. Since the fix of 4506 a living cluster keeps its jobs, and only `tailrace stop` ends it. |
| 326, form `d` | It gave 0 of 20 captures, and did so in 1 of 16 reruns. The case gives the second recorder 10 s. In 24 more runs with 25 s, one had killed the first recorder as it made its lease. Its successor began after 12 s more, and saved all 20. |
| 335 | The case's own mount was busy. |

## The cases of `b4ebbfcf`, on `194d68c4`

214 of 223 passed, beside eight other models' tests. Those of 4129, 4213, 4415, 4508, 4521 (two), 4531 and 4613 failed, and those bugs were open then. That of 4131 gave no verdict, since the higher plan refuses its job.
