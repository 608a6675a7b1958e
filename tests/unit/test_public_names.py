"""The names that the manual gives are there after a plain `import tailrace`."""

import subprocess
import sys


def test_the_types_of_the_built_in_values_need_no_other_import():
    script = "import tailrace; tailrace.analyses.Alert, tailrace.analyses.PCA"
    subprocess.run([sys.executable, "-c", script], check=True)
