# Known issue (Clients): With piped input, `swarmbox exec -t` can hang if its program is an interactive shell, reads single keys, or reads on
# after the end of its input. A terminal's input cannot be closed, so use `-i` there.

"""A script is piped to a shell on a terminal: `printf 'echo hi' | swarmbox exec -t ID -- sh`.

A user would expect the shell to exit at the end of its input. With --control it has no terminal.
"""

import subprocess

from rig import CONTROL, Cluster, spawn, until, verdict
from rig.cluster import BINARY

api = Cluster(gomaxprocs=2).up().api
box = api.create_running(idle=True)
command = [BINARY, "exec", "--url", api.url, "-i" if CONTROL else "-t", box, "--", "sh"]
shell = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
shell.stdin.write(b"echo hi")
shell.stdin.close()
exited = until(lambda: shell.poll() is not None, 5)
verdict(not exited, "the shell has exited" if exited else "the shell still waits after 5 s")
