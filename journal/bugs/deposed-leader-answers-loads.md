# A deposed leader refused a load, or called it done

**Found by** a tester, who read every use of a lease after [promises became revocable](../quick-failover.md). No seed had shown it.

**How it would show.** A node freezes for half a second, and a restore, an import or a standby's round raises its fence under the successor. The node wakes, still counts on its lease,
and answers a load with `RESTORING`, since it knows no such fence. A job takes that refusal as final. In 0.7.1 only a pause that the clock missed could do the same.

**Cause.** The review of leases took every load for a write, which a deposed leader cannot commit. But `Loads` gives two answers without an entry: that refusal, and
"done" if the range already has every row. The second is wrong if the successor has loaded another value behind the same fence. No sender is known to do that.

**Fix.** Both wait for the followers' confirmation, as a read does. A leader that gets none redirects.

**Not chosen.** Logging such loads would cost a sync for each, and one without rows would be a new kind of entry.

**Tests.** `LeaseTest.norDoesItRefuseALoadBehindAFenceThatItsSuccessorRaised` and `norDoesItFindARowLoadedThatItsSuccessorHasReplaced`. The failure of a whole job is only reasoned.

**Cost.** One round trip for a load that logs nothing. Other loads and clients' requests pay nothing.
