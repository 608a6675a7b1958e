"""Takes a function the way that `apply` takes it to an executor."""

import pickle
import sys
from unittest import mock

from tailrace.executor import bytecode
from tailrace.graph.rules.freezing import Scope


def sent(f):
    member = (scope := Scope()).add(f)
    scope.close()
    return bytecode.dumps(scope.around(member))


def on_a_worker(pickled):
    """It is loaded in a process that has not imported the module `own`."""
    original = sys.modules.pop("own", None)
    try:
        with mock.patch.object(sys, "path", [folder for folder in sys.path if "helpers" not in folder]):
            return pickle.loads(pickled)
    finally:
        if original:
            sys.modules["own"] = original


def script(text, **variables):
    """The variables of an analyst's script."""
    exec(text, scope := {"__name__": "__main__", **variables})
    return scope
