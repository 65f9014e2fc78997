"""Each trainer is given an image, and the process of the cluster's one worker."""

import os
import signal
import sys
import threading

IMAGE, WORKER_PID = sys.argv[1], int(sys.argv[2])
FREEZE_S = 2


def freeze_worker() -> None:
    os.kill(WORKER_PID, signal.SIGSTOP)
    threading.Timer(FREEZE_S, os.kill, (WORKER_PID, signal.SIGCONT)).start()


def kill_worker() -> None:
    os.kill(WORKER_PID, signal.SIGKILL)
