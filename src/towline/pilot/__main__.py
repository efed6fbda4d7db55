from towline.host.quick_start import quick_imports

with quick_imports():
    from towline.pilot.proxy.daemon import main

main()
