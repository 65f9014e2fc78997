# `fg` could kill the trainer

**Found by** a model that tested the clients. Scripts: `proxy_kills_a_trainer_as_it_is_continued`.

**How it showed.** After a Ctrl-Z of over 7 s with a call open, up to 12 of 16 trainers got SIGKILL.

**Cause.** The keeper counted the stop as a stall of the proxy, and spared the trainer only while it was still stopped.

**Fix.** The count starts again whenever the trainer is seen stopped.

**Tests.** `TestTheTimeThatACommandIsStoppedIsNoStallOfTheServer`.

**Cost.** One read of /proc for each look, and only while the proxy is stalled.
