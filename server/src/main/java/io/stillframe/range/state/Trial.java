package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What a write would do at one timestamp. Nothing has been stored.
 *
 * @param lifetimes of those versions whose deadlines move with the write's timestamp
 * @param validBefore at any later timestamp below this, the write would do the same
 */
record Trial(Outcome outcome, List<Version> versions, Map<Key, Lifetime> lifetimes, long validBefore) {
    Lifetime lifetimeOf(Version version) {
        return lifetimes.getOrDefault(version.key(), Lifetime.ofDeadline(version.expires()));
    }

    Outcome applyTo(Consumer<Version> put) {
        versions.forEach(put);
        return outcome;
    }
}
