"""What Slurm and PBS would make of a batch script. It touches no file, so clients and proxies read scripts alike."""
