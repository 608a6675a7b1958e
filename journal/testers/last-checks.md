# The last checks of 0.7.0

The lead, a model, ran these. `269cca24` is the last commit that changes the source.

## The long checks

On `269cca24`, `python -m tests.promises` kept every promise in all 29 checks, side by side on an otherwise idle machine.

On `f548b603`, under other load, 27 had. `planned-limit` found 5694. `campaign` called a right lag wrong, since its checker did not count a lost step as the manual does. A reviewer agrees with that repair.

## The cases of `b4ebbfcf`

On `09eccf78`, 214 of 223 passed.

| Bugs | Why not |
|---|---|
| 4129, 4521, 4531 | They are open. |
| 4218 (`empty`), 4308 | **Later fixes had brought them back,** those of 5563 and 5123. Both are fixed again, and their cases then passed. |
| 4131, 4404, 4405 | The higher plan refuses their jobs. They pass with 322 and 702 MB in place of 265 and 700. |
| 4414 | It gives no verdict, since a step whose particles have no room is now skipped. |

Both bugs had tests of their own, which went on passing. Run all cases after each batch of fixes, and not only before it.

## The cases of 0.5.0

On `269cca24`, 170 of 191 passed.

| Bugs | Why not |
|---|---|
| 116, 213, 219, 313, 512 | As on `b4ebbfcf`. |
| 119, 220 (a) | They are open. |
| 102, 114, 115, 207, 310, 515, 517, 521 | Their set-ups are outdated. [Mended copies](old-cases.md) give verdicts, and those of 515 and 521 still fail. |
| 131 | Only `tailrace stop` now empties a living cluster. |
| 329, 330, 418, 419 | They need other Pythons, and were not run. |

## The rest

- The demo did 300 of 300 steps from a fresh clone, from a wheel and from a git URL, with the last source.
- [The last record](last-record.md) under load and faults ran on `f2c4e559`, so it lacks the last fixes. It found 5839, and left a suspected loss that nobody has tried to repeat.
- [What the four earlier releases stored](clocks-and-scans.md) resumed on `e4eb1954`, and [their examples](tools-and-old-releases.md) ran on `f548b603`.
- No tester has tried the fixes of 4218, 4308, 4508, 5711, 5712, 5721, 5737, 5738, 5756, 5759, 5781, 5782, 5785, 5786, 5789, 5801 to 5806, 5821, 5833, 5835, 5838 and 5839.
