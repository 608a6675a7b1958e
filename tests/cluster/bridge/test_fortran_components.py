"""A Fortran simulation puts one component of an array of a derived type."""

import pytest

from tests.cluster.native import BARE, HERE, build, facts, run

COPIED_ON_THE_STACK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8957")


@pytest.mark.parametrize(
    "options", [pytest.param("-Ofast", marks=COPIED_ON_THE_STACK), "-Ofast -fno-stack-arrays"]
)
def test_the_simulation_lives_and_keeps_its_particles(tmp_path, options):
    program = build(HERE / "components.f90", tmp_path, *options.split())
    output = run("sh", "-c", 'ulimit -s 8192 && exec "$0"', program, cwd=tmp_path, env=BARE)
    assert facts(output) == {"x": "1"}
