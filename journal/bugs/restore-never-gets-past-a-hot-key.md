# A restore never got past a key whose history took a minute to read

**Found by** the tester of restores.

**Cause.** Each step had 60 s, but a step is bounded by the live rows that it yields, and may pass over any number of old
versions and deleted keys. It was then started again.

**Fix.** The minute counts from the last bytes that the node's share of the restore read from the collection.

**Cost.** A lane that hangs is noticed only once the node's other lanes of that restore have stopped reading too.

**Test.** `StallsTest`.
