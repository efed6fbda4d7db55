from towline.host.quick_start import quick_imports

with quick_imports():
    from towline.host.daemon import run_daemon
    from towline.store.server.daemon import serve

run_daemon(serve)
