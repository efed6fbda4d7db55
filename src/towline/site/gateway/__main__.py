from towline.host.daemon import run_daemon
from towline.site.gateway.relay import serve

run_daemon(serve)
