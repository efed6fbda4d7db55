! A wind-driven ocean gyre: the linear shallow-water equations on a beta plane, in a closed basin.
!
! It is an ordinary MPI program, with no checkpoint code. Each rank owns a band of rows on a staggered (C) grid and
! trades rows with its neighbours three times a step. The results are the same, bit for bit, on any number of ranks.
!
! Settings come from `ocean.nml` if it exists, and then from arguments:  ./ocean member=3 steps=500 pace_ms=40
program ocean
   use, intrinsic :: iso_c_binding, only: c_int
   use, intrinsic :: iso_fortran_env, only: error_unit, int64, output_unit, real64
   use mpi
   implicit none

   interface
      integer(c_int) function usleep(microseconds) bind(c)
         import :: c_int
         integer(c_int), value :: microseconds
      end function
   end interface

   real(real64), parameter :: pi = 3.141592653589793_real64
   real(real64), parameter :: dx = 20e3_real64, dt = 1200            ! m, s
   real(real64), parameter :: gravity = 0.03_real64, depth = 800     ! reduced gravity in m/s^2, m
   real(real64), parameter :: f0 = 7e-5_real64, beta = 2e-11_real64  ! Coriolis parameter, and its northward gradient
   real(real64), parameter :: drag = 1e-6_real64, density = 1025

   integer :: member = 1         ! shifts the wind and the first eddy
   integer :: steps = 200
   integer :: nx = 64, ny = 64
   integer :: report_every = 25  ! steps between lines of output
   integer :: pace_ms = 0        ! sleep in each step, standing in for a larger model's computing
   real(real64) :: wind = 0.1_real64  ! peak stress in N/m^2
   namelist /settings/ member, steps, nx, ny, report_every, pace_ms, wind

   real(real64), allocatable :: h(:, :), u(:, :), v(:, :)  ! layer anomaly; flow through east and north faces
   integer :: rank, ranks, south, north, first, last, step, ignored, error

   call MPI_Init(error)
   call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
   call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
   call read_settings()
   call take_rows()
   call place_eddy()
   if (rank == 0) print '(a, i0, a, i0, a, i0, a, i0, a)', 'member ', member, ': ', nx, ' x ', ny, ' cells, ', steps, ' steps'

   do step = 1, steps
      call advance()
      if (pace_ms > 0) ignored = usleep(1000*pace_ms)
      if (mod(step, report_every) == 0 .or. step == steps) call report()
   end do

   if (rank == 0) print '(a)', 'done'
   call MPI_Finalize(error)

