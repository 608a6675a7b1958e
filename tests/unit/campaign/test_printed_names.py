"""A file that a function only mentions in a message is none of its inputs."""

import pytest

from tests.unit.campaign.test_identity import restart, submitted


@pytest.mark.parametrize(
    ("line", "is_read"),
    [
        ("print(f'{D}/run.log')", False),
        ("print('see', D + '/run.log', flush=True)", False),
        ("print(f'{D}/run.log'); x = x * np.loadtxt(f'{D}/run.log')", True),
        ("print(x := x * np.loadtxt(f'{D}/run.log'))", True),
        ("print(name := f'{D}/run.log'); x = x * np.loadtxt(name)", True),
        ("print(f'{D}/run.log'); x = x * [np.loadtxt(D + each) for each in ('/gain', '/run.log')][1]", True),
    ],
)
def test_a_file_whose_name_is_printed_counts_only_if_it_may_be_read_too(tmp_path, line, is_read):
    head = f"D = {str(tmp_path)!r}\ndef f(x):\n    {line}\n    return np.loadtxt(f'{{D}}/gain') * x[0]"

    def version(number):
        (tmp_path / "gain").write_text("2")
        (tmp_path / "run.log").write_text(number)
        return submitted(tmp_path / number, head)

    assert bool(restart(version("1"), version("2")).origin) != is_read


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2021")
def test_a_log_does_not_count_that_is_named_among_a_functions_options(tmp_path):
    paths = {name: str(tmp_path / name) for name in ("gain", "log")}
    head = f"PATHS = {paths!r}\ndef f(x): return np.loadtxt(PATHS['gain']) * x[0]"

    def version(number):
        (tmp_path / "gain").write_text("2")
        (tmp_path / "log").write_text(number)
        return submitted(tmp_path / number, head)

    assert restart(version("1"), version("2")).origin
