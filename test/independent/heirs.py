"""A client whose short programs take turns in two images. Each looks for what an earlier one has left, and leaves something."""
import asyncio, contextlib, sys
from prober import Failed, Prober

RULE = "image-leaves-nothing"
PLACES = "/litter /bin/litter /tmp/litter /dev/litter /dev/shm/litter"
LOOK = (f'cat /version; for trace in {PLACES}; do [ -e $trace ] && echo $trace; done; [ -x /opt/tar -a -c /dev/zero ] || echo removed; '
        'busybox grep -s "^mark$" /proc/[0-9]*/comm /etc/hosts; busybox stat -c " %a" / /dev /dev/shm; ')
LITTER = ["", f"for place in {PLACES}; do >$place; done", "busybox rm /opt/tar /dev/zero; echo spoiled >/version; echo mark >>/etc/hosts",
          "busybox chmod 700 / /dev /dev/shm", "busybox setsid sh -c 'printf mark >/proc/self/comm; busybox sleep 60; :' &"]


class Heirs(Prober):
    async def inherit(self) -> None:
        version, image = self.random.choice(list(enumerate(self.control["images"], 1)))
        script = f"{LOOK} (:; {self.random.choice(LITTER)}) >/dev/null 2>&1; busybox sleep 0.1; exit 7"
        with contextlib.suppress(Failed):
            box = await self.make(RULE, run=self.random.choice(["heirs0"] * 4 + ["heirs1"]), image=image, disk_mib=16, cpu_millis=500, command=["sh", "-c", script])
            result = await self.outcome(RULE, box)
            repository = image.split("/")[1].split(":")[0]
            self.expect(RULE, box, "its result", [result["exit_code"], result["printed"].split()], [7, [repository, str(version), "755", "755", "1777"]])

    async def main(self) -> None:
        self.spawn(self.every(1 / self.control["heirs"], self.inherit, creates=True))
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Heirs(*sys.argv[1:]).main())
