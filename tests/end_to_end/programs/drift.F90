! drift STEPS: the Fortran twin of drift.c, with files held open throughout. -DF08 selects `use mpi_f08`.
program drift
#ifdef F08
  use mpi_f08
#else
  use mpi
#endif
  use iso_c_binding, only: c_int
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end function
  end interface
#ifdef F08
  type(MPI_Request) :: requests(2)
#else
  integer :: requests(2)
#endif
  integer, parameter :: cells = 20000
  real(8), asynchronous :: field(cells), halo(cells)
  real(8) :: peak, highest, tally
  integer :: rank, ranks, steps, step, step_ms, count, error, i
  character(64) :: text
  character(1000) :: hurry
  logical :: hurried

  call get_command_argument(1, text)
  read (text, *) steps
  step_ms = 0
  call get_environment_variable('STEP_MS', text, status=error)
  if (error == 0) read (text, *) step_ms
  call get_environment_variable('HURRY', hurry)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  field = [(mod(i*(rank + 3), 97)/100d0 + 0.01d0, i=1, cells)]
  write (text, '(a,i0)') 'log.', rank
  open (10, file=text, status='new')
  write (text, '(a,i0)') 'tally.', rank
  open (11, file=text, access='direct', recl=8, status='new')
  write (11, rec=1) 0d0

  do step = 0, steps - 1
    count = merge(cells, 1 + mod(step*37, 300), mod(step, 16) == 0)
    call MPI_Irecv(halo, count, MPI_DOUBLE_PRECISION, mod(rank + ranks - 1, ranks), 0, MPI_COMM_WORLD, requests(1), error)
    call MPI_Isend(field, count, MPI_DOUBLE_PRECISION, mod(rank + 1, ranks), 0, MPI_COMM_WORLD, requests(2), error)
    inquire (file=hurry, exist=hurried)
    if (.not. hurried) error = usleep(1000*step_ms)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    field(:count) = 0.9d0*field(:count) + 0.1d0*halo(:count)
    field = 3.9d0*field*(1 - field)
    if (mod(step, 10) /= 0) cycle
    peak = sum(field)
    call MPI_Allreduce(peak, highest, 1, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD, error)
    if (mod(rank, 3) == 0) print '(a,i0,a,i0,es25.17)', 'rank ', rank, ' step ', step, highest
    write (10, '(i0,es25.17)') step, peak
    flush (10)
    read (11, rec=1) tally
    write (11, rec=1) tally + highest
    flush (11)
  end do
  call MPI_Finalize(error)
  print '(a,i0,a)', 'rank ', rank, ' done'
end program
