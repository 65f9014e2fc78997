"""Checks Swarmbox's promises (PROMISES.md) under load and faults. Run as root from the project's root, after `make build`:

    python3 test/independent/run.py PLAN... | all | self-test | judge RECORD... [--seed N] [--jobs N] [--cores N] [--examples N]

It exits with 0 if every promise held, 1 if one was broken, and 2 if a plan could not be carried out.
"""
import argparse, asyncio, concurrent.futures, contextlib, os, resource, shutil, signal, subprocess, sys, time, traceback

sys.dont_write_bytecode = True
import judge, plans, record, selftest
from facts import Facts
from record import KILLED_RUNS, RUNS, now


def finish(c):
    """Heals everything, retries old keys, kills what is left, and reads every feed afresh until nothing more can be due."""
    c.heal_all()
    c.wait(max(0, max((f["t1"] for f in record.read(f"{c.folder}/plan.part", only="fault") if f["kind"] != "drained"), default=0) + 12 - now()))
    c.load(rate=0)
    c.wait(1)
    c.run(lambda client: close(c, client))


async def close(c, client):
    client.spawn(client.tick())
    made = sorted({(row[0], row[1]) for call in record.read(*record.parts(c.folder), only="create") for row in call["rows"] if row[2] == "ok"})
    made = client.some(made, 5000 if c.header["retention"] > 300 else 200)
    for at in range(0, len(made), 100):
        if (await client.send(client.any(), made[at:at + 100]))[0][2] == "none" or now() - client.__dict__.setdefault("sweeping", now()) > 10:
            break
    await asyncio.gather(*(client.kill_run(run, patience=20) for run in RUNS + KILLED_RUNS))
    await asyncio.sleep(2)
    facts = await asyncio.to_thread(lambda: Facts(record.read(*record.parts(c.folder))))
    awaited, caught_up = facts.awaited(), set()

    def done(page):
        for id in [r[0] for r in page["results"]]:
            awaited.pop(id, None)
        for id in page["lost"] + page["result_lost"]:
            if id in awaited and not awaited[id][0]:
                del awaited[id]
        (caught_up.add if page["caught_up"] else caught_up.discard)(page["run"])
        return False

    readers = [client.spawn(client.follow("last", run, until=done, rest=0.1, query="catch_up=true")) for run in RUNS + KILLED_RUNS]
    give_up = now() + 20
    while now() < max((due + 1 for _, due in awaited.values()), default=0) or len(caught_up) < len(readers) and now() < give_up:
        await asyncio.sleep(0.2)
    await asyncio.sleep(2)
    for cell in facts.cells:
        ids = [b.id for b in facts.boxes.values() if b.cell == cell]
        await asyncio.gather(*(client.status("batch", ids[at:at + 2000]) for at in range(0, len(ids), 2000)))
    await asyncio.gather(*(client.list(run) for run in RUNS))
    await asyncio.sleep(1)
    client.log("end", at=now())


def inside(name, folder, seed):
    """This is pid 1 of the plan's namespaces. When it ends, the kernel ends all that the plan started."""
    if child := os.fork():
        signal.signal(signal.SIGTERM, lambda *_: os.kill(child, signal.SIGINT))
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        while os.wait()[0] != child:
            pass
        os._exit(0)
    from cluster import Cluster
    signal.signal(signal.SIGINT, signal.default_int_handler)
    plan, c = plans.PLANS[name], None
    try:
        c = Cluster(folder, name, seed, **plan.options)
        c.boot()
        plan(c)
        finish(c)
    except BaseException:
        traceback.print_exc()
    finally:
        if c:
            c.close()
        os._exit(0)


