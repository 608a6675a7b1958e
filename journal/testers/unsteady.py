"""Makes the races in real-process tests show.

Put this file in site-packages, beside a .pth file with `import unsteady`, and run `pytest -p unsteady`.
UNSTEADY=product delays the product's processes, UNSTEADY=test delays the tests' own lines, and UNSTEADY=order
shuffles the tests within each file. Join several with commas. TIMES=10 runs each test ten times.
"""

import importlib.util
import os
import random
import sys
import time

MODES = os.environ.get("UNSTEADY", "").split(",")
chance, sleep = random.SystemRandom(), time.sleep


def delay_flushes(module):
    flush, due = module.Shell.flush, [0.0]

    def late(shell):
        if time.monotonic() > due[0] and chance.random() < 0.2:  # Counted for the whole process.
            sleep(chance.uniform(0.05, 0.35))
            due[0] = time.monotonic() + chance.uniform(0, 2)
        flush(shell)

    module.Shell.flush = late


class Finder:
    def find_spec(self, name, path=None, target=None):
        if name != "tailrace.net.shell":
            return None
        sys.meta_path.remove(self)
        spec = importlib.util.find_spec(name)
        load = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (load(module), delay_flushes(module))
        return spec


def sometimes_late(call, share, most_s):
    def late(*given, **named):
        if chance.random() < share and sys._getframe(1).f_globals["__name__"].startswith("tailrace"):
            sleep(chance.uniform(0, most_s))
        return call(*given, **named)

    return late


if "product" in MODES and "PYTEST_CURRENT_TEST" in os.environ:
    sys.meta_path.insert(0, Finder())
    os.replace = sometimes_late(os.replace, 0.15, 0.3)
    time.sleep = sometimes_late(sleep, 0.05, 0.7)
    sleep(chance.uniform(0, 1) * (chance.random() < 0.3))


def pytest_collection_modifyitems(items):
    if "order" in MODES:
        files = {item.path: index for index, item in enumerate(items)}
        random.Random(os.environ.get("PYTEST_XDIST_TESTRUNUID")).shuffle(items)
        items.sort(key=lambda item: files[item.path])


def pytest_runtest_call(item):
    seen = set()

    def on_line(frame, event, _):
        if event == "line" and (place := (frame.f_code, frame.f_lineno)) not in seen:
            seen.add(place)
            if chance.random() < 0.2:
                print(f"[unsteady: before line {frame.f_lineno}]")
                sleep(chance.uniform(0.2, 1.5))
        return on_line

    if "test" in MODES:
        sys.settrace(lambda frame, *_: on_line if frame.f_code.co_filename == str(item.path) else None)


def pytest_runtest_teardown():
    sys.settrace(None)


def pytest_generate_tests(metafunc):
    if times := int(os.environ.get("TIMES", 0)):
        metafunc.fixturenames.append("_time")
        metafunc.parametrize("_time", range(times))
