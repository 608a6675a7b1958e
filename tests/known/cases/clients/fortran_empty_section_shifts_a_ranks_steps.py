"""Two Fortran ranks put their particles `x(2:n)`. On step 1 rank 1 has n = 0, so its section is `x(2:0)`.

That is an empty array in Fortran. Q1 and S13: a rank puts any number of rows, or none, and sections work.
Each particle holds its step's number, so each step's highest value must be that number. The control has n
= 1.
"""

from common import CONTROL, local_cluster, read, run, start
from extra import build_fortran

SOURCE = """
program sim
  use tailrace
  implicit none
  type(tailrace_bridge) :: bridge
  character(1000) :: address, text
  real(8) :: x(10)
  integer :: rank, fewest, step, n
  call get_command_argument(1, address)
  call get_command_argument(2, text)
  read (text, *) rank, fewest
  call tailrace_open(bridge, address, rank, 2, [tailrace_column("e/x", x)])
  do step = 0, 4
    n = merge(fewest, 10, rank == 1 .and. step == 1)
    x = step
    call tailrace_wait_for_analysis(bridge, 60d0)
    call tailrace_put(bridge, dble(step), "e/x", x(2:n))
  end do
  call tailrace_close(bridge)
end program
"""


def case(folder):
    program = build_fortran(folder, SOURCE)
    cluster, client = local_cluster()
    for rank in range(2):
        start(program, cluster.address, f"{rank} {int(CONTROL)}")
    job = client.submit({"highest": client.array("e", timeout=60)["x"].max()})
    got = [f"{each.status} {each.value}" for each in read(job, "highest", 60).values()]
    expected = [f"ok {float(step)}" for step in range(5)]
    return got == expected, expected, got


run(case)
