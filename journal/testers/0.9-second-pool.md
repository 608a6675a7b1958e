# A second look at the late fixes to pools and floods

A model read the release's last fixes to pools, to floods (521 and 10351), and to 8028 and 10502. It tried to break them for 25 minutes on four busy cores, with the product's own programs as separate processes.
A scan's members kept a running sum. Each accepted step had to have its row, with the right value, or to be in a saved state at the kill.

## Finds

| Bug | Harm | What showed | Runs |
|---|---|---|---|
| [10600](../bugs/10600-a-cut-off-machine-stays-home.md) | lost | In a full pool, a machine that is cut off keeps a member's recorder, so a time limit saves nothing. | 3 of 3 |
| [10602](../bugs/10602-a-pool-gives-a-worker-its-second-signal.md) | lost | A pool gives retiring workers their second signal when their member moves late. | 4 of 4 |
| [10601](../bugs/10601-a-member-is-moved-from-the-side-that-serves-it.md) | stops | A member is moved from the side of a cut that serves it. This came with the fix of 8505. | 5 of 5 |
| [10603](../bugs/10603-a-middle-job-still-skips-for-a-flood.md) | promise | A middle job skips 1 to 4 of 120 steps beside a lower flood. | 6 of 6 |

## What held

Each of these ran once.

- **The deleted cases** of 8504, 8505, 8519 and 10102 passed, and so did the finder's script for 10502.
- **Slurm.** A pool on three nodes met a time limit, `scancel`, and another time limit, while three members ran on. They returned each time. Every accepted step was saved and had its row, and the sums were unbroken.
- **Cuts.** Members of a pool with room moved from a machine that was cut off, and a time limit then lost nothing. Members that closed or were killed behind a cut were recorded once it healed.
- **A flood and a hung analysis** cost a third member no step through a cut, its healing, and SIGTERM to another machine's agent. No member lost an accepted step.
- **A cancel and a new submit** 2 s into a cut kept every member's sum. The 13 steps between the two jobs are recorded as missed.
- **8519.** A paused machine's dead member gave its place to another, and was recorded whole when the machine woke.
- **SIGTERM to three agents alone,** 0.3 s apart, cost four members no step. No kill followed.
- **8504.** After `tailrace stop` and a new start, the members that got a place returned, and their first values named the gap.
- **8028.** A stream outlasted a cut of 50 s with the scheduler and three of four workers on the far side, and gave every accepted step once. A reader that was cut off with a worker counted as gone after 30 s.
- **521.** The top job skipped no step in six runs with three priorities, a slow middle job or a killed worker. Every value of all three jobs was right. The finder's scripts for 10000, 10001 and 10003 passed.

The fixes of 10452 and 10453 were only read.

## The changed tests

No old test was called wrong, and none had its limits, timing or seed changed.

| Change | Verdict |
|---|---|
| The expected failures of 8856 and 521 became plain tests. | As strict. Their bodies are the same, and both fail on the code before the fixes. |
| The generator lost its excuse for a stream that ends behind a cut. | Stricter. The new test of 8028 fails on the old code, and the older test only shares its reader now. |
| The test of 8009 gained a period of 0.2 s, as an expected failure. | As strict, since the old case stays. |
| The test of a renamed directory gained the case of one that is put back. | Stricter. The old case stays, and the new one fails on the old code. |
| The case of 8504 gave way to a test on real processes. | As strict for the member's return, and it fails on the old code. Its job is not kept, as the case's was. |
| The case of 8519 gave way to a test on real processes. | It pauses the machine instead of cutting it off, and checks the dead member's rows too. So it is at least as strict. |
| The case of 8505 gave way to a test with a deaf port, and two unit tests. | **Less strict.** No passing test cuts a real network under a pool and sees a new member served. |
| The case of 10102 gave way to a unit test with mocks. | **Less strict,** though it repeats better. No test sends two machines SIGTERM a moment apart and checks the saved states. |

The last two cases still pass, and should come back as ordinary tests.

## Leads

- If machines of two places join one after another, members take both places of the first two, and a third member waits beside the last machine's two free places. That showed once, and is allowed by the manual.
- Under 10602, a kept job whose analysis or recorder is behind should lose accepted steps too. That was not run.
- Under 10601, `--lost-timeout` could give up the one worker that has the accepted steps. That was not run.
- A stop of the cluster is often followed by "Worker ... is silent, and may not have stopped" for a worker that had retired.
