from field_slurm import CONTROL, main, sizes_from_init, slurm_site, small_job_completes, start_slurm, tl


def case():
    start_slurm(3, "PartitionName=main Nodes=ALL Default=YES MaxTime=600" + ("" if CONTROL else " MinNodes=2"))
    if small_job_completes(slurm_site(**sizes_from_init())):
        return True
    return "settings suit" not in tl("doctor", "a", "--no-pilot").stdout


main(case)
