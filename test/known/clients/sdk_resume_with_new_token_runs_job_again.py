"""A job finishes. The token is changed as docs/credentials.md says, and the job's key expires. A trainer resumes the job.
Promise (sdk/python/README.md): no job runs twice. --control resumes with the old token."""
from rig import *
import hashlib
from swarmbox import Client, Job

c = Cluster("--tls", "--retention=2s")
credentials = f"{c.dir}/up/credentials"
old, new = open(f"{credentials}/client/token").read().strip(), os.urandom(16).hex()


def outcome(token, run, job):
    with Client(c.url, token=token, ca_file=f"{credentials}/client/ca.pem") as client, client.run(run) as step:
        step.submit([job])
        return next(iter(step.results()))


job = Job(["true"], key="k")
first = outcome(old, "step", job)
outcome(old, "probe", job)
with open(f"{credentials}/scheduler/token-hashes", "a") as hashes:
    print(hashlib.sha256(new.encode()).hexdigest(), file=hashes)
c.restart("scheduler-0")
for _ in range(60):  # another program can have a key once that is free
    if not isinstance(probe := attempt(outcome, old, "probe", Job(["false"], key="k")), Exception):
        break
    time.sleep(1)
need(not isinstance(probe, Exception), f"the keys did not expire: {probe!r}")
again = outcome(old if CONTROL else new, "step", job)
verdict(again.id != first.id, f"the job's result was that of {first.id}, and after the resume that of {again.id}")
