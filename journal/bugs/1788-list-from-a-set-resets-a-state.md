# 1788: A helper's list that is made from a set resets a state by chance

State: fixed. Harm: lost. Found by the third tester of analysts' code. 0.5.0 has it too.

## How it showed

A helper in a plain subfolder had `FIELDS = list(set(WEIGHTS))`, with two names. In the next batch job of the unedited recipe, the analysis started afresh "since its definition has changed".
Of twelve such analyses, 1, 2 and 4 did so in three trials, and 5 in one trial of 0.5.0. None did with `sorted`, or with one `PYTHONHASHSEED` for both jobs.
The same list in the recipe itself, or in a helper beside it, reset the state whenever its order differed.

## Cause

Executors have one hash seed ([1649](1649-dict-state-goes-by-position.md)), but `tailrace submit` drew its own, as did the two fresh imports that it compares its modules with.
If those two agreed on an order, and its own differed, the list was sent as a setting ([813](813-changed-module-setting-is-ignored.md)). It then entered the definition. A recipe's own variables always do.

## Fix

`tailrace submit` runs the file in a child process with the executors' seed, and no longer starts itself again. In a Python program the list is one of the recipe's inputs, by [the one rule](../observed-reads.md). Another order there is another value, which may stack an average's rows differently, so the state starts afresh and says so. The manual says to sort it.

## The partial fix of 0.6.0

This section and the cost below describe that release.

`tailrace submit` starts itself again with the executors' seed, unless the user has chosen one, and the fresh imports get the same. So the command has one order everywhere, and in every batch job.

A Python program that calls `Client.submit` has drawn its hashes already, and no other process can be given those. If a variable there has an import's items in another order, the comparison goes on with up to ten seeds. What differs between any of them is not sent.

What remains is in such a program: its own variables that were made from a set, and a helper's value that is no mere reordering, such as `list(NAMES)[0]`. For a set of two names, the ten seeds also agree once in 512 times.

## Test

The analysis `set` of `test_another_processor_resets_no_state_and_an_edit_only_those_that_it_reaches` in `tests/cluster/campaign/test_recognition.py`.

## Cost

`tailrace submit` starts about 0.2 s later, and `ps` shows it under Python's name. A program without a fixed seed imports a helper up to ten times, if that has both a setting and a reordered variable.

## What did not work

Two rules for a program were rejected on paper. Importing in a forked child would keep the hashes, but a fork can hang beside the client's threads, and it keeps what the analyst has set in libraries.
Giving both imports the executors' seed would send every such list, and so reset the state in most batch jobs.
