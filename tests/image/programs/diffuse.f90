! Threads, an open log, a scratch file, buffered output and input read as it goes.
program diffuse
  implicit none
  integer, parameter :: n = 200000
  real(8) :: a(n), b(n), weight, kept
  integer :: step, i
  open (10, file='log.txt')
  open (11, status='scratch', form='unformatted')
  a = [(sin(real(i, 8)), i=1, n)]
  write (11) a(17)
  do step = 1, 60
    read (*, *) weight
    !$omp parallel do
    do i = 1, n
      b(i) = a(i) + weight*(exp(a(mod(i, n) + 1)) - exp(a(i)))
    end do
    a = b
    write (10, *) step, sum(a)
    print *, step, a(n/2)
    call execute_command_line('sleep 0.02')
    if (step == 50) call execute_command_line('until [ -e moved3 ]; do sleep 0.02; done')
  end do
  rewind (11)
  read (11) kept
  print *, kept
end program
