! Puts one component of an array of a derived type. The column is larger than a usual stack.
program components
  use, intrinsic :: iso_c_binding
  use tailrace
  implicit none

  type :: particle
    real(c_double) :: x, u
  end type
  type(particle), allocatable :: p(:)
  type(tailrace_bridge) :: bridge
  integer :: n

  n = 4000000 + command_argument_count()
  allocate(p(n), source=particle(1, 2))
  call tailrace_open(bridge, "absent.json", 0, 1, [tailrace_column("e/u", 0d0)])
  call tailrace_put(bridge, 0d0, "e/u", p(1:n)%u)
  call tailrace_put(bridge, 1d0, "e/u", p%u)
  call tailrace_close(bridge, timeout=0d0)
  print '(a, i0)', "x=", nint(p(1)%x)
end program
