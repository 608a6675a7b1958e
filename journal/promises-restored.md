# Which weakened promises hold again?

A model compared the manuals of 0.7.0 and 0.8.0. It found 33 promises that had become weaker, and 16 places where pages contradicted each other. Another model judged each before the release of 0.9.0.
It read the manual, every entry of an unfixed bug, and the entries of the fixes. It ran only what a line says that it ran. Numbers are those of [bugs](bugs/INDEX.md).

The rule was this. A promise whose bug is cured is stated again without its caveat. A limit that loses data, answers wrongly or hangs is an open bug, whatever page admits it.
The guarantees now say that any case which breaks them is a bug, and point to the README's list. So a promise need not be bent around a bug.

## The 33 promises

| | What 0.8.0 had admitted | Today |
|---|---|---|
| 1 | A new cluster gives up silent workers after 16 s. | Restored (7540, 8001, 8046). The reference's table of timeouts still had the old rule, which is deleted. The wait after a loss of power is back, so 6022 is open again. |
| 2 | A lower recipe on a new cluster lacks accepted steps. | Restored (8004). It reports them as `skipped`, as in any run. |
| 3 | Ranks with particles hand in no held steps. | Restored (8005). |
| 4 | Nor do ranks that close or redistribute first. | Open (8005). Those steps were never accepted. |
| 5 | SIGTERM saves only some steps and captures. | The order of the signals no longer matters. The disk's pace (8003) and a run that begins later (8002) are open. |
| 6 | A forgotten `first_step` can push out a state. | Restored (8006). |
| 7 | Rollbacks use up the places in memory. | Restored (8007). |
| 8 | One step whose time goes back resets an average. | Open (8013). |
| 9 | A restart with two candidates starts afresh. | It stays, since a guess mixed states. Nothing is deleted, and a `reason` says how to go on, except for a recipe without states (8014). |
| 10 | Without its traced code, a large job is refused at the next leg. | It stays. It takes two faults, and is a clear refusal. |
| 11 | A sum of a transposed view overruns `put`. | Restored (7411). |
| 12 | A waiting `put` overruns on a crowded core. | Open (7320, 512). |
| 13 | A put of GPU arrays waits for queued kernels. | It was in no list, and is now 11404. |
| 14 | A lower job turns a higher one's sums into elements. A window never fills. | The first is restored (7480). The second is open for windows beyond the buffers (7481). |
| 15 | Another program's queue, and a starved machine. | Open (7460, 7461). |
| 16 | A lone late worker loses its work. A later piece overtakes. | The second is fixed (7530). The first is open for short turns (7531). The exception for a much later worker stays, since the others would wait for it (7160). |
| 17 | A lower job's particles cost a higher one steps. | Restored (6780, 10350). |
| 18 | A hundred small jobs, and many recorded legs. | Open (6021, 6026). |
| 19 | A `pending` step may wait behind 63 others. | It stays. It is a slow analysis' backlog, and `receipt.wait()` and `close` make the step safe. |
| 20 | A busy worker is excused for up to 20 s. | It stays, so that full cores evict nobody. Its harm is open as 8030. |
| 21 | A receipt can turn `accepted` 5 s late. | It stays. Polling is prompt, and no verdict changes. |
| 22 | A late recipe begins up to 6.5 s later. | It stays. It owes no step before its first, and what is left is 8025. |
| 23 | Particles skip under `buffer_bytes`, and steps while all workers retire. | Both stay, as skips with a reason. The burst on an idle cluster is open (5526). |
| 24 | UDP must pass, and clocks must agree. | Clocks need not agree (8033). Blocked UDP only slows the notice of a silence. |
| 25 | Recipes and their variables are written beside the contact file. | It stays, so that recipes outlive a cluster. They are private, and no data, state or result is among them. |
| 26 | Ranks need a launch id, and a put after an error its `step`. | Both stay. They are refusals in place of wrong answers. |
| 27 | Nine confusions became limits. | Those that answer wrongly although the user has kept to the manual are open (6321, 8010, 8013, 8016). The others are told in a `reason`, or need a false statement by the user. |
| 28 | Copied generators, large lazy arrays and custom registries are refused. | They stay, as refusals in place of wrong answers. |
| 29 | The engine's errors do not reach the simulation. | It stays, and `OnError = raise` undoes it. Those before the first step miss the status (8044). |
| 30 | Two errors cover 87% at a stop. | Restored (8020, 8301, 8302). |
| 31 | No memory is reserved for `apply(state=)`. A pool drops results without `keep`. | Both stay. On real processes, a state that grew by 32 MB a step failed its steps with `MemoryError`, and the workers peaked at 471 of 500 MB. A pool drops results only for a member that waits (8512), and never a state. |
| 32 | Cancelling a replacement ends the old job too. | It stays, since a name is one job (6641). The reverse is open (8023). |
| 33 | conda's `cryptography` clashes with the system's HDF5. | Restored (6018). |

## Sentences that 0.8.0 had dropped

Eight promises are back in the manual. Seven have a test that guards them.

| Promise | Test |
|---|---|
| Any limit above the plan's will do. | `test_more_memory_does_not_get_a_recipe_refused` |
| Packed values depend on no other job. | `test_packed_values_depend_on_no_other_job_and_on_nothing_that_is_sliced_off` |
| A function that turns out not to be elementwise is refused. | It can pass the check, which is open (8018). |
| The leader does not depend on clocks. | `test_a_successor_whose_clock_is_behind_loses_no_step_and_changes_no_result` |
| A proof is good only at the process that was dialled. | `test_a_proof_that_is_passed_on_to_another_process_is_refused` |
| A firing alert stays red through a replacement. | `test_an_alert_stays_red_until_its_replacement_has_a_quiet_step` |
| Each analysis' latest result stays. | `test_second_copies_make_way_before_any_latest_result_is_dropped`. The rest is open (8038). |
| The library ignores `PYTHONHOME`. | `tests/cluster/bridge/test_native.py` sets a false one. |

