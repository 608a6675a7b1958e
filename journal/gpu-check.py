"""Checks that arrays on a GPU give the results of the same values on the host, to the bit.

Its argument is cupy, torch or jax, or numpy to try the script itself. Each array is still being computed
when it is put, on a stream that is not the default one, and is overwritten as soon as `put` returns.
"""

import os
import sys
import traceback
from contextlib import nullcontext

os.environ |= {"XLA_PYTHON_CLIENT_PREALLOCATE": "false", "JAX_ENABLE_X64": "1"}
import numpy as np

import tailrace

SHAPE = (64, 96, 80)


def library(name):
    """Returns how to make an array late, how to overwrite it, and the stream to work in."""
    if name == "cupy":
        import cupy

        def make(values):
            true, busy = cupy.asarray(values), cupy.ones((4096, 4096), "float32")
            late = cupy.zeros_like(true)
            for _ in range(200):
                busy *= 1.0001
            late[...] = true
            return late

        return make, lambda x: x.fill(1), cupy.cuda.Stream(non_blocking=True)
    if name == "torch":
        import torch

        def make(values):
            true, busy = torch.from_numpy(values).cuda(), torch.ones((4096, 4096), device="cuda")
            late = torch.zeros_like(true)
            for _ in range(200):
                busy *= 1.0001
            return late.copy_(true)

        return make, lambda x: x.fill_(1), torch.cuda.stream(torch.cuda.Stream())
    if name == "jax":
        import jax

        return jax.numpy.array, lambda x: x.delete(), nullcontext()
    return np.copy, lambda x: x.fill(1), nullcontext()


def fields(dtype):
    """Quiet ones, tied peaks, one that fires, and those with the values that a GPU may confuse."""
    random, kind = np.random.default_rng(0), np.dtype(dtype).kind
    if kind in "iub":
        return random.integers(0, 2 if kind == "b" else 5, (3, *SHAPE)).astype(dtype)
    steps = random.uniform(-1, 1, (10, *SHAPE)).astype(dtype)
    if kind == "c":
        steps += 1j * random.uniform(-1, 1, steps.shape)
    steps[1, 3, 4, 5] = steps[1, 9, 1, 1] = steps[1, 60, 3, 0] = 1.25
    steps[2, 7, 7, 7], steps[3, 1, 2, 3], steps[4, 5, 5, 5], steps[8, 63, 19, 7] = 9, np.nan, -np.inf, np.nan
    steps[5] = np.where(steps[5].real > 0, 0.0, -0.0)
    steps[6], steps[7], steps[9] = steps[6] * np.finfo(dtype).tiny, np.maximum(steps[7].real, 0), 0.5
    return steps


def summaries(x):
    return {
        "above": tailrace.alert(x, above=5),
        "below": tailrace.alert(x[:, 1::2], below=-5),
        "both": tailrace.alert(x[:, 2:20], above=5, below=0),
        "magnitude": tailrace.alert(abs(x), above=1.5),
        "max": x[:, :, :8].max(axis=(1, 2, 3)),
        "min": x[:, 20:].min(axis=(1, 2, 3)),
    }


def magnitudes(x):
    return {"magnitude": tailrace.alert(abs(x), above=5), "max": abs(x).max(axis=(1, 2, 3))}


def cuts(x):
    return {
        "plane": x[:, 3],
        "strided": x[:, ::5, 1::7, 2],
        "reversed": x[:, 9:2:-2, 4],
        "listed": x[:, [30, 2, 17], 5:9],
        "two lists": x[:, [1, 4]][:, :, [40, 0, 7]],
    }


def narrowed(x):
    return {"narrow": x[:, 8:10].astype("float16"), "packed": x.packed()[:, 12]}


def whole(x):
    return {"all": x}


def sums(x):
    return {"sum": (x * x).sum(axis=(2, 3))}


LAYOUTS = {
    "plain": (lambda values: values, lambda x: x),
    "ghosts": (lambda values: np.pad(values, 2, constant_values=77), lambda x: x[2:-2, 2:-2, 2:-2]),
    "fortran": (np.asfortranarray, lambda x: x),
    "stacked": (lambda values: values.reshape(2, -1, *SHAPE[1:]), lambda x: x),
}
CASES = [
    *((job, "float32", layout) for job in (summaries, cuts, whole) for layout in LAYOUTS),
    *((job, "float64", "plain") for job in (summaries, narrowed, sums)),
    *((job, dtype, "plain") for job in (summaries, cuts) for dtype in ("float16", "int32", "uint16")),
    (magnitudes, "complex64", "plain"),
    *((cuts, dtype, "ghosts") for dtype in ("complex128", "bool")),
]


