# 202: A sketch gives weights to the wrong cells

State: fixed. Harm: wrong. Found by the answers' tester.

## How it showed

The default POD of a 268 MB density with the axes (species, r, theta, zeta), and weights of the shape (2, 512, 1, 1), had a variance 17 times too high, with an `error` of 0.8%.

## Cause

The fold moves short axes to the middle. The field and static weights were transposed for that, but NumPy weights were only reshaped. The tests had weights along one axis, where both are the same.

## Fix

They are transposed. A saved state is spoiled exactly if reshaping and transposing give different arrays. In that case the scan is marked as revised, so it takes up no state without that mark, even under `version=`, and its first result says why. All other sketches resume.

## Test

`test_weights_reach_their_cells_under_every_order_of_axes` and `test_only_a_state_whose_weights_were_scrambled_cannot_be_taken_up` in `tests/unit/analyses/test_analyses_sketch.py`.

## Cost

None, apart from the spoiled states.

## What did not work

The definition's digest was the first idea for setting those states apart. It has only the public calls, and `version=` overrides it, so the mark is in the state's shapes.
