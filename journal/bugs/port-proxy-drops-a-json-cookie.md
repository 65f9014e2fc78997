# The port proxy dropped a cookie whose value was bare JSON

**Who found it.** A model that tested the clients.

**How it showed.** A server in a sandbox set `a={"k":1}`, and the caller got no cookie. A value with a space or a comma came back in quotes.

**Cause.** Go's parser refuses a quote, a backslash or a byte above 127 in a value, and quotes some others. Browsers take all that comes before the first semicolon.

**Fix.** The value is passed on as it is, and only the name and the attributes are parsed. A value with `path=` or `domain=` after a space, a comma or a quote still goes to Go's parser, since some clients would take that for an attribute.

**Tests.** `TestACookieKeepsAValueThatBrowsersTake`, `TestACookieCannotHideAPathInItsValue`.

**Cost.** None.