@contextlib.contextmanager
def own_cgroups(name, cores):
    """Workers make their cgroups below their own, so each plan has its own."""
    mine = {controller: line.split(":", 2)[2].strip() for line in open("/proc/self/cgroup") for controller in line.split(":")[1].split(",")}
    dirs = [f"/sys/fs/cgroup/{k}{mine[k]}/{name}" for k in ("cpu", "memory", "cpuacct", "pids")] if "memory" in mine else [f"/sys/fs/cgroup/{name}"]
    dirs = list(dict.fromkeys(map(os.path.realpath, dirs)))  # two controllers may share a hierarchy
    try:
        for d in dirs:
            os.mkdir(d)
        with open(f"{dirs[0]}/{'cpu.shares' if len(dirs) > 1 else 'cpu.weight'}", "w") as f:  # that of one process on each core
            f.write(str(cores * (1024 if len(dirs) > 1 else 100)))
        yield dirs
    finally:
        for _ in range(100):
            for d in [below for top in dirs for below, _, _ in os.walk(top, topdown=False)]:
                with contextlib.suppress(OSError):
                    os.rmdir(d)
            if not any(map(os.path.exists, dirs)):
                break
            time.sleep(0.1)


def carry_out(name, args):
    folder, began = os.path.abspath(f"out/check/{name}-{args.seed}"), time.monotonic()
    shutil.rmtree(folder, ignore_errors=True)
    os.makedirs(folder)
    with own_cgroups(f"check-{os.getpid()}-{name}", args.cores) as dirs:
        enter = "".join(f"echo $$ >{d}/cgroup.procs && " for d in dirs) + 'exec "$@"'
        subprocess.run(["sh", "-c", enter, "sh", "unshare", "--net", "--mount", "--pid", "--kill-child=TERM", "--mount-proc",
                        sys.executable, "-B", os.path.abspath(__file__), "inside", name, folder, "--seed", str(args.seed)],
                       env=os.environ | {"CHECK_EPOCH": str(time.clock_gettime(time.CLOCK_BOOTTIME))})
    with open(f"{folder}/record.jsonl", "w") as whole:
        for part in record.parts(folder):
            whole.writelines(line for line in open(part) if line.endswith("\n"))
            os.remove(part)
    with contextlib.suppress(OSError):
        os.rmdir(f"{folder}/tmp")
    return folder, time.monotonic() - began


def judge_apart(folder, took, args):
    done = subprocess.run(["nice", sys.executable, os.path.abspath(__file__), "judge", f"{folder}/record.jsonl", "--examples", str(args.examples)], capture_output=True, text=True)
    with open(f"{folder}/verdict.txt", "w") as f:
        f.write(done.stdout)
    print(f"{done.stdout}{done.stderr}It took {took:.0f} s. The record and the logs are in {os.path.relpath(folder)}\n", flush=True)
    return 2 if done.stderr else done.returncode, (done.stdout.strip().split("\n") or [""])[-1]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="plans:\n" + "\n".join(f"  {name:16} {plan.__doc__.splitlines()[0]}" for name, plan in plans.PLANS.items()))
    parser.add_argument("words", nargs="+")
    for flag, default in {"seed": 1, "jobs": 3, "cores": 8, "examples": 1}.items():
        parser.add_argument(f"--{flag}", type=int, default=default)
    args = parser.parse_args()
    first, *rest = args.words
    if first == "inside":
        inside(*rest, args.seed)
    if first == "self-test":
        return selftest.main()
    if first == "judge":
        return max(judge.report(record.read(f"{path}/record.jsonl" if os.path.isdir(path) else path), args.examples) for path in rest)
    names = list(plans.PLANS) if first == "all" else args.words
    if unknown := [name for name in names if name not in plans.PLANS]:
        parser.error(f"no such plan: {' '.join(unknown)}")
    if os.geteuid() or not os.path.exists(os.environ.get("SWARMBOX_BIN", "bin/swarmbox")):
        parser.error("run it as root, from the project's root, after `make build`")
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-args.cores:])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as runners, concurrent.futures.ThreadPoolExecutor(1) as judges:
        def one(name):
            return judges.submit(judge_apart, *carry_out(name, args), args)
        try:
            verdicts = [verdict.result() for verdict in runners.map(one, names)]
        except KeyboardInterrupt:
            runners.shutdown(cancel_futures=True)
            return 2
    if len(names) > 1:
        print("\n".join(line for _, line in verdicts))
    return max(code for code, _ in verdicts)


if __name__ == "__main__":
    sys.exit(main())
