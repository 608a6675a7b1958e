# Testing the fixes for saved states and replaced clusters

The tester was a model that had not written the fixes of 7540, 8001, 8046, 8103, 8406, 8407, 8954, 8004, 8027, 8703 and 8102.

## What was tried

Three ranks put steps all the time, while allocations ended under them: 35 ends in five chains, on real processes in network namespaces. The ends were SIGTERM in random orders, kills, pauses of over 22 s, and losses of power with `give-up`.
The scheduler and the recorder were inside or outside the allocation, in all four ways, and the ranks often redistributed just before or after an end.
The state counted each step by its number. A checker compared the ranks' receipts, three readers and the recording.

## What held

No step was counted twice, no verdict was split, no state started afresh, and every value named each accepted step that it lacked. No pause cost a step.
Two of the ends by SIGTERM did. One is 9502. In the other, the script's kill came after 6 s, while promised steps were still being accepted.

The cases of 8004, 8027, 8102, 8103, 8406, 8407 and 8954 pass. That of 8046 fails on a busy machine, and so does its control: its pause comes after the handover, so it kills the only worker.
With the pause sent 10 ms after the log's entry, it passed three times in three. 8703 was not tried on real processes.

## Finds

- [9501](../bugs/9501-a-step-is-published-again-with-another-value.md), fixed: the fix of 8407 gave one step of one run two `ok` values.
- [9502](../bugs/9502-a-recorder-that-is-signalled-as-it-starts-saves-nothing.md), open: a recorder that gets SIGTERM as it starts saves nothing.

## Changed tests

| Test | Verdict |
|---|---|
| `cluster/test_replacement.py`, the silent cluster | As strict. It now consents, and a new test demands that nothing is lost without consent. |
| `cluster/test_replacement.py`, both holders killed | As strict. It makes sure of the gap that it demands. |
| `recovery/test_takeover.py` | Stricter: no paused worker is given up, with or without ranks. |
| `recovery/test_catching_up.py`, the timeout | As strict. |
| `promises/mixed/combined.py` | Stricter: an excuse is gone. |
| `recovery/test_stand_ins.py`, `cluster/test_stand_ins.py` | As strict for the new rule. The planted crash is narrower: a job that crashes a scheduler merely by having a record is no longer covered, as the cost of 8027 says. |
| `recovery/test_maintenance.py` | As strict. The story fails with the planted bug, and passes without it. |
| `model/leadership.py` | Stricter, by one invariant and three planted errors. |

This tester changed two tests, which somebody else should read.

- `recovery/test_recall.py` demanded a value for steps that the lost workers may have published. It now demands that exactly those are missed, and that later values have them.
- `recovery/test_catching_up.py` failed because one rank had heard that step 20 was accepted when the power went, and the others had not. Ranks may now differ only on steps that the old cluster has published.

## Leads

- A recall takes one epoch for each analysis: six analyses took six further epochs in the simulator.
- Each step whose result is missed raises its own `ResultsMissed`, which says "no longer retained".
- A new cluster gets the steps that a rank put after its primary fell silent. If only the way back was cut, the old cluster may have published them too, under its own run.
