# 5467: A job is refused once a trial call has filled a package's `cached_property`

State: fixed. Harm: stops. Found by the tester `recipes`, a model.

## How it showed

A function that uses `tifffile` is tried once in the script, and is then refused: "tifffile.tifffile.TIFF.PHOTOMETRIC_SAMPLES[0] was 1 where the call was written, but is absent on the workers". Nobody has changed a setting (U1, L8). The case has the same form in a small package. The control without the trial passes, and so does b4ebbfcf.

## Cause

By reading: `settings._contents` lists an object's `__dict__`, where `cached_property` keeps its memo, and `writes.py` sees no write.

## Fix

A `cached_property` with plain values is worked out once more in the analyst's process. If it gives what the object holds, nobody has changed it, and it is left out. A worker looks the other attributes up as code would, so that any lazy one is filled. That also finds `lab.AIR.gamma = 1.4` over a default in the class, which was missed.

## Test

`test_a_lazy_attribute_is_a_setting_only_once_it_is_changed` in `tests/unit/executor/copies/test_settings.py`.

## Cost

The property runs a second time in the analyst's process.

## What did not work

Two simpler rules were rejected on paper. To leave out every cached property would miss one that the analyst has changed. To compare every one would refuse those that tell of the machine, such as a number of threads.
