"""For 25 s the store gives 500 for one segment, which is intact. That looks like damage, so a reader's cursor passes its results."""
from _outage import *

judge(lambda segments: segments[:1])
