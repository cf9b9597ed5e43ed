# Leases stay outside the lead zone after a graceful restart

**Found by** the tester of leaders and placement.

**How it shows.** With `placement.lead-zones` set and `placement.balance` off, the lead zone's node is restarted gracefully. It gets no lease back, and `status` is silent. After a kill they return.

**Likely cause.** A stopping node hands over before its heartbeat has said that it refuses leases. So `Elections` takes the handover for an operator's, and `LeaseShedder` never yields such leases.

**Open.** Say in the handover whether an operator asked for it.

**Test.** `PlacementLimitsTest.leasesReturnToTheLeadZoneAfterAGracefulRestartWithoutBalancing`, which is expected to fail.
