! 200 collectives, in each of which rank 0 has 8,000 bytes that the others need. API is 77, 90 or 8, for mpi_f08.
program crossings
#if API == 8
  use mpi_f08
#elif API == 90
  use mpi
#endif
  implicit none
#if API == 77
  include 'mpif.h'
#endif
#if API == 8
  type(MPI_Request) :: request
#else
  integer :: request
#endif
  integer :: rank, ranks, round, error, wrong
  double precision, asynchronous :: values(1000)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  wrong = 0
  do round = 1, 50
    values = round + rank
    call MPI_Bcast(values, 1000, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, error)
    call MPI_Allreduce(MPI_IN_PLACE, values, 1000, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
    values = values + rank
    call MPI_Ibcast(values, 1000, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, request, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    values = values + rank
    call MPI_Iallreduce(MPI_IN_PLACE, values, 1000, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD, request, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    wrong = wrong + count(values /= round * ranks + ranks - 1)
  end do
  if (wrong == 0) print '(a)', 'right'
  call MPI_Finalize(error)
end program
