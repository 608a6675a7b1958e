# 706: The documents disagree, and promise less than the design

State: fixed. Harm: promise. Found while the promises of 0.5.0 were listed.

## How it showed

The documents of 0.5.0 contradicted each other in 18 places, and promised less than the brief or the design in 19. For example, one page said that `close(timeout=None)` sets no limit, and another that a closing rank gives up after 600 s.

## Cause

A short page said a thing without its exception, or a weakness was written down as a limit where it should have been a bug.

## Fix

Each place was read again, beside the code. Only the last contradiction needed a change of the product.

| The contradiction | What holds |
|---|---|
| 1. The limit of `close` | The stronger: a timeout of the caller's own replaces the 600 s. |
| 2. How long a new scheduler waits | For as long as it takes, once one old worker has told it of the others. With no word from any, 40 s ([111](111-frozen-machine-erases-campaign.md)). |
| 3. A step that nobody asks for | It is accepted while a job runs, and skipped while none does. |
| 4, 5. What a hung analysis costs | The stronger. What falls short of it is bugs [114](114-suspended-analysis-loses-steps.md), [515](515-hung-job-blocks-the-next-run.md) and [517](517-hung-analyses-starve-a-healthy-one.md). |
| 6. "Never waits" | `put` never waits for an analysis beyond its bound. The README now says that, and keeps its line on `close`. |
| 7. `wait_for_analysis` and recipes | It waits 2 s beside a higher priority. Waiting longer would let a lower job hold the simulation back. |
| 8. A second simulation | It ends the first one's run only if no machine of that run answers. |
| 9. An alert and the field | It waits for the field in the cases that the reference lists. |
| 10. The sketch | The README now says "usually", and "broad modes". |
| 11. A mode's sign | A POD goes by its published entries. |
| 12. A clock that goes back | See [220](220-clock-goes-back.md). |
| 13. The token | It is never sent within the cluster. A browser sends its token to the dashboard. |
| 14. The room for states | 100 checkpoints. `--help` was wrong. |
| 15. The script's warning | The two times may add up to it exactly. |
| 16. C calls after a failed open | They fail, and do no harm. |
| 17. The version of Python | It matters for functions that cannot be imported. |
| 18. `since` in `watch --json` | The stronger: it is there now. |

| The weaker promise | How it ended |
|---|---|
| 1. A `pending` step has one copy | A limit: the loss of both copies. The hung analysis' part is bug 114. |
| 2. Firewalls | Bug [112](112-refusals-from-a-firewall.md). |
| 3. The 40 s | A limit, which takes a second fault. See 111. |
| 4. Memory after a machine's loss | Bugs [408](408-machine-loss-overfills.md) and [115](115-accepted-step-skipped.md). |
| 5. Dropped results | Finite memory cannot keep an endless stream for a reader who may never come. For recordings it is bug [326](326-results-never-recorded.md). |
| 6. A rank without a core | A limit. See [512](512-put-on-a-busy-core.md). |
| 7. A long `close` | A limit: data cannot be safe before the links have carried it. The caller can pass a timeout. See also [506](506-close-waits-for-a-halted-cluster.md). |
| 8. A contract that is wider than needed | A limit. |
| 9. A hung analysis' memory | Bugs [504](504-hung-low-job-stops-top-alert.md), 515 and 517. |
| 10. A higher priority that comes late | Bug [521](521-lower-priority-holds-back-higher.md). |
| 11. Shared work | It is within one job, and so one priority. Each such analysis needs the work that hangs or crashes. |
| 12. Steps and lags at a restart | Bugs [306](306-edit-drops-a-step-from-a-state.md), [307](307-large-lags-lost-at-a-restart.md) and [308](308-hung-recipe-leaves-steps-out.md). A killed cluster has lost both copies. |
| 13, 14. Definitions that mix | Bug [318](318-definitions-mixed.md). |
| 15. Runs and clocks that look alike | Bugs [313](313-restart-follows-mistaken-run.md) and 220. |
| 16. `version=` with other units, or a wider slice | A limit. The state has no past for the new cells, and sums in other units would be wrong. |
| 17. A resumed full POD stays one | A sketch could not open that state whole. |
| 18. Recordings | Bug [325](325-recording-after-power-loss.md). The room for captures is the user's own setting. |
| 19. Swap | A limit. Only an administrator can let a process lock that much memory. |

## Test

`test_cluster_status_and_watch` in `tests/cluster/cli/test_cli.py` compares the fields of `watch --json` with the manual's example, and so fails without `since`. No test can tell whether two sentences agree.

## Cost

Each line of `watch --json` has one more field.

## What did not work

Nothing else was tried.
