"""What a trial call leaves in a helper stays behind, and what the analyst has set there arrives."""

import sys

import numpy as np
import pytest

from tailrace import evaluate
from tailrace.campaign.recipe_modules import OpenRecipe, pack_recipe
from tailrace.executor import bytecode
from tests.unit.graph import test_settings
from tests.unit.graph.test_settings import on_a_worker, sent

module = test_settings.module
HEAD = "import ctypes, functools, threading, types\nimport numpy as np\nS = types.SimpleNamespace\n"
LOAD = "def load(w, x): w[:] = x\n"
KERNEL = "def kernel(w, x):\n    for i in range(len(w)): w[i] = x\n"
COMPLETE = "def complete(c):\n    if c['g'] is None: c['g'] = abs(5)\n"
LOCKED = "lock=threading.Lock()"

TRIALS = {
    "argument": f"W = np.ones(2)\n{LOAD}def f(x): return load(W, x) or W.sum()",
    "two_arguments_deep": f"W = np.ones(2)\n{LOAD}def g(a, x): load(x=x, w=a[1:])\n"
    "def f(x): return g(W, x) or W.sum()",
    "loop": f"W = np.zeros(2)\n{KERNEL}def f(x): return kernel(W, x) or W.sum()",
    "decorated_loop": "W = np.zeros(2)\ndef jit(g): return functools.wraps(g)(lambda *a: g(*a))\n"
    f"@jit\n{KERNEL}def f(x): return kernel(W, x) or W.sum()",
    "local_name": "W = np.ones(2)\ndef f(x):\n    w = W\n    w[...] = x\n    return W.sum()",
    "unpacked": "W = np.ones((2, 2))\ndef f(x):\n    a, b = W\n    a[:] = b[:] = x\n    return W.sum()",
    "each_of_a_list": "W = [np.ones(2), np.ones(2)]\ndef f(x):\n    for w in W: w.fill(x)\n"
    "    return W[0][0]",
    "result": "W = np.ones(3)\ndef inner(): return W[1:-1]\ndef f(x):\n    inner()[:] = x\n"
    "    return W.sum()",
    "reshaped": "W = np.ones(4)\ndef f(x):\n    W.reshape(2, 2)[1] = x\n    return W.sum()",
    "flat": "W = np.ones((2, 2))\ndef f(x):\n    W.flat[3] = x\n    return W.sum()",
    "real_part": "W = np.ones(2, complex)\ndef f(x):\n    W.real[:] = x\n    return W.sum()",
    "third_operand": "W = np.ones(2)\ndef f(x): return np.multiply(x, 2, W).sum()",
    "sum": "W = np.zeros(2)\ndef f(x):\n    global W\n    W += x\n    return x",
    "large": f"W = np.zeros(1 << 18)\n{LOAD}def f(x): return load(W, x) or W[0]",
    "in_an_object": "class A:\n    def __init__(self): self.pad = np.zeros(3); self.inner = self.pad[1:-1]\n"
    "    def __call__(self, x):\n        self.inner[:] = x\n        return self.pad.sum()\n"
    "ONE = A()\ndef f(x): return ONE(x)",
    "in_slots": "class A:\n    __slots__ = ('n', 'w')\n"
    "    def __init__(self): self.n, self.w = 0, np.ones(2)\n"
    "    def run(self, x):\n        self.n += 1\n        self.w[:] = x\n        return x\n"
    "ONE = A()\ndef f(x): return ONE.run(x)",
    "in_a_class": "class A:\n    memo, n = {}, 0\n    def run(self, x):\n        type(self).n += 1\n"
    "        return self.memo.setdefault(x, x)\ndef f(x): return A().run(x)",
    "in_a_closure": "def memoised(g):\n    memo, n = {}, 0\n    @functools.wraps(g)\n    def wrapper(x):\n"
    "        nonlocal n\n        n += 1\n        if x not in memo: memo[x] = g(x)\n        return memo[x]\n"
    "    return wrapper\n@memoised\ndef f(x): return x",
    "in_a_plain_closure": "def make():\n    memo = {}\n    return lambda x: memo.setdefault(x, x)\n"
    "g = make()\ndef f(x): return g(x)",
    "in_an_ordered_dict": "import collections\nM = collections.OrderedDict()\n"
    "def f(x):\n    M['last'] = x\n    return x",
    "in_a_default_dict": "import collections\nM = collections.defaultdict(list)\n"
    "def f(x):\n    M['seen'].append(x)\n    return x",
    "deep_in_a_default_dict": "import collections\nM = collections.defaultdict(dict)\n"
    "def f(x):\n    M['f']['last'] = x\n    return x",
    "in_a_counter": "import collections\nM = collections.Counter()\ndef f(x):\n    M['calls'] += 1\n"
    "    return x",
    "in_a_deque": "import collections\nM = collections.deque()\ndef f(x): return M.append(x) or x",
    "in_a_thread_local": "L = threading.local()\ndef f(x):\n    L.x = x\n    return x",
    "times_by_argument": "T = {'f': 0}\ndef add(t, key, dt): t[key] += dt\n"
    "def f(x): return add(T, 'f', x) or x",
    "solver_by_argument": "P = S(n=0, lock=None)\ndef prepare(p, n): p.n, p.lock = n, threading.Lock()\n"
    "def f(x):\n    if P.n != x: prepare(P, x)\n    return P.lock and x",
    "solver_by_local_name": "C = {'n': 0, 'lock': None}\ndef f(x):\n    c = C\n"
    f"    if c['n'] != x: c.update(n=x, {LOCKED})\n    return c['lock'] and x",
    "solver_by_method": "class A:\n    n = lock = None\n"
    "    def prepare(self, n): self.n, self.lock = n, threading.Lock()\nONE = A()\n"
    "def f(x):\n    if ONE.n != x: ONE.prepare(x)\n    return ONE.lock and x",
    "timer": "class T:\n    n = 0\n    def __enter__(self): pass\n"
    "    def __exit__(self, *error): self.n += 1\n"
    "ONE = T()\ndef f(x):\n    with ONE: return x",
    "latest_time": "class A:\n    def run(self, x):\n        self.seconds = x / 2\n        return x\n"
    "ONE = A()\ndef f(x): return ONE.run(x)",
    "flag_of_an_item": "ALL, LOCKS = {'a': S(ready=False)}, {}\ndef f(x):\n    for k, s in ALL.items():\n"
    "        if not s.ready: LOCKS[k], s.ready = threading.Lock(), True\n    return x",
    "private_flag": "class A:\n    def run(self, x):\n        self.__ready = True\n        return x\n"
    "ONE = A()\ndef f(x): return ONE.run(x)",
    "flag_by_local_name": "P = S(ready=False)\ndef f(x):\n    p = P\n    if not p.ready: p.ready = True\n"
    "    return x",
    "flag_by_argument": "P = S(ready=False)\ndef start(p): p.ready = True\ndef f(x): return start(P) or x",
    "default": "G = None\ndef use(g):\n    global G\n    G = g\ndef f(x):\n"
    "    if G is None: use(5)\n    return G * x",
    "singleton": "class C:\n    _one, n = None, 0\n    def __init__(self): self.g = 5\n    @classmethod\n"
    "    def get(cls):\n        if cls._one is None: cls._one = cls()\n        cls._one.n += 1\n"
    "        return cls._one\ndef f(x): return C.get().g * x",
}

