from field_slurm import CONTROL, main, show, sizes_from_init, start_slurm, top


def case():
    start_slurm(
        1,
        "\n".join(
            [
                "SuspendProgram=/bin/true",
                "ResumeProgram=/bin/true",
                "SuspendTime=3000",
                "PrivateData=cloud" * CONTROL,
                "NodeName=c[1-4] State=CLOUD Sockets=1 CoresPerSocket=8 ThreadsPerCore=1",
                "PartitionName=cloud Nodes=c[1-4] Default=YES MaxTime=600",
                "PartitionName=main Nodes=n0",
            ]
        ),
    )
    said = show("init", "--site", "a=slurm@127.0.0.1", TOWLINE_HOME=str(top / "first")).stderr
    return sizes_from_init()["slots_per_node"] == 8 or "partition cloud" in said


main(case)
