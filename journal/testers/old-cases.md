# Old cases that had no verdict

Several testers' cases no longer reached their triggers, mostly because the memory plan has risen. In one case the same job needs 514 MB where `5c08fc78` asked for 487 MB.
We changed only their set-up, but for 310. Each verdict is from one run, and we did not run the controls.

| Bug | Change | Verdict |
|---|---|---|
| 102 | 464 MB for 420 | Both forms pass. The form with a crash also passes at 446 MB, which adds just that rise of 26 MB. So we see no regression beyond the higher plan. |
| 110 | Debian's faketime | Both cases pass. None of 342 and 346 accepted steps lacks its sum. |
| 114 | 1,009 MB for 985 | It passes. |
| 115 | A new check, `tests.promises.two_takeovers` | It passes, and fails with the fix undone. |
| 207 | 313 MB for 300 | It passes, with 47 right peeks. |
| 310 | A missing row no longer breaks the case | Nothing of the abandoned run is used or shown. But see below. |
| 335 | The remount is repeated while the disk is busy | It passes, with all 70 rows. |
| 515 | 687 MB for 674 | `slow` passes. The form with a hang still fails. See below. |
| 517 | 603 MB for 525 | It passes. The healthy job has its last 15 steps, and three of four hung jobs are suspended. |
| 521 | 514 MB for 400 | The higher job is refused, which the bug's entry records as a changed promise. The other two cases pass. |
| 4131 | 322 MB for 265 | It passes. The first refusal named 277.6 MB, and at 278 MB a second one named 321.7 MB. We did not trace that. |

**310.** Where the abandoned run had passed the restart's step, the analysis now starts afresh and says that two runs may have led up to it. `open_results` then shows no row of steps 0 to 29.
On `5c08fc78` it went on from the rollback's state after step 19. By reading, this is the rule for rivals in `protocol/state/parents.py`. The form `short` still goes on from step 19.

**515.** The next run's job is refused, and told to cancel the hung one, as the bug's entry describes. That is no regression: `5c08fc78` refused it at 674 MB, and `b4ebbfcf` at 1,200 MB.
But it is not confined to the least memory. The job is refused at 687, 1,200 and 1,500 MB, and starts at 3,000 MB.
