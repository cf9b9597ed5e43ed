package io.stillframe.archive.destination;

import io.stillframe.protocol.Typed;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Turns what a user calls a collection, a path or an {@code s3://} URI, into its {@link Destination}. */
public final class Destinations {
    private Destinations() {}

    /** Checks the URI, and gives a form that means the same in any working directory and holds no secret. */
    public static String normalize(String typed) {
        String uri = Typed.strip(typed);
        return S3Location.isS3(uri)
                ? S3Location.parseTyped(uri).toString()
                : DirectoryName.parse(uri).toString();
    }

    /** Does the slow part of S3's first use, without a network. It takes seconds, and a node does it as it starts. */
    public static void rehearse() {
        try {
            S3Rehearsal.run();
        } catch (ArchiveException unusable) {
            // Not a static field, which every command that names a collection would pay for.
            LoggerFactory.getLogger(Destinations.class).info("S3 is not ready for use: {}", unusable.getMessage());
        }
    }

    /**
     * Takes what {@link #normalize} gave, in this release or an earlier one, so a stored schedule stays with its
     * folder even if that name would now be refused. Touches neither the disk nor the network.
     */
    public static Destination open(String normalized) {
        return S3Location.isS3(normalized)
                ? S3Destination.open(S3Location.parse(normalized))
                : new DirectoryDestination(Path.of(normalized).toAbsolutePath());
    }
}
