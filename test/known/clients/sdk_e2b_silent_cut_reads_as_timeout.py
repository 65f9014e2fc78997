"""The scheduler's packets to a worker are dropped, while E2B's SDK runs `true` there with a timeout of 1 s.
Promise (README.md): "A failure of the platform never looks like a program's." --control cuts nothing."""
from rig import *
import e2b

c = Cluster()
os.environ.update(E2B_API_URL=c.url, E2B_SANDBOX_URL=c.url, E2B_API_KEY="anything")
box = e2b.Sandbox.create()
box.commands.run("true")
port = address_of(c.call("GET", "/v1/fleet")[1]["workers"][0]["address"])[1]
if not CONTROL:
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain i {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}", text=True, check=True)
end = attempt(box.commands.run, "true", timeout=1)
subprocess.run("nft flush ruleset".split())
verdict(isinstance(end, e2b.TimeoutException), f"the command gave {type(end).__name__}")
