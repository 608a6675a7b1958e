# Release 0.9.0: the older cases

The lead ran all 520 cases of the earlier releases, on a busy machine and on commits from the day of the release, none of them the last. No control was run.
[Another tester](0.9-t-operator.md) checked the stored data, the old examples and the installation.

| Cases | Passed | The others |
|---|---|---|
| Those for 0.5.0 | 174 of 191 | 114, 115, 116, 119, 131, 213, 219, 310 to 313, 512, 515, 517 and 521. |
| Those for `b4ebbfcf` | 212 of 223 | 4131, 4132, 4217, 4312, 4404, 4405, 4412, 4414, 4521, 4531 and 4712. |
| Those for 0.8.0 | 102 of 106 | 8701, 8953 and 8957 are open, and 8953 also lacked JAX. That of 8004 failed in 4 of 12 runs, which is [11501](../bugs/11501-a-lower-jobs-last-skip-is-missed.md). |

Every case in the first two rows that did not pass [did not pass on 0.8.0 either](release-0.8.md#the-old-cases), as it is written. We did not run the mended copies again.

The counts include second runs. Most of those gave a case what it had lacked: `TAILRACE_LAUNCH`, another Python, or libfaketime.
340, 615, 8047 and 8409 reached no verdict on crowded cores, and passed on free ones. We did not trace that. 615 did so twice, and one of those runs hung.

## The long checks

[Fourteen held](0.9-strict.md) with fresh seeds, before the last fixes.
On the released source, `soak`, `endings`, `waking`, `campaign` and `neighbours-0` held with fresh seeds, and `combined-one-leg` and `mixed-priorities` with the seeds of CI. The others were not run on it.
CI runs only those two. A seed fixes the faults but not their timing, so each further check is one more chance of a failure by chance.