SETTINGS = {
    "ghost_cell": ("W = np.zeros(3)\ndef f(x):\n    W[1:-1] = x\n    return W.sum()", "W[0] = 100"),
    "ghost_cell_by_argument": (
        f"W = np.zeros(3)\n{LOAD}def f(x): return load(W[1:], x) or W.sum()",
        "W[0] = 9",
    ),
    "ghost_cell_and_view": (
        "W = np.zeros(3)\nV = W[1:]\ndef f(x):\n    V[:] = x\n    return W.sum()",
        "W[0] = 100",
    ),
    "ghost_cell_and_closure": (
        "W = np.zeros(3)\nload = (lambda v: lambda x: v.fill(x))(W[1:])\ndef f(x): return load(x) or W.sum()",
        "W[0] = 100",
    ),
    "longer_work_array": ("W = np.zeros(2)\ndef f(x):\n    W[:] = x\n    return W.sum()", "W = np.zeros(5)"),
    "normalised": ("W = np.ones(2)\ndef f(x): return np.divide(W, W.sum(), out=W)[0] * x", "W[0] = 3"),
    "masked": (
        "W = np.ones(2)\ndef clip(w): w[w < 0] = 0\ndef f(x): return clip(W) or W.sum() * x",
        "W[0] = 3",
    ),
    "copied_first": (
        "W = np.zeros(2)\ndef g(w):\n    w = w.copy()\n    w[:] = w + 1\n    return w\n"
        "def f(x): return g(W)[0] * x",
        "W[0] = 3",
    ),
    "completed": (f"C = {{'g': None}}\n{COMPLETE}def f(x): return complete(C) or C['g'] * x", "C['g'] = 2"),
    "merged": (
        "C = {'g': 5}\ndef merge(c, more): c.update(more)\ndef f(x): return merge(C, {}) or C['g'] * x",
        "C['g'] = 2",
    ),
    "other_than_the_default": (TRIALS["default"], "use(2)"),
    "with_its_table": (
        "G = T = None\ndef use(g):\n    global G, T\n    G, T = g, [g]\n"
        "def f(x):\n    if G is None: use(5)\n    return T[0] * x",
        "use(2)",
    ),
    "in_slots_beside_a_lock": (
        "class A:\n    __slots__ = ('g', 'lock')\nONE = A()\nONE.g, ONE.lock = 5, threading.Lock()\n"
        "def f(x): return ONE.g * x",
        "ONE.g = 2",
    ),
    "in_a_partial": (
        "g = functools.partial(lambda w, x: w[5000] * x, np.ones(10_000))\ndef f(x): return g(x)",
        "g.args[0][5000] = 2",
    ),
    "written_by_its_address": (
        "W = np.ones(1)\nload = functools.partial(ctypes.memmove, W.ctypes.data)\n"
        "def f(x): return load(np.float64(x).tobytes(), 8) and W[0]",
        "",
    ),
    "another_row_of_a_large_table": (
        "T = np.arange(3e6).reshape(-1, 2)\nW = T[0]\ndef f(x): return (W[1] - T[0, 1]) * x",
        "W = T[3]",
    ),
    "beside_a_solver_that_no_name_leads_to": (
        "C = dict(g=5, n=0, lock=None)\ndef f(x):\n    c = None\n    c = C\n"
        f"    if c['n'] != 1: c.update(n=1, {LOCKED})\n    return c['lock'] and C['g'] * x",
        "C['g'] = 2",
    ),
    "number_of_an_array": ("W = np.zeros(2)\ndef f(x):\n    t = W[0]\n    t += x\n    return t", "W[0] = 4"),
    "copy_of_an_array": (
        "W = np.zeros((2, 2))\ndef f(x):\n    t = W[W >= 0]\n    t[0] = x\n    return t.sum()",
        "W[1] = 4",
    ),
    "numpy_number": (
        "G = np.float64(5)\ndef f(x):\n    g = G\n    g *= x\n    return g",
        "G = np.float64(2)",
    ),
    "given_its_defaults": (
        "C = {'g': 5}\ndef done(c): c.setdefault('g', abs(1)), c.pop('h', 0)\n"
        "def f(x): return done(C) or C['g'] * x",
        "C['g'] = 2",
    ),
    "called_output": ("W = np.ones(1)\ndef g(out): return out[0]\ndef f(x): return g(out=W) * x", "W[0] = 2"),
    "switch": (
        "C = S(off=False)\ndef check(c, x):\n    if x > 99: c.off = True\n"
        "def f(x): return check(C, x) or C.off",
        "C.off = True",
    ),
    "clipped_source": (
        "W = np.zeros(2)\ndef clip(w):\n    w[w < 0] = 0\n    for i in range(2): w[i] = min(w[i], 9)\n"
        "def f(x): return clip(W) or W.sum() * x",
        "W[0] = 3",
    ),
    "loaded_by_a_namesake": (
        "class A:\n    g = 5\n    def load(self, g):\n        self.g = g\n        return g\n"
        "ONE = A()\ndef f(x): return ONE.g * x if x else np.load('x')",
        "ONE.load(2)",
    ),
    "capped": (
        "W, TOP = np.zeros(2), 5\ndef cap(w): w[w > TOP] = TOP\ndef f(x): return cap(W) or W.sum() * x",
        "W[0] = 3",
    ),
    "never_in_place": (
        "W = np.zeros(1)\ndef g(w, x, in_place=False):\n    if in_place: w[:] = x\n    return w[0] * x\n"
        "def f(x): return g(W, x)",
        "W[0] = 3",
    ),
    "completed_list": (
        "P = [1]\ndef g(p):\n    if 0 not in p: p.append(0)\ndef f(x): return g(P) or sum(P) * x",
        "P = [3, 5]",
    ),
    "gain_of_a_channel": (
        "G = {0: 1}\ndef gain(t, n): return t.setdefault(n, 1)\ndef f(x): return gain(G, x)",
        "G[3] = 2",
    ),
    "replaced_beside_its_default": (
        "W = DEFAULT = np.ones(1)\nP = W.ctypes.data\ndef f(x): return W[0] / DEFAULT[0] * x",
        "W = 2 * W",
    ),
    "flag_with_its_table": (
        "P, T = dict(ready=False), np.zeros(1)\ndef f(x):\n    p = P\n"
        "    if not p['ready']: T[:], p['ready'] = 5, True\n    return T[0] * x",
        "",
    ),
    "size_with_its_table": (
        "P, T = S(n=0), None\ndef prepare(p, n):\n    global T\n    p.n, T = n, [5]\n"
        "def f(x):\n    if P.n != 1: prepare(P, abs(1))\n    return T[0] * x",
        "",
    ),
    "size_by_way_of_a_new_dict": (
        "P, T = dict(n=0), np.zeros(1)\ndef f(x):\n    p, n = P, abs(1)\n    new = {}\n    new['n'] = n\n"
        "    if p['n'] != n:\n        T[:] = 5\n        p.update(new)\n    return T[0] * x",
        "",
    ),
    "after_an_early_return": (
        "W = np.zeros(1)\ndef g(w, x):\n    if x: return\n    w[:] = x\ndef f(x): return g(W, x) or W[0] * x",
        "W[0] = 3",
    ),
    "normalised_in_two_lines": (
        "W = np.ones(2)\ndef unit(w):\n    new = w / w.sum()\n    w[:] = new\n"
        "def f(x): return unit(W) or W[0] * x",
        "W[0] = 3",
    ),
    "in_a_singleton": (TRIALS["singleton"], "C.get().g = 2"),
    "beside_a_solver": (
        TRIALS["solver_by_local_name"].replace("'n': 0", "'g': 5, 'n': 0") + " * C['g']",
        "C['g'] = 2",
    ),
    "beside_a_lock": (f"C = dict(g=5, {LOCKED})\ndef f(x): return C['g'] * x", "C['g'] = 2"),
    "deep_beside_a_lock": (
        f"C = S(inner=S(_g=5, {LOCKED}))\ndef f(x): return C.inner._g * x",
        "C.inner._g = 2",
    ),
    "deleted_beside_a_lock": (f"C = dict(g=5, {LOCKED})\ndef f(x): return C.get('g', 2) * x", "del C['g']"),
    "copied_default": (
        "def f(x, c={'g': 5}):\n    c = dict(c)\n    c['x'] = x\n    return c['g'] * x",
        "f.__defaults__[0]['g'] = 2",
    ),
    "sentinel_in_a_closure": (
        "P = object()\nC = dict(edge=P, g=5)\nis_p = (lambda p: lambda e: e is p)(P)\n"
        "def f(x): return is_p(C['edge']) * (C['edge'] is P) * C['g'] * x",
        "C['g'] = 2",
    ),
    "sentinel_beside_a_lock": (
        f"P = object()\nC = dict(edge=P, g=5)\nM = S(edge=P, {LOCKED})\n"
        "def f(x): return (C['edge'] is M.edge) * C['g'] * x",
        "C['g'] = 2",
    ),
    "sentinel_beside_a_generator": (
        "P = object()\nC = [P, 5]\nM = S(edge=P, rng=np.random.default_rng())\n"
        "def f(x): return (C[0] is M.edge) * C[1] * x",
        "C[1] = 2",
    ),
    "shared_with_a_lock": (
        f"C = dict(g=5)\nM = S(c=C, {LOCKED})\ndef f(x): return (M.c is C) * M.c['g'] * x",
        "C['g'] = 2",
    ),
    "replaced_for_one_holder": (
        f"C = dict(g=5)\nM = S(c=C, {LOCKED})\ndef f(x): return (10 * M.c['g'] + C['g']) * x",
        "C = dict(g=2)",
    ),
    "read_by_a_pointer": (
        "W = np.ones(1)\nP = W.ctypes.data_as(ctypes.POINTER(ctypes.c_double))\n"
        "def f(x): return P[0] * W[0] * x",
        "W[0] = 3",
    ),
    "written_by_a_pointer": (
        "W = np.ones(1)\nP = W.ctypes.data_as(ctypes.c_void_p)\n"
        "def f(x):\n    ctypes.memmove(P, np.float64(x).tobytes(), 8)\n    return W",
        "",
    ),
    "pointer_in_an_object": (
        "M = S(w=np.ones(1))\nM.p = M.w.ctypes.data_as(ctypes.POINTER(ctypes.c_double))\n"
        "def f(x): return M.p[0] * M.w[0] * x",
        "M.w[0] = 3",
    ),
}


