# The port proxy changed paths and headers, or reached the host

**Found by** a model that tested tenants and the network. Scripts: `port_gets_another_path`, `port_gives_the_hosts_answer_as_the_sandboxs`.

**How it showed.** `/files//tmp/my%20notes` arrived as `/files/tmp/my%2520notes`. `X-Forwarded-For` and a redirect's fragment were dropped. With `localhost:9100` allowed, the host answered for the sandbox's port 9100.

**Cause.** `ServeMux` cleans paths, and `ReverseProxy` drops those headers. The firewall sent the worker's own connection inwards to the gateway.

**Fix.** Only the port's own path is routed. The worker's connections inwards have a TTL of 253, which the firewall exempts.

**Tests.** `TestASandboxGetsThePathAndTheHeadersThatWereSent` and `TestASandboxsPortIsItsOwnThoughItMayReachTheHosts`.

**Cost.** One more rule in each firewall. A program that sets that TTL reaches its own loopback, and nothing more.

**Not chosen.** `SO_MARK` needs a capability that the helper has given up by then.

**A variant.** A model that tested the clients sent `/@types%2Fnode/^18`, and the server was asked for `/@types/node/%5E18`. Go keeps a path's escapes only if it has no raw `^`, `|` or the like.
Those are now escaped first, in a `Location` too. `TestAnEscapedSlashStaysEscapedBesideARawCharacter` shows it.
