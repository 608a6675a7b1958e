! Restarts at step 7, computes into the bridge's buffers until it is steered, and then fails.
program restart
  use, intrinsic :: iso_c_binding
  use tailrace
  implicit none

  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

  real(c_double) :: mold(2, 3) = 0, gains(2) = 0, gain = 0
  real(c_double), pointer :: phi(:, :)
  character(4096) :: address
  integer :: step = 7, i, j, stat
  logical :: found = .false., wanted(2)
  type(tailrace_block) :: blocks(2)
  type(tailrace_bridge) :: bridge

  call get_command_argument(1, address)
  blocks(1) = tailrace_block("phi", mold, [2, 3], [0, 0], units="V")
  blocks(2) = tailrace_block("unread", gains, [2], [0])
  call tailrace_label_axis(blocks(1), 1, "r", [0.5d0, 0.9d0], "m", moving=.true.)
  call tailrace_label_axis(blocks(1), 2, "theta")
  call tailrace_open(bridge, address, 0, 1, blocks, first_step=step)

  do while (.not. found)
    call tailrace_wait_for_analysis(bridge, 60d0)
    wanted = [tailrace_wants(bridge, "phi"), tailrace_wants(bridge, "unread")]
    call c_f_pointer(tailrace_buffer(bridge, "phi"), phi, [2, 3])
    do concurrent (i = 1:2, j = 1:3)
      phi(i, j) = 10 * step + 3 * (i - 1) + j - 1
    end do
    call tailrace_shift(bridge, "r", 0.25d0 * step)
    call tailrace_put(bridge, dble(step), "phi", phi, checkpoint=.true.)
    call usleep(20000)
    call tailrace_steering(bridge, "gains", gains, found)
    step = step + 1
  end do
  call tailrace_steering(bridge, "gains", gain, stat=stat)
  found = c_associated(tailrace_buffer(bridge, "psi"))
  print '(a, i0, 1x, i0)', "wants=", merge(1, 0, wanted), "gains=", nint(gains)
  print '(a, i0)', "too_few=", stat, "unknown=", merge(0, 1, found)
  call tailrace_close(bridge, failure="the solver diverged")
end program
