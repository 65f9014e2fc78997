"""E2B's SDK runs a command that needs 5.7 s of its 6. After 5.4 s, the scheduler's link to the worker is cut with no error.
Promise (README.md): "A failure of the platform never looks like a program's." --control cuts nothing."""
from rig import *
import e2b

c = Cluster()
os.environ.update(E2B_API_URL=c.url, E2B_SANDBOX_URL=c.url, E2B_API_KEY="anything")
box = e2b.Sandbox.create()
box.commands.run("true")
port = address_of(c.call("GET", "/v1/fleet")[1]["workers"][0]["address"])[1]
rules = f"table inet cut {{ chain i {{ type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop; }}; }}"
if not CONTROL:
    threading.Timer(5.4, subprocess.run, [["nft", "-f", "-"]], {"input": rules, "text": True}).start()
end = attempt(box.commands.run, "sleep 5.7", timeout=6)
subprocess.run("nft flush ruleset".split())
verdict(isinstance(end, e2b.TimeoutException), f"the command gave {type(end).__name__}")
