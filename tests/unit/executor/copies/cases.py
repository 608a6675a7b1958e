"""Helpers whose `f(x)` keeps something between its calls, and changes that an analyst makes to them."""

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
}

IDIOMS = {
    "a value that varies": ("import time\nL = time.time_ns()\ndef f(x): return L", "L = 5"),
    "a lazy value": ("L = None\ndef f(x):\n    global L\n    L = L or abs(x)\n    return L", "L = 5"),
    "a sentinel": ("A, B = object(), object()\nM = A\ndef f(x): return M is A", "M = B"),
    "a default": ("def f(x, g=abs(5)): return g", "f.__defaults__ = (2,)"),
    "a keyword's default": ("def f(x, *, g=5): return g", "f.__kwdefaults__['g'] = 2"),
    "a decorator's option": (
        "C = {'g': 5}\ndef scaled(c): return lambda g: functools.wraps(g)(lambda x: c['g'] * g(x))\n"
        "@scaled(C)\ndef f(x): return x",
        "C['g'] = 2",
    ),
    "a flag under a computed name": (
        "C = S(n=0, lock=None)\ndef f(x):\n    if not C.n:\n"
        f"        for key, value in dict(n=1, {LOCKED}).items(): setattr(C, key, value)\n"
        "    return C.lock is not None",
        "",
    ),
    **{
        f"an entry of {cache}": (
            f"@functools.{cache}\ndef o(a=0, b=0): return [5]\n"
            "def f(x): return o(1, b=2), o(1), o(), o(1, 2)",
            "o(1, b=2)[0], o(1)[0], o()[0], o(1, 2)[0] = range(4)",
        )
        for cache in ("cache", "lru_cache(8)", "lru_cache(8, typed=True)")
    },
    "a cache that is cleared": (
        "@functools.cache\ndef o(): return [5]\ndef f(x): return o.cache_clear() or o()[0]",
        "o()[0] = 2",
    ),
    "a cached factorisation": (
        "import scipy.sparse.linalg\n@functools.lru_cache\n"
        "def lu(n): return scipy.sparse.linalg.splu(2 * scipy.sparse.eye(n, format='csc'))\n"
        "def f(x): return lu(1).solve(np.full(1, 1.0 * x))",
        "",
    ),
    "a cached method": (
        "import dataclasses\n@dataclasses.dataclass(frozen=True)\nclass Grid:\n    n: int\n"
        "    @functools.cache\n    def k(self): return [self.n]\nG = Grid(5)\ndef f(x): return G.k()[0]",
        "G.k()[0] = 2",
    ),
    "items that are attributes": (
        "class D(dict):\n    def __init__(self): self.__dict__ = self\nC = D()\n"
        "def f(x): return C.update(x=x) or C.g * C.x",
        "C.g, C.x = 2, 0",
    ),
    "a cached property": (
        "class A:\n    @functools.cached_property\n    def n(self): return 2\ndef f(x): return A().n",
        "",
    ),
    "members with attributes": (
        "import enum\nclass Ion(enum.Enum):\n    D = 2, 1\n    DEUTERON = 2, 1\n"
        "    def __init__(self, mass, charge): self.mass = mass\n"
        "def f(x): return Ion.D.mass, Ion.DEUTERON is Ion((2, 1))",
        "",
    ),
    "flags": ("import enum\nE = enum.IntFlag('E', 'A B')\nM = E.A | E.B\ndef f(x): return E.A in M", ""),
    "a registry of subclasses": (
        "class Base:\n    ALL = {}\n    def __init_subclass__(cls, name): Base.ALL[name, cls.g] = cls\n"
        "class A(Base, name='a'): g = 2\ndef f(x): return [*Base.ALL], Base.ALL['a', 2] is A",
        "",
    ),
    "types": (
        "import abc, dataclasses, typing\nT, Volt = typing.TypeVar('T'), typing.NewType('Volt', float)\n"
        "class Base(abc.ABC, typing.Generic[T]):\n    @abc.abstractmethod\n    def g(self) -> T: ...\n"
        "@dataclasses.dataclass(frozen=True, slots=True)\nclass A(Base[int]):\n    v: Volt = 2\n"
        "    def g(self): return self.v\nclass P(typing.NamedTuple):\n    a: A\nONE = P(A())\n"
        "def f(x): return dataclasses.replace(ONE.a, v=x).g()",
        "",
    ),
    "a private slot": (
        "class A:\n    __slots__ = ('__g',)\n    def set(self, g): self.__g = g\n"
        "    def __call__(self, x): return self.__g * x\nONE = A()\ndef f(x): return ONE(x)",
        "ONE.set(2)",
    ),
    "dispatch by type": (
        "@functools.singledispatch\ndef f(x): return 0\n@f.register\ndef _(x: int): return G * x",
        "G = 2",
    ),
    "a context manager": (
        "import contextlib\n@contextlib.contextmanager\ndef gain(): yield G\n"
        "@np.errstate(all='ignore')\ndef f(x):\n    with gain() as g: return g * x",
        "G = 2",
    ),
    "a vectorised function": ("f = np.vectorize(lambda x: G * x)", "G = 2"),
    "a function by its name": (
        "def g_3(): return G\ndef f(x): return globals().get(f'g_{x}', int)()",
        "G = 2",
    ),
    "its own module": ("import sys\ndef f(x): return getattr(sys.modules[__name__], 'G', 5)", "G = 2"),
    "a module's own __getattr__": (
        "import own\ndef __getattr__(name):\n    if name == 'LAZY': return G\n"
        "    raise AttributeError(name)\n"
        "def f(x): return own.LAZY",
        "G = 2",
    ),
    "SciPy's objects": (
        "from scipy import interpolate, linalg, sparse, spatial\nfrom scipy.special import erf\n"
        "X = np.arange(9.0)\nSPLINE, TREE = interpolate.CubicSpline(X, X**2), spatial.KDTree(X[:, None])\n"
        "GRID, M = interpolate.RegularGridInterpolator([X], X), sparse.eye(9, format='csr')\n"
        "NORM = linalg.get_blas_funcs('nrm2')\n"
        "def f(x): return SPLINE(x) + TREE.query([x])[1] + GRID([x])[0] + NORM(M @ X) + erf(x)",
        "",
    ),
    "a long chain of functions": (
        "".join(f"def g{n}(x): return g{n + 1}(x)\n" for n in range(400)) + "g400, f = abs, g0",
        "",
    ),
}

