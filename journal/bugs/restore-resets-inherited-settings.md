# Any restore reset the settings that a promoted standby had inherited

**Found by** the tester who recorded requests, and the tester of roles. After a promotion, a restore of one prefix took the retention from 48 hours to 4, and the replication factor from 5 to 3. A former source that was promoted before its first round lost its settings too.

**Cause.** A standby's settings stayed borrowed after its opening. Every restore and import then inherited an empty configuration in their place, and so did a standby that had read none.

**Fix.** [One rule of inheritance](../inheritance.md): only a job that opens the cluster inherits, and without a configuration it changes nothing. Each such change is logged. Settings that were reset cannot be told from defaults, so an operator must check them.

**Test.** `InheritanceTest.noLaterJobChangesWhatAPromotedStandbyHasInherited`, and the one after it.
