package io.stillframe.archive;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Turns what a user calls a collection, a path or an {@code s3://} URI, into its {@link Destination}. */
public final class Destinations {
    private static final Pattern HAS_SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/.*", Pattern.DOTALL);
    private static final String FILE_SCHEME = "file://";

    private Destinations() {}

    /** Checks the URI, and gives a form that means the same in any working directory and holds no secret. */
    public static String normalize(String uri) {
        return S3Location.isS3(uri)
                ? S3Location.parse(uri).toString()
                : directory(uri).toString();
    }

    /** Touches neither the disk nor the network. */
    public static Destination open(String uri) {
        return S3Location.isS3(uri)
                ? S3Destination.open(S3Location.parse(uri))
                : new DirectoryDestination(directory(uri));
    }

    private static Path directory(String uri) {
        String path = uri.startsWith(FILE_SCHEME + "/") ? uri.substring(FILE_SCHEME.length()) : uri;
        if (path.isBlank() || HAS_SCHEME.matcher(path).matches()) {
            // The URI is not repeated, since it may hold a password.
            throw ArchiveException.refused("a collection is a directory, file:///PATH or s3://BUCKET/PREFIX");
        }
        try {
            return Path.of(path).toAbsolutePath().normalize();
        } catch (InvalidPathException e) {
            throw ArchiveException.refused("the collection's path is not valid: " + e.getReason());
        }
    }
}
