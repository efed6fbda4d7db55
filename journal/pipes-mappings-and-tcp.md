# Named pipes, writable mappings and TCP within a job
