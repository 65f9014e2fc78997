# Known issue (Results): The SDK's `shell()` forgets, without saying so, a variable that is declared with no value, and options such as `globstar`.
# After `declare -A m`, the next command makes an indexed array.

"""--control sends each sequence as one command."""

from rig import CONTROL, Cluster, verdict
from swarmbox import Client

SEQUENCES = {
    ("declare -A m", "m[a]=1; m[b]=2; echo ${m[a]}"): b"1\n",
    ("export FOO", "FOO=1; printenv FOO"): b"1\n",
    ("shopt -s globstar", "shopt -p globstar"): b"shopt -s globstar\n",
}
cluster, wrong = Cluster(replicas=1).up(), []
with Client(cluster.api.url) as client, client.start() as box:
    shell = box.shell()
    for lines, wanted in SEQUENCES.items():
        said = [shell.run(line).stdout for line in (["; ".join(lines)] if CONTROL else lines)]
        if said[-1] != wanted:
            wrong.append(lines[0])
verdict(bool(wrong), f"the shell forgot {wrong}")
