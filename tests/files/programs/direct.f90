! Records of one direct-access file, overwritten in place by all ranks; a scratch unit; and a log that is reopened.
program direct
  use mpi
  use iso_c_binding
  implicit none
  interface
    subroutine usleep(microseconds) bind(c)
      import c_int
      integer(c_int), value :: microseconds
    end subroutine
    subroutine pass_gate(step, rank) bind(c)
      import c_int
      integer(c_int), value :: step, rank
    end subroutine
  end interface
  integer :: rank, ranks, error, steps, pause_us, step, mine(300), theirs(300), total
  logical :: is_open
  character(20) :: word

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  call mpi_comm_size(mpi_comm_world, ranks, error)
  call get_command_argument(1, word); read (word, *) steps
  call get_command_argument(2, word); read (word, *) pause_us
  open (20, status='scratch', form='unformatted')
  open (30, file='progress'//achar(48 + rank))
  theirs = 1
  do step = 1, steps
    mine = mod(theirs*3 + rank + step, 100003)
    open (10, file='records', access='direct', recl=1200)
    write (10, rec=rank + 1) mine
    close (10)
    call mpi_barrier(mpi_comm_world, error)
    open (10, file='records', access='direct', recl=1200, status='old')
    read (10, rec=mod(rank + 1, ranks) + 1) theirs
    close (10)
    write (20) theirs(1); flush (20)
    inquire (file='progress'//achar(48 + rank), opened=is_open)
    write (30, *) step, is_open; flush (30)
    if (rank == mod(step, ranks)) then
      open (40, file='log', position='append')
      write (40, *) step, theirs(300)
      close (40)
    end if
    call mpi_barrier(mpi_comm_world, error)
    call usleep(pause_us)
    call pass_gate(step - 1, rank)
  end do
  rewind (20)
  total = 0
  do step = 1, steps
    read (20) mine(1)
    total = total + mine(1)
  end do
  if (rank == 0) print *, total
  call mpi_finalize(error)
end program
