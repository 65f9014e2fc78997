# A shell forgets declarations and options (open)

**Who found it.** A model that read the clients, and wrote a probe that compares `shell()` with one bash.

**How it shows.** After `declare -A m`, the next command's `m[a]=1; m[b]=2` leaves `m[a]` at 2. `export FOO`, `declare -i n`, `shopt` and `ulimit` are lost too.
The same probe found that a second `download` to one target raises `SandboxLost` if a file there has become a directory. That has no test yet.

**Cause.** The state lists variables with `compgen -v`, which leaves out those with no value, and it has only the option `extglob`.

**Fix.** None has been tried yet.

**Test.** `sdk_shell_forgets_declarations`, which is expected to fail.
