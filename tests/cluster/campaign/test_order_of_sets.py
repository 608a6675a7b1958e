"""`tailrace submit` must give a set the same order in every batch job."""

import subprocess
import sys

import tailrace
from tests.cluster.batch_jobs import simulate
from tests.cluster.commands import Command

RECIPE = """import tailrace
FIELDS = list(set("abcdefghijklmnop"))

def add(total, now):
    return total + now, total + now + len(FIELDS)

def analyses(arrays):
    return {"sum": tailrace.scan(add, 0.0, arrays["u"][:, 0])}
"""


def test_a_state_goes_on_whose_recipe_makes_a_list_from_a_set(cluster, client, tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    (recipe := tmp_path / "edge.py").write_text(RECIPE)
    for steps in (range(2), range(2, 4)):
        with Command("submit", cluster.address, recipe, "--keep", tmp_path / "kept", "--replace") as command:
            command.line("Recording job")
            simulate(cluster.address, steps)
            assert command.wait() == 0
    for job in client.jobs():
        job.cancel()
    assert list(tailrace.open_results(tmp_path / "kept")["sum"].value.values) == [16, 17, 19, 22]


def test_a_program_that_calls_the_command_is_not_run_again(monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    program = "import sys, tailrace.cli\nsys.argv[1:] = 'submit', 'nowhere', sys.executable\n"
    program += "tailrace.cli.main()"
    done = subprocess.run([sys.executable, "-"], input=program, capture_output=True, text=True, check=False)
    assert done.returncode and done.stderr.startswith("tailrace: ")
