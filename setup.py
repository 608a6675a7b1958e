"""Everything is declared in pyproject.toml, except for one refusal that it cannot express."""

import sys
import sysconfig

from setuptools import setup

if sysconfig.get_config_var("Py_GIL_DISABLED"):
    sys.exit(
        "Tailrace does not run on free-threaded Python, which lacks the stable ABI that its C modules use. "
        f"Install it with the ordinary build of Python {sysconfig.get_python_version()}."
    )

setup()
