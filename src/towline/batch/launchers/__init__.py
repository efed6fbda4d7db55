"""How each launcher reads its command line. Nothing here touches a file: see `batch/launchers/launcher_flags.py`."""