@pytest.mark.parametrize("name", TRIALS)
def test_a_trial_call_adds_nothing_to_a_job(module, name):
    own = module(HEAD + TRIALS[name])
    own.f(7)
    assert sent(own.f) == bytecode.dumps(own.f)


@pytest.mark.parametrize("is_tried", [False, True])
@pytest.mark.parametrize("name", SETTINGS)
def test_a_worker_gives_the_answer_of_the_analysts_process(module, name, is_tried):
    text, change = SETTINGS[name]
    own = module(HEAD + text)
    exec(change, vars(own))
    if is_tried:
        own.f(7)
    assert on_a_worker(sent(own.f))(3) == own.f(3)


@pytest.mark.parametrize("name", ["ghost_cell_and_closure", "read_by_a_pointer"])
def test_evaluate_keeps_an_array_tied_that_changes_after_the_call(module, name):
    own = module(HEAD + SETTINGS[name][0])
    expected = own.f(3)

    def analyses(arrays):
        written = arrays["u"].apply(lambda x: own.f(x[0]), shape=(), dtype=float)
        own.W[0] = 100
        return {"a": written}

    assert evaluate(analyses, {"u": np.full((1, 1), 3.0)})["a"][0].value == expected


def test_a_recipe_takes_a_setting_along_without_the_timings_beside_it(module):
    own = module(
        "class A:\n    def __init__(self): self.g, self.spent, self.log = 5, 0.0, []\n"
        "    def run(self, x):\n        self.spent += x\n        self.last = x\n        self.log.append(x)\n"
        "        return self.g * x\nONE = A()\ndef f(x): return ONE.run(x)"
    )
    own.ONE.g = 2
    own.f(7)
    packed = pack_recipe(own.f)
    del sys.modules["own"]
    OpenRecipe(packed)
    assert vars(sys.modules["own"].ONE) == {"g": 2, "spent": 0.0, "log": []}


def test_a_work_array_stays_behind_though_a_setting_has_the_name_of_a_result(module):
    own = module(
        f"{HEAD}C, W = dict(g=5), np.zeros(2)\ndef f(x):\n    out = {{}}\n    W[:] = x\n"
        "    out['g'] = W[0] * C['g']\n    return out['g']"
    )
    own.C["g"] = 2
    untried = sent(own.f)
    own.f(7)
    assert sent(own.f) == untried
    assert on_a_worker(untried)(3) == 6
