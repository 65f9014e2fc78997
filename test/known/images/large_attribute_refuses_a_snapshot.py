# Known issue (Images): A snapshot gets 400 if one file has over 4,000 bytes of extended attributes, though a sandbox can give it about 4,060.

"""A program gives a file as large an attribute as it can. With --control it gives it 3,900 bytes."""

from rig import CONTROL, need, sh, small_cluster, verdict
from rig.images import serve_image

PROGRAM = """
#include <fcntl.h>
#include <sys/xattr.h>
int main(void) {
    static char value[4096];
    int size = MOST, file = creat("/file", 0644);
    while (size > 0 && fsetxattr(file, "user.a", value, size, 0)) size--;
    return size == 0;
}
"""

cluster = small_cluster()
(cluster.dir / "mark.c").write_text(PROGRAM)
sh(f"gcc -static -DMOST={3900 if CONTROL else 4096} -o {cluster.dir}/mark {cluster.dir}/mark.c")
image = serve_image({"bin/mark": (cluster.dir / "mark").read_bytes()})
api = cluster.up().api
box = api.create_running(idle=True, image=image)
need(api.exec(box, "mark")["exit"]["exit_code"] == 0, "the file got no attribute")
status, answer = api.call("POST", f"/v1/sandboxes/{box}/snapshots", {"key": "k"})
need(status in (200, 400), f"the snapshot got {status} {answer}")
verdict(status == 400, f"the snapshot got {status} {answer}")
