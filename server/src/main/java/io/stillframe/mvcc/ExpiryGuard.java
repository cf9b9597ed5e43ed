package io.stillframe.mvcc;

import io.stillframe.protocol.Key;

/** What the store asks before it collects a value whose deadline the GC threshold has passed. */
public interface ExpiryGuard {
    /** Whether no write stamped before the deadline will look at the key again, even after a crash. Any thread; never waits. */
    boolean mayCollect(Key key, long deadline);
}
