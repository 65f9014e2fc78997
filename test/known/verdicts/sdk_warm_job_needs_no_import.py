# Known issue (Verdicts): A job with `preload` can pass where a cold one fails, if it reaches a preloaded submodule without importing it.
# A module that it writes itself cannot hide a preloaded one either.

"""One program is run until it has been both cold and warm. With --control it imports what it uses."""

from rig import CONTROL, Cluster, need, until, verdict

from swarmbox import Client, Job

program = f"import xml{'.dom' if CONTROL else ''}; getattr(xml, 'd' + 'om')"
client = Client(Cluster(slots=4).up().api.url)
exit_codes: dict[bool, int] = {}


def has_run_both_ways() -> bool:
    result = client.start(Job(["python3", "-c", program], preload=["xml.dom"])).result()
    exit_codes[bool(result.cold_reason)] = result.exit_code
    return len(exit_codes) == 2


need(until(has_run_both_ways, 30), "the job never ran warm")
verdict(exit_codes[True] != exit_codes[False], f"it exits with {exit_codes[True]} cold, and {exit_codes[False]} warm")
