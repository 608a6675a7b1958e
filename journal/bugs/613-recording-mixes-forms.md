# 613: The page of a recording mixes units, slices and shapes

State: partly fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

A changed unit relabelled the old steps, a changed slice dropped them without a word, and a picture that was all NaN took an earlier shape.

## Cause

A series was kept by name, and titled with the latest unit. A curve had one waterfall, which a new axis replaced. The live page shares both faults.

A field has a variable for each shape, and a row is NaN in all but one of them. So nothing said which had a value that was itself all NaN.

## Fix

A series is kept by its title, which has the unit. A curve keeps a waterfall for each of its last 16 axes. The page shows that of the step in view, and says where the earlier steps are. The recorder notes, in an attribute of a field's second or later variable, the ranges of rows whose value lies there and is blank.

## Test

`test_a_recording_keeps_each_steps_own_unit_slice_and_shape` in `tests/cluster/dashboard/test_dashboard_recording.py`.

For what remains, `test_a_blank_picture_keeps_its_shape_in_a_recording_that_does_not_note_blank_rows` in `tests/cluster/dashboard/test_dashboard_recording.py` is expected to fail.
It records as today, but without the attribute.

## Cost

A new attribute, which older readers ignore. Rows that 0.5.0 recorded lack it, so a blank picture among them still takes the first shape.

## What did not work

Guessing the shape from neighbouring rows was considered. It fails for a run that is NaN from its first step.
