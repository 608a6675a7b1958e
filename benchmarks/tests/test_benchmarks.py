"""The benchmarks run at a tiny size, and their checker tells right answers from wrong ones."""

import json
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from sklearn.decomposition import PCA

from benchmarks.scale.__main__ import ROWS
from benchmarks.workload import COMPONENTS, THRESHOLD, VARIANTS, Checker, Field, Reference, time_of
from tests.system import ROOT

TINY = "--ranks 4 --workers 2 --processes 2 --chunk 4 4 16 --warm 1"


def benchmark(command):
    arguments = [sys.executable, "-m", *f"benchmarks.{command}".split()]
    done = subprocess.run(arguments, cwd=ROOT, capture_output=True, text=True, timeout=200)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_live_checks_every_answer_through_a_kill():
    awkward = "--uneven --strided --fortran --buffer --kill-worker-at 2"
    figures = json.loads(benchmark(f"live {TINY} --steps 12 --period 0.25 {awkward} --json"))
    assert figures["answers"]["checked"] == 3 * 13
    assert figures["answers"]["wrong"] == 0
    assert figures["steps"]["accepted"] + figures["steps"]["skipped"] == 12
    assert figures["workers"]["serving"] == 1
    assert figures["stall_ms"]["median"] > 0


def test_the_target_machine_checks_each_job_with_a_heavy_rank():
    figures = json.loads(benchmark(f"target {TINY} --heavy 1 --steps 2 --jobs alert average --json"))
    assert (figures["answers"]["checked"], figures["answers"]["wrong"]) == (2 * 3, 0)


def test_the_wide_mix_checks_each_diagnostic():
    figures = json.loads(
        benchmark("wide --ranks 4 --workers 2 --processes 2 --cells 16 8 8 --warm 1 --steps 1 --json")
    )
    assert (figures["answers"]["checked"], figures["answers"]["wrong"]) == (10 * 2, 0)


def test_scale_of_steps_stores_figures_and_draws_them(tmp_path):
    results, image = tmp_path / "scale.json", tmp_path / "scale.png"
    benchmark(f"scale.steps {TINY} --steps 4 --period 0.25 --results {results} --image {image}")
    assert json.loads(results.read_text())["4"]["scheduler"]["messages_a_step"] > 0
    assert image.read_bytes().startswith(b"\x89PNG")


def test_scale_measures_every_cost_and_draws_it(tmp_path):
    results, image = tmp_path / "scale.json", tmp_path / "scale.png"
    table = benchmark(f"scale --ranks 512 --jobs 2 --watch 0 --results {results} --image {image}")
    assert all(f"| {title} |" in table for title in ROWS)
    assert json.loads(results.read_text())["512"]["events"]["failover"]["placement_bytes"] > 0
    assert image.read_bytes().startswith(b"\x89PNG")


@pytest.mark.slow
def test_ten_jobs_are_checked_through_two_crashes_and_a_restart():
    options = "--ranks 16 --workers 3 --processes 2 --steps 2 --period 2 --seed 1 --json"
    answers = json.loads(benchmark(f"scale.bridges {options}"))["answers"]
    assert (answers["checked"], answers["wrong"]) == (10 * 4 * 2, 0)


@pytest.mark.slow
def test_each_phase_of_an_epoch_is_timed():
    figures = json.loads(
        benchmark("scale.epochs --workers 8 --ranks 40 --jobs 1 --crashes 1 --rest 1 --json")
    )
    assert (figures["answers"]["checked"], figures["answers"]["wrong"]) == (5, 0)
    assert figures["phases"]["sealed"][0] < figures["phases"]["told that all is in place"][-1]


def test_scripted_ranks_form_a_run_with_no_link_to_the_scheduler():
    figures = json.loads(benchmark("scale.forming --ranks 256 --workers 2 --processes 2 --decompositions 2"))
    assert figures["files"] < 64


def test_slowdown_times_steps_with_and_without_a_bridge():
    output = benchmark("slowdown --ranks 1 --workers 1 --chunk 4 4 16 --seconds 0.05 --rounds 1 --json")
    figures = json.loads(output)
    assert len(figures["step_s"]["plain"]) == len(figures["step_s"]["bridged"]) == 1
    assert figures["answers"]["checked"] == 3 * 5


