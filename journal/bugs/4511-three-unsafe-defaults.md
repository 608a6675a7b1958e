# 4511: Three unsafe defaults had only a warning

State: fixed. Harm: hole. Found by a model that read `b4ebbfcf`.

## How it showed

A short `TAILRACE_TOKEN` was taken, and can be guessed from one handshake. Resuming ran the pickles of a directory that anybody may write. The dashboard took the cluster's own token over plain HTTP, also beyond loopback.

## Cause

Nothing checked. The manual warned of each.

## Fix

- **The token.** A scheduler refuses a `TAILRACE_TOKEN` of under 32 characters, and so does the dashboard of a recording. A scheduler that finds such a token in an earlier contact file makes a new one.
  Diallers need no rule: no cluster has a short token, so theirs is simply wrong. Length is all that can be checked, so 32 equal letters pass.
- **The directory.** `storage.check_guarded` refuses a file or folder that everybody may write to, and another user's entry in such a folder if that lacks the sticky bit.
  `--keep`, `resume=` and `adopt=` check at submit, and a worker checks again before it reads a state, since a recipe may wait for days. The stored texts of the recipe run too, so they are checked as well.
  Tailrace itself no longer gives everybody the right to write, or it would refuse its own directory under `umask 0`. A group's shared directory still works.
- **The dashboard.** The server takes the cluster's token only from a loopback peer. That alone would refuse a token that has already crossed the network, so a page from another host sends only what has a viewing token's form.
  A cluster's token of exactly 32 hex digits has that form too, and is sent once and refused. With redirected output the command used to point to the contact file, so it now names a private file with the viewing token.

## Test

`tests/unit/test_unsafe_settings.py`; in `tests/cluster/cli/test_cli.py`, `test_a_scheduler_refuses_a_token_that_could_be_guessed` and `test_nothing_resumes_from_a_directory_that_everybody_may_write`;
and `test_a_page_from_another_machine_sends_only_a_viewing_token` in `tests/cluster/dashboard/test_dashboard.py`.

## Cost

Two `stat` calls for each saved file at submit, which we did not time. A mount that shows mode 777 for everything cannot hold a kept directory until it is mounted with a mask.

## What did not work

We thought of excusing an open directory below a private one, and did not build it. Whether strangers can reach it then depends on every parent, on each machine's mounts, and on where it lay before.
