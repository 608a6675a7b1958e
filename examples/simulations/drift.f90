! A blob drifts across a periodic grid. The analyst sees phi(i, j) of step t as phi[t, i-1, j-1].
!
!   mpifort $(tailrace config --fortran-module) drift.f90 $(tailrace config --libs) -o drift
!   mpiexec -n 4 ./drift ADDRESS [STEPS [GAIN]]
!
! A gain above 1 makes it blow up. It then stops as soon as the analysis in guard.py steers it to.
program drift
  use mpi
  use tailrace
  implicit none

  interface
    subroutine usleep(microseconds) bind(c)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface

  integer, parameter :: nx = 96, ny = 64
  double precision, allocatable :: phi(:, :)
  double precision :: gain = 1, halt = 0
  character(4096) :: address, argument
  integer :: rank, size, thread_level, ierr, first, columns, steps, step, i, j
  type(tailrace_bridge) :: bridge
  type(tailrace_totals) :: totals

  call MPI_Init_thread(MPI_THREAD_FUNNELED, thread_level, ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, size, ierr)
  call get_command_argument(1, address)
  call get_command_argument(2, argument)
  steps = 100
  if (argument /= "") read (argument, *) steps
  call get_command_argument(3, argument)
  if (argument /= "") read (argument, *) gain
  first = ny * rank / size
  columns = ny * (rank + 1) / size - first

  allocate(phi(0:nx + 1, 0:columns + 1), source=0d0)  ! One ghost cell on every side.
  do concurrent (i = 1:nx, j = 1:columns)
    phi(i, j) = exp(-(i - 21)**2 / 60d0 - (first + j - 13)**2 / 20d0)
  end do

  call tailrace_open(bridge, address, rank, size, &
                     [tailrace_block("phi", phi(1:nx, 1:columns), global_shape=[nx, ny], start=[0, first])])
  call tailrace_wait_for_analysis(bridge, 60d0)
  do step = 0, steps - 1
    call tailrace_put(bridge, 0.1d0 * step, "phi", phi(1:nx, 1:columns))
    call advance()
    call tailrace_steering(bridge, "halt", halt)  ! Only rank 0 hears it, and tells the others.
    call MPI_Bcast(halt, 1, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, ierr)
    if (halt > 0) exit
  end do
  if (halt > 0 .and. rank == 0) print '(a, i0)', "halted after step ", step
  call tailrace_close(bridge, totals=totals)

  if (rank == 0) print '(i0, a, i0, a)', totals%accepted, " steps accepted, ", totals%skipped, " skipped"
  call MPI_Finalize(ierr)

contains

  subroutine advance()
    call MPI_Sendrecv(phi(:, columns), nx + 2, MPI_DOUBLE_PRECISION, modulo(rank + 1, size), 0, &
                      phi(:, 0), nx + 2, MPI_DOUBLE_PRECISION, modulo(rank - 1, size), 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierr)
    phi(0, :) = phi(nx, :)
    phi(1:nx, 1:columns) = 0.25d0 * phi(1:nx, 1:columns) + 0.5d0 * phi(0:nx - 1, 1:columns) &
                           + 0.25d0 * phi(1:nx, 0:columns - 1)
    phi = gain * phi
    call usleep(50000)  ! Stands in for a real solver's work.
  end subroutine

end program
