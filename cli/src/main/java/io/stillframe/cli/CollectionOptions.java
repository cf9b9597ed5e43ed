package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Destinations;
import picocli.CommandLine.Parameters;

/** Names a collection of backups. */
final class CollectionOptions extends KeyFileOption {
    static final String URI_HELP = "The collection: a directory that all nodes share, or s3://BUCKET/PREFIX.";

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