Three limits had been dropped without a fix. A second hung machine costs 92 s in the simulator, and the same rule starts a long task three times (11406). A hang delays a redistribution by 21 s there (11405).

## Other limits that the manual admitted

| Limit | Verdict |
|---|---|
| The loss of the rack with a Slurm job's first node. | Now 11400, from reading. |
| A fallback for a module that was not copied. | Now 11401. The manual had it wrong: a name in an outer variable is followed. |
| Reads by `fstatat` and `statx`. | Now 11402. |
| Unwritten cells of openPMD in HDF5. | Now 11403. |
| A failover waits for a stalled file system. | Now 11407. |
| An import's variables and writable files. | 8017 was called fixed, but the value still changes, with a warning. It is partly fixed. |
| Values for each block stay those of the first leg (8012). | It is fixed. A job keeps its meaning through a redistribution, and the `reason` says which blocks count. |
| After a killed recorder, `--keep` records the job as it is. | No bug. The command warns, and the rows are right for that job. |
| An analysis that hangs in the run before waits for its state. | No bug. Going on would leave accepted steps out, and the others do not wait. |
| What a function keeps in a file, or under `concurrent=`. | No bug. The manual says to keep nothing there. |
| Old results and captures give way when memory is full. | No bug. The reader is told, and `--keep` saves them. |

## The 16 contradictions

| | Between | Resolution |
|---|---|---|
| 1 | The bound on `put`, and its exceptions. | Sums (7411) and many blocks (8036) are fixed. The crowded core and the GPU are listed as bugs. |
| 2 | "A time limit loses no accepted step", and `KillWait`. | That sentence is in 0.8.0's changelog alone. The manual says "with time to save", and 8003 is listed. |
| 3 | "No accepted step" after SIGTERM, and lower recipes. | The table now says that a state lacks only the steps that its priority skips. |
| 4 | A forgotten `first_step` erases nothing, and its limit. | The limit is gone (8006). |
| 5 | Whether `version` and `adopt` mix grids. | They do not: `why_unfit` compares the grids first. Guarantee 7 now says so. |
| 6 | A higher priority gets every step. | 7480, 521 and 6780 are fixed. 982, 4533 and 10603 are listed, and the promise stands. |
| 7 | A window fills under overload. | The promise stands, and 7481 is listed. |
| 8 | What 7540 loses. | It is fixed, and both sentences are gone. |
| 9 | The loss of any rack, and Slurm's first node. | The promise stands, and 11400 is listed. |
| 10 | Beyond one fault, steps are `lost` or wait. | They wait for silent workers, and are missing only if both copies are gone. The README now says so. |
| 11 | A silence of 0.4, 1.5 or 2 s. | The pulses take 0.4 s, and the heartbeats 1.5 s, after which the others have the work at about 2 s. The reference now says so. 7531 is listed. |
| 12 | Full speed without a cluster, and `FirstWait`. | The guarantees now name the two waits that a simulation asks for. |
| 13 | One copy and four buffers. | The README's limits now name the engine, `packed` and the memory beside the buffers. 507 is listed. |
| 14 | Ranks apply each comparison. | Only for up to four selections (`MOST_FILTERS`). The page on particles now says so. |
| 15 | An eighth or a quarter for particles. | The room is an eighth, and the reservation has its second copies too. The reference says so again. |
| 16 | Guarantee 8 and 4531. Guarantee 5 and joining by `tcp://`. | 4531 is listed. Guarantee 5 is about steps, submits, failovers and moves, and promises no pace of joining. |

## What became weaker after 0.8.0

| Sentence | Verdict |
|---|---|
| A window's stretch is only as long as the buffers allow. | It stood in place of a fix, and is deleted. 7481 is listed. |
| A single value that a job reads must be in every step. | The same, for 8606. |
| A new cluster waits for silent workers. | It is the price of 7540, and is listed as 6022. |
| A worker needs more open files (10202). | The old figure was wrong advice, and so was the new one, which left out the ranks. It is mended, and has a test. |
| A slow worker keeps its ranks while it keeps up. | It is the price of 8031, and `UPGRADING.md` says so. |
| With two machines, the quick takeover needs a rank that is heard. | It is the fix of 8101. 0.8.0 never had the quick takeover there. |
| A stream's 30 s stand still on a side that may be cut off. | It is the fix of 8028. |
| The pages of files do not count against a worker's limit. | The worker never counted them. The tests still do (8040). |
| A rank's sum may differ from the workers' in a NaN's sign. | It stays, and changes no number. |
| `replay` skips a step whose particles fit no worker. | It did so before, in silence (9110). |
| Rows are missed after silent workers are given up. | It takes several faults, and 8954 is listed. |

[8032](bugs/8032-lately-busy-worker-loses-its-work-in-a-pause.md) stays `intended`. No sentence of 0.8.0's manual promises a longer wait for a worker that pauses after it was busy.

## Wrong guesses

The first test of 11401 put the module's name in a global variable, as the reference described the limit, and passed. Only a name that the function gets or works out shows it.
The guarantees' 2 s were first taken for a stale figure. They are the reference's 1.5 s and the change of workers that follows.
