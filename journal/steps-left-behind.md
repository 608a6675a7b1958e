# Was "Saved" broken when ranks left steps behind?

## The problem

`python -m tests.promises.endings endings --seed 60288 --seconds 480` failed once on 0.7.0, beside the other long checks. In a run in which three ranks were killed, three others left steps 25 to 28 `pending` at `close`.
Rank 0 had those steps as `accepted`, and each analysis had eight `lost` steps. Only that account was kept, and no log.

## What we tried

| Try, on 0.7.0 | Runs | Showed |
|---|---|---|
| The same seed | 44 | 0 |
| The same ending with every fault, on a busy machine | 69 | 0 |
| The same ending with cuts of 3.5 to 5 s | 64 | 0 |
| The simulator, with a rank killed and a worker killed or paused | 300 seeds | 0 |
| The simulator, with a rank killed and another rank's bulk link held up (on the present source) | 1 | 1 |

The first four were wrong guesses, or too rare. The last gives the same account: steps that are `accepted` on rank 0, `pending` on the stalled rank, and `lost` for the analysis.

## The cause

A step that a dead rank never delivered is committed as `lost`, whatever the other ranks have sent. A rank that hears of that commit in an aborted run calls the step `accepted` only if its primary has confirmed its piece (`Outbox.judge`).
Otherwise the cluster may have given up on that very piece, so the step stays `pending`. A bulk link that TCP has backed off, or a new primary, can leave a piece unconfirmed for that long.

So nothing that was saved is lost. The step was never whole, and the checker's rule for a step that is accepted on every rank that it needs did not object. This is the only cause that we found for that account, but we could not prove that it was the cause of that run.

## What changed

The rank is right, since `accepted` might be false there. The checker was wrong to want every step delivered. It now excuses a step only if no analysis used it, one reports it `lost`, and a rank that never closed had not had it accepted.
`tests/unit/test_checker.py` shows that it still objects if any of those is missing, and `tests/simulated/recovery/test_closing.py` has the story.
