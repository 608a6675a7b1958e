! What beam.c is, in Fortran. The steps take turns: a derived type, separate arrays, and a staged column.
program beam
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  use tailrace
  implicit none

  integer, parameter :: MOST = 100000
  type :: particle
    real(c_double) :: x
    real(c_float) :: u
    integer(c_int64_t) :: id
  end type
  type(particle), allocatable :: p(:)
  real(c_double), allocatable :: position(:, :)
  real(c_float), allocatable :: u(:)
  integer(c_int64_t), allocatable :: id(:)
  character(4096) :: address
  integer :: step, rank, n, i, stat
  type(tailrace_bridge) :: bridge
  type(tailrace_receipt) :: receipt

  call get_command_argument(1, address)
  rank = argument(2)
  allocate(p(MOST), position(3, MOST), u(MOST), id(MOST))
  call tailrace_open(bridge, address, rank, argument(3), &
                     [tailrace_column("e/x", 0d0, units="m"), tailrace_column("e/u", u), tailrace_column("e/id", id)])

  do step = 0, huge(step) - 1
    read (*, *, iostat=stat) n
    if (stat /= 0) exit
    call tailrace_wait_for_analysis(bridge, 60d0)
    do i = 1, n
      position(:, i) = [i - 1 + step, -1, -1]
      u(i) = real(mod(i - 1, 7))
      id(i) = 2_c_int64_t**60 + rank * MOST + i - 1
      p(i) = particle(position(1, i), u(i), id(i))
    end do
    if (n == 0) n = -1 - step  ! Sections are empty however far the end lies before the start.
    select case (mod(step, 3))
    case (0)
      call tailrace_put(bridge, dble(step), "e/x", p(1:n)%x, "e/u", p(1:n)%u, "e/id", p(1:n)%id, receipt=receipt)
    case (1)
      call tailrace_put(bridge, dble(step), "e/id", id(1:n), "e/x", position(1, 1:n), "e/u", u(1:n), &
                        receipt=receipt)
    case default
      call tailrace_stage(bridge, "e/x", position(1, 1:n))
      position = -1
      call tailrace_put(bridge, dble(step), "e/u", u(1:n), "e/id", id(1:n), receipt=receipt)
    end select
    call tailrace_wait_for_receipt(bridge, receipt, 60d0)
    print '(i0)', receipt%status
    flush (output_unit)
  end do
  call tailrace_close(bridge)

contains

  integer function argument(number)
    integer, intent(in) :: number
    character(20) :: text

    call get_command_argument(number, text)
    read (text, *) argument
  end function

end program
