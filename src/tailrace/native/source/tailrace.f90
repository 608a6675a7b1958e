! Tailrace for Fortran simulations. Compile this file with your own compiler and flags.
!
! Axes keep their order, and indices count from zero: the global element phi(i, j, k) of step t is
! phi[t, i-1, j-1, k-1] to the analyst. No procedure stops the program. One that fails prints the
! cause on stderr, keeps it for tailrace_error() and sets `stat` to TAILRACE_FAILED.
module tailrace
  use, intrinsic :: iso_c_binding
  implicit none
  private

  public :: tailrace_bridge, tailrace_block, tailrace_receipt, tailrace_totals
  public :: tailrace_open, tailrace_wait_for_analysis, tailrace_put, tailrace_stage, tailrace_redistribute
  public :: tailrace_wait_for_receipt, tailrace_statistics, tailrace_close, tailrace_error
  public :: tailrace_column, tailrace_label_axis, tailrace_wants, tailrace_buffer, tailrace_steering
  public :: tailrace_shift, tailrace_id

  integer, parameter, public :: TAILRACE_FAILED = -1
  integer, parameter, public :: TAILRACE_ACCEPTED = 0, TAILRACE_SKIPPED = 1, TAILRACE_PENDING = 2
  integer, parameter, public :: TAILRACE_ID_LENGTH = 16
  integer, parameter :: MAX_DIMS = 8, MAX_ARRAYS = 32
  integer(c_int), parameter :: DEFAULT_WAIT = 2, CHECKPOINT_FLAG = 4
  real(c_double), parameter :: AUTO_TIMEOUT = -1

  type :: tailrace_bridge
    private
    type(c_ptr) :: handle = c_null_ptr
  end type

  type, bind(c) :: tailrace_receipt
    integer(c_int64_t) :: step = -1, nbytes = 0
    integer(c_int) :: status = TAILRACE_FAILED
  end type

  type, bind(c) :: tailrace_totals
    integer(c_int64_t) :: accepted = 0, skipped = 0, pending = 0, sent_bytes = 0, buffer_bytes = 0
    real(c_double) :: worst_stall_s = 0
  end type

  type, bind(c) :: c_axis
    type(c_ptr) :: name = c_null_ptr, coords = c_null_ptr
    integer(c_int64_t) :: count = 0
    type(c_ptr) :: units = c_null_ptr
  end type

  type, bind(c) :: c_block
    type(c_ptr) :: name = c_null_ptr
    integer(c_int) :: dtype = 0, ndim = 0
    integer(c_int64_t), dimension(MAX_DIMS) :: global_shape = 0, start = 0, shape = 0, ghosts = 0
    integer(c_int) :: every = 0, is_static = 0
    type(c_ptr) :: units = c_null_ptr
    type(c_axis) :: axes(MAX_DIMS)
    integer(c_int) :: is_column = 0, nodal(MAX_DIMS) = 0, moving(MAX_DIMS) = 0
  end type

  type, bind(c) :: c_layout
    integer(c_int) :: dtype, ndim
    integer(c_int64_t), dimension(MAX_DIMS) :: shape, strides_bytes
  end type

  type, bind(c) :: c_array
    type(c_ptr) :: name, data, layout
  end type

  type, bind(c) :: c_options
    real(c_double) :: put_timeout_s = 0
    integer(c_int64_t) :: buffer_bytes = 0, first_step = 0
  end type

  type, bind(c) :: c_names
    type(c_ptr) :: simulation = c_null_ptr, launch = c_null_ptr, follows = c_null_ptr, parameters = c_null_ptr
  end type

  ! What a c_axis points to.
  type :: axis_labels
    character(kind=c_char, len=:), allocatable :: name, units
    real(c_double), allocatable :: coords(:)
  end type

  type :: tailrace_block
    private
    character(kind=c_char, len=:), allocatable :: name, units
    type(axis_labels) :: axes(MAX_DIMS)
    type(c_block) :: fields
  end type

  ! What a c_array points to.
  type :: description
    character(kind=c_char, len=:), allocatable :: name
    type(c_layout) :: layout
  end type

  interface tailrace_block
    module procedure block_like
  end interface

  interface tailrace_steering
    module procedure steering_scalar, steering_array
  end interface

  interface
    type(c_ptr) function c_describe(array, rank, layout) bind(c, name="tailrace_describe")
      import
      type(*), intent(in), target :: array(..)
      integer(c_int), value :: rank
      type(c_layout), intent(out) :: layout
    end function

    type(c_ptr) function c_open(address, rank, size, blocks, count, options, names) &
        bind(c, name="tailrace_open_named")
      import
      character(kind=c_char), intent(in) :: address(*)
      integer(c_int), value :: rank, size, count
      type(c_block), intent(in) :: blocks(*)
      type(c_options), intent(in) :: options
      type(c_names), intent(in) :: names
    end function

    integer(c_int) function c_id(bridge, id) bind(c, name="tailrace_id")
      import
      type(c_ptr), value :: bridge
      character(kind=c_char), intent(out) :: id(*)
    end function

    integer(c_int) function c_step(bridge, step) bind(c, name="tailrace_step")
      import
      type(c_ptr), value :: bridge
      integer(c_int64_t), value :: step
    end function

    integer(c_int) function c_wait_for_analysis(bridge, timeout_s) bind(c, name="tailrace_wait_for_analysis")
      import
      type(c_ptr), value :: bridge
      real(c_double), value :: timeout_s
    end function

    integer(c_int) function c_wants(bridge, name) bind(c, name="tailrace_wants")
      import
      type(c_ptr), value :: bridge
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_shift(bridge, axis, distance) bind(c, name="tailrace_shift")
      import
      type(c_ptr), value :: bridge
      character(kind=c_char), intent(in) :: axis(*)
      real(c_double), value :: distance
    end function

    type(c_ptr) function c_buffer(bridge, name) bind(c, name="tailrace_buffer")
      import
      type(c_ptr), value :: bridge
      character(kind=c_char), intent(in) :: name(*)
    end function

    type(c_ptr) function c_block_buffer(bridge, name, number) bind(c, name="tailrace_block_buffer")
      import
      type(c_ptr), value :: bridge
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: number
    end function

    integer(c_int) function c_steering(bridge, name, values, count) bind(c, name="tailrace_steering")
      import
      type(c_ptr), value :: bridge
      character(kind=c_char), intent(in) :: name(*)
      real(c_double), intent(inout) :: values(*)
      integer(c_int), value :: count
    end function

    integer(c_int) function c_fail(bridge, reason) bind(c, name="tailrace_fail")
      import
      type(c_ptr), value :: bridge
      character(kind=c_char), intent(in) :: reason(*)
    end function

    integer(c_int) function c_put(bridge, time, arrays, count, wait, receipt) bind(c, name="tailrace_put")
      import
      type(c_ptr), value :: bridge
      real(c_double), value :: time
      type(c_array), intent(in) :: arrays(*)
      integer(c_int), value :: count, wait
      type(tailrace_receipt), intent(out), optional :: receipt
    end function

    integer(c_int) function c_stage(bridge, array) bind(c, name="tailrace_stage")
      import
      type(c_ptr), value :: bridge
      type(c_array), intent(in) :: array
    end function

    integer(c_int) function c_redistribute(bridge, blocks, count) bind(c, name="tailrace_redistribute")
      import
      type(c_ptr), value :: bridge
      type(c_block), intent(in) :: blocks(*)
      integer(c_int), value :: count
    end function

    integer(c_int) function c_wait_for_receipt(bridge, receipt, timeout_s) &
        bind(c, name="tailrace_wait_for_receipt")
      import
      type(c_ptr), value :: bridge
      type(tailrace_receipt), intent(inout) :: receipt
      real(c_double), value :: timeout_s
    end function

    integer(c_int) function c_statistics(bridge, totals) bind(c, name="tailrace_statistics")
      import
      type(c_ptr), value :: bridge
      type(tailrace_totals), intent(out) :: totals
    end function

    integer(c_int) function c_close(bridge, timeout_s, totals) bind(c, name="tailrace_close")
      import
      type(c_ptr), value :: bridge
      real(c_double), value :: timeout_s
      type(tailrace_totals), intent(out), optional :: totals
    end function

    type(c_ptr) function c_error() bind(c, name="tailrace_error")
      import
    end function

    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  ! One rank's part of an array. `mold` gives its type and shape, and is not read. `start` is the
  ! number of global cells before it on each axis, as in MPI_Type_create_subarray. A rank that holds
  ! several blocks of an array declares each under the same name. Along a `nodal` axis, neighbours both
  ! hold their common face, and the value of the block that starts there counts.
  function block_like(name, mold, global_shape, start, every, static, units, nodal) result(block)
    character(*), intent(in) :: name
    type(*), target :: mold(..)
    integer, intent(in) :: global_shape(:), start(:)
    integer, intent(in), optional :: every
    logical, intent(in), optional :: static, nodal(:)
    character(*), intent(in), optional :: units
    type(tailrace_block) :: block
    type(c_layout) :: layout
    type(c_ptr) :: unused
    integer :: n

    unused = c_describe(mold, int(rank(mold), c_int), layout)
    block%name = trim(name) // c_null_char
    block%fields%dtype = layout%dtype
    block%fields%shape = layout%shape
    n = rank(mold)
    if (n <= MAX_DIMS .and. size(global_shape) == n .and. size(start) == n) then
      block%fields%ndim = layout%ndim
      block%fields%global_shape(:n) = global_shape
      block%fields%start(:n) = start
    else
      block%fields%ndim = -1  ! tailrace_open reports it.
    end if
    if (present(nodal)) then
      if (size(nodal) /= block%fields%ndim) block%fields%ndim = -1
      if (block%fields%ndim > 0) block%fields%nodal(:n) = merge(1_c_int, 0_c_int, nodal)
    end if
    if (present(every)) block%fields%every = int(every, c_int)
    if (present(static)) block%fields%is_static = merge(1_c_int, 0_c_int, static)
    if (present(units)) block%units = trim(units) // c_null_char
  end function

  ! One column of some particles, which every rank declares alike. The name "e/x" is for the column "x" of
  ! the particles "e". `mold` gives only its type, and may be a scalar.
  function tailrace_column(name, mold, every, units) result(block)
    character(*), intent(in) :: name
    type(*), target :: mold(..)
    integer, intent(in), optional :: every
    character(*), intent(in), optional :: units
    type(tailrace_block) :: block

    block = block_like(name, mold, [integer ::], [integer ::], every=every, units=units)
    block%fields%ndim = 0
    block%fields%is_column = 1
  end function

  ! Names an axis, counted from 1. `coords` are those of the whole axis or of this block, without ghost
  ! cells. If one axis of a block has a name, all of them need one.
  subroutine tailrace_label_axis(block, axis, name, coords, units, moving)
    type(tailrace_block), intent(inout) :: block
    integer, intent(in) :: axis
    character(*), intent(in) :: name
    real(c_double), intent(in), optional :: coords(:)
    character(*), intent(in), optional :: units
    logical, intent(in), optional :: moving
    integer :: place

    place = axis
    if (axis < 1 .or. axis > MAX_DIMS) place = MAX_DIMS  ! tailrace_open reports it.
    block%axes(place)%name = trim(name) // c_null_char
    if (present(coords)) block%axes(place)%coords = coords
    if (present(units)) block%axes(place)%units = trim(units) // c_null_char
    if (present(moving)) block%fields%moving(place) = merge(1_c_int, 0_c_int, moving)
  end subroutine

  ! Each of `simulation`, `launch`, `follows` and `parameters` that is absent comes from its environment
  ! variable. `parameters` is JSON, such as '{"drive": 3.5}'.
  subroutine tailrace_open(bridge, address, rank, size, blocks, put_timeout, buffer_bytes, stat, first_step, &
                           simulation, launch, follows, parameters)
    type(tailrace_bridge), intent(out) :: bridge
    character(*), intent(in) :: address
    integer, intent(in) :: rank, size
    type(tailrace_block), intent(in), target :: blocks(:)
    real(c_double), intent(in), optional :: put_timeout
    integer(c_int64_t), intent(in), optional :: buffer_bytes
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: first_step
    character(*), intent(in), optional :: simulation, launch, follows, parameters
    type(c_block), allocatable :: fields(:)
    type(c_options) :: options
    type(c_names) :: names
    character(kind=c_char, len=:), allocatable, target :: simulation_text, launch_text, follows_text, json_text

    if (present(simulation)) call point_to_text(simulation, simulation_text, names%simulation)
    if (present(launch)) call point_to_text(launch, launch_text, names%launch)
    if (present(follows)) call point_to_text(follows, follows_text, names%follows)
    if (present(parameters)) call point_to_text(parameters, json_text, names%parameters)
    call point_to_all(blocks, fields)
    if (present(put_timeout)) options%put_timeout_s = put_timeout
    if (present(buffer_bytes)) options%buffer_bytes = buffer_bytes
    if (present(first_step)) options%first_step = first_step
    bridge%handle = c_open(trim(address) // c_null_char, int(rank, c_int), int(size, c_int), &
                           fields, ubound(blocks, 1, c_int), options, names)
    if (present(stat)) stat = merge(0, TAILRACE_FAILED, c_associated(bridge%handle))
  end subroutine

  ! The run's id, to store in a checkpoint and to give as `follows` at the restart. Rank 0 has it from the
  ! start, and the others once the run has formed. Until then it is "not-yet-in-a-run".
  function tailrace_id(bridge) result(id)
    type(tailrace_bridge), intent(in) :: bridge
    character(TAILRACE_ID_LENGTH) :: id
    character(kind=c_char, len=TAILRACE_ID_LENGTH + 1) :: text
    integer(c_int) :: unused

    unused = c_id(bridge%handle, text)
    id = text(:TAILRACE_ID_LENGTH)
  end function

  subroutine tailrace_wait_for_analysis(bridge, timeout, ready, stat)
    type(tailrace_bridge), intent(in) :: bridge
    real(c_double), intent(in) :: timeout
    logical, intent(out), optional :: ready
    integer, intent(out), optional :: stat
    integer(c_int) :: outcome

    outcome = c_wait_for_analysis(bridge%handle, timeout)
    if (present(ready)) ready = outcome == 1
    call set_stat(outcome, stat)
  end subroutine

  ! Whether the next step may read this rank's block. The answer differs between ranks, so it must not
  ! guard a collective call.
  logical function tailrace_wants(bridge, name)
    type(tailrace_bridge), intent(in) :: bridge
    character(*), intent(in) :: name

    tailrace_wants = c_wants(bridge%handle, trim(name) // c_null_char) == 1
  end function

  ! For a moving window: from the next put on, the coordinates along the axis of this name are the declared
  ! ones plus `distance`. Rank 0's value counts.
  subroutine tailrace_shift(bridge, axis, distance, stat)
    type(tailrace_bridge), intent(in) :: bridge
    character(*), intent(in) :: axis
    real(c_double), intent(in) :: distance
    integer, intent(out), optional :: stat

    call set_stat(c_shift(bridge%handle, trim(axis) // c_null_char, distance), stat)
  end subroutine

  ! Memory to compute the next step's block into, for c_f_pointer with the block's shape. The next put
  ! takes it back. It is a null pointer only for a wrong name, bridge or `block`, which chooses one of
  ! several blocks of the name, counted from 1.
  type(c_ptr) function tailrace_buffer(bridge, name, block)
    type(tailrace_bridge), intent(in) :: bridge
    character(*), intent(in) :: name
    integer, intent(in), optional :: block

    if (present(block)) then
      tailrace_buffer = c_block_buffer(bridge%handle, trim(name) // c_null_char, int(block - 1, c_int))
    else
      tailrace_buffer = c_buffer(bridge%handle, trim(name) // c_null_char)
    end if
  end function

  ! Offers one step. The arrays are arguments of this one call because an expression's value, or a
  ! compiler's temporary, lives no longer than that. Any beyond 32 go through tailrace_stage.
  ! Several blocks of a name come in the order of their declaration, each under that name, or in one
  ! array with a last axis that counts them. A column of particles has one axis, of any length.
  ! `step` is the put's number, counted from 0 or from `first_step`. After a failed put on one of several
  ! ranks it must be given: the same number tries again, and a higher one gives up the steps between.
  subroutine tailrace_put(bridge, time, name1, array1, name2, array2, name3, array3, name4, array4, &
                          name5, array5, name6, array6, name7, array7, name8, array8, name9, array9, &
                          name10, array10, name11, array11, name12, array12, name13, array13, &
                          name14, array14, name15, array15, name16, array16, name17, array17, &
                          name18, array18, name19, array19, name20, array20, name21, array21, &
                          name22, array22, name23, array23, name24, array24, name25, array25, &
                          name26, array26, name27, array27, name28, array28, name29, array29, &
                          name30, array30, name31, array31, name32, array32, wait, receipt, stat, &
                          checkpoint, step)
    type(tailrace_bridge), intent(in) :: bridge
    real(c_double), intent(in) :: time
    character(*), intent(in), optional :: name1, name2, name3, name4, name5, name6, name7, name8, name9, &
      name10, name11, name12, name13, name14, name15, name16, name17, name18, name19, name20, name21, &
      name22, name23, name24, name25, name26, name27, name28, name29, name30, name31, name32
    type(*), dimension(..), intent(in), optional, target :: array1, array2, array3, array4, array5, &
      array6, array7, array8, array9, array10, array11, array12, array13, array14, array15, array16, &
      array17, array18, array19, array20, array21, array22, array23, array24, array25, array26, array27, &
      array28, array29, array30, array31, array32
    logical, intent(in), optional :: wait, checkpoint
    type(tailrace_receipt), intent(out), optional :: receipt
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: step
    type(description), target :: described(MAX_ARRAYS)
    type(c_array) :: arrays(MAX_ARRAYS)
    integer(c_int) :: count, waits, unused

    count = 0
    if (present(array1)) call add(name1, array1)
    if (present(array2)) call add(name2, array2)
    if (present(array3)) call add(name3, array3)
    if (present(array4)) call add(name4, array4)
    if (present(array5)) call add(name5, array5)
    if (present(array6)) call add(name6, array6)
    if (present(array7)) call add(name7, array7)
    if (present(array8)) call add(name8, array8)
    if (present(array9)) call add(name9, array9)
    if (present(array10)) call add(name10, array10)
    if (present(array11)) call add(name11, array11)
    if (present(array12)) call add(name12, array12)
    if (present(array13)) call add(name13, array13)
    if (present(array14)) call add(name14, array14)
    if (present(array15)) call add(name15, array15)
    if (present(array16)) call add(name16, array16)
    if (present(array17)) call add(name17, array17)
    if (present(array18)) call add(name18, array18)
    if (present(array19)) call add(name19, array19)
    if (present(array20)) call add(name20, array20)
    if (present(array21)) call add(name21, array21)
    if (present(array22)) call add(name22, array22)
    if (present(array23)) call add(name23, array23)
    if (present(array24)) call add(name24, array24)
    if (present(array25)) call add(name25, array25)
    if (present(array26)) call add(name26, array26)
    if (present(array27)) call add(name27, array27)
    if (present(array28)) call add(name28, array28)
    if (present(array29)) call add(name29, array29)
    if (present(array30)) call add(name30, array30)
    if (present(array31)) call add(name31, array31)
    if (present(array32)) call add(name32, array32)
    waits = DEFAULT_WAIT
    if (present(wait)) waits = merge(1_c_int, 0_c_int, wait)
    if (present(checkpoint)) waits = waits + merge(CHECKPOINT_FLAG, 0_c_int, checkpoint)
    if (present(step)) unused = c_step(bridge%handle, int(step, c_int64_t))
    call set_stat(c_put(bridge%handle, time, arrays, count, waits, receipt), stat)

  contains

    subroutine add(name, array)
      character(*), intent(in), optional :: name
      type(*), intent(in), target :: array(..)

      count = count + 1_c_int
      call describe(name, array, described(count), arrays(count))
    end subroutine

  end subroutine

  ! Copies an array now, and adds it to the next tailrace_put.
  subroutine tailrace_stage(bridge, name, array, stat)
    type(tailrace_bridge), intent(in) :: bridge
    character(*), intent(in) :: name
    type(*), intent(in), target :: array(..)
    integer, intent(out), optional :: stat
    type(description), target :: described
    type(c_array) :: staged

    call describe(name, array, described, staged)
    call set_stat(c_stage(bridge%handle, staged), stat)
  end subroutine

  ! From the next step on, this rank holds these blocks. All ranks call it before the same step, each with
  ! its whole new declaration, as for tailrace_open.
  subroutine tailrace_redistribute(bridge, blocks, stat)
    type(tailrace_bridge), intent(in) :: bridge
    type(tailrace_block), intent(in), target :: blocks(:)
    integer, intent(out), optional :: stat
    type(c_block), allocatable :: fields(:)

    call point_to_all(blocks, fields)
    call set_stat(c_redistribute(bridge%handle, fields, size(blocks, kind=c_int)), stat)
  end subroutine

  subroutine tailrace_wait_for_receipt(bridge, receipt, timeout, stat)
    type(tailrace_bridge), intent(in) :: bridge
    type(tailrace_receipt), intent(inout) :: receipt
    real(c_double), intent(in) :: timeout
    integer, intent(out), optional :: stat

    call set_stat(c_wait_for_receipt(bridge%handle, receipt, timeout), stat)
  end subroutine

  ! On rank 0, sets `values` to the latest steering value of this name. If there is none yet, and on other
  ! ranks, it leaves them alone.
  subroutine steering_array(bridge, name, values, found, stat)
    type(tailrace_bridge), intent(in) :: bridge
    character(*), intent(in) :: name
    real(c_double), intent(inout) :: values(:)
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    integer(c_int) :: outcome

    outcome = c_steering(bridge%handle, trim(name) // c_null_char, values, size(values, kind=c_int))
    if (present(found)) found = outcome == 1
    call set_stat(outcome, stat)
  end subroutine

  subroutine steering_scalar(bridge, name, value, found, stat)
    type(tailrace_bridge), intent(in) :: bridge
    character(*), intent(in) :: name
    real(c_double), intent(inout) :: value
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    real(c_double) :: values(1)

    values = value
    call steering_array(bridge, name, values, found, stat)
    value = values(1)
  end subroutine

  subroutine tailrace_statistics(bridge, totals, stat)
    type(tailrace_bridge), intent(in) :: bridge
    type(tailrace_totals), intent(out) :: totals
    integer, intent(out), optional :: stat

    call set_stat(c_statistics(bridge%handle, totals), stat)
  end subroutine

  ! `undelivered` counts the steps that could not be handed over, which tailrace_error() then names.
  ! Without a timeout it allows 30 s, or 600 s while a worker still takes its steps. A `failure` says why
  ! the simulation is ending early, and has the run shown as aborted.
  subroutine tailrace_close(bridge, timeout, totals, undelivered, stat, failure)
    type(tailrace_bridge), intent(in) :: bridge
    real(c_double), intent(in), optional :: timeout
    type(tailrace_totals), intent(out), optional :: totals
    integer, intent(out), optional :: undelivered, stat
    character(*), intent(in), optional :: failure
    integer(c_int) :: outcome
    real(c_double) :: limit

    limit = AUTO_TIMEOUT
    if (present(timeout)) limit = timeout
    if (present(failure)) then
      if (failure /= "") outcome = c_fail(bridge%handle, trim(failure) // c_null_char)
    end if
    outcome = c_close(bridge%handle, limit, totals)
    if (present(undelivered)) undelivered = max(int(outcome), 0)
    call set_stat(outcome, stat)
  end subroutine

  ! The calling thread's latest failure, or "".
  function tailrace_error() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: letters(:)

    call c_f_pointer(c_error(), letters, [c_strlen(c_error())])
    allocate(character(size(letters)) :: message)
    if (size(letters) > 0) message = transfer(letters, message)
  end function

  ! The result is on the heap, since thousands of blocks would overflow the stack.
  subroutine point_to_all(blocks, fields)
    type(tailrace_block), intent(in), target :: blocks(:)
    type(c_block), allocatable, intent(out) :: fields(:)
    integer :: i

    allocate(fields(size(blocks)))
    do i = 1, size(blocks)
      call point_to(blocks(i), fields(i))
    end do
  end subroutine

  subroutine point_to(block, fields)
    type(tailrace_block), intent(in), target :: block
    type(c_block), intent(out) :: fields
    integer :: i

    fields = block%fields
    fields%name = c_loc(block%name)
    if (allocated(block%units)) fields%units = c_loc(block%units)
    do i = 1, MAX_DIMS
      if (allocated(block%axes(i)%name)) fields%axes(i)%name = c_loc(block%axes(i)%name)
      if (allocated(block%axes(i)%units)) fields%axes(i)%units = c_loc(block%axes(i)%units)
      if (.not. allocated(block%axes(i)%coords)) cycle
      fields%axes(i)%count = size(block%axes(i)%coords)
      if (fields%axes(i)%count > 0) fields%axes(i)%coords = c_loc(block%axes(i)%coords)
    end do
  end subroutine

  ! `kept` must outlive the use of `pointer`.
  subroutine point_to_text(text, kept, pointer)
    character(*), intent(in) :: text
    character(kind=c_char, len=:), allocatable, intent(out), target :: kept
    type(c_ptr), intent(out) :: pointer

    kept = trim(text) // c_null_char
    pointer = c_loc(kept)
  end subroutine

  subroutine describe(name, array, described, pointers)
    character(*), intent(in), optional :: name
    type(*), intent(in), target :: array(..)
    type(description), intent(out), target :: described
    type(c_array), intent(out) :: pointers

    pointers%name = c_null_ptr
    if (present(name)) then
      described%name = trim(name) // c_null_char
      pointers%name = c_loc(described%name)
    end if
    pointers%data = c_describe(array, int(rank(array), c_int), described%layout)
    pointers%layout = c_loc(described%layout)
  end subroutine

  subroutine set_stat(outcome, stat)
    integer(c_int), intent(in) :: outcome
    integer, intent(out), optional :: stat

    if (present(stat)) stat = min(int(outcome), 0)
  end subroutine

end module