UNCOPYABLE = {
    "LU": "from scipy.sparse import eye, linalg\nLU = linalg.splu(2 * eye(1, format='csc'))\n"
    "def f(x): return LU.solve(np.full(1, 1.0 * x))",
    "LIB": "LIB = ctypes.CDLL(None)\ndef f(x): return LIB.abs(-x)",
    "POOL": "from concurrent.futures import ThreadPoolExecutor\nPOOL = ThreadPoolExecutor(1)\n"
    "def f(x): return POOL.submit(abs, x).result()",
    "P": "W = np.ones(1)\nP = W.ctypes.data_as(ctypes.c_void_p)\n"
    "def f(x): return ctypes.memmove(P, np.float64(x).tobytes(), 8) and W[0]",
    "ADDRESS": "W = np.ones(1)\nADDRESS = W.ctypes.data\n"
    "def f(x): return ctypes.memmove(ADDRESS, np.float64(x).tobytes(), 8) and W[0]",
    "M": "M = S(w=np.ones(1))\nM.p = M.w.ctypes.data_as(ctypes.POINTER(ctypes.c_double))\n"
    "def f(x): return M.p[0] * x",
    "MEMORY": "import mmap\nMEMORY = []\n"
    "def f(x): return len(MEMORY or MEMORY.append(mmap.mmap(-1, x)) or [1])",
    "Solver": "class Solver: lib = ctypes.CDLL(None)\ndef f(x): return Solver.lib.abs(-x)",
}
"""By the name of the variable that cannot be copied."""
