package io.stillframe.backup.work;

import io.stillframe.archive.ArchiveException;
import io.stillframe.archive.Destinations;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A collection, and the path at which every node finds its key. It holds no secret, so it is safe to store and show. */
public record Location(String uri, @Nullable String keyFile) {
    /** Checks what an operator gave. */
    public static Location parse(String uri, @Nullable String keyFile) {
        if (keyFile != null && !Path.of(keyFile).isAbsolute()) {
            throw new StillframeException(ErrorCode.ERR, "give the key file's absolute path, since the nodes open it");
        }
        try {
            return new Location(Destinations.normalize(uri), keyFile);
        } catch (ArchiveException refusal) {
            throw new StillframeException(ErrorCode.ERR, Trouble.of(refusal).reason());
        }
    }
}
