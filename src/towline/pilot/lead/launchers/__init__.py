"""How each launcher reads its command line. Nothing here touches a file: see `pilot/lead/launcher_flags.py`."""
