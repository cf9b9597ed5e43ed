# The YCSB binding stored empty fields when an insert was retried

**Found by** the second tester of clients, in 0.5.0.

**How it showed.** With a node frozen for 22 s, one record for each thread had only empty fields, and YCSB reported no error.

**Cause.** The binding used up the fields' iterators, and YCSB retries with the same ones.

**Fix.** It resets them.

**Test.** `FieldsTest`.

**Cost.** None.
