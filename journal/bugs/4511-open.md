# 4511

State: open. Harm: hole. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Three unsafe defaults have only a warning. A short `TAILRACE_TOKEN` is taken, and can be guessed from one handshake. Resuming runs the pickles of a directory that anybody may write. The dashboard takes the cluster's own token over plain HTTP, also beyond loopback. From reading.

## Fix

None has landed.

## Test

None yet.
