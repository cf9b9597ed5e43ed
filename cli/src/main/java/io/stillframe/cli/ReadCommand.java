package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.client.AsyncClient;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that reads keys from a cluster or, with {@code --from}, from a collection of its backups. */
abstract class ReadCommand extends ClusterAction {
    @Option(names = "--as-of", paramLabel = "T", description = "Read the past: " + Moment.FORMS + ".")
    @Nullable
    Moment asOf;

    @Option(names = "--from", paramLabel = "URI", description = "Read this collection of backups, without a cluster.")
    @Nullable
    String from;

    @Mixin
    KeyFileOption keyFile;

    @Option(names = "--cluster", paramLabel = "ID", description = CollectionOptions.CLUSTER_HELP)
    @Nullable
    String clusterId;

    @Mixin
    IncompleteOption incomplete;

    /** The timestamp may be {@code Request.LATEST}. */
    abstract void read(AsyncClient client, long timestamp) throws IOException;

    abstract void read(Archive archive, Chain chain) throws IOException;

    /** The keys that it may read. */
    abstract Span span();

    /** Refuses bad arguments before anything is opened. */
    abstract void checkUsage();

    @Override
    final void run() throws IOException {
        checkUsage();
        if (from != null) {
            try (Archive archive = keyFile.open(from)) {
                Long timestamp = asOf == null ? null : asOf.timestampIn(archive, clusterId);
                read(
                        archive,
                        archive.states()
                                .toRead(timestamp, clusterId, span(), incomplete.accepted)
                                .chain());
            }
        } else if (keyFile.isGiven() || clusterId != null || incomplete.accepted) {
            throw badUsage(
                    "--key-file, --key-command, --cluster and --accept-incomplete are about a collection, so they need --from.");
        } else {
            read(cluster().client(), asOf == null ? Request.LATEST : timestampOf(asOf));
        }
    }
}
