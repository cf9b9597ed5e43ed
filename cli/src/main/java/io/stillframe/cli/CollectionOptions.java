package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.Destinations;
import picocli.CommandLine.Parameters;

/** Names a collection of backups. */
final class CollectionOptions extends KeyFileOption {
    static final String URI_HELP = "The collection: a directory that all nodes share, or s3://BUCKET/PREFIX.";

    static final String TAKE_OVER_HELP =
            "Become the writer of another cluster's collection. That cluster can then add no more.";
    static final String CLUSTER_HELP =
            "Whose backups to read, if the collection has those of several clusters, or of another one.";

    @Parameters(index = "0", paramLabel = "URI", description = URI_HELP)
    String given;

    /** In a form that means the same to every node. */
    String uri() {
        return Destinations.normalize(given);
    }

    Archive open() {
        return open(given);
    }
}
