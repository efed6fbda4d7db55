from field_slurm import CONTROL, main, slurm_site, small_job_completes, start_slurm


def case():
    start_slurm()
    options = ["--mem=1800M" if CONTROL else "--mem-per-cpu=900M"]
    return small_job_completes(slurm_site(provider={"options": options}, memory_per_node_bytes=1800 << 20))


main(case)
