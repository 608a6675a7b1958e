# 5464: Removing old output folders, or an editor's swap file, resets states

State: fixed. Harm: lost. Found by the tester `recipes`, a model.

## How it showed

Three functions feed sums, and no input of theirs changes between two batch jobs. Each state starts afresh (K7), and all three go on in b4ebbfcf.

- One reads `out/STEP/probe.txt` if `os.path.isdir("out/STEP")`. The simulation makes these during the run, and an old one is removed. The file counts as data, but its folder's presence is compared.
- One begins with `if not os.path.exists("plots"): os.makedirs("plots")`, and has had nothing to save. The empty folder is removed.
- One opens the names of `os.listdir("tables")` that end in `.txt`, and `.gain.txt.swp` appears (the argument `hidden`). The reference says that only the opened endings count.

Each showed in both of two setups, and the control passes.

## Cause

By reading: since the fix of 5264 a folder's presence counts, and `Watcher._fingerprint` never takes a presence for data, even if the folder was made during the run. Since that of 5265 a listing has hidden names, and it was not narrowed to `*.txt` here, where every name had been opened.

## Fix

The fixes of 5264 and 5265 had caused this. A folder that was made during the run is data, as such a file is. Once a function opens some of the names that it lists, a hidden name counts only if it has one of their endings.

The second form makes the same calls as the function of 5264, whose state must start afresh, so no observation can tell them apart. A second fixer looked at the bytecode after the question (`executor/reads/branches.py`).
If the answer is only tested, and both branches meet again after nothing but `mkdir`, `makedirs` or `print`, it cannot change a value, and the folder does not count.

## Test

The lines with `.swp`, `os.mkdir('7')` and `if not` in the table of `tests/unit/executor/test_reads.py`, and the tester's case.

## Cost

A question in any other form still counts, such as one whose answer is first kept in a variable. The `reason` then names the folder, and the state can be adopted.

## What else was weighed

Leaving out every question of a function that names `makedirs` would bring 5264 back for a function that also saves plots.
