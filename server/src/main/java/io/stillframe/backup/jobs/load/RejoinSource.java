package io.stillframe.backup.jobs.load;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.RejoinCalls.Reference;
import io.stillframe.backup.jobs.state.Fork;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.work.Strays;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a collection says to a former source. Everything here waits for the collection, so it runs on a worker.
 *
 * @param newest the backups of the newest state, which are a later successor's if the first has been replaced too
 */
record RejoinSource(
        Fork fork,
        RestorePlan.Source newest,
        long asOf,
        @Nullable Configuration configuration) {

    static RejoinSource find(Archive archive, Order order, String own) {
        archive.requireExists();
        String named = order.collection().cluster();
        String cluster = named != null
                ? named.strip()
                : archive.ownership().successorOf(own).orElse(own);
        if (cluster.equals(own)) {
            throw refusal(
                    "no other cluster has taken the collection over. Check --addr. Run `stillframe schedule resume ID --take-over` on the successor first");
        }
        Archive.State state = archive.states().toFollow(cluster, order.acceptsIncomplete());
        Chain chain = state.chain();
        Configuration saved = archive.configurationOf(chain);
        Fork fork = Optional.ofNullable(order.fork())
                .or(() -> Fork.between(own, cluster, saved == null ? List.of() : saved.branches()))
                .orElseThrow(
                        () -> refusal(
                                "the backups of cluster " + cluster
                                        + " do not show that it took this one's place. Check --addr. To make this cluster its standby anyway, start the nodes with empty directories, and run `stillframe init --restore URI --follow`"));
        return new RejoinSource(
                fork,
                new RestorePlan.Source(chain.ids(), cluster, Strays.idOf(archive), state.mayLackKeys()),
                chain.asOf(),
                saved);
    }

    boolean isOfFirstSuccessor() {
        return fork.successor().equals(newest.cluster());
    }

    /** The state at the fork if that is still there. Otherwise the successor's, which has the keys that it has not written since. */
    Optional<Reference> referenceIn(Archive archive, String own) {
        return chainIn(archive, fork.forkedAt(), own)
                .map(chain -> new Reference(chain.ids(), chain.asOf(), Reference.OF_THE_FORK))
                .or(() -> chainIn(archive, null, fork.successor())
                        .map(chain -> new Reference(chain.ids(), chain.asOf(), fork.bornAt())));
    }

    private static Optional<Chain> chainIn(Archive archive, @Nullable Long asOf, String cluster) {
        try {
            return Optional.of(
                    archive.states().toRestore(asOf, cluster, Span.ALL, false).chain());
        } catch (ArchiveException refusal) {
            if (refusal.isRetryable() || refusal.mayPass()) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
