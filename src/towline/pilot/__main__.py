import os

# numpy would start a thread for each core when imported, and they spin at first, on the ranks' cores.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

from towline.pilot.proxy.daemon import main

main()
