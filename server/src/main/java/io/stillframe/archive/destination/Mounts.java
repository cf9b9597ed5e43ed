package io.stillframe.archive.destination;

import java.util.stream.Stream;

/** Tells a collection from the empty folder under a share that is not mounted. */
public final class Mounts {
    private Mounts() {}

    public static boolean exists(Destination destination) {
        return Stream.of(Layout.IDENTITY, Layout.LOG, Layout.MANIFESTS, Layout.DATA)
                .anyMatch(folder -> !destination.listFirst(folder).isEmpty());
    }

    public static void requireMounted(Destination destination) {
        if (!exists(destination)) {
            throw new ArchiveException("the collection has vanished. Check that its share is mounted", true, null);
        }
    }
}
