"""A write of E2B's SDK is held up before it reaches a scheduler, and fails. A command then writes the file. Then the write arrives.
--control never lets it arrive."""
from rig import *
import e2b

c = Cluster()
proxy = Proxy(c.url)
os.environ.update(E2B_API_URL=proxy.url, E2B_SANDBOX_URL=proxy.url, E2B_API_KEY="anything")
box = e2b.Sandbox.create()
proxy.trap(b"old draft")
background(proxy.cut)
attempt(box.files.write, "a", "old draft")
box.commands.run("printf final >a")
if not CONTROL:
    proxy.release()
time.sleep(2)
content = box.files.read("a")
verdict(content != "final", f"the file has {content!r}")
