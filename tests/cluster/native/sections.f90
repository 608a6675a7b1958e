! Puts one step of many kinds of Fortran array, and prints what came of it.
program sections
  use, intrinsic :: iso_c_binding
  use tailrace
  implicit none

  interface
    subroutine getrusage(who, usage) bind(c)
      import
      integer(c_int), value :: who
      integer(c_long), intent(out) :: usage(18)
    end subroutine
  end interface

  type :: cell
    integer(c_int8_t) :: flag
    real(c_double) :: density
  end type

  real(c_float) :: phi(-1:7, -1:6, 0:4)
  real(c_double), allocatable :: big(:, :)
  type(cell) :: cells(4)
  complex(c_double_complex) :: modes(2, 3)
  logical(c_bool) :: mask(3) = [.true., .false., .false.]
  integer :: counts(2, 1, 2, 1, 3), i, j, k, stat, undelivered
  integer(c_long) :: before(18), after(18)
  character(4096) :: address
  logical :: ready
  type(tailrace_bridge) :: bridge, unopened
  type(tailrace_receipt) :: receipt
  type(tailrace_totals) :: totals

  call get_command_argument(1, address)
  phi = -1
  do concurrent (i = 1:5, j = 1:4, k = 1:3)
    phi(i, j, k) = real(100 * i + 10 * j + k)
  end do
  cells = [(cell(0_c_int8_t, 1.5d0 * i), i = 1, 4)]
  modes = reshape([(cmplx(i, -i, c_double), i = 1, 6)], shape(modes))
  counts = reshape([(i, i = 1, 12)], shape(counts))
  allocate(big(0:2001, 0:4001), source=1d0)

  call tailrace_open(unopened, address, 0, 1, [tailrace_block("flags", [.true.], [1], [0])], stat=stat)
  print '(a, i0, 1x, a)', "kind=", stat, tailrace_error()
  call tailrace_open(unopened, address, 0, 1, [tailrace_block("phi", phi, [9, 8], [0, 0])], stat=stat)
  print '(a, i0, 1x, a)', "axes=", stat, tailrace_error()

  call tailrace_open(bridge, address, 0, 1, [ &
    tailrace_block("phi", phi(1:5, 1:4, 1:3), [5, 4, 3], [0, 0, 0]), &
    tailrace_block("backwards", phi(5:1:-2, 2, 1:3), [3, 3], [0, 0]), &
    tailrace_block("doubled", phi(1:5, 1, 1), [5], [0], every=2), &
    tailrace_block("density", cells%density, [4], [0]), &
    tailrace_block("modes", modes, [2, 3], [0, 0]), &
    tailrace_block("mask", mask, [3], [0]), &
    tailrace_block("counts", counts, shape(counts), [0, 0, 0, 0, 0]), &
    tailrace_block("big", big(1:2000, 1:4000), [2000, 4000], [0, 0]), &
    tailrace_block("staged", phi(1, 1:4, 1), [4], [0]), &
    tailrace_block("grid", phi(1:5, 1, 1), [5], [0], static=.true.)], put_timeout=5d0)
  call tailrace_put(bridge, 0d0, "phi", phi, stat=stat)
  print '(a, i0, 1x, a)', "ghosts=", stat, tailrace_error()
  call tailrace_wait_for_analysis(bridge, 60d0, ready)

  call tailrace_stage(bridge, "staged", -phi(1, 1:4, 1))
  call tailrace_stage(bridge, "grid", phi(1:5, 1, 1))
  call getrusage(0, before)
  call put_all(phi(1:5, 1:4, 1:3), big(1:2000, 1:4000))
  call getrusage(0, after)
  call tailrace_wait_for_receipt(bridge, receipt, 60d0)
  call tailrace_close(bridge, 60d0, totals, undelivered)
  print '(a, l1)', "accepted=", ready .and. receipt%status == TAILRACE_ACCEPTED .and. totals%accepted == 1
  print '(a, i0)', "step=", receipt%step, "undelivered=", undelivered, "grown_kib=", after(5) - before(5)

contains

  subroutine put_all(interior, large)
    real(c_float), intent(in) :: interior(:, :, :)
    real(c_double), intent(in) :: large(:, :)

    call tailrace_put(bridge, 0.25d0, "phi", interior, "backwards", phi(5:1:-2, 2, 1:3), &
                      "doubled", 2 * phi(1:5, 1, 1), "density", cells%density, "modes   ", modes, &
                      "mask", mask, "counts", counts, "big", large, receipt=receipt)
  end subroutine

end program
