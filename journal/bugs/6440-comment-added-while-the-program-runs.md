# 6440: A comment that is added while the analyst's program runs starts states afresh

State: fixed. Harm: promise. Found by the record tester, a model.

## How it showed

The tester added an import line to a module while a long check ran. The check then submitted the same functions to a new cluster with `resume=`, and each scan said "its definition has changed".
A comment above the functions does the same, on 0.7.0 too. The old states stayed, and could be adopted.

## Cause

A function counts by its syntax tree only if its file still compiles to the same code object, and otherwise by its bytecode. Code objects compare their line numbers too, so a function that had only moved changed from one digest to the other.

## Fix

`SourceFile` also accepts a function of the same qualified name whose code differs only in its positions. Defaults and variables count by value as before.

## Test

`test_a_function_keeps_its_text_if_an_edit_after_it_ran_only_moves_it` in `tests/unit/campaign/test_identity.py`.

## Cost

None for a file that has not changed. If the function itself was edited after its import, or the file has a syntax error just then, it still counts by its bytecode.
A state that an earlier release began from a moved function has the bytecode's digest, which no fresh program matched either. It goes on by `adopt`.