contains

   subroutine read_settings()
      character(len=256) :: argument, line, problem
      integer :: i, unit, status
      logical :: exists

      inquire (file='ocean.nml', exist=exists)
      if (exists) then
         open (newunit=unit, file='ocean.nml', action='read')
         read (unit, nml=settings, iostat=status, iomsg=problem)
         if (status /= 0) call fail('ocean.nml: '//problem)
         close (unit)
      end if
      do i = 1, command_argument_count()
         call get_command_argument(i, argument)
         line = '&settings '//trim(argument)//' /'
         read (line, nml=settings, iostat=status)
         if (status /= 0 .or. index(argument, '=') == 0) call fail('not a setting: '//argument)
      end do
      if (min(nx, ny, report_every) < 1) call fail('nx, ny and report_every must be at least 1')
   end subroutine

   subroutine fail(why)
      character(len=*), intent(in) :: why

      if (rank == 0) write (error_unit, '(2a)') 'ocean: ', trim(why)
      call MPI_Finalize(error)
      stop 2
   end subroutine

   ! With more ranks than rows, the last ranks own none.
   subroutine take_rows()
      integer :: working

      working = min(ranks, ny)
      first = min(rank, working)*ny/working + 1
      last = min(rank + 1, working)*ny/working
      south = merge(rank - 1, MPI_PROC_NULL, rank > 0 .and. rank < working)
      north = merge(rank + 1, MPI_PROC_NULL, rank < working - 1)
      allocate (h(0:nx + 1, first - 1:last + 1), source=0.0_real64)
      allocate (u, v, source=h)
   end subroutine

   subroutine place_eddy()
      real(real64) :: x, y
      integer :: i, j

      do j = first, last
         do i = 1, nx
            x = (i - 0.5_real64)/nx - 0.3_real64 - 0.05_real64*modulo(member, 8)
            y = (j - 0.5_real64)/ny - 0.5_real64
            h(i, j) = 50/(1 + 200*(x*x + y*y))**2
         end do
      end do
   end subroutine

   ! Forward-backward in time: the flow follows the old surface, and the surface follows the new flow.
   subroutine advance()
      real(real64) :: stress, coriolis
      integer :: j

      call trade_halo(h)
      do j = first, last
         stress = -wind*(1 + 0.01_real64*member)*cos(2*pi*(j - 0.5_real64)/ny)/(density*depth)
         coriolis = f0 + beta*dx*(j - 0.5_real64)
         u(1:nx - 1, j) = u(1:nx - 1, j) + dt*(stress - drag*u(1:nx - 1, j) - gravity*(h(2:nx, j) - h(1:nx - 1, j))/dx &
                          + coriolis*(v(1:nx - 1, j) + v(2:nx, j) + v(1:nx - 1, j - 1) + v(2:nx, j - 1))/4)
      end do
      call trade_halo(u)
      do j = first, min(last, ny - 1)
         coriolis = f0 + beta*dx*j
         v(1:nx, j) = v(1:nx, j) + dt*(-drag*v(1:nx, j) - gravity*(h(1:nx, j + 1) - h(1:nx, j))/dx &
                      - coriolis*(u(0:nx - 1, j) + u(1:nx, j) + u(0:nx - 1, j + 1) + u(1:nx, j + 1))/4)
      end do
      call trade_halo(v)
      do j = first, last
         h(1:nx, j) = h(1:nx, j) - dt*depth*(u(1:nx, j) - u(0:nx - 1, j) + v(1:nx, j) - v(1:nx, j - 1))/dx
      end do
   end subroutine

   subroutine trade_halo(field)
      real(real64), intent(inout), asynchronous :: field(0:nx + 1, first - 1:last + 1)
      integer :: requests(4)

      if (last < first) return
      call MPI_Irecv(field(0, first - 1), nx + 2, MPI_DOUBLE_PRECISION, south, 0, MPI_COMM_WORLD, requests(1), error)
      call MPI_Irecv(field(0, last + 1), nx + 2, MPI_DOUBLE_PRECISION, north, 1, MPI_COMM_WORLD, requests(2), error)
      call MPI_Isend(field(0, last), nx + 2, MPI_DOUBLE_PRECISION, north, 0, MPI_COMM_WORLD, requests(3), error)
      call MPI_Isend(field(0, first), nx + 2, MPI_DOUBLE_PRECISION, south, 1, MPI_COMM_WORLD, requests(4), error)
      call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE, error)
   end subroutine

   ! Energy is summed in fixed point, so that the total does not depend on the order of the sum.
   subroutine report()
      real(real64), parameter :: units_per_joule = 1e3_real64
      integer(int64) :: band_energy, energy
      real(real64) :: band_peak, peak

      associate (hs => h(1:nx, first:last), us => u(1:nx, first:last), vs => v(1:nx, first:last))
         band_energy = sum(nint(units_per_joule*density*(depth*(us*us + vs*vs) + gravity*hs*hs)/2, int64))
         band_peak = max(0.0_real64, maxval(abs(hs)))
      end associate
      call MPI_Allreduce(band_energy, energy, 1, MPI_INTEGER8, MPI_SUM, MPI_COMM_WORLD, error)
      call MPI_Allreduce(band_peak, peak, 1, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD, error)
      if (rank == 0) then
         print '(a, i7, a, f8.2, a, es22.15, a, es22.15, a)', 'step', step, '  day', step*dt/86400, &
            '  energy', energy/units_per_joule/nx/ny, ' J/m2  peak', peak, ' m'
         flush (output_unit)
      end if
      call write_band(band_energy)
   end subroutine

   ! A history that grows, and the latest surface, whose records are overwritten in place.
   subroutine write_band(band_energy)
      integer(int64), intent(in) :: band_energy
      integer, save :: history = 0, surface = 0
      character(len=32) :: name
      integer :: j

      if (history == 0) then
         write (name, '(a, i0.4, a)') 'history.', rank, '.txt'
         open (newunit=history, file=name, status='replace', action='write')
         write (name, '(a, i0.4, a)') 'surface.', rank, '.bin'
         open (newunit=surface, file=name, status='replace', access='direct', recl=8*nx)
      end if
      write (history, '(i8, i22)') step, band_energy
      do j = first, last
         write (surface, rec=j - first + 1) h(1:nx, j)
      end do
      flush (history)
      flush (surface)
   end subroutine

end program
