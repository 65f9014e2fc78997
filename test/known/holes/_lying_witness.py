"""A cell whose first witness runs on the machine `bad`, and can be taken over."""
from rig import *

ADDRESS, WORKERS = "127.0.0.1:11000", 8


class LyingRig(Rig):
    def __init__(s): super().__init__(workers=0, tls=True)

    def ready(s, within_s):
        """Claimants ask the first seat, which goes to the first worker to join."""
        s.processes["bad"] = subprocess.Popen([BIN, "worker", "--name", "bad-0", "--listen", ADDRESS, "--dir", f"{s.dir}/bad", "--slots", "1", "--runtime", "simulated",
                                               "--credentials", f"{s.creds}/workers/bad", "--ledgers", ",".join(LEDGERS)], stderr=subprocess.DEVNULL)
        if not any(c["witnesses"] for _ in until(within_s) for c in s.call("GET", "/v1/fleet")[1].get("cells", [])): return False
        s.workers = WORKERS
        for n in range(WORKERS):
            s.start(f"good-{n}", "worker", "--listen", f"127.0.0.1:{10000 + n}", "--dir", f"{s.dir}/good-{n}", "--slots", 200, "--runtime", "simulated")
        return super().ready(within_s)

    def take_over(s):
        """Puts a liar in the witness's place. With --control the witness only dies."""
        overlay, liar = Path(s.dir, "overlay.json"), f"{s.dir}/liar"
        overlay.write_text(json.dumps({"Replace": {os.path.abspath("internal/lab/liar/main.go"): str(Path(__file__).resolve().parent / "_liar.go.txt")}}))
        if subprocess.run(["go", "build", "-buildvcs=false", "-overlay", overlay, "-o", liar, "./internal/lab/liar"], env=os.environ | {"CGO_ENABLED": "0"}).returncode:
            cannot("the liar does not compile")
        joined = Intruder(s).call(LEDGERS[0], "Ledger.Join", worker={"name": "bad-1", "address": "127.0.0.1:1", "boot": 1}, nonce=1)
        panel = joined.get("panel") or cannot(f"the intruder cannot join: {joined}")
        s.stop("bad")
        if not CONTROL: s.processes["liar"] = subprocess.Popen([liar, ",".join(LEDGERS), f"{s.creds}/workers/bad", ADDRESS, panel["life"]])
        time.sleep(1.5)