def test_allreduce_times_each_kind_of_step_and_checks_every_answer():
    size = "--ranks 1 --workers 1 --chunk 4 4 16 --field-mb 1 --seconds 0.1 --rounds 2"
    figures = json.loads(benchmark(f"allreduce {size} --jobs alert total --json"))
    assert figures["threads_cpu_ms"]["median"] > 0
    assert (figures["answers"]["checked"], figures["answers"]["wrong"]) == (2 * 8, 0)


def test_pod_checks_its_modes():
    figures = json.loads(benchmark("pod --side 64 --ranks 4 --workers 2 --steps 30 --period 0.1 --json"))
    assert figures["answers"]["wrong"] == []
    assert figures["steps"]["ok"] + figures["steps"].get("skipped", 0) == 30


def test_the_benchmark_of_the_interfaces_checks_its_answers():
    assert "to_xarray" in benchmark("features.interfaces pictures --small --repeats 1")


def assemble(field, step, stale_rank=None):
    whole = np.empty(field.block(0).global_shape)
    for rank in range(field.ranks):
        sent = step - VARIANTS if rank == stale_rank else step
        chunk = field.variant(rank, sent % VARIANTS)
        chunk[0, 0] = field.stamp(rank, sent)
        whole[tuple(slice(*span) for span in field.block(rank).box)] = chunk
    return field.select(whole)


def answers(field, arrays):
    """The main job's results for the last of `arrays`, from NumPy and scikit-learn."""
    *earlier, step = arrays
    now = arrays[step]
    samples = np.concatenate(list(arrays.values())).reshape(-1, now.shape[-1])
    pca = PCA(COMPONENTS, svd_solver="full").fit(samples)
    fitted = "components", "explained_variance", "explained_variance_ratio", "mean", "n_samples"
    *place, feature = np.unravel_index(now.argmax(), now.shape)
    index, count = (*place, field.features[feature]), (now > THRESHOLD).sum()
    values = {
        "growth": None,
        "modes": SimpleNamespace(**{name: getattr(pca, f"{name}_") for name in fitted}),
        "alert": SimpleNamespace(fired=count > 0, count=count, peak=now.max(), index=index),
    }
    if earlier:
        values["growth"] = abs(now - arrays[earlier[-1]]).max() / (time_of(step) - time_of(earlier[-1]))
    return {
        name: SimpleNamespace(status="warmup" if value is None else "ok", time=time_of(step), value=value)
        for name, value in values.items()
    }


@pytest.mark.parametrize("stale_rank", [None, 4])
@pytest.mark.parametrize("awkward", [False, True])
def test_the_checker_passes_numpy_and_catches_one_piece_of_another_step(awkward, stale_rank):
    field = Field(6, (8, 5, 16), seed=1, uneven=awkward, strided=awkward, fortran=awkward)
    variants = [[field.variant(rank, number) for number in range(VARIANTS)] for rank in range(field.ranks)]
    checker = Checker(field, Reference.merge(Reference.of(field, *pair) for pair in enumerate(variants)))
    arrays = {}
    for step in (0, 1, 4, 6, 8):
        assert not checker.errors
        arrays[step] = assemble(field, step, stale_rank if step == 8 else None)
        checker.check(step, True, answers(field, arrays))
    assert bool(checker.errors) == (stale_rank is not None)


@pytest.mark.parametrize(("rows", "warms_up"), [(256, False), (257, True)])
def test_the_checker_expects_only_a_lag_of_over_1_mib_to_warm_up_after_a_restart(rows, warms_up):
    field = Field(4, (rows, 16, 16), seed=1)
    variants = [[field.variant(rank, number) for number in range(VARIANTS)] for rank in range(field.ranks)]
    checker = Checker(field, Reference.merge(Reference.of(field, *pair) for pair in enumerate(variants)))
    checker.check(0, True, {})
    checker.restart()
    checker.check(1, True, {"growth": SimpleNamespace(status="warmup", reason="", time=time_of(1))})
    assert checker.errors == ([] if warms_up else ["growth[1] is warmup (), not ok"])


def test_redistribution_checks_its_average():
    assert "until ready" in benchmark("features.redistribution --processes 1 --legs 1")


def test_moments_are_checked_and_summed_on_the_ranks():
    assert "sent 0.59%" in benchmark(
        "moments --languages Python --ranks 2 --megabytes 6 --steps 7 --period 0.2"
    )
