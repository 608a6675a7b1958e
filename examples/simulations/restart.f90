! A wave that goes on from its last checkpoint, and tells the analyses which run wrote that.
!
!   mpifort $(tailrace config --fortran-module) restart.f90 $(tailrace config --libs) -o restart
!   mpiexec -n 4 ./restart ADDRESS [STEPS]
program restart
  use mpi
  use tailrace
  implicit none

  interface
    subroutine usleep(microseconds) bind(c)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface

  integer, parameter :: cells = 32, checkpoint_every = 10
  double precision :: phi(cells)
  character(4096) :: address, argument
  character(TAILRACE_ID_LENGTH) :: follows = ""
  integer :: rank, size, thread_level, ierr, unit, first_step = 0, steps = 100, step, i
  logical :: has_checkpoint, is_checkpoint
  type(tailrace_bridge) :: bridge

  call MPI_Init_thread(MPI_THREAD_FUNNELED, thread_level, ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, size, ierr)
  call get_command_argument(1, address)
  call get_command_argument(2, argument)
  if (argument /= "") read (argument, *) steps

  ! The field is a function of the step, so this checkpoint has only a step and a run's id.
  inquire (file="checkpoint.txt", exist=has_checkpoint)
  if (has_checkpoint .and. rank == 0) then
    open (newunit=unit, file="checkpoint.txt", action="read")
    read (unit, *) first_step, follows
    close (unit)
  end if
  call MPI_Bcast(first_step, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, ierr)

  call tailrace_open(bridge, address, rank, size, &
                     [tailrace_block("phi", phi, global_shape=[cells * size], start=[cells * rank])], &
                     first_step=first_step, follows=follows)  ! Rank 0's counts.
  call tailrace_wait_for_analysis(bridge, 60d0)
  do step = first_step, steps - 1
    phi = [(sin((cells * rank + i) / 8d0 - step / 10d0), i = 0, cells - 1)]
    call usleep(50000)  ! Stands in for a real solver's work.
    is_checkpoint = modulo(step + 1, checkpoint_every) == 0
    call tailrace_put(bridge, 0.1d0 * step, "phi", phi, checkpoint=is_checkpoint)
    if (is_checkpoint .and. rank == 0) then
      open (newunit=unit, file="checkpoint.txt", status="replace", action="write")
      write (unit, '(i0, 1x, a)') step + 1, tailrace_id(bridge)
      close (unit)
    end if
  end do
  call tailrace_close(bridge)
  call MPI_Finalize(ierr)
end program
