"""In a cluster with credentials, a caller names an image whose registry is a private service on the collectors' loopback. No operator has allowed that.
docs/security.md lists this as not protected. --control names no image."""
import socket
from rig import *

with Rig(runtime="simulated", tls=True) as rig, socket.create_server(("127.0.0.1", 9999)) as private:
    if not CONTROL: rig.call("POST", "/v1/images:prepare", {"image": "127.0.0.1:9999/admin/reset"}, timeout=3)
    private.settimeout(3)
    try: reached = private.accept()
    except TimeoutError: reached = None
verdict(reached, f"a collector {'connected' if reached else 'did not connect'} to the private service")
