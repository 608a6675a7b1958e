! One of two ranks that state their names. Its arguments are the address and its rank. It prints its id
! before and after its run has formed. Rank 1's put of step 0 is refused, and it goes on.
program named
  use tailrace
  implicit none

  character(4096) :: address
  character(40) :: text, follows = "0123456789abcdef"
  integer :: rank, step
  type(tailrace_bridge) :: bridge

  call get_command_argument(1, address)
  call get_command_argument(2, text)
  read (text, *) rank
  text = tailrace_id(bridge)
  print '(2a)', "unopened=", trim(text)
  call tailrace_open(bridge, address, rank, 2, [tailrace_block("u", [0d0], [2], [rank])], &
                     simulation="Rånd", launch="given", follows=follows)
  do step = 0, 1
    call tailrace_wait_for_analysis(bridge, 60d0)
    call tailrace_put(bridge, 0d0, merge("v", "u", rank > step), [dble(step)], step=step)
  end do
  print '(2a)', "id=", tailrace_id(bridge)
  call tailrace_close(bridge)
end program
