# A shell forgot declarations, options and limits

**Who found it.** A model that read the clients, and wrote a probe that compares `shell()` with one bash.

**How it showed.** After `declare -A m`, the next command's `m[a]=1; m[b]=2` left `m[a]` at 2. `export FOO`, `declare -i n`, `shopt` and `ulimit` were lost too.
`exit() { ...; }` was a syntax error, and a function named `exit`, `eval` or `umask` took over the shell's own calls. `command exec` lost the state in silence.

**Cause.** The state listed variables with `compgen -v`, which leaves out those with no value, and it had only the option `extglob`.
The script called builtins by their plain names, and had aliases for `exit`, `exec` and `trap`.

**Fix.** The state has every declaration, every `shopt` option, and the limits if a command has changed them. The script says `builtin`.
A command that defines one of those three names runs without that alias. One whose text has `exec`, `trap`, `source` or `.` is marked as unsaved until it has saved, so the next command's stderr tells of any loss.

**Tests.** `test_a_shell_answers_as_one_bash_does` and `test_a_shell_says_when_it_could_not_keep_its_state`.

**Cost.** Three more forks for each command.

**Not chosen.** Keeping `set` options: the manual has always said that they are not kept, and one script's `set -e` would end every later command at its first failure.
A function in the place of the alias `exit`: a script's trap on EXIT would see that function's arguments and `BASH_COMMAND`. So a *sourced* file that defines `exit()` still gets a syntax error.
