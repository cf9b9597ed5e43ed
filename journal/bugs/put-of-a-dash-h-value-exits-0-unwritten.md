# `put KEY -hello` exited with 0 and wrote nothing

**Found by** the tester of clients, in 0.5.0.

**Cause.** The parser read `-hello` as the clustered options `-h -e -l -l -o`, and help won over the unknown rest.

**Fix.** Short options do not cluster, for any command. `-h` and `-V` are the only ones. The word is now bad usage, like
any other that starts with a dash and does not follow `--`.

**Test.** `UsageTest.badUsageExitsWithTwoAndSaysWhy`.

**Cost.** None.
