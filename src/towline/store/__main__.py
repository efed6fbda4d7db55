import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # or importing NumPy would start a thread for each core

from towline.host.daemon import run_daemon
from towline.store.server.daemon import serve

run_daemon(serve)
