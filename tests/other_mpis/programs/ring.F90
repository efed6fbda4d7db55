! Build with -DAPI=77 (mpif.h), 90 (use mpi) or 8 (use mpi_f08). Uses the constants that each passes by address.
program ring
#if API == 8
  use mpi_f08
  implicit none
  type(MPI_Status) :: status
  type(MPI_Request) :: requests(2)
  type(MPI_Op) :: largest
  procedure(MPI_User_function) :: keep_larger
#define SOURCE status%MPI_SOURCE
#else
#if API == 90
  use mpi
  implicit none
#else
  implicit none
  include 'mpif.h'
#endif
  integer :: status(MPI_STATUS_SIZE), requests(2), largest
  external keep_larger
#define SOURCE status(MPI_SOURCE)
#endif
  integer :: rank, ranks, next, previous, error, step, x(1), y(1), total(1)
  logical :: every(1)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  next = mod(rank + 1, ranks)
  previous = mod(rank + ranks - 1, ranks)
  total = 0
  do step = 1, 20
    x = total / 7 + rank * step
    call MPI_Sendrecv(x, 1, MPI_INTEGER, next, 1, y, 1, MPI_INTEGER, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, status, error)
    if (SOURCE /= previous) stop 3
    call MPI_Irecv(total, 1, MPI_INTEGER, next, 2, MPI_COMM_WORLD, requests(1), error)
    call MPI_Isend(y, 1, MPI_INTEGER, previous, 2, MPI_COMM_WORLD, requests(2), error)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  end do
  call MPI_Initialized(every(1), error)
  call MPI_Allreduce(MPI_IN_PLACE, every, 1, MPI_LOGICAL, MPI_LAND, MPI_COMM_WORLD, error)
  call MPI_Op_create(keep_larger, .true., largest, error)
  x = 10 * rank
  call MPI_Allreduce(x, y, 1, MPI_INTEGER, largest, MPI_COMM_WORLD, error)
  if (rank == 0) print '(i0, 1x, i0, 1x, l1, 1x, i0)', ranks, total, every, y
  call MPI_Finalize(error)
end program

subroutine keep_larger(from, to, count, datatype)
#if API == 8
  use mpi_f08
  use iso_c_binding
  type(c_ptr), value :: from, to
  type(MPI_Datatype) :: datatype
  integer, pointer :: a(:), b(:)
  integer :: count
  call c_f_pointer(from, a, [count])
  call c_f_pointer(to, b, [count])
  b = max(a, b)
#else
  integer :: count, datatype, from(count), to(count)
  to = max(from, to)
#endif
end subroutine
