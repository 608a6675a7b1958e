"""Bytecode never runs under another minor version of Python, and a refusal names the versions."""

import pickle

import dask
import numpy as np
import pytest

from tailrace.executor import bytecode, program
from tailrace.protocol import pythons


def local_class():
    class Probe:
        def read(self):
            return 1

    return Probe


@pytest.mark.parametrize(
    "value", [lambda b: 2 * b + 1, {"state": local_class()()}], ids=["function", "method"]
)
def test_another_python_refuses_bytecode_and_names_both_versions(monkeypatch, value):
    pickled, mine = bytecode.dumps(value), pythons.VERSION
    monkeypatch.setattr(pythons, "VERSION", "3.99")
    with pytest.raises(pythons.WrongPythonError, match=f"Python {mine}, which Python 3.99 cannot"):
        pickle.loads(pickled)


def test_the_same_python_runs_it():
    assert pickle.loads(bytecode.dumps(lambda b: sum(2 * x + 1 for x in b)))([66]) == 133


def test_installed_functions_and_data_suit_any_python(monkeypatch):
    pickled = bytecode.dumps((np.mean, np.poly1d, 1.5))
    monkeypatch.setattr(pythons, "VERSION", "3.99")
    assert pickle.loads(pickled) == (np.mean, np.poly1d, 1.5)


def test_every_kind_of_literal_travels():
    """From Python 3.14 on, a literal slice is a constant of the code."""

    def literals(x):
        return x[1:], x[..., ::-2], (lambda: x[:2])(), 1 in {1, 2}, 2j, b"", None

    x = np.arange(4)
    np.testing.assert_equal(pickle.loads(bytecode.dumps(literals))(x), literals(x))


def test_a_program_that_another_dask_cannot_load_names_both_versions(monkeypatch):
    zero, none = np.zeros(1, int), np.zeros(0, int)
    page = program.Page([(program.CALL, (dask.is_dask_collection,), 1)], *[zero] * 4, none, zero, none)
    packed, mine = program.dump({0: page}, width=1).pack(), dask.__version__
    monkeypatch.setattr(program, "DASK_VERSION", "2099.1")
    assert len(list(program.load(packed, [0]))) == 1
    monkeypatch.delattr(dask.base, "is_dask_collection")
    with pytest.raises(RuntimeError, match=f"Dask {mine}, .* Dask 2099.1"):
        list(program.load(packed, [0]))
