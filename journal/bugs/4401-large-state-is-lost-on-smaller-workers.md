# 4401: A large state is lost on smaller workers

State: fixed. Harm: lost. Found by the tester `backup`, a model.

## How it showed

A saved state of 320 MB from one rank started afresh on 24 ranks and 12 workers, at the limit for which `plan --keep` said that it goes on.

## Cause

Each worker's helper process read the whole old chunk to cut out its own part. No plan knows the size of old chunks, so the helper was killed for memory, and that counted as a damaged file.

## Fix

The helper reads up to 16 MiB of an old partition. It maps the arrays beyond that from the file, after a pass that compares their checksums, and copies out only its own elements.

Three things still take an old chunk whole: a pickled object, a lag of over 2 GiB in one chunk, which is pickled too, and a state whose type an edit has widened.
A helper that dies twice still counts as a state that cannot be read.

## Test

`test_a_chunk_that_exceeds_the_room_is_checked_and_read_without_taking_memory` in `tests/unit/campaign/test_damaged_files.py`. With `read_slots` changed by hand to ignore its room, all three of its cases fail on the memory that they take.
The tester's case passes, at the 501 MB that the plan now names.

## Cost

The used elements are read twice, mostly from the page cache. A disk fault during the second read ends the helper with SIGBUS, and it is started once more. Neither was measured.

## What did not work

Cutting the elements out while the file streams by was rejected on paper. It needs code for records, both orders and lists of indices, all of which NumPy does for a mapped array.
