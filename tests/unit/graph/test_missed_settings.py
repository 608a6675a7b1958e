"""Settings that are easily missed, and what the search for settings costs."""

import io
import logging
import pickle
import sys
import time

import pytest

from tests.unit.graph.test_settings import module, on_a_worker, sent  # noqa: F401


@pytest.fixture
def imported(request):
    return request.getfixturevalue("module")


@pytest.mark.parametrize("text", ["G = 5 / 3", "G = 5\ndef configure(g):\n    global G\n    G = g"])
def test_a_number_of_an_installed_package_arrives(imported, text):
    own = imported(f"{text}\ndef f(): return G", "site-packages")
    own.G = 2
    assert on_a_worker(sent(own.f))() == 2


@pytest.mark.parametrize(
    ("text", "change"),
    [
        (
            "import types\nS = types.SimpleNamespace(scale=5)\n"
            "class Norm:\n    def fit(self):\n        self.scale = 1\n        return self\n"
            "def f(): return S.scale * Norm().fit().scale",
            "own.S.scale = 2",
        ),
        (
            "import functools\nC = {'g': 5}\n"
            "def scaled(c): return lambda g: functools.wraps(g)(lambda: c['g'] * g())\n"
            "@scaled(C)\ndef f(): return 1",
            "own.C['g'] = 2",
        ),
        (
            "class Config:\n    _one, g = None, 5\n    @classmethod\n    def get(cls):\n"
            "        if cls._one is None: cls._one = cls()\n        return cls._one\n"
            "def f(): return Config.get().g",
            "own.Config.get().g = 2",
        ),
        ("def f(g=5): return g", "own.f.__defaults__ = (2,)"),
        ("def f(*, g=5): return g", "own.f.__kwdefaults__['g'] = 2"),
        pytest.param(
            "import functools\n@functools.cache\ndef options(): return {'g': 5}\n"
            "def f(): return options()['g']",
            "own.options()['g'] = 2",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1367"),
        ),
    ],
    ids=["namesake", "decorator", "singleton", "defaults", "keywords", "cached"],
)
def test_a_setting_arrives_that_the_function_only_reads(imported, text, change):
    own = imported(text)
    exec(change, {"own": own})
    assert on_a_worker(sent(own.f))() == 2


def test_a_call_costs_little_more_than_a_pickle_of_the_helpers_table(imported):
    def cpu_s(function, argument):
        start = time.thread_time()
        function(argument)
        return time.thread_time() - start

    own = imported("TABLE = {(n, n + 1): n / 2 for n in range(10_000)}\ndef f(): return TABLE[2, 3]")
    call_s = min(cpu_s(sent, own.f) for _ in range(2))
    assert call_s < 10 * min(cpu_s(pickle.dumps, own.TABLE) for _ in range(5))


def test_the_workers_need_no_package_that_is_only_behind_a_logger(imported, monkeypatch):
    own = imported("DEBUG = False\nclass Kernel: pass", "site-packages")
    own.DEBUG = True
    stream, log = io.StringIO(), logging.getLogger("notebook")
    stream.kernel = own.Kernel()
    monkeypatch.setattr(log, "handlers", [logging.StreamHandler(stream)])
    pickled = sent(eval("lambda: log.debug('step') or 2", {"__name__": "__main__", "log": log}))
    monkeypatch.setattr(sys, "path", sys.path[1:])
    assert on_a_worker(pickled)() == 2
