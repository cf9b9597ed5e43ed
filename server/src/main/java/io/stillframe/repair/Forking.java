package io.stillframe.repair;

import io.stillframe.backup.jobs.ledger.Forks;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each plan a branch of history that began after its keys last served. A client may have watched those keys in any
 * earlier branch, whichever command made it. A new metadata leader cannot know what has served, so it forks again.
 */
final class Forking {

    /** @param terms by range. One that has served again has had an election */
    private record Outage(List<Integer> lost, List<Span> dead, Map<Long, Long> terms) {}

    private final Forks forks;
    private @Nullable Outage forkedIn;
    private long begunAt;

    Forking(Forks forks) {
        this.forks = forks;
    }

    /** See {@link Forks#advanceForRepair}. */
    Optional<CompletableFuture<?>> advance(List<Integer> lost, Diagnosis diagnosis, long now) {
        List<Span> dead = diagnosis.dead();
        Map<Long, Long> terms = diagnosis.ofKeys().stream()
                .filter(replica -> dead.stream().anyMatch(replica.range().span()::overlaps))
                .collect(Collectors.toMap(replica -> replica.range().id(), replica -> replica.lastTerm(), Math::max));
        Outage outage = new Outage(lost, dead, terms);
        if (!outage.equals(forkedIn)) {
            forkedIn = outage;
            begunAt = Math.max(now, begunAt + 1);
        }
        return forks.advanceForRepair(begunAt, now);
    }

    void onPlanned() {
        forkedIn = null;
    }
}
