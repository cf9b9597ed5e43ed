package io.stillframe.archive.prune;

import io.stillframe.archive.destination.Destination;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The files in one folder. There may be millions, so each name is held once, and without the folder's. */
final class Listing {
    private static final int DELETES_PER_CALL = 10_000;

    private final Destination destination;
    private final String prefix;
    private final List<String> sortedNames;
    private final BitSet kept = new BitSet();

    Listing(Destination destination, String folder) {
        this.destination = destination;
        this.prefix = folder + "/";
        this.sortedNames = destination.list(folder);
    }

    int size() {
        return sortedNames.size();
    }

    /** Also if it is empty. */
    boolean hasOnly(String path) {
        return sortedNames.size() == (indexOf(path) >= 0 ? 1 : 0);
    }

    void keep(String path) {
        int index = indexOf(path);
        if (index >= 0) {
            kept.set(index);
        }
    }

    /** Deletes the files that were not kept, and counts them. */
    int deleteRest() {
        return deleteRest(destination::delete);
    }

    int deleteRest(Consumer<List<String>> deleter) {
        IntStream.range(0, sortedNames.size())
                .filter(index -> !kept.get(index))
                .mapToObj(index -> prefix + sortedNames.get(index))
                .gather(Gatherers.windowFixed(DELETES_PER_CALL))
                .forEach(deleter);
        return sortedNames.size() - kept.cardinality();
    }

    private int indexOf(String path) {
        return path.startsWith(prefix) ? Collections.binarySearch(sortedNames, path.substring(prefix.length())) : -1;
    }
}
