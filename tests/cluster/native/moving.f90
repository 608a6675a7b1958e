! What moving.c is, in Fortran.
program moving
  use, intrinsic :: iso_c_binding
  use tailrace
  implicit none

  integer, parameter :: ALL_BLOCKS = 200, CELLS = 2, STEPS = 6
  real(c_double) :: values(CELLS + 1, ALL_BLOCKS)
  character(4096) :: address, text
  integer :: starts(ALL_BLOCKS), rank, ranks, step, count, b, stat
  type(tailrace_block), save :: blocks(ALL_BLOCKS)
  type(tailrace_bridge) :: bridge

  call get_command_argument(1, address)
  call get_command_argument(2, text)
  read (text, *) rank
  call get_command_argument(3, text)
  read (text, *) ranks
  call declare(0)
  call tailrace_open(bridge, address, rank, ranks, blocks(:count))
  do step = 0, STEPS - 1
    if (step > 0 .and. mod(step, 2) == 0) then
      call declare(step)
      call tailrace_redistribute(bridge, blocks(:count), stat)
      if (stat /= 0) error stop
    end if
    call tailrace_wait_for_analysis(bridge, 60d0)
    do b = 1, count
      values(:, b) = 1000 * step + starts(b)
    end do
    call tailrace_put(bridge, dble(step), "ex", values(:, :count), stat=stat)
    if (stat /= 0) error stop
  end do
  call tailrace_close(bridge)

contains

  subroutine declare(first_step)
    integer, intent(in) :: first_step
    integer :: number

    count = 0
    do number = 0, ALL_BLOCKS - 1
      if (mod(number / (first_step + 1), ranks) /= rank) cycle
      count = count + 1
      starts(count) = number * CELLS
      blocks(count) = tailrace_block("ex", values(:, 1), [ALL_BLOCKS * CELLS + 1], [starts(count)], nodal=[.true.])
    end do
  end subroutine

end program
