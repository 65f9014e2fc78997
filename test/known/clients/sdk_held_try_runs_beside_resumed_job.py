"""A trainer's create for a job's second try is held up on its way, and the trainer dies. The job's first key is free.
Another trainer resumes the job. Then the create arrives. Promise (sdk/python/README.md): no job runs twice. --control never lets it arrive."""
from rig import *
from swarmbox import Client, Job
from swarmbox._loop import start
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import RequestMaker

c = Cluster()
proxy, job = Proxy(c.url), Job(["sleep", "600.25"], key="k")
second_try = b"".join(RequestMaker("step", named=True).make(job).as_try("k", 1).pieces())
proxy.trap(b"600.25")
start(Client(proxy.url)._twin._transport.call("Create", second_try, pb.Sandbox))
need(proxy.trapped.wait(10), "the create did not pass the proxy")
proxy.target = "http://127.0.0.1:1"  # so that nothing more of that trainer's arrives
proxy.cut()
run = Client(c.url).run("step")
run.submit([job])
run.flush()
if not CONTROL:
    proxy.release()
time.sleep(3)
verdict(c.running("step") > 1, f"the job is running in {c.running('step')} sandboxes")
