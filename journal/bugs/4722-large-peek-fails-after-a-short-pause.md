# 4722: Large peek fails after a short pause

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A peek of 96 MB raises `CaptureLost` if its client pauses for 8 s during the download. The scheduler drops the peek after 5 s, and the download lies outside the code that submits it again (client/client.py:172). 0.6.0 has it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/large_peek_fails_after_a_short_pause.py`, as an expected failure.
