"""The ADIOS2 engine holds a program only where its user has asked for that."""

import time

import pytest

from tests.cluster.native import HERE
from tests.cluster.native.engine import submitted
from tests.system import PATIENCE_S

PLAIN = """
with adios2.Stream(io, "unused", "w") as stream:
    for names in ["rho", "v", "clock"], {}:
        stream.begin_step()
        for name in names:
            stream.write(name, np.ones(1), [1], [0], [1])
        stream.end_step()
"""
PAUSE = f"""
sys.dont_write_bytecode = True
sys.path.append({str(HERE)!r})
from adios2_outputs import write
for iteration in 0, 50:
    write(adios, io.parameters() | {{"Interval": "10"}}, iteration)
"""
GONE_ON = """
print(os.path.exists("impatient"))
open("gone-on", "w").close()
"""


@pytest.mark.parametrize(
    "program",
    [PAUSE, PLAIN.format(["rho", "clock"]), PLAIN.format(["rho", "v"])],
    ids=["a pause", "a missing array", "an error"],
)
def test_the_program_goes_on_while_an_analysis_is_behind(program, launch, client, tmp_path):
    def behind(total, rho):
        """It ends its first step once the program has gone on, or else notes that it has given up."""
        for _ in range(10 * PATIENCE_S // 3):
            if (tmp_path / "gone-on").exists() or (tmp_path / "impatient").exists():
                break
            time.sleep(0.1)
        else:
            (tmp_path / "impatient").touch()
        return total, rho.max()

    def recipe(arrays):
        return {"slow": arrays["rho"].apply(behind, shape=(), dtype=float, state=0.0)}

    with submitted(client, recipe, f"behind-{len(program)}") as job:
        results = job.results("slow", timeout=PATIENCE_S)
        ended = launch(program + GONE_ON, StepWait=0, Time="clock")
        assert (ended.returncode, ended.stdout.split()) == (0, ["False"]), ended.stderr
        assert next(results).status == "ok"
