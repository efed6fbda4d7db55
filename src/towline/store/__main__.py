from towline.host.quick_start import quick_imports

with quick_imports():
    from towline.host.daemon import run_daemon
    from towline.host.heap import share_heaps
    from towline.store.server.daemon import serve

share_heaps(4)
run_daemon(serve)
