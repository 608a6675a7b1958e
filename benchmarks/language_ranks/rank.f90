! The Fortran rank of benchmarks.languages. Arguments: ADDRESS NZ NY NX STEPS PAUSE_US.
! Its axes are the others' reversed, so that all three copy the same runs of memory.
program language_rank
  use, intrinsic :: iso_c_binding
  use tailrace
  implicit none

  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

  real, allocatable :: x(:, :, :)
  double precision :: before(3), began, stall_s
  character(4096) :: address
  integer :: nx, ny, nz, step
  type(tailrace_bridge) :: bridge
  type(tailrace_receipt) :: receipt

  call get_command_argument(1, address)
  nz = argument(2); ny = argument(3); nx = argument(4)
  allocate(x(-1:nx + 2, -1:ny + 2, -1:nz + 2), source=-1.0)

  before = usage()
  call tailrace_open(bridge, address, 0, 1, [tailrace_block("x", x(1:nx, 1:ny, 1:nz), [nx, ny, nz], [0, 0, 0])])
  before = usage() - before
  print '(3es14.6)', before

  call tailrace_wait_for_analysis(bridge, 60d0)
  do step = 0, argument(5) - 1
    x(4, 3, 2) = step + 1
    began = now()
    if (mod(step, 2) == 1) then
      call tailrace_put(bridge, dble(step), "x", x(1:nx, 1:ny, 1:nz), receipt=receipt)
    else
      call tailrace_put(bridge, dble(step), "x", x(1:nx, 1:ny, 1:nz), wait=.false., receipt=receipt)
    end if
    stall_s = now() - began
    call usleep(argument(6))
    call tailrace_wait_for_receipt(bridge, receipt, 60d0)
    print '(2i3, es14.6)', mod(step, 2), receipt%status, stall_s
  end do
  call tailrace_close(bridge, 60d0)

contains

  integer function argument(number)
    integer, intent(in) :: number
    character(32) :: text

    call get_command_argument(number, text)
    read (text, *) argument
  end function

  double precision function now()
    integer(c_int64_t) :: ticks, rate

    call system_clock(ticks, rate)
    now = dble(ticks) / rate
  end function

  function usage() result(figures)
    double precision :: figures(3)
    character(256) :: line
    integer :: unit, ended

    open (newunit=unit, file="/proc/self/status", action="read")
    do
      read (unit, '(a)', iostat=ended) line
      if (ended /= 0) exit
      if (line(:6) == "VmRSS:") read (line(7:), *) figures(2)
      if (line(:8) == "RssAnon:") read (line(9:), *) figures(3)
    end do
    close (unit)
    figures(1) = now()
  end function

end program
