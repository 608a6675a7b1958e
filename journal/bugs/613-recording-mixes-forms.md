# 613: The page of a recording mixes units, slices and shapes

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

A changed unit relabelled the old steps, a changed slice dropped them without a word, and a picture that was all NaN took an earlier shape.

## Cause

A series was kept by name, and titled with the latest unit. A curve had one waterfall, which a new axis replaced. The live page shares both faults.

A field has a variable for each shape, and a row is NaN in all but one of them. So nothing said which had a value that was itself all NaN.

## Fix

A series is kept by its title, which has the unit. A curve keeps a waterfall for each of its last 16 axes. The page shows that of the step in view, and says where the earlier steps are. The recorder notes, in an attribute of a field's second or later variable, the ranges of rows whose value lies there and is blank.

Rows that 0.5.0 recorded have no such note, and their shape cannot be found: 0.5.0 wrote the same bytes for two jobs whose third pictures were all NaN in different shapes.
So for such a row the page draws no picture, and says that the value is all NaN in a shape that was not recorded. A store that goes on in format 3 notes how many older rows it has.

## Test

`test_a_recording_keeps_each_steps_own_unit_slice_and_shape` in `tests/cluster/dashboard/test_dashboard_recording.py`.

The two tests after it read a sample that 0.5.0 wrote, and one of format 3. They replace a test that was expected to fail, and that asked for the very shape which no reader can know.

## Cost

Two new attributes. An all-NaN picture of 0.5.0 is not drawn if its field has several shapes, even if the first was right.

## What did not work

Guessing the shape from neighbouring rows was considered. It fails for a run that is NaN from its first step.
