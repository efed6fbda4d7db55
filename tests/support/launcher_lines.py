"""Lines of a batch script that use the launchers' flags. Each prints the same whatever the timing."""

WHERE = "sh -c 'echo $SLURM_PROCID/$SLURM_NTASKS $SLURM_NODEID/$SLURM_NNODES $SLURM_LOCALID'"
SHOW = "/bin/sh -c 'echo ${PMI_RANK:-$OMPI_COMM_WORLD_RANK} $0 ${PWD##*/} A=$A B=$B'"
# For a job of two nodes with two slots each.
SRUN = [
    *(
        f"srun {flags} {WHERE} | sort"
        for flags in (
            *("", "-n3", "-N1 -n2", "--nodes=2 --ntasks=2 --ntasks-per-node=1", "-c2 -n2", "-m cyclic", "-O -n7"),
            "-ulK --cpu-bind=none --hint=multithread --mem=0 --distribution=block:block --kill --wait=60 -t 5",
        )
    ),
    "second=$(srun -r1 -N1 -n1 printenv SLURMD_NODENAME)\n"
    """for flag in -w -x; do srun $flag $second -N1 -n1 sh -c "[ \\$SLURMD_NODENAME = $second ]"; echo $?; done""",
    "srun -n2 printenv SLURMD_NODENAME | sort -r >hosts; tail -n 1 hosts >>hosts\n"
    "SLURM_HOSTFILE=hosts srun -m arbitrary -n3"
    " sh -c '[ $SLURMD_NODENAME = $0 ] && echo $SLURM_PROCID; :' $(head -n 1 hosts); rm hosts",
    "for each in 0 1; do srun -r$each -N1 -n1 hostname; done | sort -u | wc -l",
    "for flags in '-N1 -n3' -N3 '-c2 -n3'; do srun $flags true; echo $?; done",
    "for each in NONE A,C=3 ALL,A=5,C=3; do A=1 B=2 srun -n1 --export=$each /bin/sh -c 'echo $A,$B,$C'; done",
    "srun -l -J name -o 'task.%x.%2t.%%' -e node.%n -n2 sh -c 'echo out; echo error >&2'; tail task.* node.*",
    "for mode in append append truncate append; do srun -n1 --open-mode=$mode -o kept echo $mode; done; cat kept",
    "mkdir -p below; srun -n2 -D below -o shared echo x; srun -n2 --chdir=below -o own.%t echo y; ls shared below",
    "srun -o 1 printenv SLURM_PROCID; srun -o none echo lost; srun -o absent/log touch never; echo $?",
    "seq 3 >in.0; seq 5 >in.1; srun -n2 -l -i in.%t cksum | sort; srun -n2 -l -i in.1 cksum | sort",
    "printf '%s\\n' '# servers' '0,2 echo a %t %o' \"* echo 'b  %t' %t\" >map; srun -l --multi-prog map more | sort",
    "step() { srun -n1 -o id.%s true; ls id.* | cut -c4-; rm id.*; }; a=$(step); sleep 0.3; echo $(($(step) - a))",
    "echo 0-2 $TOP/legs both 3 10 >map; echo 3 env $TOP/legs both 3 10 >>map; srun --multi-prog map; rm map",
]
ANY_MPIEXEC = [
    f"mkdir -p sea; $MPIEXEC -wdir sea -np 2 {SHOW} x | sort",
    "$MPIEXEC -n 1 $TOP/legs both 3 10 : -n 2 env $TOP/legs both 3 10",
]
_HYDRA = [
    f"mkdir -p sea; $MPIEXEC -n 1 -wdir sea {SHOW} a : -n 1 {SHOW} b | sort",
    f"$MPIEXEC -genv A=1 -genvall -n 1 -env B 2 {SHOW} a : -n 1 -env A=3 {SHOW} b | sort",
    "printf '%s\\n' '# coupled' '-n 1 -env A 1 printenv A' '' '-n 2 echo b' >map; $MPIEXEC -l -configfile map | sort",
    "$MPIEXEC -prepend-pattern '%r.%g> ' -outfile-pattern out.%r -n 2 echo x; tail out.*",
]
_OPEN_MPI = [
    f"mkdir -p sea air; $MPIEXEC -wdir sea -np 1 {SHOW} a : -wdir air -np 1 {SHOW} b : -n 1 {SHOW} c | sort",
    f"$MPIEXEC -x A=1 -n 1 {SHOW} a : -n 1 -x B=2 -x HOME {SHOW} b : -n 1 {SHOW} c | sort",
    "printf '%s\\n' '-np 1 echo a' '-np 2 echo b' >map; $MPIEXEC --tag-output --app map | sort",
    "$MPIEXEC --mca own_parameter 3 --map-by slot -n 1 printenv OMPI_MCA_own_parameter",
    "echo localhost slots=3 >hosts; $MPIEXEC --hostfile hosts echo x; $MPIEXEC -H localhost:2 echo y",
    "$MPIEXEC --timeout 1 -n 1 sleep 100; echo $?",
]
MPIEXEC = {
    "mpich": _HYDRA,
    "intel": _HYDRA,
    "openmpi4": [*_OPEN_MPI, "echo x | $MPIEXEC --stdin 1 --tag-output -n 2 cat"],
    "openmpi5": _OPEN_MPI,
}
