from field_slurm import CONTROL, main, sizes_from_init, slurm_site, small_job_completes, start_slurm


def case():
    start_slurm(
        shape="Sockets=1 CoresPerSocket=4 ThreadsPerCore=1 RealMemory=4000" + ("" if CONTROL else " CoreSpecCount=1")
    )
    return small_job_completes(slurm_site(**sizes_from_init()))


main(case)
