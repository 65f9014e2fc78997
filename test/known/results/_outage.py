"""A store that takes writes, and for a time gives 500 for reads of some intact objects, as when one of its servers is down."""
from _weed import *
import http.client, http.server, threading

failing = set()


class Front(http.server.BaseHTTPRequestHandler):
    def forward(s):
        body = s.rfile.read(int(s.headers.get("Content-Length", 0)))
        if s.command == "GET" and s.path.split("/")[-1] in failing:
            return s.send_error(500)
        store = http.client.HTTPConnection("127.0.0.1", weed.port)
        store.request(s.command, s.path, body, dict(s.headers))
        answer = store.getresponse()
        data = answer.read()
        s.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("transfer-encoding", "content-length"):
                s.send_header(name, value)
        s.send_header("Content-Length", len(data))
        s.end_headers()
        s.wfile.write(data)

    do_GET = do_PUT = do_DELETE = forward

    def log_message(s, *_):
        pass


def judge(choose):
    """choose picks, from the names of a run's segments, those that fail for 25 s."""
    rig = Rig(store=s3_url(5000))
    ids = [i for _ in range(9) for i in rig.stored("run", 2)]
    names = [os.path.basename(e["FullPath"]) for e in weed.entries("cell-0")]
    failing.update([] if CONTROL else choose(sorted(name for name in names if name.endswith(".segment"))))
    rig.restart("collector")  # it has the latest results in memory
    feed = Feed(rig, "run").wait_for(ids, 25)
    failing.clear()
    feed.wait_for(ids, 30)
    verdict(len(feed.results) < len(ids), f"of {len(ids)} intact results the feed gave {len(feed.results)}, and said result_lost of {len(feed.result_lost)}")


weed = Weed().ready()
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 5000), Front).serve_forever, daemon=True).start()
