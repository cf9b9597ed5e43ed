package io.stillframe.gateway.cuts;

import io.stillframe.gateway.cuts.Finding.Witness;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Looks a print up at other nodes, or at the keepers of those that have stopped. One that nobody can rule out counts as found. */
final class Repeats {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    record FindPrint(long run, long print) implements Call<Sighting> {}

    /** It {@code isKnown} if the node has that process's prints. */
    record Sighting(boolean isKnown, boolean mayHave) {
        static final Sighting UNKNOWN = new Sighting(false, true);
    }

    private final Cluster cluster;
    private final Keepers keepers;

    Repeats(Cluster cluster, Keepers keepers, Notebook notebook, Trails trails, long run) {
        this.cluster = cluster;
        this.keepers = keepers;
        cluster.handle(FindPrint.class, Role.NODE, call -> {
            if (call.run == run) {
                return CompletableFuture.completedFuture(new Sighting(true, trails.mayHave(call.print)));
            }
            byte[] left = notebook.printsOf(call.run);
            return CompletableFuture.completedFuture(
                    left == null ? Sighting.UNKNOWN : new Sighting(true, Prints.mayHave(left, call.print)));
        });
    }

    CompletableFuture<Boolean> mayHave(List<Witness> witnesses, long print) {
        return Futures.all(
                        witnesses.stream().map(witness -> ask(witness, print)).toList())
                .thenApply(sightings -> sightings.stream().anyMatch(Sighting::mayHave));
    }

    private CompletableFuture<Sighting> ask(Witness witness, long print) {
        if (witness.node() == Note.FORMER_SOURCE) {
            return CompletableFuture.completedFuture(Sighting.UNKNOWN);
        }
        FindPrint call = new FindPrint(witness.run(), print);
        Supplier<CompletableFuture<Sighting>> node =
                () -> cluster.call(witness.node(), call, TIMEOUT).exceptionally(_ -> Sighting.UNKNOWN);
        Supplier<CompletableFuture<Sighting>> heirs = () -> keepers.callMajority(call, _ -> false)
                .thenApply(answers -> answers.stream()
                        .filter(Sighting::isKnown)
                        .reduce((one, other) -> one.mayHave ? one : other)
                        .orElse(Sighting.UNKNOWN))
                .exceptionally(_ -> Sighting.UNKNOWN);
        // It may have stopped since the inquiry, or have left its prints with too few keepers and be back.
        return (witness.hasLeft() ? heirs : node)
                .get()
                .thenCompose(first -> first.isKnown
                        ? CompletableFuture.completedFuture(first)
                        : (witness.hasLeft() ? node : heirs).get());
    }
}