def results(declared, analyses, steps):
    """`steps` yields what to put, and may overwrite it when asked for the next."""
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=declared, put_timeout=5) as bridge:
        job = client.submit(analyses(client.arrays()))
        assert bridge.wait_for_analysis(60)
        for arrays in steps:
            bridge.put(arrays, wait=False)
            next(steps)
            assert bridge.wait_for_analysis(60)
    found = {name: list(job.results(name, start=0)) for name in job.analyses}
    assert {result.status for own in found.values() for result in own} == {"ok"}
    return {name: [bits(result.value) for result in own] for name, own in found.items()}


def bits(value):
    return np.ascontiguousarray(value).tobytes() if isinstance(value, np.ndarray) else repr(value)


def compare(declared, analyses, values, given):
    def steps(make, overwrite):
        for own in values:
            yield given(x := make(own))
            overwrite(x)
            yield None

    host, device = (results(declared, analyses, steps(*ways)) for ways in (library("numpy")[:2], on_gpu))
    wrong = [(name, n) for name in host for n, own in enumerate(host[name]) if own != device[name][n]]
    assert not wrong, [(*own, *(str(side[own[0]][own[1]])[:150] for side in (host, device))) for own in wrong]


def check_block(job, dtype, layout):
    lay_out, view = LAYOUTS[layout]
    held = tailrace.Block(SHAPE, (0, 0, 0), SHAPE, dtype)
    if layout == "stacked":
        held = [tailrace.Block(SHAPE, (start, 0, 0), (32, *SHAPE[1:]), dtype) for start in (0, 32)]
    values = [lay_out(own) for own in fields(dtype)]
    compare({"x": held}, lambda arrays: job(arrays["x"]), values, lambda x: {"x": view(x)})


def check_statics_and_particles():
    declared = {
        "weight": tailrace.Block((50,), (0,), (50,), "float64", static=True),
        "x": tailrace.Block((50,), (0,), (50,), "float64"),
        "ions": tailrace.Particles({"v": "float64"}),
    }
    compare(
        declared,
        lambda arrays: {"x": arrays["x"] * arrays["weight"], "v": arrays["ions"]["v"].sum(axis=1)},
        [np.arange(150.0).reshape(50, 3) + step for step in range(3)],
        lambda x: {"x": x[:, 0], "ions": {"v": x[:, 1]}} | ({"weight": x[:, 2]} if x[0, 0] == 0 else {}),
    )


def try_oddities():
    """Shows what becomes of PyTorch's arrays that have no plain values."""
    import torch

    values = torch.arange(8.0, device="cuda") + 1
    oddities = {
        "requires_grad": values.clone().requires_grad_(),
        "bfloat16": values.bfloat16(),
        "pinned": values.cpu().pin_memory(),
        "conjugate": (values * 1j).conj(),
        "negative": (values * 1j).conj().imag,
        "expanded": values[:1].expand(8),
    }
    for label, x in oddities.items():
        for part in slice(None), slice(2, 4):
            declared = {"x": tailrace.Block((8,), (0,), (8,), "complex64" if x.is_complex() else "float32")}
            with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=declared) as bridge:
                found = client.submit({"x": client.array("x")[:, part]}).results("x")
                assert bridge.wait_for_analysis(60)
                try:
                    bridge.put({"x": x})
                    print(label, next(found).value, "for", x[part].tolist())
                except Exception as error:
                    print(label, repr(error))


if __name__ == "__main__":
    *on_gpu, stream = library(sys.argv[1])
    checks = [(check_block, case) for case in CASES] + [(check_statics_and_particles, ())]
    checks += [(try_oddities, ())] * (sys.argv[1] == "torch")
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client, stream:
        for check, case in checks:
            label = " ".join(getattr(word, "__name__", word) for word in (sys.argv[1], *(case or [check])))
            try:
                check(*case)
                print(label, "ok", flush=True)
            except Exception:
                print(label, "FAILED", traceback.format_exc(-2)[-700:], flush=True)
