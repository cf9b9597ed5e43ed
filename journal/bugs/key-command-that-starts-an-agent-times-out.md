# A key command that starts an agent times out

**Found by** the tester of outside services.

**How it shows.** The command prints the key and ends, but its agent keeps the output open, as with some password managers. After 15 s the error says that it did not end.

**Likely cause.** `KeyCommand` reads to the end of the pipe before it looks at the process.

**Open.** Once the shell has ended with 0, take what has come if it is a whole key.

**Test.** `KeyAgentTest`, which is expected to fail.
