# A feed's `resolved` lay in the middle of an import

**Found by** a tester of restores and imports, on real processes.

**How it showed.** Three pages' `resolved` covered 6,604 of 24,000 rows.

**Cause.** It was the frontier's lowest time. Once a pass had read the imported keys, that was the time of the pass before, which had left them
behind.

**Fix.** The cursor keeps the time of the last pass that left nothing behind. See [the design](../breaks-in-history.md).

**In a mixed cluster** cursors keep the format of 0.7.0, so the fault can show until the upgrade ends. A tester of clients met it there on real processes, and
`ChangeFeedTest.norDoesItBeforeAnUpgrade` shows it.

**Test.** `ChangeFeedTest`.

**Cost.** A cursor has 16 more bytes. While jobs overlap, `resolved` stands still until all have ended.
