# A copy and a drill ask for the key twice

**Found by** the tester of outside services.

**How it shows.** `backup copy --key-file` with a pipe says that the key is malformed. `backup drill --key-command` fails with a command that prompts on the terminal. `backup verify` takes both.

**Likely cause.** `CopyCommand` reads the file once for each collection. `TrialProcess` sends its child the command's text, and the child runs it again without a terminal.

**Open.** Read the key once, and send a drill's child the key itself through its pipe.

**Test.** Both of `KeyReadOnceTest`, which are expected to fail.
