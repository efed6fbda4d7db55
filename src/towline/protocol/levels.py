"""Protocol levels, which let a job outlive an upgrade.

A restored process keeps the C that it was started with, while each new child loads today's. So the processes of one
job behave as they did under the release that first launched it. That also keeps a running job from meeting a new
refusal half way through.

A job's level is fixed at its first launch, and stored. The proxy's parts read it as `Launch.level`, and a rank's C as
`shim_level()`. Neither compares it with anything but an entry of `Since`.
"""

FIRST_LEVEL = 0  # of `e28670a`, which stored none
LEVEL = 8  # of this release


class Since:
    """The lowest level at which a job has each behaviour.

    Python writes `launch.level >= Since.NAME`, and C `shim_level() >= SINCE_NAME`. The build makes `native/levels.h`
    from the lines below, so keep each in the form `NAME = NUMBER`.
    """

    # Level 1 is that of `7f5d46f`.
    HOST_NAMES = 1  # the whole program sees its rank's own host name, and not only the MPI library
    REMOTE_ACCESS = 1  # the libfabric provider reads and writes other ranks' memory
    OWN_COLLECTIVES = 1  # Towline carries out collectives, with the files fabric.placement and fabric.parcels
    ONE_MEETING_AT_START = 1  # ranks meet only once, even if a profiler's MPI_Init calls PMPI_Init
    NONBLOCKING_IDUP = 1  # MPI_Comm_idup returns before the other ranks have called it
    MIXED_FILE_IDS = 1  # new files in directories with neighbouring ids get different ids
    UNASKED_EXECUTION = 1  # a process runs a program whose content is on its node without asking the proxy
    SUBMITTERS_PATHS = 1  # processes ask the proxy where the submitter's paths lead, even with no software of their own
    LOADER_FILTERS = 1  # the dynamic loader's looks for libraries need no trip to the proxy
    KEPT_THREAD_IDS = 1  # a restored thread has the id that it had, so timers can be tied to it

    # Level 4 is that of `eda2cb8`. No release had level 2 or 3.
    TRUNCATION_NOTES = 4  # a collective's parcel says if an earlier one was too long for its buffer
    DIRECT_VARIED_COLLECTIVES = 4  # calls such as MPI_Alltoallv send no bundles between nodes
    BROADCASTS_OF_ANY_LENGTH = 4  # a broadcast's receivers may offer more room than its root sends
    IMMEDIATE_CONTEXTS = 4  # collectives that do not block have a context of their own
    LATE_CLOSING = 4  # a communicator, or the world, is closed only after the program's delete callbacks
    WINDOW_BOUNDS = 4  # ranks exchange the sizes of their windows, so that accesses can be checked
    LINKS_FOR_MPI_READS = 4  # MPI_File_open reads an outside file through a link in the scratch directory
    ROOM_REQUESTS = 4  # a process asks for room when its disk is full, and reports the large files that it removes
    MENDED_NAMES = 4  # the proxy finishes a change of names that a killed process left half done
    OUTSIDE_IDENTITIES = 4  # files outside the job's directory keep their device and inode numbers through a move
    TRUE_BLOCK_COUNTS = 4  # `stat` gives the same blocks, and the same size of a directory, on every node
    AFRESH_CREATIONS = 4  # the record of a new file says whether it was opened with O_TRUNC or O_EXCL
    CHECKED_OUTSIDE_WRITES = 4  # nameless files outside the directory, and copies into caches, are checked too
    LOGGED_MISSES = 4  # a process logs a path that it would have removed or renamed, had it existed
    SHM_ACROSS_NODES = 4  # a process reports its use of a name in /dev/shm that another node may have made
    CHECKED_IPC_IDS = 4  # System V ids and other objects of the node that a process has used are checked at a cut
    KEPT_OWNER_IDS = 4  # after a move to another account, a process sees the user and group that it knew
    SIGNALS_COLLECTED_AGAIN = 4  # a parked process can be told to collect its pending signals again
    STEPS_WITHOUT_RANK = 4  # a step has no rank's variables, and a rank that loads a step's variables keeps its own
    BOUNDED_WAIT_AFTER_BEFORE = 4  # a job fails if what `before` leaves behind holds its output for too long
    CHARGED_ORPHANS = 4  # a rank's memory includes that of its orphans, and of its other threads' children
    CHARGED_SHARED_MEMORY = 4  # a rank's memory includes its share of shared mappings
    CHECKED_SITE_FILES = 4  # more of a site's files are compared with the submitter's, and between nodes
    LINKED_LIBRARIES = 4  # a process finds a library's folder through the link that it is given
    MODULES_FOR_IMPORTS_ONLY = 4  # a process says who lists a directory, so only an import brings Python's modules
    REPORTED_LISTINGS = 4  # a process says when it lists a directory that it has opened

    # Level 5 is that of `1d6c495b`.
    CHECKED_EXTERNAL32 = 5  # a type that the program's own MPI lays out otherwise in external32 fails the job
    CHECKED_RAW_CALLS = 5  # a program whose own system calls cannot be followed is refused, or kept off the node
    MORE_FILES = 5  # a process knows the second part of the file table, so a job may have two million files
    DEFERRED_FILES = 5  # a process asks for a file that its node lacks, and marks those that it uses for the audit
    LINGER_LIMIT = 5  # a background process that outlasts --linger fails the job
    OWNED_SHM_NAMES = 5  # any use of a name in /dev/shm by another rank than its maker fails the job, on any node
    NO_DROPPED_WRITES = 5  # a write to a hard link's copy, or below a cache that is not known, fails the job
    RECORDED_LOOKS = 5  # a job with a user's key records what it sees outside its directory
    LAUNCHED_STEPS = 5  # Towline stands in for srun and mpiexec, and fails a job that runs a queue's command
    SUCCESS_AFTER_START = 5  # what was written before MPI_Init shows no success
    RELAYED_PARCELS = 5  # in calls such as MPI_Alltoallv, ranks that are in the call pass on their neighbours' blocks
    REDUCTIONS_IN_PARTS = 5  # a long vector is reduced in parts that stay in the caches
    SCATTERS_WITH_ROOM = 5  # under Intel MPI, the root of a scatter first says how long its blocks are
    STACKS = 5  # a process shows the proxy its threads' registers when it is parked, and before it dies of a fault
    ADDRESSES_BY_NODE = 5  # the file `addresses` has an entry for each node, not for each rank

    # Level 6 is that of `deaa6be6`.
    COUNTED_DEPENDENCIES = 6  # a call of sbatch is refused if its members would depend on too many jobs
    FIRST_MEMBERS_ID = 6  # an array's first member knows itself by another id than the array's
    OWN_LINES_OF_LEGS = 6  # a leg that an earlier release queued has the check and commands of its #TOWLINE lines
    PUT_LOGS_ARE_OLD = 6  # a log that was put, and then read, casts the same doubt on the success text as an input
    MEMORY_OF_A_NODE = 6  # steps that run at once share the memory of the node that the script asked for
    ID_SHARES = 6  # a process takes its ids from its node's share, if the node has no generation of its own
    JUDGED_MODES_AND_NAMES = 6  # a mode, time or old name outside is judged, as is the name of an abstract socket

    # Level 7 is that of `27477069`.
    NAMED_PIPES = 7  # a process may make a named pipe among the job's files, and says when it opens one
    GATHERED_WRITES = 7  # small one-sided writes share a frame, which an earlier rank could not read
    WRITABLE_MAPPINGS = 7  # a process may change one of the job's files through a shared mapping
    CELLS = 7  # splits by node, shared windows and `gethostid` go by the cell, in a job that has cells
    SUCCESS_FROM_STEPS = 7  # for the success check, a rank without MPI may run only one program
    TRACED_STAY_UNSAVED = 7  # no image holds a Go program, so it is given the submitter's paths
    JUDGED_FOLDER_TIMES = 7  # the times of a folder or a link outside are judged like a file's
    JUDGED_PORTS_AND_PROGRAMS = 7  # a port bound on two nodes, or a look at a replaced program, fails the job

    # Level 8 is this release's.
    LOCAL_IDS_BY_NODE = 8  # in a batch script, SLURM_LOCALID counts the tasks of the script's node, not of the cell
    CORES_OF_THE_ONE_NODE = 8  # a batch script that asks for no nodes has all its tasks' cores, as `nproc` counts them
    SOCKETS_SOUGHT_IN_CELL = 8  # a socket missed on the cell's other nodes, or a UDP server, makes cells whole
    NAMES_OF_ONE_JOB = 8  # a job fails if it uses another's name in /dev/shm, or another cell's System V key
