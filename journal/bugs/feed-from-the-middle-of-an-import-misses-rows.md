# A feed from the middle of an import missed rows

**Found by** a tester of restores and imports, on real processes.

**How it showed.** A feed from `SF.NOW` gave 11,862 of 20,000 keys, and no error.

**Cause.** Only a pass's end was tested against closed periods. The new test also showed that a pass through a quiet range
moved past its closed keys. It now stops at them.

**Fix.** A start inside a load gets `TOOOLD` once the keys open. Until then the job may be cancelled, and the consumer could not scan. See [the
design](../breaks-in-history.md).

**In a mixed cluster** only a feed's first page is checked, on upgraded nodes.

**Test.** `ChangeFeedTest`.

**Cost.** Such a consumer scans.
