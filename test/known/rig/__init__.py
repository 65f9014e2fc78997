"""What the tests of the known issues share: a cluster of real processes, and its faults.

Importing this runs the test again in network and mount namespaces of its own.
"""

from .cluster import Cluster, small_cluster
from .script import CONTROL, background, enter_namespaces, need, sh, spawn, until, verdict

__all__ = [
    "CONTROL",
    "Cluster",
    "background",
    "need",
    "sh",
    "small_cluster",
    "spawn",
    "until",
    "verdict",
]

enter_namespaces()
