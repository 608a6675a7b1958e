# 6023: The refusal of `sel(time=)` gives advice that spoils an average

State: fixed. Harm: promise. Found by a model.

## How it showed

The refusal suggested `np.where` on `x.time`. Inside a time average, the zeros then counted, which gave 12.8 for 25.5.
The first example of streams also took `phi - phi.lag(1)`, which spans several steps after a skip.

## Fix

The refusal now spells out the average of a slice of steps. The example streams a product, and the page names `window(2)` for pairs, which fills afresh after a skip.

## Test

`test_what_the_refusal_of_a_time_suggests_gives_the_mean_of_the_chosen_steps` in `tests/unit/graph/test_labels.py` runs the very text of the message.

## What did not work

On paper, `time_average(x * late) / time_average(late)` with `late = x.time > 100` takes in half of the interval before the first chosen step, so it is not suggested.
