! What patches.c is, in Fortran.
program patches
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  use tailrace
  implicit none

  integer, parameter :: ALL_ROWS = 12, COLUMNS = 5
  real(c_double), allocatable :: padded(:, :, :)
  real(c_double), pointer :: lent(:, :)
  integer, allocatable :: first(:)
  character(4096) :: address
  integer :: step, rows, count, b, i, j, stat
  type(tailrace_block), allocatable :: blocks(:)
  type(tailrace_bridge) :: bridge
  type(tailrace_receipt) :: receipt

  call get_command_argument(1, address)
  step = argument(4)
  rows = argument(5)
  count = command_argument_count() - 5
  allocate(padded(0:rows + 1, 0:COLUMNS + 1, count), first(count), blocks(count))
  do b = 1, count
    first(b) = rows * argument(5 + b)
    blocks(b) = tailrace_block("phi", padded(1:rows, 1:COLUMNS, b), [ALL_ROWS, COLUMNS], [first(b), 0])
  end do
  call tailrace_open(bridge, address, argument(2), argument(3), blocks, first_step=step)

  do
    read (*, *, iostat=stat)
    if (stat /= 0) exit
    call tailrace_wait_for_analysis(bridge, 60d0)
    padded = -1
    do concurrent (i = 1:rows, j = 1:COLUMNS, b = 1:count)
      padded(i, j, b) = step**2 * 1000 + (first(b) + i - 1) * 10 + j - 1
    end do
    associate (phi => padded(1:rows, 1:COLUMNS, :))
      if (mod(step, 4) == 0 .and. count == 2) then
        call tailrace_put(bridge, dble(step), "phi", phi(:, :, 1), "phi", phi(:, :, 2), &
                          receipt=receipt, checkpoint=.true.)
      else if (mod(step, 4) == 1 .or. mod(step, 4) == 2) then
        do b = 1, count
          if (mod(step, 4) == 1) then
            call tailrace_stage(bridge, "phi", phi(:, :, b))
          else
            call c_f_pointer(tailrace_buffer(bridge, "phi", block=b), lent, [rows, COLUMNS])
            lent = phi(:, :, b)
            call tailrace_stage(bridge, "phi", lent)
          end if
        end do
        phi = -1
        call tailrace_put(bridge, dble(step), receipt=receipt, checkpoint=.true.)
      else
        call tailrace_put(bridge, dble(step), "phi", phi, receipt=receipt, checkpoint=.true.)
      end if
    end associate
    call tailrace_wait_for_receipt(bridge, receipt, 60d0)
    print '(i0)', receipt%status
    flush (output_unit)
    step = step + 1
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
