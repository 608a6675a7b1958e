! What rank.py is, in Fortran. It puts one block where it lies, and stages the others.
program obedient_rank
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  use tailrace
  implicit none

  integer, parameter :: ROWS = 240, PATTERN = 61, DECLARE = 1, PUT = 2, WAIT = 3, CLOSE = 4
  type(tailrace_bridge) :: bridge
  type(tailrace_receipt), allocatable :: pending(:)
  real(c_float), allocatable :: phi(:, :, :)
  character(4096) :: address
  integer :: step, columns, command, numbers(4), first(ROWS), height(ROWS), undelivered
  logical :: ready

  call get_command_argument(1, address)
  step = argument(4)
  columns = argument(5)
  allocate(pending(0))
  command = 0
  do while (command /= CLOSE)
    read (*, *) command, numbers
    if (command == DECLARE) call declare_blocks(numbers(1))
    if (command == PUT) call put_step(numbers(1), numbers(2) == 1, numbers(3), numbers(4))
    if (command == WAIT) then
      call tailrace_wait_for_analysis(bridge, 60d0, ready=ready)
      print *, "ready", step, merge(1, 0, ready)
    end if
    call print_verdicts(merge(60d0, 0d0, command == CLOSE))
    if (command == CLOSE) then
      call tailrace_close(bridge, undelivered=undelivered)
      print *, "undelivered", step, undelivered
    end if
    print *, "done"
    flush (output_unit)
  end do

contains

  subroutine declare_blocks(count)
    integer, intent(in) :: count
    type(tailrace_block) :: blocks(count + 2)
    logical :: is_open
    integer :: b

    read (*, *) (first(b), height(b), b = 1, count)
    is_open = allocated(phi)
    if (is_open) deallocate(phi)
    allocate(phi(maxval(height(:count)), columns, count))
    blocks(1) = tailrace_column("e/id", [0_c_int64_t])
    blocks(2) = tailrace_column("e/x", [0d0])
    do b = 1, count
      blocks(b + 2) = tailrace_block("phi", phi(:height(b), :, b), [ROWS, columns], [first(b), 0])
    end do
    if (is_open) then
      call tailrace_redistribute(bridge, blocks)
    else
      call tailrace_open(bridge, address, argument(2), argument(3), blocks, first_step=step)
    end if
  end subroutine

  subroutine put_step(salt, is_checkpoint, first_id, count)
    integer, intent(in) :: salt, first_id, count
    logical, intent(in) :: is_checkpoint
    integer(c_int64_t), allocatable :: ids(:)
    real(c_double), allocatable :: x(:)
    type(tailrace_receipt) :: receipt
    integer(c_int64_t) :: began, ended, rate
    integer :: b, i, j, row, last, stat

    allocate(ids(count))
    do i = 1, count
      ids(i) = first_id + i - 1
    end do
    x = dble(mod(ids * 13 + salt, 1000_c_int64_t))
    last = size(phi, 3)
    do b = 1, last
      do j = 1, columns
        do i = 1, height(b)
          row = first(b) + i - 1
          phi(i, j, b) = mod(row * 31 + mod(j - 1, PATTERN) * 17 + salt * (mod(row, 7) + 1), 1009)
        end do
      end do
      if (b < last) call tailrace_stage(bridge, "phi", phi(:height(b), :, b))
    end do
    call system_clock(began, rate)
    call tailrace_put(bridge, dble(step), "phi", phi(:height(last), :, last), "e/id", ids, "e/x", x, &
                      checkpoint=is_checkpoint, receipt=receipt, stat=stat)
    call system_clock(ended)
    if (stat /= 0) stop 1
    print *, "put", step, dble(ended - began) / rate
    phi = -1
    pending = [pending, receipt]
    step = step + 1
  end subroutine

  subroutine print_verdicts(timeout_s)
    real(c_double), intent(in) :: timeout_s
    integer :: i

    do i = 1, size(pending)
      call tailrace_wait_for_receipt(bridge, pending(i), timeout_s)
      if (pending(i)%status == TAILRACE_PENDING) cycle
      print *, "verdict", pending(i)%step, merge(1, 0, pending(i)%status == TAILRACE_ACCEPTED)
    end do
    pending = pack(pending, pending%status == TAILRACE_PENDING)
  end subroutine

  integer function argument(number)
    integer, intent(in) :: number
    character(20) :: text

    call get_command_argument(number, text)
    read (text, *) argument
  end function

end program
