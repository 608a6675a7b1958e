! The Fortran rank of benchmarks.moments. Arguments: ADDRESS RANK RANKS NZ STEPS PERIOD_US. A macro names the type.
program moment_rank
  use, intrinsic :: iso_c_binding
  use tailrace
  implicit none

  interface
    subroutine usleep(duration_us) bind(c)
      import
      integer(c_int), intent(in), value :: duration_us
    end subroutine
    subroutine clock_gettime(which, clock) bind(c)
      import
      integer(c_int), intent(in), value :: which
      integer(c_long), intent(out) :: clock(2)
    end subroutine
  end interface

  integer(c_int), parameter :: wall_clock = 0, steady_clock = 1, cpu_clock = 2
  VALUE, allocatable, target :: elements(:)
  VALUE, pointer, contiguous :: f(:, :, :, :, :)
  character(4096) :: address
  integer :: rank, ranks, nz, step, i, before_kib
  integer(c_long) :: cpu_us, stall_us, period_us
  type(tailrace_bridge) :: bridge
  type(tailrace_totals) :: totals

  call get_command_argument(1, address)
  rank = argument(2); ranks = argument(3); nz = argument(4); period_us = argument(6)
  allocate(elements(32 * 24 * nz * 32 * 16))
  do i = 1, size(elements)
    elements(i) = 1 + mod(i - 1, 7)
  end do
  f(1:32, 1:24, 1:nz, 1:32, 1:16) => elements
  before_kib = resident_kib()
  call tailrace_open(bridge, address, rank, ranks, &
                     [tailrace_block("f", f, [32 * ranks, 24, nz, 32, 16], [32 * rank, 0, 0, 0, 0])])
  call tailrace_wait_for_analysis(bridge, 120d0)
  do step = 0, argument(5) - 1
    elements(1) = step
    cpu_us = microseconds(cpu_clock); stall_us = microseconds(steady_clock)
    call tailrace_put(bridge, dble(step), "f", f)
    stall_us = microseconds(steady_clock) - stall_us
    call usleep(int(period_us - mod(microseconds(wall_clock), period_us))) ! All ranks wake at once.
    print '(2es14.6)', 1d-6 * stall_us, 1d-6 * (microseconds(cpu_clock) - cpu_us)
  end do
  call tailrace_statistics(bridge, totals)
  i = resident_kib() - before_kib
  print '(3i16)', totals%sent_bytes, totals%buffer_bytes, i
  call tailrace_close(bridge, 60d0)

contains

  integer function argument(number)
    integer, intent(in) :: number
    character(32) :: text

    call get_command_argument(number, text)
    read (text, *) argument
  end function

  integer(c_long) function microseconds(which)
    integer(c_int), intent(in) :: which
    integer(c_long) :: clock(2)

    call clock_gettime(which, clock)
    microseconds = 1000000 * clock(1) + clock(2) / 1000
  end function

  integer function resident_kib()
    character(256) :: line
    integer :: unit, ended

    open (newunit=unit, file="/proc/self/status", action="read")
    do
      read (unit, '(a)', iostat=ended) line
      if (ended /= 0) exit
      if (line(:6) == "VmRSS:") read (line(7:), *) resident_kib
    end do
    close (unit)
  end function

end program
