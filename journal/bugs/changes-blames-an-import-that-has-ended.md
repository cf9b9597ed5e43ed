# `changes --cursor` blamed an import that had ended

**Found by** a tester of the clients, on real processes.

**How it showed.** With a cursor that was saved during an import, the command failed at each try, and said to wait for the import.

**Cause.** The cursor was in a pass that had left the closed keys behind. The command gave up at that pass's end.

**Fix.** It gives up only after a pass that it began itself. Nodes are unchanged.

**Test.** `ImportCommandTest.changesGoOnFromACursorThatWasSavedDuringAnImport`.
