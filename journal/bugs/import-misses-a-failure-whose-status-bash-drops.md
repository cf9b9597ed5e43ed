# `import --run` misses a failure whose status bash drops

**Open.** Found by the tester of the guard. 0.8.0 has it too.

**How it shows.** With a gzip file that is cut in half, each of these imports half of the rows and exits with 0:

```sh
cat <(zcat cut.gz && zcat b.gz)
cat <(zcat cut.gz) && echo done >&2
cat <(zcat cut.gz || exit 1)
zcat cut.gz > a & zcat b.gz > b & wait; cat a b
```

**Cause.** [The wrapper](import-drops-what-a-commands-children-print-late.md) learns of failures from an `ERR` trap. bash runs none left of `&&` and `||`, or for `exit`, and a bare `wait` drops its jobs' statuses. A command's own `EXIT` trap also replaces the wrapper's.

**Options.**

| Option | Why it lost |
|---|---|
| Record `$!` before each command, and wait for each at the end | Tried on bash 5.2. It caught only the second form, and failed the sound `tunnel & kill $!; wait $! \|\| true` |
| An `EXIT` trap in every subshell | On paper: it cannot tell a substitution from a subshell whose failure the command handles |
| Demand `--rows` for a command with `&` or a substitution | It refuses sound commands that work, and cannot see into a script |

**Meanwhile.** The manual names these forms, and advises `--rows`, which catches all four. A plain pipeline, such as `zcat a.gz b.gz | sed ...`, is not affected.

**Test.** `ImportFileTest.soDoesOneWhoseStatusBashDrops` is expected to fail, and checks that `--rows` refuses each.
