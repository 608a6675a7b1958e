# The fixes to pools, alerts, a scan's page and memory

By a tester who did not write them, a model, in half an hour on four shared cores.

## Finds

All seven are fixed. 9301 to 9304 came with the fixes under test.

| Bug | What showed |
|---|---|
| [9305](../bugs/9305-slurms-time-limit-signals-a-pool-twice.md) | `scan.sbatch` still lost accepted steps and all states at a real Slurm's time limit. |
| [9301](../bugs/9301-a-renamed-pool-forgets-its-members.md) | A renamed pool ended its running member once its old name was used again. |
| [9302](../bugs/9302-a-seat-from-an-earlier-release-stalls-the-pool.md) | A seat that a killed 0.8.0 had left stalled the pool. |
| [9303](../bugs/9303-an-unwatched-analysis-is-called-blind.md) | `blind` was sent for an analysis that was not watched. |
| [9304](../bugs/9304-a-member-from-before-the-submit-is-called-blind.md) | `blind` was sent for a member that had ended before the submit. |
| [9306](../bugs/9306-a-restarted-member-on-a-dead-machine-is-called-finished.md) | A restarted member on a dead machine was called `finished`. |
| [9307](../bugs/9307-a-cancel-after-a-lost-home-leaves-a-recording-nameless.md) | A cancel just after a home's loss left a member out of its results. It failed a test of 8503 once. |

## What held

Each of these ran once.

- `scancel` of the scan's job under Slurm lost no accepted step. Nor did the time limit, after 9305.
- Four members on three machines redistributed every 13 steps under a slow alert. A machine was killed, then all recorders, and the watch was paused for 13 s.
  Every accepted step was printed once, in order, and recorded. All 24 firings came once to each of `--on-alert` and `--notify`. The only other notices were `closed`, and `blind` for three skipped steps.
- A pool that 0.8.0 had stopped went on, and its member resumed from its state.
- A scan's page followed a rollback, a hung rank, a killed machine and a job that was submitted again, apart from 9306.
- Steps that run out of memory or files in any process failed, and no others did. A state that they feed stayed right.

## Changed tests

| Test | Verdict |
|---|---|
| `memory_sampler.py` | Less strict, since it dropped file pages. **Restored.** The three seeds of `test_least_memory.py` then took 76 to 93% of their limits in three runs each, and seed 7 always 82%. |
| `pool/test_page.py` | Right to drop `healthy` for a member that puts no step, but no test then asked for it. **Added back** for a member that steps. |
| `test_notices.py` | As strict. The first warm-up is still not blind, and later ones now are, as the manual says. |
| `test_seating.py` | Stricter: it checks the same choice over three orders. |
| The test of `Firings` | Both cases moved unchanged, and four were added. |
| `test_kept_recipes.py` | It follows a reworded message, and checks the same refusal. |
| `test_replacement.py` | It only gained a check. |

## Leads

- The sampler can add file pages that are 0.3 s old to a later peak. An environment that no other process maps adds up to 37 MB, so look at those first if a test of memory fails.
- A firing that lasts through a restart is told again if the restart leaves out a step, or if the analysis' stride changes. That is from reading.
- Where machines mount a pool's folder under different paths, an empty directory at the other path makes the folder pass for a copy. That is from reading.
- Not tried: a full disk, a second user, another locale, conda's Python, a real cgroup, and any Slurm but 22.05. Of the bugs' own cases, only 8501, 8503, 8510, 8515, 8516 and 8602 were run again. All passed.
