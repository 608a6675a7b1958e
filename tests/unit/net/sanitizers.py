"""Builds a native module of `net` with sanitizers, and runs a program against it."""

import os
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

import tailrace.net


def run_sanitized(name, tmp_path, program, seeds):
    """The program gets the library's path, and the number of seeds."""
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    if not os.path.isabs(runtime):
        pytest.skip("this compiler has no sanitizers")
    source, built = Path(tailrace.net.__file__).with_name(name), tmp_path / "sanitized.so"
    flags = ["-g", "-shared", "-fPIC", "-pthread", "-fsanitize=address,undefined", "-fno-sanitize-recover"]
    subprocess.run(["gcc", *flags, "-I", sysconfig.get_path("include"), source, "-o", built], check=True)
    checked = {"LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    command = [sys.executable, *program, built, str(seeds)]
    subprocess.run(command, env=os.environ | checked, cwd=Path(__file__).parents[3], check=True)
